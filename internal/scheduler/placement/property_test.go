package placement_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// subscriber rebuilds both views of the state from deltas alone.
type subscriber struct {
	routing *snapshot.Snapshot
	// entryHashes is keyed by worker ID and version.
	entryHashes map[uint32]map[uint64]uint64
}

func (s *subscriber) apply(t *rapid.T, result *placement.Result) {
	if result.Delta == nil {
		return
	}
	var err error
	s.routing, err = s.routing.Advance(result.Delta)
	require.NoError(t, err)
	for _, delta := range result.Assignments {
		if s.entryHashes[delta.Worker.ID()] == nil {
			s.entryHashes[delta.Worker.ID()] = map[uint64]uint64{}
		}
		for _, entry := range delta.Assignment.GetEntries() {
			s.entryHashes[delta.Worker.ID()][entry.GetVersion()] = nodeprotocol.HashEntry(entry.GetVersion(), entry.GetState(), entry.GetReplaced())
		}
	}
}

func (s *subscriber) requireEqual(t *rapid.T, current *placement.State) {
	full := snapshot.Empty()
	for page := range current.RoutingPages() {
		var err error
		full, err = full.Advance(page)
		require.NoError(t, err)
	}
	require.Equal(t, full.Number(), s.routing.Number())
	require.Equal(t, slices.Collect(full.Workers()), slices.Collect(s.routing.Workers()))
	require.Equal(t, full.VersionCount(), s.routing.VersionCount())
	for chunk := range full.Versions() {
		require.Equal(t, fmt.Sprint(chunk.Replicas, chunk.ReplacedAt), fmt.Sprint(s.routing.Version(chunk.Version).Replicas, s.routing.Version(chunk.Version).ReplacedAt))
	}
	for worker := range current.Workers() {
		var checksum uint64
		for _, hash := range s.entryHashes[worker.ID()] {
			checksum += hash
		}
		require.Equal(t, current.BuildFullAssignment(worker)[0].GetChecksum(), checksum)
	}
}

// dumpState is independent of map order, unlike an encoded checkpoint.
func dumpState(current *placement.State) string {
	var text bytes.Buffer
	fmt.Fprintln(&text, current.Number(), current.ArchivedSequence(), current.Watermark(), current.Retention(), current.LastVersion(), *current.Totals())
	for worker := range current.Workers() {
		fmt.Fprintln(&text, worker.ID(), worker.Name(), worker.Incarnation(), worker.LastRemoval(), worker.ToStatus(), worker.Usage())
	}
	for version := range current.Versions() {
		fmt.Fprintln(&text, version.ID(), version.Phase(), version.ToSpec(), version.VisibleFrom(), version.ReplacedAt(), version.ExtraReplicas())
		for replica := range version.Replicas() {
			fmt.Fprintln(&text, replica.Worker().ID(), replica.State(), replica.Since(), replica.Reason())
		}
	}
	for id := range current.Catalog().RecentChangeIDs(0, false) {
		status, err := current.Catalog().GetChange(id)
		fmt.Fprintln(&text, status, err)
	}
	return text.String()
}

func drawRequest(t *rapid.T, f *placementtest.Fixture) *pb.ChangeRequest {
	request := &pb.ChangeRequest{IdempotencyKey: rapid.SampledFrom([]string{"", "", "", "a", "b"}).Draw(t, "key")}
	request.BasedOn = new(f.Number())
	start := rapid.Int64Range(0, 5).Draw(t, "start")
	if rapid.Bool().Draw(t, "replaces") {
		request.Replace = []*pb.KeyRange{{Start: start, End: start + rapid.Int64Range(1, 4).Draw(t, "replaced length")}}
	}
	for range rapid.IntRange(0, 2).Draw(t, "add count") {
		end := start + rapid.Int64Range(1, 2).Draw(t, "length")
		chunk := f.NewChunk(start, end, 1)
		chunk.Sha256 = fmt.Sprintf("%064x", rapid.IntRange(1, 4).Draw(t, "contents"))
		request.Add, start = append(request.Add, chunk), end
	}
	return request
}

// TestArbitraryCommands applies commands that no planner would propose. The
// invariants hold, deltas reproduce both views, and a checkpoint that is encoded
// later still gives a state that follows the same log to the same result. The catalog's
// records alone reproduce the catalog.
func TestArbitraryCommands(t *testing.T) {
	t.Run("newest command version", func(t *testing.T) { checkArbitraryCommands(t, catalog.MaxCommandVersion) })
	t.Run("from command version 4", func(t *testing.T) { checkArbitraryCommands(t, catalog.BaseCommandVersion) })
}

