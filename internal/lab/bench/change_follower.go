package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/publisher"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ackPollInterval bounds how long the checker keeps the answers of a new version in memory.
const ackPollInterval = 5 * time.Second

// firstKey is the lowest key of a change.
type firstKey struct {
	dataset string
	key     int64
}

// changeFollower records the submissions and acknowledgements of a publisher in
// another process. The scenario determines the changes. The publisher submits those that
// overlap in order, so the cluster's n-th change at a key is the scenario's n-th.
// It is not safe for concurrent use.
type changeFollower struct {
	scenario *scenario.Scenario
	client   *client.Client
	log      *eventlog.Log
	// unacknowledged has the scenario's changes in order.
	unacknowledged map[firstKey][]*scenario.Change
	lastID         uint64
}

// newChangeFollower adds every object of the scenario to store and log.
func newChangeFollower(s *scenario.Scenario, cluster *client.Client, store *chunkdata.Store, log *eventlog.Log) (*changeFollower, error) {
	catalog := s.NewCatalog()
	changes := listInitialChanges(s, catalog)
	for _, event := range s.BuildTimeline() {
		if event.Action == scenario.ShiftPopularity {
			catalog.ShiftPopularity(event)
		} else if event.Action.IsChange() {
			added, err := catalog.ApplyEvent(event)
			if err != nil {
				return nil, err
			}
			changes = append(changes, added...)
		}
	}
	follower := &changeFollower{scenario: s, client: cluster, log: log, unacknowledged: map[firstKey][]*scenario.Change{}}
	for _, change := range changes {
		if err := publisher.AddObjects(change, s.Seed, store, log); err != nil {
			return nil, err
		}
		key := firstKey{change.Dataset, change.Add[0].Start}
		follower.unacknowledged[key] = append(follower.unacknowledged[key], change)
	}
	return follower, nil
}

// recordAcks records the changes that the cluster has accepted since the last call.
func (f *changeFollower) recordAcks(ctx context.Context) error {
	var accepted []*pb.Change
	for change, err := range f.client.ListChanges(ctx, "", false) {
		if err != nil {
			return fmt.Errorf("list the changes: %w", err)
		}
		if change.Id <= f.lastID {
			break
		}
		accepted = append(accepted, change)
	}
	for _, change := range slices.Backward(accepted) {
		if f.scenario.FindDataset(change.Dataset) >= 0 && len(change.Ranges) > 0 {
			key := firstKey{change.Dataset, change.Ranges[0].Start}
			expected := f.unacknowledged[key]
			if len(expected) == 0 || len(expected[0].Add) != int(change.AddedCount) {
				return fmt.Errorf("change %d of dataset %q is not in scenario %q with seed %d", change.Id, change.Dataset, f.scenario.Name, f.scenario.Seed)
			}
			f.log.Record(checker.Event{Ack: &checker.Ack{Key: expected[0].IdempotencyKey, Change: change.Id, FirstVersion: change.FirstVersion}})
			f.unacknowledged[key] = expected[1:]
		}
		f.lastID = change.Id
	}
	return nil
}
