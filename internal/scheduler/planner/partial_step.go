package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
)

// A partial step takes a change through one phase while earlier steps are being committed. It examines only the
// versions that it starts or confirms, and leaves them marked, so the next full step reviews them as usual.

// CanPlanPartialSteps is true.
func (p *Planner) CanPlanPartialSteps() bool { return true }

func (p *Planner) planPartialStep() {
	p.changes.startChanges()
	tasks := p.listPartialTasks()
	for _, task := range tasks {
		if task.reviewedIn != p.StepCount {
			p.reviewer.review(task)
		}
	}
	p.changes.publishChanges()
	if p.Settings.PauseDownloads {
		return
	}
	p.dispatcher.servePublishedJoins()
	for _, task := range tasks {
		p.dispatcher.serveAheadOfQueue(task)
	}
}

// listPartialTasks returns those of the versions that the step has confirmed or started, some of them repeatedly.
func (p *Planner) listPartialTasks() (tasks []*task) {
	addVersions := func(versions ...placement.Version) {
		for _, version := range versions[:min(len(versions), maxReviewsPerStep-len(tasks))] {
			tasks = append(tasks, p.tasks.getTask(version))
		}
	}
	for _, operation := range p.Step.Operations {
		switch operation.GetKind() {
		case placement.OpRecordComplete:
			addVersions(p.State.Version(operation.GetVersion()))
		case placement.OpStartChange:
			addVersions(p.State.PendingChange(operation.GetChange()).Adds()...)
		}
	}
	return tasks
}

// serveAheadOfQueue overtakes no demand that waits for a download slot. It leaves a version that could be
// split to a full step, which prices the parts of all such versions together.
func (d *dispatcher) serveAheadOfQueue(task *task) {
	reason := task.queuedAs
	isAppend := task.change != nil && task.change.isAppend() && len(task.change.change.Adds()) == 1
	isEligible := reason == priority.SmallChange || isAppend && reason == task.change.reason
	if !isEligible || d.isBacklogged[reason] || d.tasks.isSplittable(task) || !d.CanContinue() {
		return
	}
	if d.serveDemand(task, reason, 0) == demandEnded {
		task.queuedAs = priority.None
	} else {
		d.isBacklogged[reason] = true
	}
}

// recordProposals ends a step. No later one plans on its versions until it is applied. Confirmations
// are exempt, because taskTable.confirming shows them, and a decision must not wait for an earlier one.
func (t *taskTable) recordProposals() {
	for _, operation := range t.Step.Operations {
		if operation.GetVersion() == 0 || operation.GetKind() == placement.OpRecordComplete {
			continue
		}
		if task := t.byVersion[t.State.Version(operation.GetVersion())]; task != nil {
			task.proposedIn = t.StepCount
		}
	}
}
