package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file turns workers' reports into operations of the next cycle.

// receiveWorkerReport marks the worker as lagging if it has not applied expectedNumber.
func (l *leader) receiveWorkerReport(report *pb.WorkerReport, source *batchSource, expectedNumber uint64, now time.Duration) {
	t := &l.workers
	tracker := t.byName[report.GetName()]
	if tracker == nil || tracker.session != report.GetSession() {
		// The former session may still run, if it was displaced before it had learned its incarnation.
		isDelayed := tracker != nil && tracker.formerSession == report.GetSession() && now-tracker.sessionSeenAt <= l.settings.SilenceTimeout()
		if report.GetIncarnation() == 0 && !isDelayed {
			if !l.awaitsRevocations(now) {
				t.queueRegistration(report)
			}
			if tracker != nil {
				tracker.recordUnregisteredReport(report, now)
			}
		}
		return
	}
	worker := tracker.worker
	if report.GetSequence() <= tracker.sequence || l.isDeadAndRevoked(tracker) {
		return
	}
	tracker.sequence, tracker.sessionSeenAt, tracker.load = report.GetSequence(), now, report.GetLoad()
	l.detectReturn(tracker, now)
	l.observeTunnels(tracker, report.GetTunnels(), now)
	l.probeWorker(tracker, now)
	tracker.reachability.deferredSource, tracker.reachability.deferredAt = source, now
	l.acceptDeferredReport(tracker, now)
	if report.GetIncarnation() != worker.Incarnation() {
		return
	}
	tracker.applied = min(report.GetApplied(), l.state.Number())
	if tracker.applied < expectedNumber {
		// A late worker catches up whenever commits pause, and is still late.
		tracker.laggingUntil = now + l.settings.SilenceTimeout()
	}
	tracker.isLagging = now < tracker.laggingUntil
	l.planner.ObserveReport(worker, report, planner.Lag{IsLagging: tracker.isLagging, Delay: l.core.barrierTimes.GetAgeAbove(tracker.applied, now)}, now)

	tracker.offeredBelow = report.GetOfferedBelow()
	if len(report.GetUnknown()) > 0 {
		tracker.offeredBelow = 0
	}
	tracker.report = nil
	hasDifferences := len(report.GetComplete())+len(report.GetAbsent())+len(report.GetUnknown()) > 0
	if hasDifferences || hasOtherCapacity(worker, report) || !worker.IsReconciled() || getDrainOperation(worker, report) != pb.OperationKind_OPERATION_KIND_UNSPECIFIED {
		tracker.report = report
		t.markChanged(tracker)
	}
	isForChange := func(id uint64) bool {
		replica := l.findDownload(worker, id)
		return !replica.IsZero() && replica.Reason() == pb.Reason_REASON_CHANGE
	}
	if len(t.urgent) < len(t.byName) && slices.ContainsFunc(report.GetComplete(), isForChange) {
		t.urgent = append(t.urgent, tracker)
	}
	l.markConfirmable(tracker)
	l.probeForNewCopies(tracker, report, now)
	l.objects.ReceiveDownloadFailures(worker, report.GetFailures())
	l.objects.ReceiveSuspectObjects(worker, report.GetSuspectObjects())
	l.faults.ReceiveWorkerReport(worker, report)
	if !tracker.awaitsProbe(now) {
		l.expediteReport(worker, report, now)
	}
}

func (l *leader) expediteReport(worker placement.Worker, report *pb.WorkerReport, now time.Duration) {
	if max(l.extraCycleAt, l.pipeline.dueAt) == timeline.Never && l.isUrgentReport(worker, report) {
		l.requestCycle(now)
	}
}

func (l *leader) isDeadAndRevoked(tracker *workerTracker) bool {
	return tracker.Verdict() == placement.Dead && l.state.IsRevoked(tracker.worker.Name())
}

