package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// placeReplica returns demandContinues if it has assigned the replica.
func (p *Planner) placeReplica(task *task, c *replicaSummary, r *request) demandOutcome {
	isFeasible := p.relaxUntilFeasible(r)
	var selected offer
	if isFeasible && task.drawsAtRandom {
		selected = p.drawOffer(r)
	}
	if isFeasible && selected.node == nil {
		selected = p.findCheapestOffer(r)
	}
	switch {
	case r.isSpare && (!isFeasible || !p.isSpareUseful(r, c.incoming, &selected)):
		task.isSpareRefused = true
		return demandEnded
	case !isFeasible:
		p.handleNoSpace(task, c, r)
		return demandEnded
	case r.acceptsFailing && selected.node != nil && slices.Contains(task.failedOn, selected.node.worker):
		task.failedOn, task.retryCount = nil, task.failedRoundCount
		task.failedRoundCount++
		p.backOff(task, task.describeFailure())
		return demandEnded
	case selected.node == nil || p.fleet.isQueueFull(selected.node, r.reason):
		task.waitingReason = p.describeBusyWorkers()
		return demandBlocked
	}
	source, mustWait := p.findSource(task, r.reason, &selected)
	if mustWait {
		p.postponeTask(task, "waiting for the budget of a worker that holds it", convertSeconds(p.fleet.getTolerance()/2))
		return demandEnded
	}
	if !p.canUseSource(&selected, source) {
		task.waitingReason = p.describeBusyWorkers()
		return demandBlocked
	}
	p.assign(task, r.reason, &selected, source)
	c.incoming = append(c.incoming, selected.node.worker)
	return demandContinues
}

func (p *Planner) assign(task *task, reason pb.Reason, accepted *offer, source *node) {
	version, destination := task.version, accepted.node
	p.addDownload(version, reason, accepted, source)
	operation := p.emit(task, state.OpAssign, destination.worker, reason)
	if source != nil {
		operation.SourceWorker = source.worker.ID
		p.fleet.reindex(source)
	}
	task.planned, task.waitingReason, task.retryCount = append(task.planned, destination.worker), "", 0
	destination.plannedBytes, destination.hasProposals = destination.plannedBytes+version.Size, true
	if p.isHot(task) && !accepted.isLocal {
		destination.hotLoad += p.getReplicaLoad()
	}
	p.fleet.reindex(destination)
	p.fleet.markStale(destination)
	if reason != balance && !accepted.isLocal {
		p.balancer.inflowBytes += float64(version.Size)
	}
	if reason == repair || reason == drain {
		p.earnSpareCredit(version.Size)
	}
	if task.change != nil {
		p.admission.setReservation(task, max(task.reservedBytes-version.Size, 0))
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
	isCancelling := func(replica state.Replica) bool {
		return slices.Contains(task.failedOn, replica.Worker) && (replica.State == state.Assigned || replica.State == state.Cancelling)
	}
	if slices.ContainsFunc(task.version.Replicas, isCancelling) {
		// That worker can try again once its record is gone.
		p.backOff(task, task.describeFailure())
		return
	}
	reason := fmt.Sprintf("no connected worker without a copy has %s free", units.FormatSize(task.version.Size))
	if len(r.excludedOperators) > 0 {
		reason += fmt.Sprintf(", outside the operators %v", slices.Sorted(slices.Values(r.excludedOperators)))
	}
	p.backOff(task, reason+p.describeUnusableWorkers())
	if task.change != nil && !r.isExtra {
		p.resolveStarvation(task.change)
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
