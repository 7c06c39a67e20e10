package core

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// AwaitReconnect postpones the next round by about a heartbeat interval if every failed
// replica is unreachable. The driver must call RetryWorker when one returns. Otherwise
// the rounds of thousands of waiting reads would saturate the gateway.
func (r *Read) AwaitReconnect(now time.Duration) {
	needsRetry := func(entry candidate) bool { return entry.state == candidateFailed && entry.failure != Unreachable }
	if !r.exhausted || r.retryAt == timeline.Never || slices.ContainsFunc(r.candidates, needsRetry) {
		return
	}
	r.hedgeAt, r.bypassAt = timeline.Never, timeline.Never
	heartbeat := r.selector.getHeartbeatInterval()
	postponed := now + heartbeat/2 + time.Duration(r.drawFraction()*float64(heartbeat))
	r.retryAt = max(r.retryAt, min(postponed, r.failingSince+retryHeartbeats*heartbeat))
}

// PostponeBypass delays a bypass that is due, because the driver has not yet sent the pending
// attempt to a worker that is answering others. It has no effect after retryHeartbeats.
func (r *Read) PostponeBypass(now time.Duration) {
	if now < r.bypassAt {
		return
	}
	heartbeat := r.selector.getHeartbeatInterval()
	r.bypassAt = now + heartbeat
	for _, entry := range r.candidates {
		if entry.state == candidatePending {
			r.bypassAt = min(r.bypassAt, max(now, entry.startedAt+retryHeartbeats*heartbeat))
		}
	}
}

// RetryWorker tries a worker that has become reachable again, without waiting for the next round.
func (r *Read) RetryWorker(worker *snapshot.Worker, now time.Duration) {
	if !r.active || r.request.Engine && r.hasCandidate(candidatePending) || r.selector.Snapshot().IsRevoked(worker.Name) {
		return
	}
	for index := range r.candidates {
		if entry := &r.candidates[index]; entry.worker.Name == worker.Name && (entry.state == candidateFailed || entry.state == candidateReady) {
			r.retryAt = timeline.Never
			r.startAttempt(entry, RetryAttempt, now)
		}
	}
}
