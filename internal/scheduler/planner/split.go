package planner

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file decides which versions are split. That is asked for each replica of a small change's
// floor, once its best worker is known. So a patch wins while every replica has one, and a
// version is also split later, if it loses a worker. See journal/planner-parts.md.

const (
	// Parts move every byte twice, so they must be minSplitSpeedup times as fast, and save minSplitCycles.
	minSplitSpeedup = 2
	minSplitCycles  = 1.5
	// maxPartSpaceShare limits the parts, retained ones included, as a share of the free space.
	maxPartSpaceShare = 0.25
)

// splitBudget is what the current step can still give to parts.
type splitBudget struct {
	// rate and freeBytes sum over the workerCount workers that can take a part now.
	rate        float64
	freeBytes   int64
	workerCount int
	// repairRate is the part of rate at workers that have a repair.
	repairRate float64
	// isIncomplete means that some usable worker has yet to report to this leader.
	isIncomplete bool
	// backlogBytes are assigned or queued at the priority of small changes, and partBytes are those of parts.
	backlogBytes, partBytes float64
	// plannedCharge is the space for the parts that this step creates. previousCharge is that
	// of the last step, whose replicas this one assigns.
	plannedCharge, previousCharge int64
}

func (p *Planner) isSplittable(task *task) bool {
	return task.change != nil && !task.change.change.IsDecided() && p.state.CanSplit(task.version)
}

// updateSplitBudget scans the fleet only if a version could be split.
func (p *Planner) updateSplitBudget() {
	b, demands := &p.splitBudget, p.queues[smallChange].demands
	*b = splitBudget{previousCharge: b.plannedCharge}
	hasCandidate := len(p.lateTasks) > 0 || slices.ContainsFunc(demands, func(entry demand) bool { return p.isSplittable(entry.task) })
	if !hasCandidate || p.isOriginFailing() {
		return
	}
	p.fleet.usable.Scan(func(item indexItem) bool {
		if current := item.node; current.entry.isDestination && current.health.penalty == 0 && current.worker.SupportsParts() {
			b.rate, b.freeBytes, b.workerCount = b.rate+current.getRate(), b.freeBytes+current.entry.freeBytes, b.workerCount+1
			b.backlogBytes += current.loads[smallChange].ownBytes
			b.partBytes += current.partSeconds * current.getRate()
			if current.loads[repair].ownCount+current.loads[lastCopy].ownCount > 0 {
				b.repairRate += current.getRate()
			}
		}
		b.isIncomplete = b.isIncomplete || !item.node.isHeard
		return true
	})
	for _, entry := range demands {
		share := 1.0
		if entry.task.change != nil && !entry.task.version.IsPart() {
			share = entry.task.change.transferShare
		}
		b.backlogBytes += share * float64(entry.task.reservedBytes)
	}
	if p.settings.OriginBudget > 0 {
		b.rate = min(b.rate, p.settings.OriginBudget)
	}
}

