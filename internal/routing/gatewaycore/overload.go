package gatewaycore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// maxCapacityWaiters is the number of reads that may wait for overloaded replicas without a token. It exceeds the
// parallel reads of one client, which slow down by themselves. Beyond it, waiting only adds retries and delay.
const maxCapacityWaiters = 64

// While its replicas shed load, a refused read waits for a heartbeat interval divided by shedTimeoutDivisor.
const shedTimeoutDivisor = 2

func isOverloaded(entry candidate) bool {
	return entry.state == candidateFailed && entry.failure == Overloaded
}

// WasRefused reports whether, at some time, every replica that could serve the read was overloaded.
func (r *Read) WasRefused() bool { return r.wasRefused }

// isRefusedByAll requires that no candidate is ready.
func (r *Read) isRefusedByAll() bool {
	mayServe := func(entry candidate) bool { return entry.state != candidateExcluded && !isOverloaded(entry) }
	return slices.ContainsFunc(r.candidates, isOverloaded) && !slices.ContainsFunc(r.candidates, mayServe)
}

// tryAwaitCapacity reports whether a read that all replicas have refused may ask them again.
func (r *Read) tryAwaitCapacity(now time.Duration) bool {
	isShed := r.mustShedLoad(now)
	if r.wasRefused = true; isShed {
		return false
	}
	if r.isCapacityWaiter || r.retryAt != timeline.Never {
		return true
	}
	if r.selector.capacityWaiterCount.Add(1) <= maxCapacityWaiters {
		r.isCapacityWaiter = true
		return true
	}
	r.selector.capacityWaiterCount.Add(-1)
	return r.selector.budget.takeToken(retryBurst)
}

// mustShedLoad shortens the waits for replicas that have kept an earlier read waiting for a retry period. Their queue
// does not drain, so they would spend their uplinks on old reads, whose clients are about to give up.
func (r *Read) mustShedLoad(now time.Duration) bool {
	s, heartbeat := r.selector, r.selector.getHeartbeatInterval()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !r.wasRefused {
		r.isSheddable = !slices.ContainsFunc(r.candidates, func(entry candidate) bool {
			return isOverloaded(entry) && now >= s.workers[entry.worker.ID].shedsUntil
		})
	}
	waitTime := now - r.failingSince
	isShed := r.isSheddable && waitTime >= heartbeat/shedTimeoutDivisor
	for _, entry := range r.candidates {
		if health := s.workers[entry.worker.ID]; isOverloaded(entry) && (isShed || waitTime >= retryHeartbeats*heartbeat) {
			health.shedsUntil = now + retryHeartbeats*heartbeat
			s.workers[entry.worker.ID] = health
		}
	}
	return isShed
}

func (r *Read) stopAwaitingCapacity() {
	if r.isCapacityWaiter {
		r.isCapacityWaiter = false
		r.selector.capacityWaiterCount.Add(-1)
	}
}

// mustAwaitCapacity holds for a started answer, which a failure would abort.
func (r *Read) mustAwaitCapacity(now time.Duration) bool {
	isStarted := r.request.IsAnswerStarted != nil && r.request.IsAnswerStarted.Load()
	return isStarted && slices.ContainsFunc(r.candidates, isOverloaded) &&
		now-r.failingSince < overloadAttemptTimeouts*r.selector.Snapshot().Settings().AttemptTimeout()
}
