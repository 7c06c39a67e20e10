package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// stalledRepairDelays is the number of repair delays, an hour by default, for which a
// repair leaves a worker idle because it is nearly full or would repeat an operator.
const stalledRepairDelays = 30

// placeReplica returns demandContinues if it has assigned the replica.
func (p *Planner) placeReplica(task *task, c *replicaSummary, r *request) demandOutcome {
	if p.settings.PauseDownloads {
		return p.placeOnContentHolder(task, c, r)
	}
	isFeasible := p.relaxUntilFeasible(r)
	var selected offer
	if isFeasible && task.drawsAtRandom {
		selected = p.drawOffer(r)
	}
	if isFeasible && selected.node == nil {
		selected = p.findCheapestOffer(r)
	}
	if isFeasible && p.isStalledRepair(r, &selected) {
		selected = p.findIdleOffer(*r, selected)
	}
	switch {
	case r.isSpare && (!isFeasible || !p.isSpareUseful(r, c.incoming, &selected)):
		task.isSpareRefused = true
		return demandEnded
	case !isFeasible:
		p.claimWorkerForReplica(r)
		p.handleNoSpace(task, c, r)
		return demandEnded
	case r.acceptsFailing && selected.node != nil && slices.Contains(task.failedOn, selected.node.worker):
		task.failedOn, task.retryCount = nil, task.failedRoundCount
		task.failedRoundCount++
		p.backOff(task, task.describeFailure())
		return demandEnded
	case p.splitIfFaster(task, r, &selected):
		return demandEnded
	case p.isBlocked(r, &selected):
		isBehindStalls := selected.node != nil && selected.node.loads[r.reason].stalledCount > 0
		if len(p.originStalls.hostDeadlines) > 0 && (isBehindStalls || p.hasSlotWithoutOriginBudget(*r)) {
			return p.blockDemand(task)
		}
		task.waitingReason = p.describeBusyWorkers()
		return demandBlocked
	case r.exceedsStallLimit(selected.node):
		return p.blockDemand(task)
	}
	if isJoining(task.version) {
		task.lacksJoinCapacity, selected.prefersOrigin = false, !selected.isLocal && p.shouldJoinFromOrigin(task)
		p.assign(task, r.reason, &selected, nil)
		c.incoming = append(c.incoming, selected.node.worker)
		return demandContinues
	}
	source, mustWait := p.findSource(task, r.reason, &selected)
	if mustWait {
		p.postponeTask(task, "waiting for the budget of a worker that holds it", convertSeconds(p.fleet.getTolerance()/2))
		return demandEnded
	}
	if task.change != nil && source == nil && selected.transferSize > 0 && p.hasPreferredDemand(task) {
		p.postponeTask(task, "waiting for other downloads, after stalled ones from its origin: "+cmp.Or(task.failureMessage, "no bytes arrived"), p.settings.SilenceTimeout())
		return demandEnded
	}
	if !p.canUseSource(&selected, source) {
		return p.blockDemand(task)
	}
	p.assign(task, r.reason, &selected, source)
	c.incoming = append(c.incoming, selected.node.worker)
	return demandContinues
}

// isBlocked reports whether the request has to wait for a download slot.
func (p *Planner) isBlocked(r *request, cheapest *offer) bool {
	return cheapest.node == nil || p.isQueueFullFor(r, cheapest.node)
}

// isStalledRepair reports whether a repair has waited so long for the cheapest workers
// that it takes any idle one.
func (p *Planner) isStalledRepair(r *request, cheapest *offer) bool {
	return r.reason == repair && r.age > stalledRepairDelays*p.settings.RepairDelay.Seconds() && p.isBlocked(r, cheapest)
}

// findIdleOffer repeats an operator if it must, which a later repair corrects. It
// returns fallback if no idle worker can take the replica.
func (p *Planner) findIdleOffer(r request, fallback offer) offer {
	r.needsIdleWorker = true
	for _, operators := range [][]string{r.excludedOperators, nil} {
		r.excludedOperators = operators
		cheapest := p.findCheapestOffer(&r)
		if cheapest.node != nil {
			return cheapest
		}
		if r.needsOtherOperator {
			break
		}
	}
	return fallback
}

