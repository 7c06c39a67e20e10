package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// This file decides which versions are split. That is asked for each replica of a small change's
// floor, once its best worker is known. So a patch wins while every replica has a fast disk, and a
// version is also split later, if it loses a worker. See journal/planner-parts.md.

const (
	// Parts move every byte twice, so they must be minSplitSpeedup times as fast, and save minSplitCycles.
	minSplitSpeedup = 2
	minSplitCycles  = 1.5
	// maxPartSpaceShare limits the parts, retained ones included, as a share of the free space.
	maxPartSpaceShare = 0.25
)

// splitter decides which versions are placed in parts.
type splitter struct {
	*planning.Context
	fleet    *fleet.Fleet
	tasks    *taskTable
	queues   *demandQueues
	changes  *changeTracker
	selector *selector

	splitBudget splitBudget
	repairDebt  repairDebt
	// lateTasks holds the splittable versions of which the current step found a download late, or that have retriesSplit.
	lateTasks []*task
}

// splitBudget is what the current step can still give to parts.
type splitBudget struct {
	// rate and FreeBytes sum over the workerCount workers that can take a part now.
	rate        float64
	freeBytes   int64
	workerCount int
	// repairRate is the part of rate at workers that have a repair.
	repairRate float64
	// isIncomplete means that some usable worker has yet to report to this leader.
	isIncomplete bool
	// backlogBytes are assigned or queued at the priority of small changes, and partBytes are those of parts.
	backlogBytes, partBytes float64
	// readBytes is what the splits of this step add to Step.PendingReadBytes.
	readBytes float64
	// plannedCharge is the space for the parts that this step creates. previousCharge is that
	// of the last step, whose replicas this one assigns.
	plannedCharge, previousCharge int64
}

func (t *taskTable) isSplittable(task *task) bool {
	return task.change != nil && !task.change.change.IsDecided() && t.State.CanSplit(task.version)
}

// updateSplitBudget scans the fleet only if a version could be split.
func (s *splitter) updateSplitBudget() {
	b, demands := &s.splitBudget, s.queues.byReason[priority.SmallChange].listDemands()
	*b = splitBudget{previousCharge: b.plannedCharge}
	hasCandidate := len(s.lateTasks) > 0
	for entry := range demands {
		if hasCandidate = hasCandidate || s.tasks.isSplittable(entry.task); hasCandidate {
			break
		}
	}
	if !hasCandidate || s.fleet.IsOriginFailing() {
		return
	}
	s.fleet.Usable.Scan(func(item fleet.IndexItem) bool {
		if current := item.Node; current.Entry.IsDestination && current.Health.Penalty == 0 {
			b.rate, b.freeBytes, b.workerCount = b.rate+current.GetRate(), b.freeBytes+current.Entry.FreeBytes, b.workerCount+1
			b.backlogBytes += current.Loads[priority.SmallChange].OwnBytes
			b.partBytes += current.PartSeconds * current.GetRate()
			if current.Loads[priority.Repair].OwnCount+current.Loads[priority.LastCopy].OwnCount > 0 {
				b.repairRate += current.GetRate()
			}
		}
		b.isIncomplete = b.isIncomplete || !item.Node.IsHeard
		return true
	})
	for entry := range demands {
		share := 1.0
		if entry.task.change != nil && !entry.task.version.IsPart() {
			share = entry.task.change.transferShare
		}
		b.backlogBytes += share * float64(entry.task.reservedBytes)
	}
	if s.Settings.OriginBudget > 0 {
		b.rate = min(b.rate, s.Settings.OriginBudget)
	}
}