func checkArbitraryCommands(t *testing.T, firstVersion uint32) {
	rapid.Check(t, func(t *rapid.T) {
		views := &subscriber{snapshot.Empty(), map[uint32]map[uint64]uint64{}}
		var log []*pb.Command
		archived := catalog.New()
		f := placementtest.NewAtVersion(t, firstVersion, func(command *pb.Command, result *placement.Result) {
			log = append(log, command)
			views.apply(t, result)
			for _, record := range result.Records {
				require.NoError(t, archived.Replay(record))
			}
		})
		requireViews := recordViews(f)
		f.SetFloor(2)
		workers := f.AddWorkers(3, 1000)
		checkpoint := f.BeginCheckpoint()
		log = nil
		drawChange := func(t *rapid.T) placement.Change {
			if f.PendingChangeCount() == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(slices.Collect(f.PendingChanges())).Draw(t, "change")
		}
		submit := func(t *rapid.T) { _, _ = f.Submit(drawRequest(t, f)) }
		t.Repeat(map[string]func(*rapid.T){
			"submit": submit, "submit again": submit,
			"raise the command version": func(t *rapid.T) {
				if f.CommandVersion() == catalog.MaxCommandVersion {
					t.Skip()
				}
				f.MustRun(&pb.Command{CommandVersion: catalog.MaxCommandVersion})
			},
			"complete change": func(t *rapid.T) {
				change := drawChange(t)
				f.Start(change)
				for _, version := range change.Adds() {
					for _, worker := range workers {
						f.TryCycle(f.NewOperation(placement.OpAssign, version, worker))
						f.TryCycle(f.NewOperation(placement.OpRecordComplete, version, worker))
					}
				}
				f.TryPublish(change)
			},
			"change operation": func(t *rapid.T) {
				kind := rapid.Int32Range(int32(placement.OpStartChange), int32(placement.OpFailChange)).Draw(t, "kind")
				f.TryCycle(&pb.Operation{Kind: pb.OperationKind(kind), Change: drawChange(t).ID()})
			},
			"replica operations": func(t *rapid.T) {
				var operations []*pb.Operation
				for range rapid.IntRange(1, 8).Draw(t, "count") {
					kind := pb.OperationKind(rapid.Int32Range(int32(placement.OpRecordComplete), int32(placement.OpSetExtraReplicas)).Draw(t, "kind"))
					operation := f.NewOperation(kind, placement.Version{}, rapid.SampledFrom(workers).Draw(t, "worker"))
					operation.Version, operation.Amount = rapid.Uint64Range(1, f.LastVersion()+1).Draw(t, "version"), 1
					operations = append(operations, operation)
					if kind >= placement.OpExpireVersion {
						operation.Worker = 0
					}
				}
				f.TryCycle(operations...)
			},
			"revert": func(t *rapid.T) {
				_, _ = f.Submit(&pb.ChangeRequest{RevertChange: rapid.Uint64Range(1, 8).Draw(t, "change"), SkipConflicts: rapid.Bool().Draw(t, "skips")})
			},
			"set root": func(t *rapid.T) {
				format := pb.ChunkFormat(rapid.Int32Range(1, 2).Draw(t, "format"))
				f.TryCycle(&pb.Operation{Kind: placement.OpSetRoot, Version: rapid.Uint64Range(1, f.LastVersion()+1).Draw(t, "version"), Root: exampleRoot, Format: format})
			},
			"delete and create dataset": func(t *rapid.T) {
				if rapid.IntRange(0, 4).Draw(t, "rarity") < 4 {
					t.Skip()
				}
				if !deleteDataset(f) {
					return
				}
				views.requireEqual(t, f.State)
				f.CreateDataset(&pb.Dataset{Name: placementtest.DatasetName, Replicas: 2})
			},
			"worker event": func(t *rapid.T) {
				switch worker := rapid.SampledFrom(workers).Draw(t, "worker"); rapid.IntRange(0, 3).Draw(t, "event") {
				case 0:
					f.Register(worker.Name(), worker.Operator(), 1000)
				case 1:
					f.SetLiveness(worker, placement.Dead)
				default:
					f.Connect(worker)
				}
			},
			"archive outage": func(*rapid.T) { f.IsArchiveDown = !f.IsArchiveDown },
			"cancel":         func(t *rapid.T) { f.RunEffect(catalog.NewCancelEffect(drawChange(t).ID(), "admin")) },
			"pass time": func(*rapid.T) {
				f.ExpiredNumber = f.Number()
				f.AdvanceWatermark()
			},
			"begin checkpoint": func(*rapid.T) {
				checkpoint.Release()
				checkpoint, log = f.BeginCheckpoint(), nil
			},
			"": func(t *rapid.T) { views.requireEqual(t, f.State) },
		})

		requireViews()
		follower := copyState(t, checkpoint)
		for _, command := range log {
			follower.Apply(f.Term, command)
		}
		require.NoError(t, follower.CheckInvariants())
		require.Equal(t, dumpState(f.State), dumpState(follower))
		require.Equal(t, dumpState(placement.NewFromCatalog(copyCatalog(t, f.State))), dumpState(placement.NewFromCatalog(archived)))
	})
}
