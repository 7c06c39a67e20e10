package gatewaycore

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// retryHeartbeats is the number of heartbeat intervals that a read spends between
	// rounds of transient failures: its retry period. Slow attempts do not shorten it.
	retryHeartbeats = 3
	// The wait before a round doubles maxBackoffDoublings times, up to half a heartbeat interval.
	maxBackoffDoublings = 7
	// bypassHedgeDelays makes the bypass delay grow with the fleet's latency, so that
	// general overload does not multiply the reads.
	bypassHedgeDelays = 4
	// overloadAttemptTimeouts is how long a started answer waits for an overloaded replica.
	overloadAttemptTimeouts = 4
)

// Read is the state machine of one chunk read. It tries every replica before it
// fails, and at most one attempt succeeds between calls of FailTransfer.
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
	// transferBytes and transferWaitTime are the same for all of that answer.
	transferBytes    int64
	transferWaitTime time.Duration
	// hasPredictedEnd means that a sample has shown that answer to end within another window.
	hasPredictedEnd bool
	// A slow winner, of which there have been replacementCount, is kept until replaceableAt.
	replaceableAt    time.Duration
	replacementCount int
	// replacementEndsAt is zero unless the winner's transfer is kept while faster replicas are asked.
	replacementEndsAt time.Duration
	// requiredSpeedup is how much faster than the winner a replacement must promise to be.
	requiredSpeedup float64
	// permitWorker is the worker whose permit for duplicates the read holds, or nil.
	permitWorker *snapshot.Worker

	// isCapacityWaiter means that Selector.capacityWaiterCount includes the read.
	isCapacityWaiter, wasRefused bool
	// isSheddable means that its replicas were shedding load when they first refused it.
	isSheddable bool

	// Each timer is Never unless it is running.
	hedgeAt, bypassAt, retryAt time.Duration
	// remoteHedgeAt is the earliest time for a hedge at another site.
	remoteHedgeAt time.Duration
	// failingSince is the first transient failure since the last progress, or Never.
	failingSince time.Duration
	roundCount   int
	// backoffTime is the sum of the waits before those rounds.
	backoffTime time.Duration
	// discountedUntil is the end of the time that discountPause and discountTransfer have considered.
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
	if r.IsReplacing() {
		r.continueReplacement(now)
		return
	}
	next, _ := r.chooseCandidate(now)
	awaitsInventory := false
	if next == nil {
		awaitsInventory = r.addAbsentHolders(now)
		next, _ = r.chooseCandidate(now)
	}
	if next != nil {
		r.startAttempt(next, kind, now)
		return
	}
	r.exhausted = true
	r.releaseUnusedDuplicatePermit()
	// A restart is faster than the repair of a replaced version. An agreement decides for all its voters.
	if r.isReplaced() && r.request.Operator == "" && !r.isComputing(now) && r.output.TryRestart() {
		r.failRead(ErrRestart)
		return
	}
	r.selector.RecordUnservedVersion(r.request.Chunk.Version, now)
	isWaiting := r.hasCandidate(candidatePending)
	hasTimedOut := now-r.failingSince >= r.selector.Snapshot().Settings().AttemptTimeout()
	// backoffTime already includes the wait for a scheduled round.
	hasRoundLeft := r.retryAt != timeline.Never || r.backoffTime < retryHeartbeats*r.selector.getHeartbeatInterval()
	mayRetry := (!r.isRefusedByAll() || r.tryAwaitCapacity(now)) && !hasTimedOut && hasRoundLeft ||
		r.mustAwaitCapacity(now)
	switch {
	case (awaitsInventory || r.hasCandidate(candidateFailed)) && mayRetry:
		r.scheduleRound(now)
	case isWaiting:
		if r.reinstateDuringSilence(now) {
			r.continueRead(kind, now)
		}
	case r.reinstateFailedEngines():
		r.restartRetryPeriod()
		r.continueRead(kind, now)
	case slices.ContainsFunc(r.candidates, func(entry candidate) bool { return entry.failure == Rejected }):
		r.failRead(ErrRejected)
	default:
		r.failRead(ErrNoReplica)
	}
}

// isComputing reports whether an engine of a running worker has the request.
func (r *Read) isComputing(now time.Duration) bool {
	return r.request.Engine && slices.ContainsFunc(r.candidates, func(entry candidate) bool {
		return entry.state == candidatePending && r.selector.IsRunning(entry.worker, now)
	})
}

