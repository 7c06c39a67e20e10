package gatewaycore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// An engine that hangs and one that computes are both silent, and only a duplicate of the request tells them apart.
// A duplicate occupies a slot that another engine can then refuse to a query. So each worker has one permit
// for duplicates, and its other reads wait for the result: if a duplicate wins, none of them needs the permit.

// tryDuplicate reports whether a bypass may start now. It may take a permit, which Cancel releases.
func (r *Read) tryDuplicate(now time.Duration) bool {
	if !r.request.Engine || r.request.Operator != "" || r.permitWorker != nil || r.request.Deadline-now < r.request.Snapshot.Settings().MaxQueryDuration/2 {
		return true
	}
	index := slices.IndexFunc(r.candidates, func(entry candidate) bool {
		return entry.state == candidatePending && r.selector.IsRunning(entry.worker, now) && !r.selector.isEngineOvertaken(entry.worker.ID, entry.startedAt)
	})
	if index < 0 {
		return true
	}
	worker := r.candidates[index].worker
	if wasTaken := r.selector.swapDuplicatePermit(worker.ID, true); !wasTaken {
		r.permitWorker = worker
	}
	return r.permitWorker != nil
}

// releaseUnusedDuplicatePermit keeps a read that has no other replica from delaying those that have one.
func (r *Read) releaseUnusedDuplicatePermit() {
	isDuplicate := func(entry candidate) bool {
		return entry.state == candidatePending && entry.worker.ID != r.permitWorker.ID
	}
	if r.permitWorker != nil && !slices.ContainsFunc(r.candidates, isDuplicate) {
		r.releaseDuplicatePermit()
	}
}

func (r *Read) releaseDuplicatePermit() {
	if r.permitWorker != nil {
		r.selector.swapDuplicatePermit(r.permitWorker.ID, false)
		r.permitWorker = nil
	}
}

func (s *Selector) swapDuplicatePermit(id uint32, isTaken bool) (wasTaken bool) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		wasTaken, health.isDuplicatePermitTaken = health.isDuplicatePermitTaken, isTaken
		return health
	})
	return wasTaken
}

func (s *Selector) recordOvertakenEngine(id uint32) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.engineOvertakenUntil = timeline.Never
		return health
	})
}

// recordEngineAnswer affects only attempts that start from now on, because an engine can hang for some queries.
func (s *Selector) recordEngineAnswer(id uint32, now time.Duration) {
	s.updateHealth(id, func(health workerHealth) workerHealth {
		health.engineOvertakenUntil = min(health.engineOvertakenUntil, now)
		return health
	})
}

func (s *Selector) isEngineOvertaken(id uint32, attemptStartedAt time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return attemptStartedAt < s.workers[id].engineOvertakenUntil
}
