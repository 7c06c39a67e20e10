// Package publisher submits a scenario's changes through the scheduler API, and
// records each submission and acknowledgement.
package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/enumname"
	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/eventlog"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	maxConcurrentCalls = 32
	// Every repeatPeriod-th change is submitted again one grace window after its
	// acknowledgement, as by a job that is rerun.
	repeatPeriod = 4
	// visibilityPollInterval bounds how late a change follows one that it waits for.
	visibilityPollInterval = 100 * time.Millisecond
)

// Config holds what a Publisher needs.
type Config struct {
	Scenario  *scenario.Scenario
	Client    *client.Client
	Store     *chunkdata.Store
	Log       *eventlog.Log
	Origin    *httporigin.Origin
	OriginURL string
	// PutCommand, if not nil, publishes each edit of a single chunk.
	PutCommand *PutCommand
	// Spawn runs a task until it returns or the run ends. An error ends the run.
	Spawn func(task func(ctx context.Context) error)
	// OnSubmit reports when a change was ready for its first attempt, and how long PutCommand had run by then.
	OnSubmit func(change *scenario.Change, submitted time.Time, preparation time.Duration)
	// OnAck is called with the version of a change's first addition.
	OnAck func(change *scenario.Change, firstVersion uint64)
}

// Publisher submits changes concurrently, except that a change waits until the
// chunks that it replaces are visible. That wait counts toward its latency.
type Publisher struct {
	config               Config
	callSlots, hashSlots chan struct{}
	// adders and removers have the job that adds or removes each object. adders lacks those of the initial load.
	adders, removers map[uint64]*job
	// initialSnapshot shows the initial load.
	initialSnapshot uint64
	changeCount     int
	// partSize is zero during the initial load.
	partSize atomic.Int64
	// changeIDs maps an idempotency key to the ID of its change.
	changeIDs sync.Map
}

