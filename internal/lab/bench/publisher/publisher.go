// Package publisher submits a scenario's changes through the scheduler API, and
// records each submission and acknowledgement.
package publisher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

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
	// visibilityPollInterval bounds how late a revert follows the change that it waits for.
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

// Publisher submits changes concurrently, except that a change waits for the
// acknowledgement of those whose chunks it replaces.
type Publisher struct {
	config               Config
	callSlots, hashSlots chan struct{}
	// acknowledged has, by object, a channel that is closed after the acknowledgement.
	acknowledged map[uint64]chan struct{}
	changeCount  int
	// changeIDs maps an idempotency key to the ID of its change.
	changeIDs sync.Map
}

// New returns a publisher.
func New(config Config) *Publisher {
	return &Publisher{
		config: config, acknowledged: map[uint64]chan struct{}{},
		callSlots: make(chan struct{}, maxConcurrentCalls), hashSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
}

// Publish stores a change's objects in the origin and submits it in the
// background. Calls must be sequential, in the order of the changes.
func (p *Publisher) Publish(change *scenario.Change) error {
	if err := p.addObjects(change); err != nil {
		return err
	}
	var predecessors []chan struct{}
	if change.Reverted != nil {
		// The cluster must know every earlier change, to skip the same chunks as the catalog.
		predecessors = slices.Collect(maps.Values(p.acknowledged))
	}
	for _, chunk := range change.Remove {
		predecessors = append(predecessors, p.acknowledged[chunk.Object])
		delete(p.acknowledged, chunk.Object)
	}
	done := make(chan struct{})
	for _, chunk := range change.Add {
		p.acknowledged[chunk.Object] = done
	}
	p.changeCount++
	job := &job{Publisher: p, change: change, predecessors: predecessors, done: done, isRepeated: p.changeCount%repeatPeriod == 0}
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
	change       *scenario.Change
	predecessors []chan struct{}
	// done is closed after the acknowledgement.
	done       chan struct{}
	isRepeated bool
}

func (j *job) waitForPredecessors(ctx context.Context) error {
	for _, predecessor := range j.predecessors {
		select {
		case <-predecessor:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (j *job) submitObjects(ctx context.Context) error {
	request, err := j.buildRequest(ctx, j.change)
	if err != nil {
		return err
	}
	j.config.OnSubmit(j.change, time.Now(), 0)
	if err := j.waitForPredecessors(ctx); err != nil {
		return err
	}
	options := client.ChangeOptions{IdempotencyKey: request.IdempotencyKey, Replace: request.Replace, AllowShrink: request.AllowShrink}
	return j.submit(ctx, func() (*pb.Change, error) { return j.config.Client.Submit(ctx, request.Dataset, request.Add, options) })
}

// submitRevert starts the revert's clock once the reverted change is visible.
func (j *job) submitRevert(ctx context.Context) error {
	if err := j.waitForPredecessors(ctx); err != nil {
		return err
	}
	stored, _ := j.changeIDs.Load(j.change.Reverted.IdempotencyKey)
	revertedID := stored.(uint64)
	hasEnded := ctxtime.Poll(ctx, visibilityPollInterval, func() bool {
		reverted, err := j.config.Client.GetChange(ctx, revertedID)
		return err == nil && reverted.State != pb.ChangeState_CHANGE_STATE_PENDING
	})
	if !hasEnded {
		return ctx.Err()
	}
	j.config.OnSubmit(j.change, time.Now(), 0)
	options := client.RevertOptions{ChangeOptions: client.ChangeOptions{IdempotencyKey: j.change.IdempotencyKey}, SkipChanged: true}
	return j.submit(ctx, func() (*pb.Change, error) { return j.config.Client.Revert(ctx, revertedID, options) })
}

func (j *job) runPutCommand(ctx context.Context) error {
	if err := j.waitForPredecessors(ctx); err != nil {
		return err
	}
	accepted, started, uploaded, err := j.config.PutCommand.run(ctx, j.change, j.config.Store.Get(j.change.Add[0].Object))
	if err != nil {
		return err
	}
	j.config.OnSubmit(j.change, uploaded, uploaded.Sub(started))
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
