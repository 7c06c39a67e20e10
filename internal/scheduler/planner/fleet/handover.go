package fleet

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A worker whose downloads fail stays empty and idle, so it is the cheapest destination of a
// leader that has not seen it fail. Each periodic barrier therefore carries the penalties.
// It also carries Node.preemptedSeconds, or frequent failovers would lift maxPreemption.

// maxSavedPenalties bounds a barrier while an outage of the origin penalizes the whole fleet.
const maxSavedPenalties = 1024

// maxSavedPreemptions bounds a barrier while changes preempt a mass repair.
const maxSavedPreemptions = 1024

// SavePenalties adds the running penalties to timers, those of the emptiest workers first.
func (f *Fleet) SavePenalties(timers *pb.LeaderTimers, now time.Duration) {
	f.Members.Scan(func(item IndexItem) bool {
		if h := &item.Node.Health; h.failureCount > 0 {
			timers.Penalties = append(timers.Penalties, &pb.WorkerPenalty{
				Worker: item.Node.Worker.ID(), RemainingMilliseconds: (h.penaltyUntil - now).Milliseconds(),
				DoublingCount: uint32(h.penaltyCount), FailedAtOrigin: h.failedAtOrigin,
			})
		}
		return len(timers.Penalties) < maxSavedPenalties
	})
}

// ResumePenalties takes what the previous leader's SavePenalties added to timers.
func (f *Fleet) ResumePenalties(timers *pb.LeaderTimers) {
	for _, saved := range timers.GetPenalties() {
		worker := f.State.Worker(saved.GetWorker())
		if worker.IsZero() {
			continue
		}
		current := f.GetNode(worker)
		h := &current.Health
		h.failureCount, h.lastFailure, h.failedAtOrigin = 1, "an earlier leader saw the error", saved.GetFailedAtOrigin()
		h.penaltyCount, h.penaltyUntil = int(saved.GetDoublingCount()), f.Now+time.Duration(saved.GetRemainingMilliseconds())*time.Millisecond
		if h.penaltyUntil > f.Now {
			h.Penalty = f.getFailurePenalty()
		}
		f.markStale(current)
	}
}

// SavePreemptions adds each positive Node.preemptedSeconds to timers.
func (f *Fleet) SavePreemptions(timers *pb.LeaderTimers) {
	f.Members.Scan(func(item IndexItem) bool {
		for reason, seconds := range item.Node.preemptedSeconds {
			if seconds > 0 {
				timers.Preemptions = append(timers.Preemptions, &pb.WorkerPreemption{Worker: item.Node.Worker.ID(), Reason: pb.Reason(reason), Seconds: seconds})
			}
		}
		return len(timers.Preemptions) < maxSavedPreemptions
	})
}

// ResumePreemptions takes what the previous leader's SavePreemptions added to timers.
// The next Refresh resets the value of a worker that has no download of a lower priority.
func (f *Fleet) ResumePreemptions(timers *pb.LeaderTimers) {
	for _, saved := range timers.GetPreemptions() {
		if worker, reason := f.State.Worker(saved.GetWorker()), saved.GetReason(); !worker.IsZero() && slices.Contains(priority.ServingOrder, reason) {
			current := f.GetNode(worker)
			current.preemptedSeconds[reason] = max(current.preemptedSeconds[reason], saved.GetSeconds())
			f.markStale(current)
		}
	}
}
