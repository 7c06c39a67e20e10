package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A download whose origin or object is unreachable is retried without limit, and no replacement is faster. Its
// worker runs other downloads meanwhile, so it must not hold their queue slots or origin_budget, or block a drain.

// maxStallDoublings limits how long a version whose object keeps failing yields to others.
const maxStallDoublings = 6

// originStalls decides which versions get origin_budget and queue slots while downloads are stalled.
type originStalls struct {
	// hostDeadlines holds, by origin host, the time until which it counts as stalled.
	hostDeadlines map[string]time.Duration
	// hostSuccesses holds when a complete download last ended a host's stall.
	hostSuccesses map[string]time.Duration
	// blockedTask has the lowest getStallRank among the demands that stalled downloads may block. It was last blocked at blockedAt.
	blockedTask *task
	blockedAt   time.Duration
}

func getOriginHost(version placement.Version) string {
	return nodeprotocol.GetOriginHost(version.URL())
}

func (d *download) isStalled() bool { return d.stalledSince != 0 }

// updateStall is called after each report of the download's worker.
func (p *Planner) updateStall(entry *download) {
	hasAdvanced := entry.written > entry.previousWritten
	entry.previousWritten = entry.written
	if hasAdvanced || !entry.isFromOrigin() || entry.lastError == "" && !entry.destination.isStalled() {
		entry.stalledSince = 0
		return
	}
	if !entry.isStalled() {
		entry.stalledSince = p.now
	}
	if p.hasStallTimedOut(entry) && (entry.destination.worker.IsDraining() || p.settings.OriginBudget > 0 || entry.destination.loads[entry.reason].stalledCount >= maxDownloads) {
		p.markDirty(p.getTask(entry.version))
	}
}

// hasStallTimedOut leaves time for the replacement of a straggler, in case the fault is its worker's.
func (p *Planner) hasStallTimedOut(entry *download) bool {
	return entry.isStalled() && p.now-entry.stalledSince >= 2*p.settings.SilenceTimeout()
}

// isQueueFullFor is isQueueFull without the stalled downloads. Until its stall times out, one from the
// request's host counts at the worker's budget, so that a short outage does not lengthen the queue.
func (p *Planner) isQueueFullFor(r *request, current *node) bool {
	f, queued := &p.fleet, current.loads[r.reason]
	if isFull := f.isQueueFull(current, r.reason); !isFull || queued.stalledCount == 0 {
		return isFull
	}
	host := getOriginHost(r.version)
	for _, entry := range current.downloads {
		if entry.reason != r.reason || !entry.isStalled() {
			continue
		}
		queued.ownSeconds -= entry.getRemainingSeconds(&f.model)
		if isInBackoff := entry.lastError != "" && p.hasStallTimedOut(entry); isInBackoff || getOriginHost(entry.version) != host {
			queued.ownCount--
		} else {
			queued.ownSeconds += f.model.getDuration(entry.getRemainingBytes(), current.worker.Spec().GetDownloadBudget())
		}
	}
	return f.exceedsQueueLimit(&queued, r.reason)
}

// exceedsStallLimit bounds a worker's retries against one host. Beyond it, a request replaces a stalled download.
func (r *request) exceedsStallLimit(current *node) bool {
	if current.loads[r.reason].stalledCount < maxDownloads {
		return false
	}
	host, count := getOriginHost(r.version), 0
	for _, entry := range current.downloads {
		if entry.reason == r.reason && entry.isStalled() && getOriginHost(entry.version) == host {
			count++
		}
	}
	return count >= maxDownloads
}

func (p *Planner) isHostStalled(version placement.Version) bool {
	deadlines := p.originStalls.hostDeadlines
	return len(deadlines) > 0 && p.now < deadlines[getOriginHost(version)]
}

// getStallRank orders versions by the evidence that their object is unreachable. Those of a stalled host
// take turns. After an outage, the versions that it stalled have their priority again.
func (p *Planner) getStallRank(task *task) time.Duration {
	if p.isHostStalled(task.version) || p.now < task.yieldsUntil {
		return task.stalledAt
	}
	return -1
}

// hasPreferredDemand reports whether a version with a lower getStallRank is blocked.
func (p *Planner) hasPreferredDemand(task *task) bool {
	blocked := p.originStalls.blockedTask
	isWaiting := blocked != nil && blocked.queuedAs != noReason && p.now-p.originStalls.blockedAt <= max(p.settings.SilenceTimeout(), 2*p.settings.Cycle)
	return isWaiting && p.getStallRank(blocked) < p.getStallRank(task)
}

// hasSlotWithoutOriginBudget reports whether an urgent request is blocked only because
// findCheapestOffer omits the workers for which origin_budget has no share.
func (p *Planner) hasSlotWithoutOriginBudget(r request) bool {
	if p.settings.OriginBudget == 0 || !isUrgent(r.reason) {
		return false
	}
	r.inheritsOriginShare = true
	cheapest := p.findCheapestOffer(&r)
	return !p.isBlocked(&r, &cheapest)
}

// blockDemand leaves a task that may need the share or the slot of a stalled download in its queue.
func (p *Planner) blockDemand(task *task) demandOutcome {
	if !p.hasPreferredDemand(task) {
		p.originStalls.blockedTask, p.originStalls.blockedAt = task, p.now
	}
	task.waitingReason = p.describeBusyWorkers()
	return demandBlocked
}

// releaseStalledShares records that all downloads of a pending version are stalled, and
// cancels them if a preferred demand may need their slots or their share of origin_budget.
func (p *Planner) releaseStalledShares(task *task, c *replicaSummary) {
	if task.change == nil || len(c.incoming) == 0 {
		return
	}
	if slices.ContainsFunc(c.incoming, func(worker placement.Worker) bool {
		entry := p.findDownload(task.version, worker)
		return entry == nil || !p.hasStallTimedOut(entry)
	}) {
		return
	}
	duration := max(p.settings.RepairDelay, 4*p.settings.SilenceTimeout())
	if task.stalledAt != 0 && p.originStalls.hostSuccesses[getOriginHost(task.version)] > task.stalledAt {
		task.objectStallCount++
		task.yieldsUntil = p.now + duration<<min(3*task.objectStallCount, maxStallDoublings)
	}
	task.stalledAt = p.now
	maps.DeleteFunc(p.originStalls.hostDeadlines, func(_ string, deadline time.Duration) bool { return deadline <= p.now })
	p.originStalls.hostDeadlines[getOriginHost(task.version)] = p.now + duration
	if !p.hasPreferredDemand(task) {
		return
	}
	for _, worker := range c.incoming {
		if message := p.findDownload(task.version, worker).lastError; message != "" && len(task.objectFailures) == 0 {
			task.failureMessage = message
		}
		p.emit(task, placement.OpCancel, worker, noReason)
	}
	c.incoming = nil
}

func (p *Planner) endHostStall(version placement.Version) {
	if stalls := &p.originStalls; len(stalls.hostDeadlines) > 0 {
		if host := getOriginHost(version); stalls.hostDeadlines[host] != 0 {
			stalls.hostSuccesses[host] = p.now
			delete(stalls.hostDeadlines, host)
		}
	}
}
