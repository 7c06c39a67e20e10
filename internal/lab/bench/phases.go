package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/lab/bench/measure"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// stallTimeout is how long a start may make no progress, beyond its transfers.
	stallTimeout = 2 * time.Minute
	// catchUpTimeout bounds the last calls to the schedulers, which a scenario may leave down.
	catchUpTimeout = 10 * time.Second
	pollInterval   = 20 * time.Millisecond
	// maxInitialChanges is about the most changes of an initial load, because each snapshot visits all pending ones.
	maxInitialChanges = 1000
	// statusLineCount is the number of status lines in the measured period.
	statusLineCount = 5
)

// step is an action at a time from the start of the measured period.
type step struct {
	at    time.Duration
	apply func(ctx context.Context) error
}

// execute goes through the phases, and returns the time at which settle ended.
func (r *run) execute() (finishedAt time.Duration, err error) {
	s := r.scenario
	r.directory, err = os.MkdirTemp(r.options.Directory, "chunksched-bench-")
	if err != nil {
		return 0, err
	}
	cluster, err := r.deployment.open(r.ctx)
	if err == nil {
		err = r.connect(cluster)
	}
	if err != nil {
		return 0, err
	}
	watchContext, stopWatching := context.WithCancel(r.ctx)
	stopLoad := make(chan struct{})
	var watcher, queries sync.WaitGroup
	stopClients := sync.OnceFunc(func() {
		close(stopLoad)
		queries.Wait()
		stopWatching()
		watcher.Wait()
	})
	defer stopClients()
	watcher.Go(func() { r.generator.WatchSnapshots(watchContext) })
	if err := r.loadInitialChunks(); err != nil {
		return 0, err
	}

	r.measuredFrom = r.log.GetElapsed() + s.Warmup
	if r.options.ScheduleStart != nil {
		scheduled, err := r.options.ScheduleStart(r.catalog.CountChunks())
		if err != nil {
			return 0, err
		}
		r.measuredFrom = r.log.ConvertTime(scheduled)
	}
	r.printProgress("sending %g queries/s and verifying every answer: %s of warmup, %s measured, %s to settle", s.Queries.Rate, s.Warmup, s.Duration, s.Settle)
	queries.Go(func() { r.generator.Run(r.ctx, stopLoad) })
	r.spawn(func(context.Context) error { return r.runFollowers(watchContext, cluster.client) })
	workload, fleetEvents := r.listWorkloadSteps()
	// Faults have a goroutine of their own, because some of them take time to inject.
	r.spawn(func(ctx context.Context) error {
		return r.runSteps(ctx, r.deployment.listFaultSteps(fleetEvents))
	})
	if err := r.runSteps(r.ctx, workload); err != nil {
		return 0, err
	}
	finishedAt = r.log.GetElapsed()
	r.changes.Freeze(finishedAt)
	stopClients()
	r.printProgress("checking the history")
	r.transfers.ResolveReasons(true)
	if err := r.deployment.checkRestarts(r.ctx); err != nil {
		return 0, err
	}
	r.catchUp()
	return finishedAt, r.ctx.Err()
}

// listWorkloadSteps returns the phase boundaries and the changes of data and
// traffic as steps, and the remaining events of the timeline.
func (r *run) listWorkloadSteps() (steps []step, fleetEvents []scenario.Event) {
	s := r.scenario
	addStep := func(at time.Duration, apply func()) {
		steps = append(steps, step{at, func(context.Context) error { apply(); return nil }})
	}
	addStep(0, func() {
		r.log.Record(checker.Event{WarmupEnd: true})
		r.recorder.StartMeasurement(r.log.GetElapsed())
		if r.options.BreaksDown {
			r.tracer.Store(measure.NewTracer())
		}
	})
	for _, event := range s.BuildTimeline() {
		if !event.Action.IsWorkload() {
			fleetEvents = append(fleetEvents, event)
			continue
		}
		steps = append(steps, step{event.At, func(context.Context) error { return r.applyWorkloadEvent(event) }})
	}
	for line := range time.Duration(statusLineCount) {
		addStep(s.Duration*(line+1)/statusLineCount, r.printStatus)
	}
	addStep(s.Duration, r.recorder.EndMeasurement)
	addStep(s.Duration+s.Settle, r.printStatus)
	return steps, fleetEvents
}

