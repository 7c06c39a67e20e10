package router

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
)

// maxInlineWait limits how long the Reader's goroutine itself waits for the first
// attempt. It does not notice a cancellation meanwhile.
const maxInlineWait = 50 * time.Millisecond

// readDriver is the Reader as the output of its state machine.
type readDriver Reader

// StartAttempt implements gatewaycore.ReadOutput. The first attempt is left to awaitFirstAnswer.
func (d *readDriver) StartAttempt(index int, worker *Worker, kind gatewaycore.AttemptKind) {
	r := (*Reader)(d)
	r.query.router.metrics.attempts[kind].Inc()
	started := r.newAttempt(index, worker)
	if r.attempts = append(r.attempts, started); index > 0 {
		r.startInBackground(started)
	}
}

func (r *Reader) startInBackground(started *attempt) {
	if r.group.results == nil {
		settings := r.query.snapshot.Settings()
		r.group = attemptGroup{
			pool: r.query.router.pool, rank: r.query.rank, connectTimeout: settings.AttemptTimeout(),
			spacing: newSendSpacing(settings.HeartbeatInterval), results: make(chan *attempt),
			pacing: readPacing{pacer: r.query.router.config.Pacer, resumedAt: time.Now()},
		}
	}
	started.run = r.group.startRun(started)
}

// CancelAttempt implements gatewaycore.ReadOutput. Unless it occupies an engine, the attempt
// may finish for one heartbeat interval, to keep its connection: under load, a
// handshake for each hedge or timeout would cause more of both.
func (d *readDriver) CancelAttempt(index int) {
	var gracePeriod time.Duration
	if d.target.engine == nil {
		gracePeriod = d.query.router.selector.Snapshot().Settings().HeartbeatInterval
	}
	d.attempts[index].cancelled = true
	d.attempts[index].run.cancelAfter(gracePeriod)
}

// isQueuedAtLiveWorker reports whether the newest attempt waits for a connection to a
// worker that is answering. A bypass would only join another replica's queue.
func (r *Reader) isQueuedAtLiveWorker() bool {
	newest, router := r.attempts[len(r.attempts)-1].run, r.query.router
	return newest != nil && router.pool.IsQueuedAtLiveWorker(&newest.waiter, router.selector.MinBypassDelay())
}

// TryRestart implements gatewaycore.ReadOutput.
func (d *readDriver) TryRestart() bool { return d.query.restart.trySettle(stateRestarting) }

// FailRead implements gatewaycore.ReadOutput.
func (d *readDriver) FailRead(err error) {
	if errors.Is(err, gatewaycore.ErrRestart) {
		d.err = err
		return
	}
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

// awaitFirstAnswer is awaitAnswer for a new read. In the common case, a prompt
// answer on an idle connection, it starts no goroutine.
func (r *Reader) awaitFirstAnswer() {
	if r.err != nil {
		return
	}
	first, router := r.attempts[0], r.query.router
	deadline := min(r.read.NextDeadline(), router.getTime()+maxInlineWait)
	if r.target.engine == nil && r.ctx.Err() == nil && first.tryExchange(router.pool, router.startedAt.Add(deadline)) {
		r.acceptResult(first)
		return
	}
	r.startInBackground(first)
	r.awaitAnswer()
}

// awaitAnswer runs the state machine until it sets r.winner or r.err.
func (r *Reader) awaitAnswer() {
	getTime := r.query.router.getTime
	timer := time.NewTimer(timeline.Never)
	defer timer.Stop()
	var reconnects reconnectWatcher
	defer reconnects.stopWatching()
	for r.err == nil {
		// A held read ignores snapshots, each of which would wake the whole backlog.
		wakeup := r.group.pacing.getResumeSignal()
		if wakeup == nil && r.read.IsExhausted() {
			// The channel is taken first, so that no snapshot is missed.
			wakeup = r.query.router.published.Load().replaced
			if r.read.ObserveSnapshot(getTime()); r.err != nil {
				return
			}
		}
		timer.Reset(r.read.NextDeadline() - getTime())
		select {
		case <-wakeup:
		case finished := <-r.group.results:
			if r.handleResult(finished, &reconnects) {
				return
			}
		case worker := <-reconnects.workers:
			reconnects.stopWatching()
			r.read.RetryWorker(worker, getTime())
		case <-timer.C:
			now := getTime()
			if r.isQueuedAtLiveWorker() {
				r.read.PostponeBypass(now)
			}
			r.read.Tick(now)
		case <-r.ctx.Done():
			r.read.Cancel()
			r.err = r.ctx.Err()
		}
	}
}

// handleResult reports whether the attempt has won.
func (r *Reader) handleResult(finished *attempt, reconnects *reconnectWatcher) bool {
	if !finished.cancelled && r.acceptResult(finished) {
		return true
	}
	finished.releaseConnection()
	reconnects.watchWorker(finished)
	if finished.dialErr != nil && finished.dialErr.IsShared {
		r.read.AwaitReconnect(r.query.router.getTime())
	}
	return false
}

// acceptResult passes the outcome to the state machine, and reports whether the attempt has won.
func (r *Reader) acceptResult(finished *attempt) bool {
	router := r.query.router
	router.metrics.outcomes[finished.outcome].Inc()
	if finished.cause != nil {
		r.recordFailure(finished.worker, finished.cause, finished.detail)
	}
	hasWon := r.read.AttemptFinished(finished.index, finished.outcome, router.getTime())
	if hasWon {
		r.winner, r.resumedAt = finished, r.offset
	}
	return hasWon
}
