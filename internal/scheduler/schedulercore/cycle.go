package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file runs the cycles: one in each period of the setting cycle, and an extra one
// after each event for which a publisher or a query may be waiting.

// extraCyclesPerPeriod is the rate and the burst of extra cycles. Each commit costs one
// message to every gateway.
const extraCyclesPerPeriod = 10

func (l *leader) requestCycle(now time.Duration) {
	l.extraCycleAt = min(l.extraCycleAt, max(now, l.burstRefilledAt-l.settings.Cycle))
	l.requestPartialCycle(now)
}

func (l *leader) getFullCycleDeadline() time.Duration {
	if l.pipeline.hasFullCycle() {
		return timeline.Never
	}
	return min(l.nextCycleAt, l.extraCycleAt)
}

func (l *leader) runDueCycle(now time.Duration) {
	switch {
	case now < l.getFullCycleDeadline():
		return
	case now >= l.nextCycleAt:
		l.nextCycleAt = advanceDeadline(l.nextCycleAt, l.settings.Cycle, now)
	default:
		l.burstRefilledAt = max(l.burstRefilledAt, now) + l.settings.Cycle/extraCyclesPerPeriod
	}
	if l.isFenced(now) {
		l.extraCycleAt = now + l.settings.Cycle/extraCyclesPerPeriod
		return
	}
	step := l.planStep(now)
	l.extraCycleAt, l.pipeline.dueAt = timeline.Never, timeline.Never
	if l.state.IsRestoring() && (step.IsHalfFull() || !l.planner.IsIdle()) {
		// Gateways get no commit of a recovery, so its rate of cycles can be higher.
		l.extraCycleAt, l.burstRefilledAt = now+l.settings.Cycle/recoveryCyclesPerPeriod, now
	}
	l.scheduleWithdrawals(now)
	l.proposeCycle(step)
}

// proposeCycle omits a cycle that would have no effect.
func (l *leader) proposeCycle(step *planner.Step) {
	l.observeDecisions(step)
	l.pipeline.awaitsCommit = l.pipeline.awaitsCommit || step.AwaitsCommit
	if len(step.Operations) == 0 && (step.IsPartial || !l.state.HasUnroutedRecords(step.ArchivedSequence)) {
		return
	}
	cycle := &pb.Cycle{
		Term: l.term, Base: l.state.Number(), ExpiredNumber: step.ExpiredNumber, Operations: step.Operations,
		IsPipelined: len(l.pipeline.cycles) > 0,
	}
	l.addCycleInFlight(step)
	l.core.output.Propose(&pb.Command{
		ArchivedSequence: step.ArchivedSequence, Command: &pb.Command_Cycle{Cycle: cycle},
	})
}

// newStep returns the inputs that full and partial steps share.
func (l *leader) newStep(now time.Duration) *planner.Step {
	step := &planner.Step{Now: now, ArchivedSequence: l.getPublishableSequence(), ExpiredNumber: l.core.getExpiredNumber(now)}
	step.OldestReadable, step.FirstUnapplied = l.findOldestReadable(now), l.pipeline.getFirstStepNumber()
	step.WithholdsDecisions = l.getDecisionDelay(now) > 0
	step.MassFailure = l.liveness.IsMassFailure(now) || l.awaitsInventories(now)
	// The first publication would end the wait for a restore, and a change can precede the first refused node.
	step.WithholdsPublications = l.core.isUnpublishedAndAwaitingRestore(now)
	return step
}

func (l *leader) planStep(now time.Duration) *planner.Step {
	l.liveness.ExpireSilentWorkers(now)
	step := l.newStep(now)
	// It takes the whole step, so it leaves urgent ones to the planner.
	if l.extraCycleAt == timeline.Never && l.liveness.AreVerdictsCurrent(now) && l.collector.PlanExpiredCopies(step) {
		return step
	}
	l.addWorkerOperations(step)
	l.objects.AddOperations(step)
	l.faults.AddOperations(step)
	l.recovery.downloads.prepareStep(step)
	l.planner.Plan(step)
	l.addWithdrawals(step)
	l.probeDestinations(step)
	// A drop relies on the liveness of the other holders.
	if l.liveness.AreVerdictsCurrent(now) {
		l.collector.Plan(step)
	}
	l.advanceRecovery(step)
	return step
}

// isUrgentCommit reports whether the commit leaves work that should not wait for the periodic cycle.
func (l *leader) isUrgentCommit(commit *Commit) bool {
	cycle := commit.Command.GetCycle()
	if commit.Err != nil {
		return cycle != nil
	}
	for _, change := range commit.Changes {
		if !change.IsBulk() && cycle == nil {
			return true
		}
	}
	return slices.ContainsFunc(cycle.GetOperations(), l.isUrgentOperation)
}

func (l *leader) isUrgentOperation(operation *pb.Operation) bool {
	switch operation.GetKind() {
	case placement.OpSetLiveness, placement.OpSetQuarantine, placement.OpEnableParts, placement.OpSplitVersion, placement.OpDiscardParts:
		return true
	case placement.OpSetRoot, placement.OpAcceptSchema, placement.OpSetObjectState:
		return l.isAwaitingPublication(l.state.Version(operation.GetVersion()))
	default:
		return false
	}
}

// isUrgentReport reports whether a download has failed, or has ended a wait.
func (l *leader) isUrgentReport(worker placement.Worker, report *pb.WorkerReport) bool {
	for _, failure := range report.GetFailures() {
		if !l.findDownload(worker, failure.GetVersion()).IsZero() {
			return true
		}
	}
	for _, id := range report.GetComplete() {
		replica := l.findDownload(worker, id)
		if replica.IsZero() {
			continue
		}
		isEmergency := replica.Reason() == pb.Reason_REASON_UNAVAILABLE || replica.Reason() == pb.Reason_REASON_LAST_COPY
		if isEmergency || l.isAwaitingPublication(l.state.Version(id)) {
			return true
		}
	}
	return false
}

// isAwaitingPublication is false until the last copy of the floor is complete: a cycle
// for an earlier one could still be in flight then. version may be zero.
func (l *leader) isAwaitingPublication(version placement.Version) bool {
	if version.IsZero() || version.Phase() != catalog.Pending {
		return false
	}
	whole := version.GetWhole()
	lacksFloor := func(part placement.Version) bool { return !l.hasCompleteFloor(part) }
	return !whole.Change().IsBulk() && (l.hasCompleteFloor(whole) || whole.HasParts() && !slices.ContainsFunc(whole.Parts(), lacksFloor))
}

// hasCompleteFloor also counts the copies whose confirmation is reported and not yet committed.
func (l *leader) hasCompleteFloor(version placement.Version) bool {
	return version.CountOperators(func(replica placement.Replica) bool {
		if !replica.Worker().IsEligible() {
			return false
		}
		if replica.State() != placement.Assigned {
			return replica.State() == placement.Confirmed
		}
		tracker := l.workers.byName[replica.Worker().Name()]
		return slices.Contains(tracker.report.GetComplete(), version.ID()) ||
			l.pipeline.isConfirming(tracker.worker, version.ID())
	}) >= version.Floor()
}