// New returns a publisher.
func New(config Config) *Publisher {
	return &Publisher{
		config: config, adders: map[uint64]*job{}, removers: map[uint64]*job{},
		callSlots: make(chan struct{}, maxConcurrentCalls), hashSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
}

// FinishInitialLoad must be called once, when every change so far is visible.
func (p *Publisher) FinishInitialLoad(ctx context.Context) (err error) {
	clear(p.adders)
	if s := p.config.Scenario; s.Parts {
		dataset, err := p.config.Client.GetDataset(ctx, s.Datasets[0].Name)
		if err != nil {
			return err
		}
		p.partSize.Store(dataset.GetPartSize())
	}
	p.initialSnapshot, err = p.config.Client.GetSnapshot(ctx)
	return err
}

// Publish stores a change's objects in the origin and submits it in the
// background. Calls must be sequential, in the order of the changes.
func (p *Publisher) Publish(change *scenario.Change) error {
	if err := AddObjects(change, p.config.Scenario.Seed, p.config.Store, p.config.Log); err != nil {
		return err
	}
	p.changeCount++
	job := &job{Publisher: p, change: change, done: make(chan struct{}), isRepeated: p.changeCount%repeatPeriod == 0}
	if change.Reverted != nil {
		for _, chunk := range change.Reverted.Add {
			job.conflicting = appendNewJob(job.conflicting, p.removers[chunk.Object])
		}
	}
	for _, chunk := range change.Remove {
		job.predecessors = appendNewJob(job.predecessors, p.adders[chunk.Object])
		p.removers[chunk.Object] = job
	}
	for _, chunk := range change.Add {
		p.adders[chunk.Object] = job
	}
	switch {
	case change.Reverted != nil:
		p.config.Spawn(job.submitRevert)
	case p.config.PutCommand != nil && change.IsEdit() && len(change.Add) == 1:
		p.config.Spawn(job.runPutCommand)
	default:
		p.config.Spawn(job.submitObjects)
	}
	return nil
}

// job publishes one change.
type job struct {
	*Publisher
	change *scenario.Change
	// predecessors add the chunks that it removes.
	predecessors []*job
	// conflicting are the jobs whose chunks a revert skips.
	conflicting []*job
	// snapshot is zero until the change is known to be visible.
	snapshot atomic.Uint64
	// done is closed after the acknowledgement.
	done       chan struct{}
	isRepeated bool
}

func appendNewJob(jobs []*job, other *job) []*job {
	if other == nil || slices.Contains(jobs, other) {
		return jobs
	}
	return append(jobs, other)
}

// waitForAck returns the change's ID.
func (j *job) waitForAck(ctx context.Context) (uint64, error) {
	select {
	case <-j.done:
		id, _ := j.changeIDs.Load(j.change.IdempotencyKey)
		return id.(uint64), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (j *job) waitUntilVisible(ctx context.Context) error {
	id, err := j.waitForAck(ctx)
	ctxtime.Poll(ctx, visibilityPollInterval, func() bool {
		if err == nil && j.snapshot.Load() == 0 {
			status, _ := j.config.Client.GetChange(ctx, id) // The poll outlasts an outage.
			if err = client.CheckOutcome(status); err == nil {
				j.snapshot.CompareAndSwap(0, status.GetSnapshot())
			}
		}
		return err != nil || j.snapshot.Load() != 0
	})
	return cmp.Or(err, ctx.Err())
}

// waitForPredecessors returns the first snapshot that shows all of them.
func (j *job) waitForPredecessors(ctx context.Context) (base uint64, err error) {
	var waits errgroup.Group
	waits.SetLimit(maxConcurrentCalls)
	for _, predecessor := range j.predecessors {
		waits.Go(func() error { return predecessor.waitUntilVisible(ctx) })
	}
	base, err = j.initialSnapshot, waits.Wait()
	for _, predecessor := range j.predecessors {
		base = max(base, predecessor.snapshot.Load())
	}
	return base, err
}

func (j *job) submitObjects(ctx context.Context) error {
	request, err := j.buildRequest(ctx, j.change)
	if err != nil {
		return err
	}
	j.config.OnSubmit(j.change, time.Now(), 0)
	base, err := j.waitForPredecessors(ctx)
	if err != nil {
		return err
	}
	options := client.ChangeOptions{BasedOn: base, IdempotencyKey: request.IdempotencyKey, Replace: request.Replace, AllowShrink: request.AllowShrink}
	return j.submit(ctx, func() (*pb.Change, error) { return j.config.Client.Submit(ctx, request.Dataset, request.Add, options) })
}

// submitRevert starts the revert's clock once the reverted change is visible.
func (j *job) submitRevert(ctx context.Context) error {
	// The cluster must know these changes, to skip the same chunks as the scenario.
	for _, other := range j.conflicting {
		if _, err := other.waitForAck(ctx); err != nil {
			return err
		}
	}
	if _, err := j.waitForPredecessors(ctx); err != nil {
		return err
	}
	stored, _ := j.changeIDs.Load(j.change.Reverted.IdempotencyKey)
	revertedID := stored.(uint64)
	j.config.OnSubmit(j.change, time.Now(), 0)
	options := client.RevertOptions{ChangeOptions: client.ChangeOptions{IdempotencyKey: j.change.IdempotencyKey}, SkipChanged: true}
	return j.submit(ctx, func() (*pb.Change, error) { return j.config.Client.Revert(ctx, revertedID, options) })
}

func (j *job) runPutCommand(ctx context.Context) error {
	waitStartedAt := time.Now()
	base, err := j.waitForPredecessors(ctx)
	if err != nil {
		return err
	}
	waitDuration := time.Since(waitStartedAt)
	accepted, started, uploaded, err := j.config.PutCommand.run(ctx, j.change, j.config.Store.Get(j.change.Add[0].Object), base)
	if err != nil {
		return err
	}
	j.config.OnSubmit(j.change, uploaded.Add(-waitDuration), uploaded.Sub(started))
	j.recordAck(accepted)
	j.finish(accepted)
	return nil
}

// submit makes call until the change is acknowledged, and repeats it later if the job is repeated.
func (j *job) submit(ctx context.Context, call func() (*pb.Change, error)) error {
	accepted, err := j.retryCall(ctx, call)
	if err != nil {
		return err
	}
	j.finish(accepted)
	if j.isRepeated && ctxtime.Sleep(ctx, j.config.Scenario.Settings.GraceWindow) {
		_, err = j.retryCall(ctx, call)
	}
	return err
}

// retryCall treats a refusal as an error, because every change of a scenario is valid.
func (j *job) retryCall(ctx context.Context, call func() (*pb.Change, error)) (*pb.Change, error) {
	j.callSlots <- struct{}{}
	defer func() { <-j.callSlots }()
	for ctx.Err() == nil {
		accepted, err := call()
		if err == nil {
			j.recordAck(accepted)
			return accepted, nil
		}
		if !errors.Is(err, client.ErrUnavailable) {
			return nil, fmt.Errorf("submit change %s: %w", j.change.IdempotencyKey, err)
		}
	}
	return nil, ctx.Err()
}

func (j *job) recordAck(accepted *pb.Change) {
	j.config.Log.Record(checker.Event{Ack: &checker.Ack{Key: j.change.IdempotencyKey, Change: accepted.Id, FirstVersion: accepted.FirstVersion}})
}

func (j *job) finish(accepted *pb.Change) {
	for index, chunk := range j.change.Add {
		j.config.Store.SetVersion(chunk.Object, accepted.FirstVersion+uint64(index))
	}
	j.changeIDs.Store(j.change.IdempotencyKey, accepted.Id)
	j.config.OnAck(j.change, accepted.FirstVersion)
	close(j.done)
}

// RecordOutcomes records what the API says of those changes that were acknowledged.
func (p *Publisher) RecordOutcomes(ctx context.Context, changes []*scenario.Change) {
	for _, change := range changes {
		id, isAcknowledged := p.changeIDs.Load(change.IdempotencyKey)
		if !isAcknowledged {
			continue
		}
		outcome := &checker.Outcome{Key: change.IdempotencyKey, State: checker.StateUnknown}
		status, err := p.config.Client.GetChange(ctx, id.(uint64))
		if err == nil {
			outcome.State = enumname.Format(status.State)
			outcome.Detail = status.Error + status.WaitingReason
		} else if refusal, isRefusal := errors.AsType[*client.RefusalError](err); !isRefusal || refusal.Code != connect.CodeNotFound {
			return
		}
		p.config.Log.Record(checker.Event{Outcome: outcome})
	}
}