// scheduleRound waits longest if the budget is empty, so that the reads that pile up
// in an outage do not saturate the gateway with retries.
func (r *Read) scheduleRound(now time.Duration) {
	if r.retryAt != timeline.Never {
		return
	}
	backoff := r.selector.getHeartbeatInterval() / 2
	isEarly := r.roundCount < maxBackoffDoublings && r.selector.budget.takeToken(retryBurst)
	if isEarly {
		backoff >>= maxBackoffDoublings - r.roundCount
	}
	r.retryAt = now + backoff/2 + time.Duration(r.drawFraction()*float64(backoff))
	// While an attempt is pending the read waits anyway: a hung replica must not use up the others' retries.
	if !r.hasCandidate(candidatePending) {
		r.backoffTime += r.retryAt - now
	}
}

func (r *Read) restartRetryPeriod() {
	r.failingSince, r.roundCount, r.backoffTime = timeline.Never, 0, 0
}

// discountPause extends the timeout of the retries by the time for which a timer has been overdue.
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
		bypassDelay := min(max(bypassHedgeDelays*hedgeDelay, heartbeat/minBypassDivisor), retryHeartbeats*heartbeat)
		r.hedgeAt, r.bypassAt, r.remoteHedgeAt = now+hedgeDelay, now+bypassDelay, now+heartbeat/remoteHedgeDivisor
	}
	if entry.isDetour = r.needsDetour(entry); entry.isDetour {
		kind = DetourAttempt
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
		if outcome == Succeeded {
			r.acceptWinner(index, now)
			return true
		}
		r.discountPause(now)
		if r.request.Engine {
			r.recordFailedComputation(entry, now-entry.startedAt)
		}
		r.recordFailure(entry, outcome, 0, now)
		if !r.request.Engine && (outcome == Overloaded || outcome == Broken) && !r.selector.hasRecentCompletion(entry.worker.ID, now) {
			// Only a test read can tell an overloaded worker from one that never serves.
			r.selector.RecordUnansweredRead(entry.worker.ID, r.request.Chunk.Version)
		}
		r.continueRead(RetryAttempt, now)
		break
	}
	return false
}

// recordFailedComputation restarts the retries at each candidate's first long attempt that fails:
// in a rolling restart, the holders that failed earlier have returned meanwhile.
func (r *Read) recordFailedComputation(failed *candidate, elapsed time.Duration) {
	retryPeriod := retryHeartbeats * r.selector.getHeartbeatInterval()
	if elapsed >= retryPeriod && failed.computeTime < retryPeriod {
		r.restartRetryPeriod()
		for index := range r.candidates {
			// An engine that has computed about as long has probably failed on the query itself.
			if entry := &r.candidates[index]; entry.computeTime+retryPeriod <= elapsed {
				entry.expireExclusion()
			}
		}
	}
	failed.computeTime = max(failed.computeTime, elapsed)
}

// reinstateFailedEngines gives each failed engine one more attempt before the read fails, and reports whether any
// gets one: restarts at equal intervals look like a query that crashes them. Agreement has its own retries.
func (r *Read) reinstateFailedEngines() (hasReinstated bool) {
	if !r.request.Engine || r.request.Operator != "" {
		return false
	}
	for index := range r.candidates {
		entry := &r.candidates[index]
		if !entry.wasReinstated && r.hasEngineFailed(entry) {
			entry.state, entry.wasReinstated, hasReinstated = candidateReady, true, true
			// Exclude it again if it is revoked.
			r.refreshedFrom = nil
		}
	}
	return hasReinstated
}

func (r *Read) hasEngineFailed(entry *candidate) bool {
	return entry.state == candidateExcluded && entry.failure == Missing && (r.request.HasRefused == nil || !r.request.HasRefused(entry.worker))
}

// reinstateDuringSilence retries the failed replicas of an engine read, whose pending attempts may never end, and
// reports whether one is due now. The oldest pending attempt must have outlasted the failed one, so that
// a query that crashes every engine is not repeated, and its age must double between two retries.
func (r *Read) reinstateDuringSilence(now time.Duration) (hasReinstated bool) {
	if !r.request.Engine || r.request.Operator != "" {
		return false
	}
	pendingSince, retryPeriod := now, retryHeartbeats*r.selector.getHeartbeatInterval()
	for _, entry := range r.candidates {
		if entry.state == candidatePending {
			pendingSince = min(pendingSince, entry.startedAt)
		}
	}
	for index := range r.candidates {
		entry := &r.candidates[index]
		if entry.state != candidateFailed && !r.hasEngineFailed(entry) {
			continue
		}
		if dueAt := pendingSince + max(entry.computeTime+retryPeriod, 2*(entry.startedAt-pendingSince)); now < dueAt {
			r.bypassAt = min(r.bypassAt, dueAt)
		} else {
			// A revoked worker is excluded again without an attempt, and must not be due again at once.
			entry.state, entry.startedAt, r.refreshedFrom, hasReinstated = candidateReady, now, nil, true
		}
	}
	return hasReinstated
}

