package core

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// retryHeartbeats is the number of heartbeat intervals for which a read starts new
// rounds after transient failures.
const retryHeartbeats = 3

// MaxRestarts bounds the restarts of one query, whose chunks may be corrected repeatedly.
const MaxRestarts = 3

// Outcome is the result of an attempt, known at the first byte of the answer.
type Outcome uint8

const (
	// Succeeded means that the worker is sending the answer.
	Succeeded Outcome = iota
	// Unreachable means that no connection could be established.
	Unreachable
	// Broken means that the connection or the worker failed during the attempt.
	Broken
	// Overloaded means that the worker asks for a later retry.
	Overloaded
	// Missing means that this worker cannot serve the request, and another may.
	Missing
	// Rejected means that no worker will serve the request.
	Rejected
)

// AttemptKind is why an attempt was started.
type AttemptKind uint8

const (
	// FirstAttempt starts a read.
	FirstAttempt AttemptKind = iota
	// RetryAttempt follows a failure.
	RetryAttempt
	// HedgeAttempt runs beside a slow attempt, within the hedge budget.
	HedgeAttempt
	// BypassAttempt runs beside a hung attempt, regardless of the budget.
	BypassAttempt
)

// The errors of ReadOutput.FailRead.
var (
	ErrNoReplica = errors.New("no replica could serve the read")
	ErrRejected  = errors.New("a worker rejected the read")
	ErrDeadline  = errors.New("the query deadline passed")
	ErrRestart   = errors.New("the query restarts on the newest snapshot")
)

// ReadOutput receives the actions of a Read. Its methods must not block or call back.
type ReadOutput interface {
	// StartAttempt sends the request to the worker. The driver answers with
	// AttemptFinished. Attempts are numbered from zero.
	StartAttempt(attempt int, worker *snapshot.Worker, kind AttemptKind)
	// CancelAttempt abandons an attempt. A late answer to it is ignored.
	CancelAttempt(attempt int)
	// TryRestart reports whether the query can start again on the newest snapshot,
	// which has replaced the version. If so, FailRead follows with ErrRestart.
	TryRestart() bool
	// FailRead ends the read. No attempt is pending.
	FailRead(err error)
}

// ReadRequest describes a read of one chunk version.
type ReadRequest struct {
	// Snapshot is the query's pinned snapshot, and Chunk one of its versions.
	Snapshot *snapshot.Snapshot
	Chunk    *snapshot.Chunk
	// Deadline is the end of the query.
	Deadline time.Duration
	// Seed determines the random choices.
	Seed uint64
	// Engine marks a request whose duration says nothing about the worker. It is
	// not hedged, has no attempt timeout, and gives no latency sample.
	Engine bool
	// IsConnected, if not nil, makes the read prefer the replicas that need no handshake.
	IsConnected func(*snapshot.Worker) bool
}

// Read is the state machine of one chunk read. It tries every replica before it
// fails, and at most one attempt succeeds between calls of Resume.
type Read struct {
	selector *Selector
	output   ReadOutput
	request  ReadRequest
	random   rand.PCG

	candidates    []candidate
	storage       [4]candidate
	refreshedFrom *snapshot.Snapshot
	attemptCount  int
	// active is true while the read waits for an answer.
	active bool
	// exhausted is true while no candidate is left to try in this round.
	exhausted bool
	// winner is the index of the candidate that last succeeded.
	winner int
	// sampleBytes of its answer have taken sampleTime since the last throughput sample.
	sampleBytes int64
	sampleTime  time.Duration

	// Each timer is Never unless it is running.
	hedgeAt, bypassAt, retryAt time.Duration
	// failingSince is the first transient failure since the last progress, or Never.
	failingSince time.Duration
	roundCount   int
	// discountedUntil is the time of the last discountPause.
	discountedUntil time.Duration
}

func (s *Selector) newRead(request ReadRequest, output ReadOutput) *Read {
	r := &Read{selector: s, output: output, request: request, active: true, hedgeAt: timeline.Never, bypassAt: timeline.Never, retryAt: timeline.Never, failingSince: timeline.Never}
	r.random.Seed(request.Seed, request.Chunk.Version)
	r.candidates = r.storage[:0]
	return r
}

// StartRead starts the first attempt of a read, or fails it if the version has no replica.
func (s *Selector) StartRead(request ReadRequest, output ReadOutput, now time.Duration) *Read {
	r := s.newRead(request, output)
	s.budget.creditRead()
	r.continueRead(FirstAttempt, now)
	return r
}

