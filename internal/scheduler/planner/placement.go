package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// stalledRepairDelays is the number of repair delays, an hour by default, for which a
// repair leaves a worker idle because it is nearly full or would repeat an operator.
const stalledRepairDelays = 30

// placeReplica returns demandContinues if it has assigned the replica.
func (d *dispatcher) placeReplica(task *task, c *replicaSummary, r *request) demandOutcome {
	if d.Settings.PauseDownloads && !d.tasks.isAwaitedJoin(task.version) {
		return d.placeOnContentHolder(task, c, r)
	}
	isFeasible := d.selector.relaxUntilFeasible(r)
	var selected fleet.Offer
	if isFeasible && task.drawsAtRandom {
		selected = d.selector.drawOffer(r)
	}
	if isFeasible && selected.Node == nil {
		selected = d.selector.findCheapestOffer(r)
	}
	if isFeasible && d.selector.isStalledRepair(r, &selected) {
		selected = d.selector.findIdleOffer(*r, selected)
	}
	if !isFeasible && d.tasks.isAwaitedJoin(task.version) {
		selected = d.selector.findDrainingJoinOffer(r, c)
		isFeasible = selected.Node != nil
	}
	switch {
	case r.isSpare && !isFeasible:
		task.isSpareRefused = true
		return demandEnded
	case !isFeasible:
		d.hotReplicas.claimWorkerForReplica(r)
		d.handleNoSpace(task, c, r)
		return demandEnded
	case r.acceptsFailing && selected.Node != nil && slices.Contains(task.failedOn, selected.Node.Worker):
		task.failedOn, task.retryCount = nil, task.failedRoundCount
		task.failedRoundCount++
		d.tasks.backOff(task, task.describeFailure())
		return demandEnded
	case d.splitter.splitIfFaster(task, r, &selected):
		return demandEnded
	case d.selector.isBlocked(r, &selected):
		isBehindStalls := selected.Node != nil && selected.Node.Loads[r.reason].StalledCount > 0
		if d.fleet.HasHostStalls() && (isBehindStalls || d.selector.hasSlotWithoutOriginBudget(*r)) {
			return d.blockDemand(task)
		}
		task.waitingReason = d.describeBusyWorkers()
		return demandBlocked
	case selected.Node.ExceedsStallLimit(r.version, r.reason):
		return d.blockDemand(task)
	}
	if d.IsBuiltFromParts(task.version) {
		task.lacksJoinCapacity, selected.PrefersOrigin = false, !selected.IsLocal && d.selector.shouldJoinFromOrigin(task)
		d.assign(task, r.reason, &selected, nil)
		c.incoming = append(c.incoming, selected.Node.Worker)
		return demandContinues
	}
	source, mustWait := d.selector.findSource(task, r.reason, &selected)
	if mustWait {
		d.tasks.postponeTask(task, "waiting for the budget of a worker that holds it", fleet.ConvertSeconds(d.fleet.GetTolerance()/2))
		return demandEnded
	}
	if task.change != nil && source == nil && selected.TransferSize > 0 && d.queues.hasPreferredDemand(task) {
		d.tasks.postponeTask(task, "waiting for other downloads, after stalled ones from its origin: "+cmp.Or(task.failureMessage, "no bytes arrived"), d.Settings.SilenceTimeout())
		return demandEnded
	}
	if !d.fleet.CanUseSource(&selected, source) {
		return d.blockDemand(task)
	}
	d.assign(task, r.reason, &selected, source)
	c.incoming = append(c.incoming, selected.Node.Worker)
	return demandContinues
}

// isBlocked reports whether the request has to wait for a download slot.
func (s *selector) isBlocked(r *request, cheapest *fleet.Offer) bool {
	return cheapest.Node == nil || !r.ignoresSlots && s.fleet.IsQueueFullFor(cheapest.Node, r.version, r.reason)
}

// isStalledRepair reports whether a repair has waited so long for the cheapest workers
// that it takes any idle one.
func (s *selector) isStalledRepair(r *request, cheapest *fleet.Offer) bool {
	return r.reason == priority.Repair && r.age > stalledRepairDelays*s.Settings.RepairDelay.Seconds() && s.isBlocked(r, cheapest)
}