// splitIfFaster reports whether it has split the version instead of accepting the offer for a whole copy.
// That has no node if the only workers with space for one are busy, as the joiners of a full fleet are.
func (s *splitter) splitIfFaster(task *task, r *request, whole *fleet.Offer) bool {
	b, version, cycle := &s.splitBudget, task.version, s.fleet.Model.CycleSeconds
	delaysChange := r.reason == priority.SmallChange && !r.isExtra && !r.hasFloorWithDraining
	if !delaysChange || whole.Node == nil && s.Settings.OriginBudget > 0 || !s.tasks.isSplittable(task) || task.change.startedUnderLoad || s.fleet.IsHostStalled(version) {
		return false
	}
	if task.retriesSplit = b.isIncomplete; task.retriesSplit {
		s.tasks.markDirty(task)
	}
	if b.rate == 0 {
		return false
	}
	var largestSize, charge int64
	for _, part := range version.PartSpecs() {
		largestSize, charge = max(largestSize, part.GetSize()), charge+nodeprotocol.GetCopyCharge(s.fleet.BlockSizes.Typical, part.GetSize())
	}
	size, copyCount := float64(version.Size()), int64(s.tasks.getPendingTarget(task))
	backlogBytes := b.backlogBytes + float64(copyCount)*size - task.change.transferShare*float64(task.reservedBytes)
	rate, wholeSeconds := b.rate/float64(b.workerCount), math.Inf(1)
	if whole.Node != nil {
		rate, wholeSeconds = max(rate, whole.Node.GetRate()), whole.GetFinishTime()
	}
	onePartSeconds := float64(largestSize) / rate
	readSeconds, readBytes := s.estimateSchedulerRead(version)
	partsSeconds := max(onePartSeconds, backlogBytes/b.rate, readSeconds)
	if whole.IsLocal {
		// To finish a change sooner than its queues of builds, the end of every queue would have to be split.
		wholeSeconds -= sumOtherBuildSeconds(whole.Node, version, &s.fleet.Model)
	}
	if wholeSeconds < max(minSplitSpeedup*partsSeconds, partsSeconds+minSplitCycles*cycle) || !s.hasSpaceForParts(copyCount*charge) || !s.canDelayRepairs(task.change, float64(copyCount)*size) {
		return false
	}
	// The spares of an append take neither budget from repairs nor the last space from corrections.
	const maxFillForAppendSpares = 0.9
	allowsSpares := !task.change.isAppend() || b.repairRate == 0 && s.fleet.GetMeanFill() < maxFillForAppendSpares
	// Spares that had to queue would delay the floors.
	hasSpares := allowsSpares && b.partBytes+float64(copyCount+1)*size <= max(onePartSeconds, cycle)*b.rate &&
		s.hasSpaceForParts((copyCount+1)*charge) && s.canDelayRepairs(task.change, float64(copyCount+1)*size)
	if hasSpares {
		backlogBytes, copyCount = backlogBytes+size, copyCount+1
	}
	b.backlogBytes, b.plannedCharge = backlogBytes, b.plannedCharge+copyCount*charge
	b.partBytes, b.readBytes = b.partBytes+float64(copyCount)*size, b.readBytes+readBytes
	s.repairDebt.addSeconds(s.estimateRepairDelay(float64(copyCount)*size), s.Now)
	task.split = splitProgress{startedAt: s.Now, hasSpares: hasSpares}
	s.tasks.emitOnVersion(task, placement.OpSplitVersion)
	return true
}

// sumOtherBuildSeconds returns the remaining time of the builder's local builds for the other versions of the same change.
func sumOtherBuildSeconds(builder *fleet.Node, version placement.Version, model *fleet.CostModel) (seconds float64) {
	for _, entry := range builder.Downloads {
		if entry.IsLocal && entry.Version != version && entry.Version.Change() == version.Change() {
			seconds += entry.GetRemainingSeconds(model)
		}
	}
	return seconds
}

// splitLateVersions compares parts with the running download that completes each floor.
func (s *splitter) splitLateVersions() {
	for _, task := range s.lateTasks {
		if s.Step.IsFull() || !s.tasks.isSplittable(task) || task.queuedAs == priority.SmallChange {
			continue
		}
		c := s.tasks.classifyReplicas(task)
		var entries []*fleet.Download
		for _, worker := range slices.Concat(c.incoming, c.stragglers) {
			if entry := s.fleet.FindDownload(task.version, worker); entry != nil {
				entries = append(entries, entry)
			}
		}
		slices.SortStableFunc(entries, func(a, b *fleet.Download) int { return cmp.Compare(a.FinishAt, b.FinishAt) })
		if missingCount := task.version.Floor() - len(c.holders) - len(c.drainingHolders); missingCount > 0 && missingCount <= len(entries) {
			last := entries[missingCount-1]
			running := fleet.Offer{Node: last.Destination, Duration: last.FinishAt - s.Now.Seconds(), IsLocal: last.IsLocal, TransferSize: last.TransferSize}
			s.splitIfFaster(task, &request{version: task.version, reason: task.change.reason}, &running)
		}
	}
}

// splitIfHeld lets a revert use the retained parts of a version that never had its whole copies.
func (s *splitter) splitIfHeld(task *task) bool {
	version := task.version
	if !s.tasks.isSplittable(task) || !s.State.ArePartsHeld(version) || len(listOperators(s.fleet.ListUsableContentHolders(version))) >= version.Floor() {
		return false
	}
	s.tasks.emitOnVersion(task, placement.OpSplitVersion)
	return true
}

// hasSpaceForParts leaves the reservations, which include the whole copies. Parts may use
// the headroom, because they are deleted after one retention.
func (s *splitter) hasSpaceForParts(charge int64) bool {
	charge += s.splitBudget.plannedCharge
	freeBytes := min(s.splitBudget.freeBytes, s.fleet.FreeBytes) - s.changes.reservedBytes - charge
	return float64(s.State.PartCharges()+s.splitBudget.previousCharge+charge) <= maxPartSpaceShare*float64(freeBytes)
}
