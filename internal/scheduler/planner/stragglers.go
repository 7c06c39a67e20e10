package planner

import (
	"cmp"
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

// markStragglers decides on each late download of the version.
func (v *reviewer) markStragglers(task *task, c *replicaSummary) {
	var isLate, hasMarked, hasSlowTransfer bool
	for _, worker := range c.incoming {
		entry := v.fleet.findDownload(task.version, worker)
		if entry == nil || !v.fleet.needsComparison(entry) || v.now < task.replaceAfter {
			continue
		}
		entry.dueAt, entry.comparedAt, isLate = entry.finishAt, v.now, true
		entry.isStraggler = v.hasCheaperReplacement(task, *c, entry)
		if entry.isStraggler && entry.destination.isUnderperforming() {
			task.failedOn = append(task.failedOn, worker)
			task.drawsAtRandom = task.drawsAtRandom || entry.isInherited
		}
		hasMarked = hasMarked || entry.isStraggler
		hasSlowTransfer = hasSlowTransfer || entry.isStraggler && !entry.isLocal
	}
	if (isLate || task.retriesSplit) && v.tasks.isSplittable(task) {
		task.retriesSplit = false
		v.splitter.lateTasks = append(v.splitter.lateTasks, task)
	}
	if !hasMarked {
		return
	}
	if hasSlowTransfer && (task.version.Phase() == catalog.Visible || len(c.holders)+len(c.drainingHolders) == 0) {
		// When the origin is slow for everyone, a replacement gains nothing.
		task.replaceAfter = v.now + v.settings.SilenceTimeout()<<min(task.replacementCount, maxSlowDoublings)
		task.replacementCount++
	}
	*c = v.tasks.classifyReplicas(task)
}

func (v *reviewer) hasCheaperReplacement(task *task, c replicaSummary, entry *download) bool {
	current, model := entry.destination, &v.fleet.model
	if entry.reason == balance {
		// A move is for this destination. It ends only if the worker fails.
		return current.health.penalty > 0
	}
	c.incoming = removeWorker(c.incoming, current.worker)
	r := v.selector.newRequest(task, &c, entry.reason)
	r.needsOtherOperator = v.tasks.getDeficit(task, &c, c.incoming) == operatorDeficit
	r.inheritsOriginShare = current.isUnderperforming() && v.tasks.canReleaseOriginShare(task, entry)
	if current.health.penalty > 0 {
		v.selector.relaxPlacement(&r)
	}
	replacement := v.selector.findCheapestOffer(&r)
	if replacement.node == nil {
		return false
	}
	remainingSeconds := entry.finishAt - v.now.Seconds()
	var wastePrice float64
	if entry.written > 0 {
		// Both would run, so the bytes would be moved twice, as by a later move.
		wastePrice = policies[entry.reason].fillWeight * typicalFillPrice * model.transferSeconds
	}
	if current.health.overrunSeconds > 0 {
		// An idle worker has shown no overrun only because it has had no download.
		replacement.wait += overrunSpread * v.fleet.getCommonOverrun(v.getStallLimit(task, entry))
	}
	isSooner := minReplacementGain*replacement.getFinishTime()+model.slackSeconds < remainingSeconds
	if entry.buildSeconds > 0 && current.health.overrunSeconds == 0 {
		remainingSeconds = v.selector.getPricedDuration(&r, &offer{duration: remainingSeconds, isLocal: true, transferSize: entry.transferSize})
	}
	return isSooner && replacement.cost+wastePrice < remainingSeconds+v.selector.getPlacementPrice(&r, current, entry.isLocal)
}

// getStallLimit returns how long a stall of the late download may be one of all workers. That is
// repair_delay, unless a download without overrun has shown otherwise. A disk that hangs reports an error sooner.
func (v *reviewer) getStallLimit(task *task, entry *download) time.Duration {
	lateAt := v.now - convertSeconds(entry.destination.health.overrunSeconds)
	// Under origin_budget, it would keep its share from other downloads.
	canWait := !isEmergency(entry.reason) && v.settings.OriginBudget == 0
	if !canWait || entry.lastError != "" || task.hasOnTimeCopy || v.fleet.onTimeSuccessAt > lateAt {
		return v.settings.SilenceTimeout()
	}
	return max(v.settings.SilenceTimeout(), v.settings.RepairDelay)
}

// cancelStragglers is called once their replacements are assigned. It keeps those that
// may still finish first, up to the floor, until the replacements are complete.
func (v *reviewer) cancelStragglers(task *task, c *replicaSummary) {
	var entries []*download
	for _, worker := range c.stragglers {
		entries = append(entries, v.fleet.findDownload(task.version, worker))
	}
	slices.SortStableFunc(entries, func(a, b *download) int { return cmp.Compare(a.finishAt, b.finishAt) })
	keptCount := 0
	for _, entry := range entries {
		if len(c.incoming) > 0 && keptCount < task.version.Floor() && v.fleet.canFinishFirst(entry) {
			keptCount++
			continue
		}
		v.tasks.emit(task, placement.OpCancel, entry.destination.worker, noReason)
	}
}