func (p *Planner) assign(task *task, reason pb.Reason, accepted *offer, source *node) {
	version, destination := task.version, accepted.node
	if destination.worker == task.unreliableHolder {
		// Otherwise the new copy would be retired at once, and assigned again.
		task.unreliableHolder = placement.Worker{}
	}
	p.addDownload(version, reason, accepted, source)
	operation := p.emit(task, placement.OpAssign, destination.worker, reason)
	if source != nil {
		operation.SourceWorker = source.worker.ID()
		p.fleet.reindex(source)
	} else if accepted.prefersOrigin {
		operation.SourceWorker = placement.OriginSource
	}
	task.planned, task.waitingReason, task.retryCount = append(task.planned, destination.worker), "", 0
	destination.plannedBytes, destination.hasProposals = destination.plannedBytes+destination.worker.GetCharge(version), true
	if p.isHot(task) && !accepted.isLocal {
		destination.hotLoad += p.getReplicaLoad()
	}
	if version.IsPart() {
		destination.partAssignedAt = p.now
	}
	p.fleet.reindex(destination)
	p.fleet.markStale(destination)
	if reason != balance && !accepted.isLocal && !version.IsPart() {
		p.balancer.inflowBytes += float64(p.getCharge(version))
	}
	if reason == repair || reason == drain {
		p.earnSpareCredit(version.Size())
	}
	if task.change != nil && task.hasUncountedLoss && reason == smallChange {
		p.recordLoss(task)
	}
	if task.change != nil {
		p.admission.setReservation(task, max(task.reservedBytes-p.getCharge(version), 0))
		p.admission.missing.recordAssignment(task, destination.worker.Operator())
		task.change.noSpaceSince = 0
		p.admission.clearStarved(task.change)
	}
}

func (p *Planner) handleNoSpace(task *task, c *replicaSummary, r *request) {
	if len(c.stragglers) > 0 {
		// The straggler has its space and may finish, so its progress is the waiting reason.
		p.backOff(task, "")
		return
	}
	isCancelling := func(replica placement.Replica) bool {
		return slices.Contains(task.failedOn, replica.Worker()) && (replica.State() == placement.Assigned || replica.State() == placement.Cancelling)
	}
	if task.version.HasReplica(isCancelling) {
		// That worker can try again once its record is gone.
		p.backOff(task, task.describeFailure())
		return
	}
	reason := fmt.Sprintf("no connected worker without a copy has %s free", units.FormatSize(p.getCharge(task.version)))
	if len(r.excludedOperators) > 0 {
		reason += fmt.Sprintf(", outside the operators %v", slices.Sorted(slices.Values(r.excludedOperators)))
	}
	p.backOff(task, reason+p.describeUnusableWorkers())
	task.lacksJoinCapacity = isJoining(task.version) && !p.containsNode(p.fleet.usable, r.allowsJoinAfterDrops)
	// A change does not wait for the replacement of a draining holder.
	if task.change != nil && !r.isExtra && !r.hasFloorWithDraining {
		if parent := p.findParentTask(task.version); parent != nil {
			p.abandonParts(parent)
		} else {
			p.resolveStarvation(task.change, r)
		}
	}
	if isEmergency(r.reason) && !task.isAwaitingSpace {
		task.isAwaitingSpace = true
		p.awaitingSpace.push(uint64(p.getCharge(task.version)), task)
	}
}

// retryEmergencies ends the backoff of those that may fit in space that was just freed, which a change would otherwise take.
func (p *Planner) retryEmergencies() {
	emptiest, found := p.fleet.usable.Max()
	if !found {
		return
	}
	for task := range p.awaitingSpace.popDue(uint64(emptiest.key)) {
		task.isAwaitingSpace, task.retryAt = false, 0
		p.markDirty(task)
	}
}

func (t *task) describeFailure() string {
	return "the last download failed: " + cmp.Or(t.failureMessage, "it was too slow")
}

func (p *Planner) describeBusyWorkers() string {
	const reason = "waiting for download budget: the suitable workers are busy"
	if p.settings.OriginBudget > 0 {
		return reason + "; or origin_budget is in use"
	}
	return reason
}
