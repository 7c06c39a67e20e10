package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// Each download has a due time. Once it is expected to miss that, because its worker is
// slow, stalled or preempted, it is compared with the best other worker, and becomes a
// straggler if that one is much cheaper. A straggler counts toward no target, so it gets
// a replacement. If it has made progress, both run until one is complete.

const (
	// minReplacementGain is the factor by which a replacement must finish sooner.
	minReplacementGain = 1.25
	// overrunSpread is the factor by which overruns of one cause may exceed their median.
	overrunSpread = 2
)

// markStragglers decides on each late download of the version.
func (v *reviewer) markStragglers(task *task, c *replicaSummary) {
	var isLate, hasMarked, hasSlowTransfer bool
	for _, worker := range c.incoming {
		entry := v.fleet.FindDownload(task.version, worker)
		if entry == nil || !v.fleet.NeedsComparison(entry) || v.Now < task.replaceAfter {
			continue
		}
		entry.DueAt, entry.ComparedAt, isLate = entry.FinishAt, v.Now, true
		entry.IsStraggler = v.hasCheaperReplacement(task, *c, entry)
		if entry.IsStraggler && entry.Destination.IsUnderperforming() {
			task.failedOn = append(task.failedOn, worker)
			task.drawsAtRandom = task.drawsAtRandom || entry.IsInherited
		}
		hasMarked = hasMarked || entry.IsStraggler
		hasSlowTransfer = hasSlowTransfer || entry.IsStraggler && !entry.IsLocal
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
		task.replaceAfter = v.Now + v.Settings.SilenceTimeout()<<min(task.replacementCount, fleet.MaxSlowDoublings)
		task.replacementCount++
	}
	*c = v.tasks.classifyReplicas(task)
}

func (v *reviewer) hasCheaperReplacement(task *task, c replicaSummary, entry *fleet.Download) bool {
	current, model := entry.Destination, &v.fleet.Model
	if entry.Reason == priority.Balance {
		// A move is for this destination. It ends only if the worker fails.
		return current.Health.Penalty > 0
	}
	c.incoming = removeWorker(c.incoming, current.Worker)
	r := v.selector.newRequest(task, &c, entry.Reason)
	r.needsOtherOperator = v.tasks.getDeficit(task, &c, c.incoming) == operatorDeficit
	r.inheritsOriginShare = current.IsUnderperforming() && v.tasks.canReleaseOriginShare(task, entry)
	if current.Health.Penalty > 0 {
		v.selector.relaxPlacement(&r)
	}
	replacement := v.selector.findCheapestOffer(&r)
	if replacement.Node == nil {
		return false
	}
	remainingSeconds := entry.FinishAt - v.Now.Seconds()
	var wastePrice float64
	if entry.Written > 0 {
		// Both would run, so the bytes would be moved twice, as by a later move.
		wastePrice = priority.Policies[entry.Reason].FillWeight * fleet.TypicalFillPrice * model.TransferSeconds
	}
	if current.Health.OverrunSeconds > 0 {
		// An idle worker has shown no overrun only because it has had no download.
		replacement.Wait += overrunSpread * v.fleet.GetCommonOverrun(v.getStallLimit(task, entry))
	}
	isSooner := minReplacementGain*replacement.GetFinishTime()+model.SlackSeconds < remainingSeconds
	if entry.BuildSeconds > 0 && current.Health.OverrunSeconds == 0 {
		remainingSeconds = v.selector.getPricedDuration(&r, &fleet.Offer{Duration: remainingSeconds, IsLocal: true, TransferSize: entry.TransferSize})
	}
	return isSooner && replacement.Cost+wastePrice < remainingSeconds+v.selector.getPlacementPrice(&r, current, entry.IsLocal)
}

// getStallLimit returns how long a stall of the late download may be one of all workers. That is
// repair_delay, unless a download without overrun has shown otherwise. A disk that hangs reports an error sooner.
func (v *reviewer) getStallLimit(task *task, entry *fleet.Download) time.Duration {
	lateAt := v.Now - fleet.ConvertSeconds(entry.Destination.Health.OverrunSeconds)
	// Under origin_budget, it would keep its share from other downloads.
	canWait := !priority.IsEmergency(entry.Reason) && v.Settings.OriginBudget == 0
	if !canWait || entry.LastError != "" || task.hasOnTimeCopy || v.fleet.OnTimeSuccessAt > lateAt {
		return v.Settings.SilenceTimeout()
	}
	return max(v.Settings.SilenceTimeout(), v.Settings.RepairDelay)
}

// cancelStragglers is called once their replacements are assigned. It keeps those that
// may still finish first, up to the floor, until the replacements are complete.
func (v *reviewer) cancelStragglers(task *task, c *replicaSummary) {
	var entries []*fleet.Download
	for _, worker := range c.stragglers {
		entries = append(entries, v.fleet.FindDownload(task.version, worker))
	}
	slices.SortStableFunc(entries, func(a, b *fleet.Download) int { return cmp.Compare(a.FinishAt, b.FinishAt) })
	keptCount := 0
	for _, entry := range entries {
		if len(c.incoming) > 0 && keptCount < task.version.Floor() && v.fleet.CanFinishFirst(entry) {
			keptCount++
			continue
		}
		v.tasks.emit(task, placement.OpCancel, entry.Destination.Worker, priority.None)
	}
}