// splitIfFaster reports whether it has split the version instead of accepting the offer for a whole copy.
func (p *Planner) splitIfFaster(task *task, r *request, whole *offer) bool {
	b, version, cycle := &p.splitBudget, task.version, p.fleet.model.cycleSeconds
	delaysChange := r.reason == smallChange && !r.isExtra && !r.hasFloorWithDraining
	if !delaysChange || whole.node == nil || !p.isSplittable(task) || task.change.startedUnderLoad || p.isHostStalled(version) {
		return false
	}
	if task.retriesSplit = b.isIncomplete; task.retriesSplit {
		p.markDirty(task)
	}
	if b.rate == 0 {
		return false
	}
	var largestSize, charge int64
	for _, part := range version.PartSpecs() {
		largestSize, charge = max(largestSize, part.GetSize()), charge+nodeprotocol.GetCopyCharge(p.fleet.blockSizes.typical, part.GetSize())
	}
	size, copyCount := float64(version.Size()), int64(p.getPendingTarget(task))
	backlogBytes := b.backlogBytes + float64(copyCount)*size - task.change.transferShare*float64(task.reservedBytes)
	onePartSeconds := float64(largestSize) / max(whole.node.getRate(), b.rate/float64(b.workerCount))
	partsSeconds := max(onePartSeconds, backlogBytes/b.rate)
	wholeSeconds := whole.wait + p.getPricedDuration(r, whole)
	if whole.isLocal {
		// To finish a change sooner than its queues of builds, the end of every queue would have to be split.
		wholeSeconds -= whole.node.sumOtherBuildSeconds(version, &p.fleet.model)
	}
	if wholeSeconds < max(minSplitSpeedup*partsSeconds, partsSeconds+minSplitCycles*cycle) || !p.hasSpaceForParts(copyCount*charge) || !p.canDelayRepairs(float64(copyCount)*size) {
		return false
	}
	// Spares that had to queue would delay the floors.
	hasSpares := !task.change.isAppend && b.partBytes+float64(copyCount+1)*size <= max(onePartSeconds, cycle)*b.rate &&
		p.hasSpaceForParts((copyCount+1)*charge) && p.canDelayRepairs(float64(copyCount+1)*size)
	if hasSpares {
		backlogBytes, copyCount = backlogBytes+size, copyCount+1
	}
	b.backlogBytes, b.plannedCharge = backlogBytes, b.plannedCharge+copyCount*charge
	b.partBytes += float64(copyCount) * size
	p.repairDebt.addSeconds(p.estimateRepairDelay(float64(copyCount)*size), p.now)
	task.split = splitProgress{startedAt: p.now, hasSpares: hasSpares}
	p.emitOnVersion(task, placement.OpSplitVersion)
	return true
}

// sumOtherBuildSeconds returns the remaining time of the local builds for the other versions of the same change.
func (n *node) sumOtherBuildSeconds(version placement.Version, model *costModel) (seconds float64) {
	for _, entry := range n.downloads {
		if entry.isLocal && entry.version != version && entry.version.Change() == version.Change() {
			seconds += entry.getRemainingSeconds(model)
		}
	}
	return seconds
}

// splitLateVersions compares parts with the running download that completes each floor.
func (p *Planner) splitLateVersions() {
	for _, task := range p.lateTasks {
		if p.step.IsFull() || !p.isSplittable(task) || task.queuedAs == smallChange {
			continue
		}
		c := p.classifyReplicas(task)
		var entries []*download
		for _, worker := range slices.Concat(c.incoming, c.stragglers) {
			if entry := p.findDownload(task.version, worker); entry != nil {
				entries = append(entries, entry)
			}
		}
		slices.SortStableFunc(entries, func(a, b *download) int { return cmp.Compare(a.finishAt, b.finishAt) })
		if missingCount := task.version.Floor() - len(c.holders) - len(c.drainingHolders); missingCount > 0 && missingCount <= len(entries) {
			last := entries[missingCount-1]
			running := offer{node: last.destination, duration: last.finishAt - p.now.Seconds(), isLocal: last.isLocal, transferSize: last.transferSize}
			if last.isLocal && last.isExpedited() {
				// The free cycles of a build count from its assignment.
				running.duration += min(p.now-last.assignedAt, freeBuildCycles*p.settings.Cycle).Seconds()
			}
			p.splitIfFaster(task, &request{version: task.version, reason: task.change.reason}, &running)
		}
	}
}

// splitIfHeld lets a revert use the retained parts of a version that never had its whole copies.
func (p *Planner) splitIfHeld(task *task) bool {
	version := task.version
	if !p.isSplittable(task) || !p.state.ArePartsHeld(version) || len(listOperators(p.listUsableContentHolders(version))) >= version.Floor() {
		return false
	}
	p.emitOnVersion(task, placement.OpSplitVersion)
	return true
}

// hasSpaceForParts leaves the reservations, which include the whole copies, and the headroom of bulk changes.
func (p *Planner) hasSpaceForParts(charge int64) bool {
	charge += p.splitBudget.plannedCharge
	freeBytes := min(p.splitBudget.freeBytes, p.fleet.freeBytes) - p.admission.reservedBytes - charge
	return charge <= p.getSpareBytes(true) && float64(p.state.PartCharges()+p.splitBudget.previousCharge+charge) <= maxPartSpaceShare*float64(freeBytes)
}

func (p *Planner) emitOnVersion(task *task, kind pb.OperationKind) {
	p.step.Add(&pb.Operation{Kind: kind, Version: task.version.ID()})
	p.markDirty(task)
}
