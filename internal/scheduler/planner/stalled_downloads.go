package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// A download whose origin or object is unreachable is retried without limit, and no replacement is faster. Its
// worker runs other downloads meanwhile, so it must not hold their queue slots or origin_budget, or block a drain.

// maxStallDoublings limits how long a version whose object keeps failing yields to others.
const maxStallDoublings = 6

// getStallRank orders versions by the evidence that their object is unreachable. Those of a stalled host
// take turns. After an outage, the versions that it stalled have their priority again.
func (t *taskTable) getStallRank(task *task) time.Duration {
	if t.fleet.IsHostStalled(task.version) || t.Now < task.yieldsUntil {
		return task.stalledAt
	}
	return -1
}

// hasPreferredDemand reports whether a version with a lower getStallRank is blocked.
func (q *demandQueues) hasPreferredDemand(task *task) bool {
	blocked := q.blockedTask
	isWaiting := blocked != nil && blocked.queuedAs != priority.None && q.Now-q.blockedAt <= max(q.Settings.SilenceTimeout(), 2*q.Settings.Cycle)
	return isWaiting && q.tasks.getStallRank(blocked) < q.tasks.getStallRank(task)
}

// hasSlotWithoutOriginBudget reports whether an urgent request is blocked only because
// findCheapestOffer omits the workers for which origin_budget has no share.
func (s *selector) hasSlotWithoutOriginBudget(r request) bool {
	if s.Settings.OriginBudget == 0 || !priority.IsUrgent(r.reason) {
		return false
	}
	r.inheritsOriginShare = true
	cheapest := s.findCheapestOffer(&r)
	return !s.isBlocked(&r, &cheapest)
}

// blockDemand leaves a task that may need the share or the slot of a stalled download in its queue.
func (d *dispatcher) blockDemand(task *task) demandOutcome {
	if !d.queues.hasPreferredDemand(task) {
		d.queues.blockedTask, d.queues.blockedAt = task, d.Now
	}
	task.waitingReason = d.describeBusyWorkers()
	return demandBlocked
}

// releaseStalledShares records that all downloads of a pending version are stalled, and
// cancels them if a preferred demand may need their slots or their share of origin_budget.
func (v *reviewer) releaseStalledShares(task *task, c *replicaSummary) {
	if task.change == nil || len(c.incoming) == 0 {
		return
	}
	if slices.ContainsFunc(c.incoming, func(worker placement.Worker) bool {
		entry := v.fleet.FindDownload(task.version, worker)
		return entry == nil || !v.fleet.HasStallTimedOut(entry)
	}) {
		return
	}
	duration := max(v.Settings.RepairDelay, 4*v.Settings.SilenceTimeout())
	if task.stalledAt != 0 && v.fleet.HasHostRecoveredSince(task.version, task.stalledAt) {
		task.objectStallCount++
		task.yieldsUntil = v.Now + duration<<min(3*task.objectStallCount, maxStallDoublings)
	}
	task.stalledAt = v.Now
	v.fleet.RecordHostStall(task.version, duration)
	if !v.queues.hasPreferredDemand(task) {
		return
	}
	for _, worker := range c.incoming {
		if message := v.fleet.FindDownload(task.version, worker).LastError; message != "" && len(task.objectFailures) == 0 {
			task.failureMessage = message
		}
		v.tasks.emit(task, placement.OpCancel, worker, priority.None)
	}
	c.incoming = nil
}
