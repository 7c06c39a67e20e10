package controlbench

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func hashObject(object uint64) [sha256.Size]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, object))
}

// describeChunk names an object that nothing fetches.
func (r *run) describeChunk(chunk scenario.Chunk, spec *pb.ChunkSpec) {
	hash := hashObject(chunk.Object)
	spec.Sha256, spec.Format = hex.EncodeToString(hash[:]), pb.ChunkFormat_CHUNK_FORMAT_OPAQUE
	// Without a root, the leader would read the object.
	spec.Root = spec.Sha256
	spec.Url = r.originURL + "/" + r.scenario.Datasets[chunk.Dataset].Name + "/" + spec.Sha256
}

// runChurn plays the scenario's background arrivals until ctx ends. Changes have
// their own goroutine, so that a failover does not delay the workers' events.
func (r *run) runChurn(ctx context.Context) error {
	background := *r.scenario
	background.Events, background.Duration = nil, r.options.Duration+r.options.PhaseTimeout
	var workerEvents, changeEvents []scenario.Event
	for _, event := range background.BuildTimeline() {
		if event.Action == scenario.CorrectChunks || event.Action == scenario.AppendChunks {
			changeEvents = append(changeEvents, event)
		} else {
			workerEvents = append(workerEvents, event)
		}
	}
	startedAt := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.playWorkerEvents(ctx, workerEvents, startedAt) })
	group.Go(func() error {
		for _, event := range changeEvents {
			if err := sleep(ctx, time.Until(startedAt.Add(event.At))); err != nil {
				return err
			}
			if err := r.submitChanges(ctx, event); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (r *run) submitChanges(ctx context.Context, event scenario.Event) error {
	changes, err := r.catalog.ApplyEvent(event)
	if err != nil {
		return err
	}
	for _, change := range changes {
		request := change.BuildRequest(r.describeChunk)
		if err := r.submitRequest(ctx, request); err != nil {
			return fmt.Errorf("submit change %s: %w", request.IdempotencyKey, err)
		}
		r.changeCount.Add(1)
	}
	return nil
}

// submitRequest overwrites any earlier change. After a conflict, which is rare in a large catalog, it reads a new base.
func (r *run) submitRequest(ctx context.Context, request *pb.ChangeRequest) error {
	options := client.ChangeOptions{BasedOn: r.initialSnapshot, IdempotencyKey: request.IdempotencyKey, Replace: request.Replace, AllowShrink: request.AllowShrink}
	for {
		if _, err := r.client.Submit(ctx, request.Dataset, request.Add, options); !errors.Is(err, client.ErrConflict) {
			return err
		}
		if options.Force {
			// The keys have a pending change.
			if err := sleep(ctx, statusPollInterval); err != nil {
				return err
			}
		}
		options.BasedOn, options.Force = 0, true
	}
}

// workerStep is an event or, if restartIndex is not negative, the end of that worker's downtime.
type workerStep struct {
	scenario.Event
	restartIndex int
}

func (r *run) playWorkerEvents(ctx context.Context, events []scenario.Event, startedAt time.Time) error {
	steps := make([]workerStep, len(events))
	for index, event := range events {
		steps[index] = workerStep{event, -1}
	}
	for len(steps) > 0 {
		step := steps[0]
		steps = steps[1:]
		if err := sleep(ctx, time.Until(startedAt.Add(step.At))); err != nil {
			return err
		}
		action, index := r.selectAction(step)
		if index < 0 {
			continue
		}
		if err := r.fleet.sendCommand(index, action); err != nil {
			return err
		}
		r.workerEventCount.Add(1)
		if action == actionSuspend {
			restart := workerStep{scenario.Event{At: step.At + step.Duration}, index}
			position, _ := slices.BinarySearchFunc(steps, restart.At, func(other workerStep, at time.Duration) int { return int(other.At - at) })
			steps = slices.Insert(steps, position, restart)
		}
	}
	return nil
}

// selectAction returns a negative index if no worker is eligible.
func (r *run) selectAction(step workerStep) (action workerAction, index int) {
	switch {
	case step.restartIndex >= 0:
		return actionStart, step.restartIndex
	case step.Action == scenario.JoinWorkers:
		return actionStart, r.fleet.JoinWorkers(step.Event)[0].Index
	case step.Action == scenario.DrainWorkers:
		action = actionDrain
	case step.Duration > 0:
		action = actionSuspend
	default:
		action = actionRemove
	}
	return action, append(r.fleet.SelectWorkers(step.Event, r.catalog, r.fleet), -1)[0]
}

func sleep(ctx context.Context, duration time.Duration) error {
	if !ctxtime.Sleep(ctx, duration) {
		return context.Cause(ctx)
	}
	return nil
}
