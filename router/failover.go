package router

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
)

// maxInlineWait limits how long the caller's goroutine itself waits for the first
// attempt. It does not notice a cancellation meanwhile.
const maxInlineWait = 50 * time.Millisecond

// StartAttempt implements gatewaycore.ReadOutput. An attempt of Selector.StartRead itself is left to awaitFirstAnswer.
func (s *replicaStream) StartAttempt(index int, worker *Worker, kind gatewaycore.AttemptKind) {
	s.query.router.metrics.attempts[kind].Inc()
	started := s.newAttempt(index, worker)
	started.isDetour = kind == gatewaycore.DetourAttempt
	s.attempts = append(s.attempts, started)
	if s.read != nil {
		s.startInBackground(started)
	}
}

func (s *replicaStream) startInBackground(started *attempt) {
	if s.group.results == nil {
		connectTimeout := s.query.snapshot.Settings().AttemptTimeout()
		s.group = attemptGroup{pool: s.query.router.pool, router: s.query.router, rank: s.query.rank, connectTimeout: connectTimeout, results: make(chan *attempt)}
	}
	started.run = s.group.startRun(started)
}

// CancelAttempt implements gatewaycore.ReadOutput. Unless it occupies an engine, the attempt
// may finish for one heartbeat interval, to keep its connection: under load, a
// handshake for each hedge or timeout would cause more of both.
func (s *replicaStream) CancelAttempt(index int) {
	selector := s.query.router.selector
	var gracePeriod time.Duration
	if s.target.kind != kindEngine {
		gracePeriod = selector.Snapshot().Settings().HeartbeatInterval
	}
	s.attempts[index].cancelled = true
	workerID, version := s.attempts[index].worker.ID, s.chunk.Version
	s.attempts[index].run.cancelAfter(gracePeriod, func() { selector.RecordUnansweredRead(workerID, version) })
}

// TryRestart implements gatewaycore.ReadOutput.
func (s *replicaStream) TryRestart() bool { return s.query.restart.trySettle(stateRestarting) }

// FailRead implements gatewaycore.ReadOutput.
func (s *replicaStream) FailRead(err error) {
	if errors.Is(err, gatewaycore.ErrRestart) {
		s.err = err
		return
	}
	if errors.Is(err, gatewaycore.ErrDeadline) {
		s.err = s.query.newTimeoutError()
		return
	}
	details := map[string]string{}
	for _, started := range s.attempts {
		details[started.worker.Name] = "no answer"
	}
	var causes []error
	for name, entry := range s.failures {
		details[name], causes = entry.detail, append(causes, entry.cause)
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(details)) {
		parts = append(parts, "worker "+name+": "+details[name])
	}
	if len(parts) == 0 {
		parts = []string{"it has no listed replica"}
	}
	s.err = fmt.Errorf("%w: version %d of [%d, %d): %s", chooseCause(causes), s.chunk.Version, s.chunk.Start, s.chunk.End, strings.Join(parts, "; "))
}

// chooseCause returns the cause that tells the client most. One that blames the request
// tells it not to retry, so most of the replicas that could have served must give it.
// Each failure is one of the package's errors, or wraps one.
func chooseCause(failures []error) error {
	counts := map[error]int{}
	for _, err := range failures {
		counts[cmp.Or(errors.Unwrap(err), err)]++
	}
	for _, cause := range []error{ErrNotRows, ErrRejected} {
		if 2*counts[cause] > len(failures)-counts[ErrNoEngine] {
			return cause
		}
		counts[ErrUnavailable] += counts[cause]
	}
	for _, cause := range []error{ErrEngineFailed, ErrOverloaded, ErrUnavailable, ErrNoEngine} {
		if counts[cause] > 0 {
			return cause
		}
	}
	return ErrUnavailable
}

// failure is the latest failure of one worker.
type failure struct {
	cause  error
	detail string
}

func (s *replicaStream) recordFailure(worker *Worker, cause error, detail string) {
	if s.failures == nil {
		s.failures = map[string]failure{}
	}
	s.failures[worker.Name] = failure{cause, detail}
}

// awaitFirstAnswer is awaitAnswer for a new read. In the common case, a prompt
// answer on an idle connection, it starts no goroutine.
func (s *replicaStream) awaitFirstAnswer() {
	if s.err != nil {
		return
	}
	if len(s.attempts) == 0 {
		// No holder is known before a pending inventory arrives.
		s.awaitAnswer()
		return
	}
	first, router := s.attempts[0], s.query.router
	deadline := min(s.read.NextDeadline(), router.getTime()+maxInlineWait)
	hasSucceeded := s.target.kind != kindEngine && s.ctx.Err() == nil && first.tryExchange(router.pool, router.startedAt.Add(deadline))
	if hasSucceeded {
		s.acceptResult(first)
		return
	}
	s.startInBackground(first)
	s.awaitAnswer()
}

// awaitAnswer runs the state machine until an attempt has won, a replacement has ended, or s.err is set.
func (s *replicaStream) awaitAnswer() {
	getTime := s.query.router.getTime
	timer := time.NewTimer(timeline.Never)
	defer timer.Stop()
	for s.err == nil && (s.transfer.attempt == nil || s.read.IsReplacing()) {
		var snapshotReplaced <-chan struct{}
		if s.read.IsExhausted() {
			// The channel is taken first, so that no snapshot is missed.
			snapshotReplaced = s.query.router.published.Load().replaced
			s.read.ObserveSnapshot(getTime())
		}
		if s.err != nil {
			return
		}
		timer.Reset(s.read.NextDeadline() - getTime())
		select {
		case <-snapshotReplaced:
		case finished := <-s.group.results:
			hasWon := !finished.cancelled && s.acceptResult(finished)
			if hasWon {
				return
			}
			finished.releaseConnection()
		case <-timer.C:
			s.read.Tick(getTime())
		case <-s.ctx.Done():
			s.read.Cancel()
			s.err = s.ctx.Err()
		}
	}
}

// acceptResult passes the outcome to the state machine, and reports whether the attempt has won.
func (s *replicaStream) acceptResult(finished *attempt) bool {
	router := s.query.router
	if finished.isRedirected() {
		s.read.Cancel()
		s.err = errRedirected
		return false
	}
	router.metrics.outcomes[finished.outcome].Inc()
	if finished.cause != nil {
		s.recordFailure(finished.worker, finished.cause, finished.detail)
	}
	hasWon := s.read.AttemptFinished(finished.index, finished.outcome, router.getTime())
	if hasWon && s.transfer.attempt != nil {
		s.replacement = finished
	} else if hasWon {
		s.startTransfer(finished)
	}
	return hasWon
}
