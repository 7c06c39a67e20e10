package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// A download whose origin is down is retried without limit, and no replacement is faster. Its worker
// runs other downloads meanwhile, so it must not hold their queue slots or origin_budget, or block a drain.

// originStalls decides which versions get origin_budget while downloads are stalled.
type originStalls struct {
	// hostDeadlines holds, by origin host, the time until which it counts as stalled.
	hostDeadlines map[string]time.Duration
	// blockedTask has the lowest stallLevel among the demands that origin_budget blocked. It was last blocked at blockedAt.
	blockedTask *task
	blockedAt   time.Duration
}

// stallLevel orders versions by the evidence that their origin object is unreachable.
type stallLevel int

const (
	noStall stallLevel = iota
	hostStall
	versionStall
)

func getOriginHost(version *placement.Version) string { return nodeprotocol.GetOriginHost(version.URL) }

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
	if p.hasStallTimedOut(entry) && (entry.destination.worker.Draining || p.settings.OriginBudget > 0) {
		p.markDirty(p.getTask(entry.version))
	}
}

// hasStallTimedOut leaves time for the replacement of a straggler, in case the fault is its worker's.
func (p *Planner) hasStallTimedOut(entry *download) bool {
	return entry.isStalled() && p.now-entry.stalledSince >= 2*p.settings.SilenceTimeout()
}

// isQueueFullFor is isQueueFull without the stalled downloads from other hosts. Those from the
// request's host count at the worker's budget, which bounds the queue during an outage.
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
		switch {
		case getOriginHost(entry.version) != host:
			queued.ownCount--
		case r.reason == smallChange && entry.lastError != "" && p.hasStallTimedOut(entry):
			// The error may be specific to its object, so only maxDownloads applies.
		default:
			queued.ownSeconds += f.model.getDuration(entry.getRemainingBytes(), current.worker.Spec.GetDownloadBudget())
		}
	}
	return f.exceedsQueueLimit(&queued, r.reason)
}

func (p *Planner) isHostStalled(version *placement.Version) bool {
	deadlines := p.originStalls.hostDeadlines
	return len(deadlines) > 0 && p.now < deadlines[getOriginHost(version)]
}

func (p *Planner) getStallLevel(task *task) stallLevel {
	switch {
	case !p.isHostStalled(task.version):
		// After an outage, the versions that it stalled have their priority again.
		return noStall
	case p.now < task.stalledUntil:
		return versionStall
	}
	return hostStall
}

// hasPreferredDemand reports whether a version with a lower stallLevel waits for origin_budget.
func (p *Planner) hasPreferredDemand(task *task) bool {
	blocked := p.originStalls.blockedTask
	isWaiting := p.settings.OriginBudget > 0 && blocked != nil && blocked.queuedAs != noReason && p.now-p.originStalls.blockedAt <= max(p.settings.SilenceTimeout(), 2*p.settings.Cycle)
	return isWaiting && p.getStallLevel(blocked) < p.getStallLevel(task)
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

// blockDemand leaves a task that needs a share of origin_budget in its queue.
func (p *Planner) blockDemand(task *task) demandOutcome {
	if !p.hasPreferredDemand(task) {
		p.originStalls.blockedTask, p.originStalls.blockedAt = task, p.now
	}
	task.waitingReason = p.describeBusyWorkers()
	return demandBlocked
}

// releaseStalledShares records that all downloads of a pending version are stalled, and
// cancels them if a preferred demand may need their share of origin_budget.
func (p *Planner) releaseStalledShares(task *task, c *replicaSummary) {
	if p.settings.OriginBudget == 0 || task.change == nil || len(c.incoming) == 0 {
		return
	}
	if slices.ContainsFunc(c.incoming, func(worker *placement.Worker) bool {
		entry := p.findDownload(task.version, worker)
		return entry == nil || !p.hasStallTimedOut(entry)
	}) {
		return
	}
	task.stalledUntil = p.now + max(p.settings.RepairDelay, 4*p.settings.SilenceTimeout())
	maps.DeleteFunc(p.originStalls.hostDeadlines, func(_ string, deadline time.Duration) bool { return deadline <= p.now })
	p.originStalls.hostDeadlines[getOriginHost(task.version)] = task.stalledUntil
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