func (r *run) applyWorkloadEvent(event scenario.Event) error {
	if !event.Background {
		r.printProgress("%s", event.Action)
	}
	switch event.Action {
	case scenario.SetQueryRate:
		r.generator.SetRate(event.Rate)
	case scenario.ShiftPopularity:
		r.catalog.ShiftPopularity(event)
	default:
		changes, err := r.catalog.ApplyEvent(event)
		if err != nil {
			return err
		}
		return r.publish(changes, true)
	}
	return nil
}

func (r *run) publish(changes []*scenario.Change, isMeasured bool) error {
	for _, change := range changes {
		r.changes.Add(change, isMeasured)
		if err := r.publisher.Publish(change); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) printStatus() {
	pending, finished := r.changes.Count()
	r.printProgress("%d queries so far; %d changes served by the gateways, %d pending; snapshot %d", r.queryCount.Load(), finished, pending, r.observer.GetNumber())
}

// runSteps applies each step at its time.
func (r *run) runSteps(ctx context.Context, steps []step) error {
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, step := range steps {
		if !ctxtime.Sleep(ctx, r.measuredFrom+step.at-r.log.GetElapsed()) {
			return ctx.Err()
		}
		if err := step.apply(ctx); err != nil {
			return err
		}
	}
	return nil
}

// listInitialChanges returns the changes that load a new catalog.
func listInitialChanges(s *scenario.Scenario, catalog *scenario.Catalog) (changes []*scenario.Change) {
	for index, dataset := range s.Datasets {
		for batch := range slices.Chunk(catalog.ListChunks(index), max(1, catalog.CountChunks()/maxInitialChanges)) {
			key := fmt.Sprintf("initial-%d-%d", s.Seed, batch[0].Object)
			changes = append(changes, &scenario.Change{IdempotencyKey: key, Dataset: dataset.Name, Add: batch})
		}
	}
	return changes
}

// loadInitialChunks returns once every gateway serves the whole catalog.
func (r *run) loadInitialChunks() error {
	for _, dataset := range r.scenario.Datasets {
		if _, err := r.client.CreateDataset(r.ctx, &pb.Dataset{Name: dataset.Name, Replicas: uint32(dataset.Replicas)}); err != nil {
			return fmt.Errorf("create dataset %q: %w", dataset.Name, err)
		}
	}
	changes := listInitialChanges(r.scenario, r.catalog)
	var totalSize, maxSize int64
	for _, change := range changes {
		var size int64
		for _, chunk := range change.Add {
			size += chunk.Size
		}
		totalSize, maxSize = totalSize+size, max(maxSize, size)
	}
	r.printProgress("loading %d generated chunks, %s", r.catalog.CountChunks(), units.FormatSize(totalSize))
	if err := r.publish(changes, false); err != nil {
		return err
	}
	slowest := slices.MinFunc(r.scenario.Workers, func(a, b scenario.WorkerClass) int { return cmp.Compare(a.DownloadBudget, b.DownloadBudget) })
	timeout := stallTimeout + time.Duration(float64(maxSize)/slowest.DownloadBudget*float64(time.Second))
	for remaining := len(changes); remaining > 0; {
		previous := remaining
		hasProgressed := waitUntil(r.ctx, timeout, func() bool { remaining, _ = r.changes.Count(); return remaining < previous })
		if !hasProgressed {
			return cmp.Or(
				r.ctx.Err(),
				fmt.Errorf(
					"the initial load made no progress for %s with %d changes left: %s",
					timeout,
					remaining,
					r.explainStall(),
				),
			)
		}
	}
	return r.publisher.FinishInitialLoad(r.ctx)
}

func (r *run) explainStall() string {
	for change, err := range r.client.ListChanges(r.ctx, "", true) {
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("change %d: %s", change.Id, change.WaitingReason)
	}
	return "no change is pending, so one has failed or a gateway does not serve it"
}

// catchUp records the state of the unfinished changes, and lets the observer reach
// every snapshot that the clients have seen.
func (r *run) catchUp() {
	ctx, cancel := context.WithTimeout(r.ctx, catchUpTimeout)
	defer cancel()
	r.publisher.RecordOutcomes(ctx, r.changes.ListPending())
	status, _ := r.client.GetStatus(ctx) // Without a leader there is no newer snapshot.
	newest := max(status.GetSnapshot(), r.changes.GetMaxServed())
	waitUntil(r.ctx, catchUpTimeout, func() bool { return r.observer.GetNumber() >= newest })
}

// waitUntil returns false if the timeout or the end of ctx comes first.
func waitUntil(ctx context.Context, timeout time.Duration, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return ctxtime.Poll(ctx, pollInterval, condition)
}