func (l *leader) findReplica(worker placement.Worker, versionID uint64) placement.Replica {
	if version := l.state.Version(versionID); !version.IsZero() {
		return version.FindReplica(worker)
	}
	return placement.Replica{}
}

func (l *leader) findDownload(worker placement.Worker, versionID uint64) placement.Replica {
	if replica := l.findReplica(worker, versionID); !replica.IsZero() && replica.State() == placement.Assigned {
		return replica
	}
	return placement.Replica{}
}

// queueRegistration replaces the worker's earlier report, because a fenced leader runs no cycle that would consume them.
func (t *workerTable) queueRegistration(report *pb.WorkerReport) {
	if index, isQueued := t.registrationIndexes[report.GetName()]; isQueued {
		t.registrations[index] = report
		return
	}
	if t.registrationIndexes == nil {
		t.registrationIndexes = map[string]int{}
	}
	t.registrationIndexes[report.GetName()] = len(t.registrations)
	t.registrations = append(t.registrations, report)
}

// addWorkerOperations leaves half of the step to the planner.
func (l *leader) addWorkerOperations(step *planner.Step) {
	const maxRegistrations = 2000
	t := &l.workers
	isRegistering := map[string]bool{}
	for _, report := range slices.Backward(t.registrations) {
		name := report.GetName()
		worker := l.state.WorkerByName(name)
		isNewSession := worker.IsZero() || worker.Session() != report.GetSession()
		if isNewSession && len(isRegistering) < maxRegistrations {
			isRegistering[name] = true
			registration := &pb.Registration{Name: name, Operator: report.GetOperator(), Session: report.GetSession(), Spec: report.GetSpec()}
			step.Add(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: registration})
		}
	}
	t.registrations, t.registrationIndexes = nil, nil

	// After a failover, the reports of repairs can fill many steps.
	t.changed, t.urgent = slices.Insert(t.changed, 0, t.urgent...), nil
	for len(t.changed) > 0 && !step.IsHalfFull() {
		tracker := t.changed[0]
		t.changed[0], t.changed = nil, t.changed[1:]
		if !tracker.isChanged || t.byName[tracker.worker.Name()] != tracker {
			continue
		}
		tracker.isChanged = false
		if isRegistering[tracker.worker.Name()] {
			tracker.IsRemovable = false
		}
		countBefore := len(step.Operations)
		l.addStatusOperations(step, tracker)
		var report *pb.WorkerReport
		if tracker.awaitsProbe(step.Now) {
			// The last probe may have expired since the report.
			l.probeWorker(tracker, step.Now)
		} else if tracker.report != nil {
			report, tracker.report = tracker.report, nil
			l.addReportOperations(step, tracker.worker, report)
		}
		if len(step.Operations) > countBefore {
			t.proposed = append(t.proposed, proposedReport{tracker, report})
		}
	}
}

// proposedReport is a worker with operations in a cycle. report is nil unless those come from one.
type proposedReport struct {
	tracker *workerTracker
	report  *pb.WorkerReport
}

// restoreReports brings the operations of a rejected cycle up again.
func (t *workerTable) restoreReports(rejected []proposedReport) {
	for _, proposed := range rejected {
		if tracker := proposed.tracker; tracker.report == nil && proposed.report.GetSequence() == tracker.sequence {
			tracker.report = proposed.report
		}
		t.markChanged(proposed.tracker)
	}
}

func (l *leader) addStatusOperations(step *planner.Step, tracker *workerTracker) {
	worker := tracker.worker
	if tracker.Verdict() != worker.Liveness() {
		step.Add(&pb.Operation{Kind: placement.OpSetLiveness, Worker: worker.ID(), Liveness: tracker.Verdict()})
	}
	l.addRouteOperation(step, tracker)
	l.addOutdatedDrain(step, tracker)
	if result := tracker.reachability.probeResult; result != nil {
		// Failures differ in details such as port numbers, which are not worth a commit.
		if *result == "" && !worker.IsReachable() || *result != "" && worker.ProbeError() == "" {
			step.Add(&pb.Operation{Kind: placement.OpRecordProbe, Worker: worker.ID(), Incarnation: worker.Incarnation(), Message: *result})
		} else {
			tracker.reachability.probeResult = nil
		}
	}
	if tracker.IsRemovable && worker.VersionCount() == 0 {
		step.Add(&pb.Operation{Kind: placement.OpRemoveWorker, Worker: worker.ID()})
	}
}

