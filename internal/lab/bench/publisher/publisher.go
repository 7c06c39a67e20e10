// Package publisher submits a scenario's changes through the scheduler API, and
// records each submission and acknowledgement.
package publisher

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/client"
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
)

// Config holds what a Publisher needs.
type Config struct {
	Scenario  *scenario.Scenario
	Client    *client.Client
	Store     *chunkdata.Store
	Log       *eventlog.Log
	OriginURL string
	// Spawn runs a task until it returns or the run ends. An error ends the run.
	Spawn func(task func(ctx context.Context) error)
	// OnSubmit is called when a change is ready for its first attempt.
	OnSubmit func(change *scenario.Change)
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
	submission := &checker.Submission{Key: change.IdempotencyKey, Dataset: change.Dataset}
	done := make(chan struct{})
	for _, chunk := range change.Add {
		object := chunkdata.Object{Chunk: chunk, Seed: p.config.Scenario.Seed}
		if err := object.Validate(); err != nil {
			return fmt.Errorf("dataset %q: %w", change.Dataset, err)
		}
		p.config.Store.Add(object)
		p.acknowledged[chunk.Object] = done
		submission.Objects = append(submission.Objects, checker.Object{
			ID: int64(chunk.Object), Start: chunk.Start, End: chunk.End, Size: chunk.Size, MaxKeyGap: object.GetMaxKeyGap(),
		})
	}
	var predecessors []chan struct{}
	for _, chunk := range change.Remove {
		predecessors = append(predecessors, p.acknowledged[chunk.Object])
		delete(p.acknowledged, chunk.Object)
	}
	p.changeCount++
	isRepeated := p.changeCount%repeatPeriod == 0
	p.config.Spawn(func(ctx context.Context) error {
		request := p.buildRequest(ctx, change)
		p.config.OnSubmit(change)
		p.config.Log.Record(checker.Event{Submission: submission})
		for _, predecessor := range predecessors {
			select {
			case <-predecessor:
			case <-ctx.Done():
			}
		}
		accepted, err := p.submit(ctx, request)
		if err != nil {
			return err
		}
		for index, chunk := range change.Add {
			p.config.Store.SetVersion(chunk.Object, accepted.FirstVersion+uint64(index))
		}
		p.changeIDs.Store(change.IdempotencyKey, accepted.Id)
		p.config.OnAck(change, accepted.FirstVersion)
		if close(done); isRepeated {
			return p.repeat(ctx, request)
		}
		return nil
	})
	return nil
}

func (p *Publisher) buildRequest(ctx context.Context, change *scenario.Change) *pb.ChangeRequest {
	p.hashSlots <- struct{}{}
	defer func() { <-p.hashSlots }()
	return change.BuildRequest(func(chunk scenario.Chunk, spec *pb.ChunkSpec) {
		if object := p.config.Store.Get(chunk.Object); ctx.Err() == nil {
			spec.Url = strings.TrimRight(p.config.OriginURL, "/") + httporigin.GetObjectPath(*object)
			spec.Sha256, spec.Format = object.ComputeSHA256(), pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
		}
	})
}

// submit retries until the change is acknowledged. Every change of a scenario is
// valid, so a refusal is an error.
func (p *Publisher) submit(ctx context.Context, request *pb.ChangeRequest) (*pb.Change, error) {
	p.callSlots <- struct{}{}
	defer func() { <-p.callSlots }()
	options := client.ChangeOptions{IdempotencyKey: request.IdempotencyKey, Replace: request.Replace}
	for ctx.Err() == nil {
		change, err := p.config.Client.Submit(ctx, request.Dataset, request.Add, options)
		if err == nil {
			p.config.Log.Record(checker.Event{Ack: &checker.Ack{Key: request.IdempotencyKey, Change: change.Id, FirstVersion: change.FirstVersion}})
			return change, nil
		}
		if !errors.Is(err, client.ErrUnavailable) {
			return nil, fmt.Errorf("submit change %s: %w", request.IdempotencyKey, err)
		}
	}
	return nil, ctx.Err()
}

func (p *Publisher) repeat(ctx context.Context, request *pb.ChangeRequest) (err error) {
	select {
	case <-time.After(p.config.Scenario.Settings.GraceWindow):
		_, err = p.submit(ctx, request)
	case <-ctx.Done():
	}
	return err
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
