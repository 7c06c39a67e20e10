package router

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/gatewaycore"
)

// readDriver is the Reader as the output of its state machine.
type readDriver Reader

// StartAttempt implements gatewaycore.ReadOutput.
func (d *readDriver) StartAttempt(index int, worker *Worker, kind gatewaycore.AttemptKind) {
	router := d.query.router
	router.metrics.attempts[kind].Inc()
	ctx, cancel := context.WithCancel(d.ctx)
	started := &attempt{worker: worker, index: index, cancel: cancel}
	d.attempts = append(d.attempts, started)
	request, remaining, results := (*Reader)(d).buildRequest(ctx, worker), d.size-d.offset, d.results
	go func() {
		started.sendRequest(router.transport, request, remaining)
		select {
		case results <- started:
		case <-ctx.Done():
			started.releaseResources()
		}
	}()
}

// CancelAttempt implements gatewaycore.ReadOutput.
func (d *readDriver) CancelAttempt(index int) {
	d.attempts[index].cancelled = true
	d.attempts[index].cancel()
}

// FailRead implements gatewaycore.ReadOutput.
func (d *readDriver) FailRead(err error) {
	if errors.Is(err, gatewaycore.ErrDeadline) {
		d.err = (*Reader)(d).newTimeoutError()
		return
	}
	// Causes are in descending order of how much they tell the client.
	cause := ErrUnavailable
	for _, known := range []error{ErrReplaced, ErrNotRows, ErrRejected, ErrEngineFailed, ErrOverloaded, ErrUnavailable, ErrNoEngine} {
		if slices.ContainsFunc(slices.Collect(maps.Values(d.failures)), func(entry failure) bool { return errors.Is(entry.cause, known) }) {
			cause = known
			break
		}
	}
	details := map[string]string{}
	for _, started := range d.attempts {
		details[started.worker.Name] = "no answer"
	}
	for name, entry := range d.failures {
		details[name] = entry.detail
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(details)) {
		parts = append(parts, "worker "+name+": "+details[name])
	}
	if len(parts) == 0 {
		parts = []string{"it has no listed replica"}
	}
	d.err = fmt.Errorf("%w: version %d of [%d, %d): %s", cause, d.chunk.Version, d.chunk.Start, d.chunk.End, strings.Join(parts, "; "))
}

// failure is the latest failure of one worker.
type failure struct {
	cause  error
	detail string
}

func (r *Reader) recordFailure(worker *Worker, cause error, detail string) {
	if r.failures == nil {
		r.failures = map[string]failure{}
	}
	r.failures[worker.Name] = failure{cause, detail}
}

// awaitAnswer runs the state machine until it sets r.winner or r.err.
func (r *Reader) awaitAnswer() {
	getTime := r.query.router.getTime
	timer := time.NewTimer(r.read.NextDeadline() - getTime())
	defer timer.Stop()
	for r.err == nil {
		select {
		case finished := <-r.results:
			if r.handleResult(finished) {
				return
			}
		case <-timer.C:
			r.read.Tick(getTime())
		case <-r.ctx.Done():
			r.read.Cancel()
			r.err = r.getContextError()
		}
		timer.Reset(r.read.NextDeadline() - getTime())
	}
}

// handleResult reports whether the attempt has won.
func (r *Reader) handleResult(finished *attempt) bool {
	// A failure that the caller's cancellation caused says nothing about the worker.
	if r.ctx.Err() == nil && !finished.cancelled {
		router := r.query.router
		router.metrics.outcomes[finished.outcome].Inc()
		if finished.cause != nil {
			r.recordFailure(finished.worker, finished.cause, finished.detail)
		}
		if r.read.AttemptFinished(finished.index, finished.outcome, router.getTime()) {
			r.winner, r.resumedAt = finished, r.offset
			return true
		}
	}
	finished.releaseResources()
	return false
}
