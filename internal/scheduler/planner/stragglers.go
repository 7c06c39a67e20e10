package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// Each download has a due time. Once it is expected to miss that, because its worker is
// slow, stalled or preempted, it is compared with the best other worker, and becomes a
// straggler if that one is much cheaper. A straggler counts toward no target, so it gets
// a replacement. If it has made progress, both run until one is complete.

const (
	// minReplacementGain is the factor by which a replacement must finish sooner.
	minReplacementGain = 1.25
	// comparisonTransfers is the interval, in mean transfers, at which a download that is on
	// time is compared too, because other workers join or become idle.
	comparisonTransfers = 2
	// overrunSpread is the factor by which overruns of one cause may exceed their median.
	overrunSpread = 2
)

// updateFinishTimes estimates the end of each of the worker's downloads after a report.
func (p *Planner) updateFinishTimes(current *node) {
	p.updateOverrun(current)
	finishAt := p.now.Seconds() + current.health.overrunSeconds
	for _, entry := range current.downloads {
		finishAt += entry.getRemainingSeconds(&p.fleet.model)
		entry.finishAt = finishAt
		p.updateStall(entry)
		if p.needsComparison(entry) {
			p.markDirty(p.getTask(entry.version))
		}
	}
}

// updateOverrun does not depend on the progress that the worker claims. Between two
// completions it can have worked on the first download of each priority. The longer
// it exceeds that time, the longer it is expected to take still.
func (p *Planner) updateOverrun(current *node) {
	allowedSeconds := p.fleet.getTolerance() + current.delay.Seconds()
	for index, entry := range current.downloads {
		if index == 0 || comparePriorities(current.downloads[index-1], entry) != 0 {
			allowedSeconds += entry.getDuration(&p.fleet.model)
		}
	}
	h := &current.health
	if p.settings.PauseDownloads && current.downloads[0].lastError != "" {
		// A worker that has restarted during the pause does not resume its downloads.
		h.completedAt = p.now
	}
	elapsed := p.now - h.completedAt
	h.overrunSeconds = max(elapsed.Seconds()-allowedSeconds, 0)
	isStalled := current.isStalled() || h.overrunSeconds > allowedSeconds
	if isStalled && h.penalty == 0 && elapsed > p.settings.SilenceTimeout() {
		first := current.downloads[0]
		p.recordFailure(current, cmp.Or(first.lastError, fmt.Sprintf("nothing was completed in %s", elapsed.Round(time.Second))), first.isFromOrigin())
	}
}

// restoreCompletionTime dates the queue that a worker has at its first report to this
// leader by committed time, so that frequent failovers do not hide an overrun.
func (p *Planner) restoreCompletionTime(current *node) {
	if len(current.downloads) == 0 {
		return
	}
	worker, first := current.worker, current.downloads[0]
	// This spares the scan below for the workers of a mass repair, whose first download is recent.
	if replica := first.version.FindReplica(worker); !replica.IsZero() && p.state.GetCommitAge(replica.Since()) < convertSeconds(first.getDuration(&p.fleet.model))+p.settings.SilenceTimeout() {
		return
	}
	since := p.state.Number()
	for _, entry := range current.downloads {
		if replica := entry.version.FindReplica(worker); !replica.IsZero() {
			since = min(since, replica.Since())
		}
	}
	// No copy was completed after the last transition of its record.
	for version := range worker.Versions() {
		if replica := version.FindReplica(worker); replica.State() == placement.Confirmed || replica.State() == placement.Listed {
			since = max(since, replica.Since())
		}
	}
	current.health.completedAt = p.now - p.state.GetCommitAge(max(since, worker.Incarnation()))
}

// needsComparison reports whether the download is late, or was last compared long ago.
func (p *Planner) needsComparison(entry *download) bool {
	tolerance := p.fleet.getTolerance()
	if entry.buildSeconds > 0 && isUrgent(entry.reason) {
		// A measured build does not depend on the transfers of the fleet.
		tolerance = p.fleet.model.slackSeconds
	}
	isLate := entry.finishAt > entry.dueAt+tolerance
	isOutdated := (p.now - entry.comparedAt).Seconds() > comparisonTransfers*p.fleet.model.transferSeconds
	return !entry.isStraggler && (isLate || isOutdated)
}

// markStragglers decides on each late download of the version.
func (p *Planner) markStragglers(task *task, c *replicaSummary) {
	var isLate, hasMarked, hasSlowTransfer bool
	for _, worker := range c.incoming {
		entry := p.findDownload(task.version, worker)
		if entry == nil || !p.needsComparison(entry) || p.now < task.replaceAfter {
			continue
		}
		entry.dueAt, entry.comparedAt, isLate = entry.finishAt, p.now, true
		entry.isStraggler = p.hasCheaperReplacement(task, *c, entry)
		if entry.isStraggler && entry.destination.isUnderperforming() {
			task.failedOn = append(task.failedOn, worker)
			task.drawsAtRandom = task.drawsAtRandom || entry.isInherited
		}
		hasMarked = hasMarked || entry.isStraggler
		hasSlowTransfer = hasSlowTransfer || entry.isStraggler && !entry.isLocal
	}
	if (isLate || task.retriesSplit) && p.isSplittable(task) {
		task.retriesSplit = false
		p.lateTasks = append(p.lateTasks, task)
	}
	if !hasMarked {
		return
	}
	if hasSlowTransfer && (task.version.Phase() == catalog.Visible || len(c.holders)+len(c.drainingHolders) == 0) {
		// When the origin is slow for everyone, a replacement gains nothing.
		task.replaceAfter = p.now + p.settings.SilenceTimeout()<<min(task.replacementCount, maxSlowDoublings)
		task.replacementCount++
	}
	*c = p.classifyReplicas(task)
}