// findIdleOffer repeats an operator if it must, which a later repair corrects. It
// returns fallback if no idle worker can take the replica.
func (s *selector) findIdleOffer(r request, fallback fleet.Offer) fleet.Offer {
	r.needsIdleWorker = true
	for _, operators := range [][]string{r.excludedOperators, nil} {
		r.excludedOperators = operators
		cheapest := s.findCheapestOffer(&r)
		if cheapest.Node != nil {
			return cheapest
		}
		if r.needsOtherOperator {
			break
		}
	}
	return fallback
}

func (d *dispatcher) assign(task *task, reason pb.Reason, accepted *fleet.Offer, source *fleet.Node) {
	version, destination := task.version, accepted.Node
	if destination.Worker == task.unreliableHolder {
		// Otherwise the new copy would be retired at once, and assigned again.
		task.unreliableHolder = placement.Worker{}
	}
	d.fleet.AssignDownload(version, reason, accepted, source)
	d.changes.recordReserveUse(destination, version.Size())
	operation := d.tasks.emit(task, placement.OpAssign, destination.Worker, reason)
	if source != nil {
		operation.SourceWorker = source.Worker.ID()
	} else if accepted.PrefersOrigin {
		operation.SourceWorker = placement.OriginSource
	}
	task.planned, task.waitingReason, task.retryCount = append(task.planned, destination.Worker), "", 0
	if reason != priority.Balance && !accepted.IsLocal && !version.IsPart() {
		d.inflow.sum += float64(d.fleet.GetCharge(version))
	}
	if reason == priority.Repair || reason == priority.Drain {
		d.changes.earnSpareCredit(version.Size())
	}
	if task.change != nil && task.hasUncountedLoss && reason == priority.SmallChange {
		d.changes.recordLoss(task)
	}
	if task.change != nil {
		d.changes.setReservation(task, max(task.reservedBytes-d.fleet.GetCharge(version), 0))
		d.changes.missing.recordAssignment(task, destination.Worker.Operator())
		task.change.noSpaceSince = 0
		d.changes.clearStarved(task.change)
	}
}

func (d *dispatcher) handleNoSpace(task *task, c *replicaSummary, r *request) {
	if len(c.stragglers) > 0 {
		// The straggler has its space and may finish, so its progress is the waiting reason.
		d.tasks.backOff(task, "")
		return
	}
	isCancelling := func(replica placement.Replica) bool {
		return slices.Contains(task.failedOn, replica.Worker()) && (replica.State() == placement.Assigned || replica.State() == placement.Cancelling)
	}
	if task.version.HasReplica(isCancelling) {
		// That worker can try again once its record is gone.
		d.tasks.backOff(task, task.describeFailure())
		return
	}
	reason := fmt.Sprintf("no connected worker without a copy has %s free", units.FormatSize(d.fleet.GetCharge(task.version)))
	if len(r.excludedOperators) > 0 {
		reason += fmt.Sprintf(", outside the operators %v", slices.Sorted(slices.Values(r.excludedOperators)))
	}
	d.tasks.backOff(task, reason+d.fleet.DescribeUnusableWorkers())
	task.lacksJoinCapacity = fleet.IsJoining(task.version) && !d.fleet.ContainsNode(d.fleet.Usable, r.allowsJoinAfterDrops)
	// A change does not wait for the replacement of a draining holder.
	if task.change != nil && !r.isExtra && !r.hasFloorWithDraining && !d.IsBuiltFromParts(task.version) {
		if parent := d.tasks.findParentTask(task.version); parent != nil {
			d.tasks.abandonParts(parent)
		} else {
			d.changes.resolveStarvation(task.change, r)
		}
	}
	if (priority.IsEmergency(r.reason) || r.reason == priority.SmallChange) && !task.isAwaitingSpace {
		task.isAwaitingSpace = true
		d.awaitingSpace.Push(uint64(d.fleet.GetCharge(task.version)), task)
	}
}

// retryUrgentDemands ends the backoff of those that may fit in space that was just freed, which others would otherwise
// take.
func (d *dispatcher) retryUrgentDemands() {
	emptiest, found := d.fleet.Usable.Max()
	if !found {
		return
	}
	for task := range d.awaitingSpace.PopDue(uint64(emptiest.Key)) {
		task.isAwaitingSpace, task.retryAt = false, 0
		d.tasks.markDirty(task)
	}
}

func (d *dispatcher) describeBusyWorkers() string {
	const reason = "waiting for download budget: the suitable workers are busy"
	if d.Settings.OriginBudget > 0 {
		return reason + "; or origin_budget is in use"
	}
	return reason
}