// continueRead tries the next replica. If this round has tried all, it schedules
// another round or fails the read.
func (r *Read) continueRead(kind AttemptKind, now time.Duration) {
	if now >= r.request.Deadline {
		r.failRead(ErrDeadline)
		return
	}
	if next, _ := r.chooseCandidate(now); next != nil {
		r.startAttempt(next, kind, now)
		return
	}
	// No repair will come for a replaced version.
	if r.exhausted = true; r.isReplaced() && r.output.TryRestart() {
		r.failRead(ErrRestart)
		return
	}
	// While an attempt is pending the read waits anyway, so the others keep being
	// retried: a hung replica must not use up their retry period.
	isWaiting, retryPeriod := r.hasCandidate(candidatePending), retryHeartbeats*r.selector.getHeartbeatInterval()
	if isWaiting {
		retryPeriod = r.selector.Snapshot().Settings().AttemptTimeout()
	}
	switch {
	case r.hasCandidate(candidateFailed) && now-r.failingSince < retryPeriod:
		if r.retryAt == timeline.Never {
			backoff := r.selector.getHeartbeatInterval() / 256 << min(r.roundCount, 6)
			r.retryAt = now + backoff/2 + time.Duration(r.drawFraction()*float64(backoff))
		}
	case !isWaiting:
		r.failRead(ErrNoReplica)
	}
}

// discountPause extends the retry period by the time for which a timer has been overdue.
// The process did not run then, so it could neither retry nor receive a snapshot.
func (r *Read) discountPause(now time.Duration) {
	if r.failingSince != timeline.Never {
		r.failingSince += now - min(max(r.NextDeadline(), r.discountedUntil), now)
	}
	r.discountedUntil = now
}

// IsExhausted reports whether the read waits with no replica left to try. The
// driver must then call ObserveSnapshot after each new snapshot.
func (r *Read) IsExhausted() bool { return r.active && r.exhausted }

// ObserveSnapshot lets an exhausted read use a repair or a correction, which may
// come long before its pending attempts time out.
func (r *Read) ObserveSnapshot(now time.Duration) {
	if r.IsExhausted() && r.selector.Snapshot() != r.refreshedFrom {
		r.discountPause(now)
		r.continueRead(BypassAttempt, now)
	}
}

func (r *Read) startAttempt(entry *candidate, kind AttemptKind, now time.Duration) {
	r.exhausted = false
	entry.state, entry.attempt, entry.startedAt = candidatePending, r.attemptCount, now
	r.attemptCount++
	r.selector.addPending(entry.worker.ID, 1)
	heartbeat, hedgeDelay := r.selector.getHeartbeatInterval(), r.selector.HedgeDelay()
	if r.request.Engine {
		r.bypassAt = now + retryHeartbeats*heartbeat
	} else {
		// The bypass delay grows with the fleet's latency, so that general
		// overload does not multiply the reads.
		r.hedgeAt, r.bypassAt = now+hedgeDelay, now+min(max(4*hedgeDelay, r.selector.MinBypassDelay()), retryHeartbeats*heartbeat)
	}
	r.output.StartAttempt(entry.attempt, entry.worker, kind)
}

// AttemptFinished handles the outcome of an attempt. It returns true if the
// attempt has won: the driver then streams its answer, and the others are cancelled.
func (r *Read) AttemptFinished(attempt int, outcome Outcome, now time.Duration) bool {
	for index := range r.candidates {
		entry := &r.candidates[index]
		if entry.state != candidatePending || entry.attempt != attempt {
			continue
		}
		entry.state = candidateReady
		r.selector.addPending(entry.worker.ID, -1)
		switch outcome {
		case Succeeded:
			r.acceptWinner(index, now)
			return true
		case Rejected:
			r.failRead(ErrRejected)
		default:
			r.discountPause(now)
			r.recordFailure(entry, outcome, 0, now)
			r.continueRead(RetryAttempt, now)
		}
		break
	}
	return false
}

func (r *Read) acceptWinner(index int, now time.Duration) {
	r.winner, r.sampleBytes, r.sampleTime = index, 0, 0
	winner := &r.candidates[index]
	var latency time.Duration
	if !r.request.Engine {
		latency = max(now-winner.startedAt, 1)
		r.selector.latencies.addSample(latency)
	}
	r.selector.recordSuccess(winner.worker.ID, latency, now)
	for _, entry := range r.candidates {
		if entry.state == candidatePending && entry.attempt < winner.attempt {
			r.selector.recordFailedAttempt(entry.worker.ID, now-entry.startedAt, now)
		}
	}
	r.Cancel()
}