// addReportOperations omits what the state already holds, since a report repeats
// a difference until the worker has applied its resolution.
func (l *leader) addReportOperations(step *planner.Step, worker placement.Worker, report *pb.WorkerReport) {
	applied := report.GetApplied()
	add := func(kind pb.OperationKind, version uint64, amount int64) {
		step.Add(&pb.Operation{Kind: kind, Worker: worker.ID(), Incarnation: report.GetIncarnation(), Applied: applied, Version: version, Amount: amount})
	}
	// A worker that reports and is unreachable stays dead, and the planner would
	// forget each of its copies as soon as it was recorded.
	isDead := l.workers.byName[worker.Name()].Verdict() == placement.Dead
	// Unknown copies come first, because a removal makes the report too old for them.
	var listed []uint64
	if !isDead && applied >= worker.LastRemoval() {
		for unknown, kind := range l.iterateRecordableCopies(worker, report.GetUnknown()) {
			if kind == copyOfVisibleVersion && l.state.IsRestoring() {
				listed = append(listed, unknown.GetVersion())
			} else {
				add(placement.OpRecordUnknown, unknown.GetVersion(), unknown.GetSize())
			}
		}
	}
	if len(listed) > 0 {
		step.Add(&pb.Operation{Kind: placement.OpListInventory, Worker: worker.ID(), Incarnation: report.GetIncarnation(), Applied: applied, VersionDifferences: placement.EncodeInventory(listed)})
	}
	for _, id := range report.GetComplete() {
		l.addConfirmation(step, worker, report, id)
	}
	for _, id := range report.GetAbsent() {
		if replica := l.findReplica(worker, id); !replica.IsZero() && applied >= replica.Since() {
			add(placement.OpRecordAbsent, id, 0)
		}
	}
	matchesRecords := len(report.GetUnknown())+len(report.GetAbsent()) == 0 && !report.GetTruncated() && applied >= worker.LastRemoval()
	if !worker.IsReconciled() && matchesRecords && !isDead || isDead && l.canEndDrainWithoutInventory(step, worker, report) {
		add(placement.OpReconcileWorker, 0, 0)
	}
	if hasOtherCapacity(worker, report) {
		add(placement.OpSetCapacity, 0, report.GetCapacity())
	}
	if kind := getDrainOperation(worker, report); kind != pb.OperationKind_OPERATION_KIND_UNSPECIFIED {
		add(kind, 0, 0)
	}
}

// addConfirmation takes a version of report.Complete.
func (l *leader) addConfirmation(step *planner.Step, worker placement.Worker, report *pb.WorkerReport, id uint64) {
	replica := l.findReplica(worker, id)
	if !replica.IsZero() && report.GetApplied() >= replica.Since() && !l.pipeline.isConfirming(worker, id) {
		step.Add(&pb.Operation{
			Kind: placement.OpRecordComplete, Worker: worker.ID(), Incarnation: report.GetIncarnation(),
			Applied: report.GetApplied(), Version: id,
		})
	}
}

// getDrainOperation returns the operation, if any, that the worker's request to leave or its withdrawal needs.
func getDrainOperation(worker placement.Worker, report *pb.WorkerReport) pb.OperationKind {
	switch {
	case report.GetLeaving() && !worker.IsDraining():
		return placement.OpDrainWorker
	case !report.GetLeaving() && worker.IsDrainVoluntary():
		return placement.OpUndrainWorker
	}
	return pb.OperationKind_OPERATION_KIND_UNSPECIFIED
}
