package planner

import (
	"time"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A worker whose downloads fail stays empty and idle, so it is the cheapest destination of a
// leader that has not seen it fail. Each periodic barrier therefore carries the penalties.

// maxSavedPenalties bounds a barrier while an outage of the origin penalizes the whole fleet.
const maxSavedPenalties = 1024

// SaveTimers adds the running penalties to timers, those of the emptiest workers first.
func (p *Planner) SaveTimers(timers *pb.LeaderTimers, now time.Duration) {
	p.fleet.members.Scan(func(item indexItem) bool {
		if h := &item.node.health; h.failureCount > 0 {
			timers.Penalties = append(timers.Penalties, &pb.WorkerPenalty{
				Worker: item.node.worker.ID(), RemainingMilliseconds: (h.penaltyUntil - now).Milliseconds(),
				DoublingCount: uint32(h.penaltyCount), FailedAtOrigin: h.failedAtOrigin,
			})
		}
		return len(timers.Penalties) < maxSavedPenalties
	})
}

// ResumeTimers takes what the previous leader's SaveTimers committed. It precedes the first Plan.
func (p *Planner) ResumeTimers(timers *pb.LeaderTimers) {
	if len(timers.GetPenalties()) > 0 {
		// A penalty depends on the cost model, and SaveTimers on fleet.members.
		p.refreshFleet()
	}
	for _, saved := range timers.GetPenalties() {
		worker := p.state.Worker(saved.GetWorker())
		if worker.IsZero() {
			continue
		}
		current := p.fleet.getNode(worker)
		h := &current.health
		h.failureCount, h.lastFailure, h.failedAtOrigin = 1, "an earlier leader saw the error", saved.GetFailedAtOrigin()
		h.penaltyCount, h.penaltyUntil = int(saved.GetDoublingCount()), p.now+time.Duration(saved.GetRemainingMilliseconds())*time.Millisecond
		if h.penaltyUntil > p.now {
			h.penalty = p.getFailurePenalty()
		}
		p.fleet.markStale(current)
	}
}
