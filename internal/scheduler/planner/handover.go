package planner

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A worker whose downloads fail stays empty and idle, so it is the cheapest destination of a
// leader that has not seen it fail. Each periodic barrier therefore carries the penalties.

// maxSavedPenalties bounds a barrier while an outage of the origin penalizes the whole fleet.
const maxSavedPenalties = 1024

// savePenalties adds the running penalties to timers, those of the emptiest workers first.
func (f *fleet) savePenalties(timers *pb.LeaderTimers, now time.Duration) {
	f.members.Scan(func(item indexItem) bool {
		if h := &item.node.health; h.failureCount > 0 {
			timers.Penalties = append(timers.Penalties, &pb.WorkerPenalty{
				Worker: item.node.worker.ID(), RemainingMilliseconds: (h.penaltyUntil - now).Milliseconds(),
				DoublingCount: uint32(h.penaltyCount), FailedAtOrigin: h.failedAtOrigin,
			})
		}
		return len(timers.Penalties) < maxSavedPenalties
	})
}

// resumePenalties takes what the previous leader's savePenalties added to timers.
func (f *fleet) resumePenalties(timers *pb.LeaderTimers) {
	for _, saved := range timers.GetPenalties() {
		worker := f.state.Worker(saved.GetWorker())
		if worker.IsZero() {
			continue
		}
		current := f.getNode(worker)
		h := &current.health
		h.failureCount, h.lastFailure, h.failedAtOrigin = 1, "an earlier leader saw the error", saved.GetFailedAtOrigin()
		h.penaltyCount, h.penaltyUntil = int(saved.GetDoublingCount()), f.now+time.Duration(saved.GetRemainingMilliseconds())*time.Millisecond
		if h.penaltyUntil > f.now {
			h.penalty = f.getFailurePenalty()
		}
		f.markStale(current)
	}
}