func (r *Read) acceptWinner(index int, now time.Duration) {
	r.winner, r.sampleBytes, r.sampleTime, r.hasPredictedEnd = index, 0, 0, false
	r.discountedUntil, r.transferBytes, r.transferWaitTime = now, 0, 0
	winner := &r.candidates[index]
	if r.request.Engine {
		r.selector.recordEngineAnswer(winner.worker.ID, now)
	} else {
		r.selector.recordLatency(winner.worker.ID, max(now-winner.startedAt, 1), now)
	}
	for _, entry := range r.candidates {
		if entry.state == candidatePending && entry.attempt < winner.attempt {
			r.selector.recordFailedAttempt(entry.worker.ID, now-entry.startedAt, now)
			if r.request.Engine {
				r.selector.recordOvertakenEngine(entry.worker.ID)
			}
		}
	}
	r.Cancel()
}

func (r *Read) recordFailure(entry *candidate, outcome Outcome, elapsed, now time.Duration) {
	entry.state, entry.failure, entry.wasBusy = candidateFailed, outcome, false
	switch outcome {
	case InvalidProof:
		entry.state = candidateExcluded
		if !r.request.IsUnconfirmed {
			const kind = pb.WorkerFaultKind_WORKER_FAULT_KIND_INVALID_PROOF
			r.selector.recordFault(entry.worker.ID, r.request.Chunk.Version, kind, now)
		}
		return
	case Missing, Rejected:
		entry.state = candidateExcluded
		return
	case Unreachable:
		r.selector.recordUnreachable(entry.worker.ID, now)
	case Overloaded:
		r.selector.recordOverload(entry.worker.ID, now)
	default:
		r.selector.recordFailedAttempt(entry.worker.ID, elapsed, now)
	}
	r.failingSince = min(r.failingSince, now)
}

// Cancel abandons all pending attempts and stops the timers.
func (r *Read) Cancel() {
	r.releaseDuplicatePermit()
	r.stopAwaitingCapacity()
	r.replacementEndsAt = 0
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

// getAttemptDeadline lets an engine compute for any time, unless its worker is silent and
// another has refused the query: an invalid query must not wait for a paused process.
func (r *Read) getAttemptDeadline(entry *candidate) time.Duration {
	if entry.state != candidatePending {
		return timeline.Never
	}
	deadline := entry.startedAt + r.selector.Snapshot().Settings().AttemptTimeout()
	switch {
	case !r.request.Engine:
		return deadline
	case entry.worker.Liveness == pb.Liveness_LIVENESS_ALIVE || !r.hasCandidate(candidateExcluded):
		return timeline.Never
	}
	return max(deadline, r.selector.getRunningUntil(entry.worker.ID))
}

// NextDeadline returns the time at which Tick is next due, or Never.
func (r *Read) NextDeadline() time.Duration {
	if !r.active {
		return timeline.Never
	}
	deadline := min(r.request.Deadline, r.hedgeAt, r.bypassAt, r.retryAt)
	if r.IsReplacing() {
		deadline = min(deadline, r.replacementEndsAt)
	}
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
	mustContinue := now >= r.request.Deadline || r.IsReplacing() && now >= r.replacementEndsAt
	if now >= r.retryAt {
		r.retryAt, mustContinue = timeline.Never, true
		r.roundCount++
		r.resetFailedCandidates()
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
	case now >= r.bypassAt && !r.tryDuplicate(now):
		r.bypassAt = now + r.selector.getHeartbeatInterval()
	case now >= r.bypassAt:
		r.hedgeAt, r.bypassAt = timeline.Never, timeline.Never
		r.continueRead(BypassAttempt, now)
	case now >= r.hedgeAt:
		r.startHedge(now)
	}
}

// startHedge waits longer before it goes to another site. An answer from there takes a
// long round trip, within which an ordinary local delay has ended.
func (r *Read) startHedge(now time.Duration) {
	r.hedgeAt = timeline.Never
	next, nextTier := r.chooseCandidate(now)
	switch {
	case next == nil || nextTier > tierHealthyRemote:
	case nextTier == tierHealthyRemote && now < r.remoteHedgeAt:
		r.hedgeAt = r.remoteHedgeAt
	case r.selector.budget.takeToken(hedgeBurst):
		r.startAttempt(next, HedgeAttempt, now)
	}
}
