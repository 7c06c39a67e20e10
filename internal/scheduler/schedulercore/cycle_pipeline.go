package schedulercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// One full cycle is in flight at a time. A change that would wait for its commit, or for the rate of full
// cycles, gets a partial one, which the leader proposes at once. See journal/small-changes-under-load.md.

const (
	// partialCyclesPerPeriod bounds their rate: each follows the previous cycle by at least this share of a period.
	partialCyclesPerPeriod = 40
	// No partial cycle starts above either limit on what is in flight, so a slow log gets fewer and larger cycles.
	maxCyclesInFlight, maxOperationsInFlight = 8, 6000
)

// cyclePipeline holds the proposed cycles that have not been applied.
type cyclePipeline struct {
	// cycles is in the order of the log.
	cycles []cycleInFlight
	// confirming holds the copies that those confirm.
	confirming map[confirmedCopy]bool
	// dueAt is when a requested partial cycle is due, or never. allowedAt is the earliest time of the next one.
	dueAt, allowedAt time.Duration
	// awaitsCommit means that a step has left work until the next commit of a cycle.
	awaitsCommit bool
}

type cycleInFlight struct {
	step    *planner.Step
	reports []proposedReport
}

type confirmedCopy struct {
	versionID uint64
	workerID  uint32
}

func (p *cyclePipeline) hasFullCycle() bool {
	return slices.ContainsFunc(p.cycles, func(cycle cycleInFlight) bool { return !cycle.step.IsPartial })
}

func (p *cyclePipeline) isConfirming(worker placement.Worker, versionID uint64) bool {
	return p.confirming[confirmedCopy{versionID, worker.ID()}]
}

// getFirstStepNumber returns planner.Step.FirstUnapplied. A step that only the collector has planned has no number.
func (p *cyclePipeline) getFirstStepNumber() (number uint64) {
	for _, cycle := range p.cycles {
		number = cmp.Or(number, cycle.step.Number)
	}
	return number
}

func (l *leader) requestPartialCycle(now time.Duration) {
	l.pipeline.dueAt = min(l.pipeline.dueAt, max(now, l.pipeline.allowedAt))
}

func (l *leader) getPartialCycleDeadline() time.Duration {
	operationCount := 0
	for _, cycle := range l.pipeline.cycles {
		operationCount += len(cycle.step.Operations)
	}
	if len(l.pipeline.cycles) >= maxCyclesInFlight || operationCount >= maxOperationsInFlight {
		return timeline.Never
	}
	return l.pipeline.dueAt
}

func (l *leader) runDuePartialCycle(now time.Duration) {
	if now < l.getPartialCycleDeadline() {
		return
	}
	l.pipeline.dueAt = timeline.Never
	if l.isFenced(now) || l.state.IsRestoring() || l.state.PendingChangeCount() == 0 ||
		l.state.CommandVersion() < 6 || !l.planner.CanPlanPartialSteps() {
		return
	}
	l.pipeline.allowedAt = now + l.settings.Cycle/partialCyclesPerPeriod
	step := l.newStep(now)
	step.IsPartial = true
	l.addUrgentConfirmations(step)
	l.objects.DescribeValidations(step)
	l.planner.Plan(step)
	l.probeDestinations(step)
	l.proposeCycle(step)
}

// isUrgentDownload reports whether the worker is assigned the version for a small change or an append.
func (l *leader) isUrgentDownload(worker placement.Worker, versionID uint64) bool {
	replica, version := l.findDownload(worker, versionID), l.state.Version(versionID)
	if replica.IsZero() || version.Phase() != catalog.Pending {
		return false
	}
	reason := getAwaitedReason(version, replica.Reason())
	return reason == pb.Reason_REASON_CHANGE || reason == pb.Reason_REASON_APPENDS
}

// getAwaitedReason counts an append of one chunk as such, even if its backlog has the priority of a large change.
func getAwaitedReason(version placement.Version, reason pb.Reason) pb.Reason {
	if change := version.Change(); reason == pb.Reason_REASON_LARGE_CHANGE && !change.IsZero() &&
		len(change.Adds()) == 1 && len(change.Removes()) == 0 {
		return pb.Reason_REASON_APPENDS
	}
	return reason
}

// markConfirmable follows the acceptance of the worker's report.
func (l *leader) markConfirmable(tracker *workerTracker) {
	isUrgent := func(id uint64) bool { return l.isUrgentDownload(tracker.worker, id) }
	if !tracker.isConfirmable && slices.ContainsFunc(tracker.report.GetComplete(), isUrgent) {
		tracker.isConfirmable, l.workers.confirmable = true, append(l.workers.confirmable, tracker)
	}
}

// addUrgentConfirmations leaves each report to the next full step too, for its other operations.
func (l *leader) addUrgentConfirmations(step *planner.Step) {
	t := &l.workers
	t.confirmable = slices.DeleteFunc(t.confirmable, func(tracker *workerTracker) bool {
		// A verdict that is not yet committed could make the worker ineligible.
		isCurrent := t.byName[tracker.worker.Name()] == tracker && tracker.Verdict() == tracker.worker.Liveness()
		if isCurrent && (tracker.awaitsProbe(step.Now) || step.IsHalfFull()) {
			return false
		}
		countBefore := len(step.Operations)
		for _, id := range tracker.report.GetComplete() {
			if isCurrent && l.isUrgentDownload(tracker.worker, id) {
				l.addConfirmation(step, tracker.worker, tracker.report, id)
			}
		}
		if len(step.Operations) > countBefore {
			t.proposed = append(t.proposed, proposedReport{tracker, tracker.report})
		}
		tracker.isConfirmable = false
		return true
	})
}

func (l *leader) addCycleInFlight(step *planner.Step) {
	p := &l.pipeline
	p.cycles, l.workers.proposed = append(p.cycles, cycleInFlight{step, l.workers.proposed}), nil
	p.allowedAt = step.Now + l.settings.Cycle/partialCyclesPerPeriod
	if len(p.confirming) == 0 {
		p.confirming = map[confirmedCopy]bool{}
	}
	for _, operation := range step.Operations {
		if operation.GetKind() == placement.OpRecordComplete {
			p.confirming[confirmedCopy{operation.GetVersion(), operation.GetWorker()}] = true
		}
	}
}

// finishCycle follows the commit of a cycle of this term.
func (l *leader) finishCycle(isRejected bool, now time.Duration) {
	p := &l.pipeline
	if len(p.cycles) == 0 {
		// The term has restarted since its proposal.
		return
	}
	finished := p.cycles[0]
	p.cycles = slices.Delete(p.cycles, 0, 1)
	for _, operation := range finished.step.Operations {
		if operation.GetKind() == placement.OpRecordComplete {
			delete(p.confirming, confirmedCopy{operation.GetVersion(), operation.GetWorker()})
		}
	}
	if isRejected {
		l.workers.restoreReports(finished.reports)
	}
	if p.awaitsCommit {
		p.awaitsCommit = false
		l.requestCycle(now)
	}
}
