package gatewaycore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// maxStallDoublings limits the growth of the stall timeout.
const maxStallDoublings = 3

// StartTransfer records that the driver starts to read the winner's answer, which may
// have waited behind a query's earlier chunks. A driver without read-ahead need not call it.
func (r *Read) StartTransfer(now time.Duration) {
	if waitTime := r.discountTransfer(now); waitTime >= r.selector.getHeartbeatInterval() {
		r.expireExclusions()
	}
}

// discountTransfer excludes the time for which the read has had a winner from the timeout of
// the retries: a worker that stalls must not use up the retries of the others.
func (r *Read) discountTransfer(now time.Duration) (elapsed time.Duration) {
	elapsed, r.discountedUntil = now-r.discountedUntil, now
	if r.failingSince != timeline.Never {
		r.failingSince += elapsed
	}
	return elapsed
}

// FailTransfer continues on another replica after the winner's answer has failed
// with outcome. progressed says whether that answer delivered any bytes. A replica is
// excluded once it has stalled for a retry period, so a read cannot loop forever.
func (r *Read) FailTransfer(outcome Outcome, progressed bool, now time.Duration) {
	r.active = true
	winner := &r.candidates[r.winner]
	// Bytes that complete no proof have been arriving for the rest of that time.
	winner.stalledTime += min(r.discountTransfer(now), r.StallTimeout())
	if progressed {
		r.restartRetryPeriod()
		r.expireExclusions()
		winner.stalledTime = 0
	} else {
		// A header alone must not draw the read away from a working transfer again.
		winner.throughput = 1
	}
	r.recordFailure(winner, outcome, 0, now)
	if progressed && r.request.Operator == "" {
		// The read of one operator fails at once instead, so that its driver can ask another.
		winner.expireExclusion()
	}
	winner.wasBusy = r.selector.hasRecentCompletion(winner.worker.ID, now)
	if winner.stalledTime >= retryHeartbeats*r.selector.getHeartbeatInterval() {
		winner.state = candidateExcluded
	}
	r.continueRead(RetryAttempt, now)
}

// RestartTransfer requests the rest of an answer that the driver has closed through no fault of the winner.
func (r *Read) RestartTransfer(now time.Duration) {
	r.active = true
	r.restartRetryPeriod()
	r.continueRead(RetryAttempt, now)
}

// StallTimeout returns how long the driver waits for more bytes of the winner's
// answer before it calls IsStalled. It doubles with each round without progress.
func (r *Read) StallTimeout() time.Duration {
	return r.selector.getHeartbeatInterval() << min(r.roundCount, maxStallDoublings)
}

// IsStalled reports whether the driver must call FailTransfer after silentTime without a byte. On congested links, TCP's
// retransmissions cause such pauses, and a retry adds to the load. The driver then calls ObserveTransfer, which can replace the winner.
func (r *Read) IsStalled(silentTime time.Duration) bool {
	return !r.selector.isCongested() || silentTime >= r.selector.Snapshot().Settings().AttemptTimeout()
}