// isUnderperforming reports whether the worker is late by itself, and not by its queue.
func (n *node) isUnderperforming() bool { return n.throughput.isSlow || n.health.getPenalty() > 0 }

func (p *Planner) hasCheaperReplacement(task *task, c replicaSummary, entry *download) bool {
	current, model := entry.destination, &p.fleet.model
	if entry.reason == balance {
		// A move is for this destination. It ends only if the worker fails.
		return current.health.penalty > 0
	}
	c.incoming = removeWorker(c.incoming, current.worker)
	r := p.newRequest(task, &c, entry.reason)
	r.needsOtherOperator = p.getDeficit(task, &c, c.incoming) == operatorDeficit
	r.inheritsOriginShare = current.isUnderperforming() && p.canReleaseOriginShare(task, entry)
	if current.health.penalty > 0 {
		p.relaxPlacement(&r)
	}
	replacement := p.findCheapestOffer(&r)
	if replacement.node == nil {
		return false
	}
	remainingSeconds := entry.finishAt - p.now.Seconds()
	var wastePrice float64
	if entry.written > 0 {
		// Both would run, so the bytes would be moved twice, as by a later move.
		wastePrice = policies[entry.reason].fillWeight * typicalFillPrice * model.transferSeconds
	}
	if current.health.overrunSeconds > 0 {
		// An idle worker has shown no overrun only because it has had no download.
		replacement.wait += overrunSpread * p.getCommonOverrun(p.getStallLimit(task, entry))
	}
	isSooner := minReplacementGain*replacement.getFinishTime()+model.slackSeconds < remainingSeconds
	if entry.buildSeconds > 0 && current.health.overrunSeconds == 0 {
		remainingSeconds = p.getPricedDuration(&r, &offer{duration: remainingSeconds, isLocal: true, transferSize: entry.transferSize})
	}
	return isSooner && replacement.cost+wastePrice < remainingSeconds+p.getPlacementPrice(&r, current, entry.isLocal)
}

// getStallLimit returns how long a stall of the late download may be one of all workers. That is
// repair_delay, unless a download without overrun has shown otherwise. A disk that hangs reports an error sooner.
func (p *Planner) getStallLimit(task *task, entry *download) time.Duration {
	lateAt := p.now - convertSeconds(entry.destination.health.overrunSeconds)
	// Under origin_budget, it would keep its share from other downloads.
	canWait := !isEmergency(entry.reason) && p.settings.OriginBudget == 0
	if !canWait || entry.lastError != "" || task.hasOnTimeCopy || p.onTimeSuccessAt > lateAt {
		return p.settings.SilenceTimeout()
	}
	return max(p.settings.SilenceTimeout(), p.settings.RepairDelay)
}

// getCommonOverrun returns the median overrun of the workers that have a download, or have just
// completed one. It is positive if most are late, as on a shared disk or with a slow origin.
// An unfinished download counts up to stallLimit, so workers that hang together are replaced too.
func (p *Planner) getCommonOverrun(stallLimit time.Duration) float64 {
	if cached, found := p.commonOverruns[stallLimit]; found {
		return cached
	}
	timeout := p.settings.SilenceTimeout()
	var overruns []float64
	for _, current := range p.fleet.nodes {
		h := &current.health
		overrun := min(h.overrunSeconds, stallLimit.Seconds())
		if h.succeededAt != 0 && p.now-h.succeededAt < timeout {
			overruns = append(overruns, max(overrun, h.lastOverrunSeconds))
		} else if overrun > 0 {
			overruns = append(overruns, overrun)
		}
	}
	p.commonOverruns[stallLimit] = 0
	if slices.Sort(overruns); len(overruns) > 1 {
		p.commonOverruns[stallLimit] = overruns[(len(overruns)-1)/2]
	}
	return p.commonOverruns[stallLimit]
}

// cancelStragglers is called once their replacements are assigned. It keeps those that
// may still finish first, up to the floor, until the replacements are complete.
func (p *Planner) cancelStragglers(task *task, c *replicaSummary) {
	var entries []*download
	for _, worker := range c.stragglers {
		entries = append(entries, p.findDownload(task.version, worker))
	}
	slices.SortStableFunc(entries, func(a, b *download) int { return cmp.Compare(a.finishAt, b.finishAt) })
	keptCount := 0
	for _, entry := range entries {
		if len(c.incoming) > 0 && keptCount < task.version.Floor() && p.canFinishFirst(entry) {
			keptCount++
			continue
		}
		p.emit(task, placement.OpCancel, entry.destination.worker, noReason)
	}
}

func (p *Planner) canFinishFirst(entry *download) bool {
	worker := entry.destination.worker
	return worker.Liveness() == placement.Alive && (entry.written > 0 || entry.isLocal || p.fleet.overdue[worker])
}
