package gatewaycore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/snapshot"
	"github.com/fathom-archive/chunksched/internal/timeline"
)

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