func (r *Read) recordFailure(entry *candidate, outcome Outcome, elapsed, now time.Duration) {
	entry.state, entry.failure = candidateFailed, outcome
	switch outcome {
	case Missing:
		entry.state = candidateExcluded
		return
	case Unreachable:
		r.selector.ejectWorker(entry.worker.ID, true, now)
	case Overloaded:
		r.selector.recordOverload(entry.worker.ID, now)
	default:
		r.selector.recordFailedAttempt(entry.worker.ID, elapsed, now)
	}
	r.failingSince = min(r.failingSince, now)
}

// Resume continues on another replica after the winner's answer broke or
// stalled. progressed says whether that answer delivered any bytes; without
// progress the retry period keeps running, so a read cannot loop forever.
func (r *Read) Resume(progressed bool, now time.Duration) {
	r.active = true
	if progressed {
		r.failingSince, r.roundCount = timeline.Never, 0
	}
	r.recordFailure(&r.candidates[r.winner], Broken, 0, now)
	r.continueRead(RetryAttempt, now)
}

// StallTimeout returns how long the driver waits for more bytes of the winner's
// answer before it calls Resume. It doubles with each round without progress.
func (r *Read) StallTimeout() time.Duration {
	return r.selector.getHeartbeatInterval() << min(r.roundCount, 3)
}

// Cancel abandons all pending attempts and stops the timers.
func (r *Read) Cancel() {
	r.active, r.hedgeAt, r.bypassAt, r.retryAt = false, timeline.Never, timeline.Never, timeline.Never
	for index := range r.candidates {
		if entry := &r.candidates[index]; entry.state == candidatePending {
			r.cancelAttempt(entry)
		}
	}
}

func (r *Read) cancelAttempt(entry *candidate) {
	entry.state = candidateReady
	r.selector.addPending(entry.worker.ID, -1)
	r.output.CancelAttempt(entry.attempt)
}

func (r *Read) failRead(err error) {
	r.Cancel()
	r.output.FailRead(err)
}

func (r *Read) getAttemptDeadline(entry *candidate) time.Duration {
	if entry.state != candidatePending || r.request.Engine {
		return timeline.Never
	}
	return entry.startedAt + r.selector.Snapshot().Settings().AttemptTimeout()
}

// NextDeadline returns the time at which Tick is next due, or Never.
func (r *Read) NextDeadline() time.Duration {
	if !r.active {
		return timeline.Never
	}
	deadline := min(r.request.Deadline, r.hedgeAt, r.bypassAt, r.retryAt)
	for index := range r.candidates {
		deadline = min(deadline, r.getAttemptDeadline(&r.candidates[index]))
	}
	return deadline
}

// Tick runs the timers that are due.
func (r *Read) Tick(now time.Duration) {
	if !r.active {
		return
	}
	r.discountPause(now)
	mustContinue := now >= r.request.Deadline
	if now >= r.retryAt {
		r.retryAt, mustContinue = timeline.Never, true
		r.roundCount++
		for index := range r.candidates {
			if entry := &r.candidates[index]; entry.state == candidateFailed {
				entry.state = candidateReady
			}
		}
		// Exclude again any worker that was revoked while its attempt was pending.
		r.refreshedFrom = nil
	}
	for index := range r.candidates {
		if entry := &r.candidates[index]; now >= r.getAttemptDeadline(entry) {
			r.cancelAttempt(entry)
			r.recordFailure(entry, Broken, now-entry.startedAt, now)
			mustContinue = true
		}
	}
	switch {
	case mustContinue:
		r.hedgeAt, r.bypassAt = timeline.Never, timeline.Never
		r.continueRead(RetryAttempt, now)
	case now >= r.bypassAt:
		r.hedgeAt, r.bypassAt = timeline.Never, timeline.Never
		r.continueRead(BypassAttempt, now)
	case now >= r.hedgeAt:
		r.hedgeAt = timeline.Never
		if next, nextTier := r.chooseCandidate(now); next != nil && nextTier == tierHealthy && r.selector.budget.takeHedge() {
			r.startAttempt(next, HedgeAttempt, now)
		}
	}
}
