// Package planner turns the committed state and the leader's observations into
// one feasible step toward the ideal placement.
//
// The ideal is a set of conditions: every chunk at its target replica count on
// distinct operators and sites, and disk fill within a band around the mean. The
// planner is level-triggered. An event only marks a version, worker or change for
// review, and a review derives its operations from the state. So the work of a
// step is proportional to what changed, a rejected step needs no undo, and a new
// leader starts from the state alone. It has no I/O and no clock.
package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Limits on the work of one step. What exceeds them waits for the next.
const (
	maxReviewsPerStep = 4096
	maxVisitsPerStep  = 400_000
	// A step sweeps half of the waiting versions, but at least minSweepPerStep. That halves
	// the burst of a lost worker's repairs, and later of their confirmations.
	minSweepPerStep = 128
)

// Planner plans for one term of one leader. The caller passes every commit to
// ObserveCommit, and calls Plan only once the previous step is applied or rejected.
type Planner struct {
	*cycleContext
	fleet       *fleet
	reads       *readRates
	tasks       *taskTable
	changes     *changeTracker
	hotReplicas *hotReplicas
	splitter    *splitter
	dispatcher  *dispatcher
	balancer    *balancer
	siteMover   *siteMover
	reviewer    *reviewer
}

// New scans the unsettled versions, for work that an earlier leader left.
func New(current *placement.State, now time.Duration) *Planner {
	p := newComponents(&cycleContext{state: current, settings: current.Settings(), now: now})
	for change := range current.PendingChanges() {
		p.changes.observeChange(change)
	}
	if !current.IsRestoring() {
		p.scanUnsettledVersions()
	}
	return p
}

// newComponents creates each component after those that it calls. The few calls in the
// other direction go through interfaces and functions.
func newComponents(context *cycleContext) *Planner {
	reads := newReadRates(context)
	tasks := newTaskTable(context, reads)
	workers := newFleet(context, tasks)
	queues := &demandQueues{cycleContext: context, fleet: workers, reads: reads, tasks: tasks}
	changes := newChangeTracker(context, workers, tasks, queues)
	extras := &hotReplicas{cycleContext: context, fleet: workers, reads: reads, tasks: tasks, changes: changes}
	destinations := &selector{cycleContext: context, fleet: workers, tasks: tasks, queues: queues, changes: changes}
	parts := &splitter{cycleContext: context, fleet: workers, tasks: tasks, queues: queues, changes: changes, selector: destinations}
	inflow := &inflowMeter{startedAt: context.now, updatedAt: context.now}
	downloads := &dispatcher{
		cycleContext: context, fleet: workers, tasks: tasks, queues: queues, changes: changes,
		hotReplicas: extras, selector: destinations, splitter: parts, inflow: inflow,
	}
	moves := &balancer{
		cycleContext: context, fleet: workers, tasks: tasks, changes: changes,
		selector: destinations, dispatcher: downloads, inflow: inflow, evaluatedAt: context.now,
	}
	siteMoves := &siteMover{cycleContext: context, fleet: workers, tasks: tasks, changes: changes, selector: destinations, balancer: moves}
	reviews := &reviewer{
		cycleContext: context, fleet: workers, tasks: tasks, queues: queues, changes: changes,
		selector: destinations, splitter: parts, balancer: moves, siteMover: siteMoves,
	}
	tasks.fleet, tasks.isSmallChange, changes.extras, extras.reviewSites = workers, changes.hasSmallPriority, extras, siteMoves.addCandidate
	return &Planner{
		cycleContext: context, fleet: workers, reads: reads, tasks: tasks, changes: changes, hotReplicas: extras,
		splitter: parts, dispatcher: downloads, balancer: moves, siteMover: siteMoves, reviewer: reviews,
	}
}

// scanUnsettledVersions waits for the end of a recovery, until which nearly all are unsettled.
func (p *Planner) scanUnsettledVersions() {
	for version := range p.state.UnsettledVersions() {
		if isSettled(version) {
			continue
		}
		p.tasks.sweep.addVersions(version)
		p.hotReplicas.track(version, p.now)
		for replica := range version.Replicas() {
			if replica.State() == placement.Assigned {
				p.fleet.observeDownload(version, replica)
			}
		}
	}
}

// ObserveCommit marks what a command changed for review.
func (p *Planner) ObserveCommit(result *placement.Result, now time.Duration) {
	if p.settings.Migrating != p.state.Settings().Migrating {
		p.changes.reviewStartedChanges()
	}
	if p.settings.AreDeletionsPaused() && !p.state.Settings().AreDeletionsPaused() {
		p.changes.endBackoffs()
	}
	p.now, p.settings = now, p.state.Settings()
	for _, delta := range result.Assignments {
		p.fleet.observeAssignment(delta)
	}
	for _, change := range result.Changes {
		p.changes.observeChange(change)
	}
	for _, version := range result.Versions {
		task := p.tasks.getTask(version)
		p.tasks.markDirty(task)
		p.tasks.finishMove(task)
		p.hotReplicas.track(version, now)
	}
	if result.ReplacesRouting {
		// An inventory may have settled the version of a task.
		p.tasks.sweep.addVersions(slices.SortedFunc(maps.Keys(p.tasks.byVersion), func(a, b placement.Version) int { return cmp.Compare(a.ID(), b.ID()) })...)
		p.scanUnsettledVersions()
	}
	for _, dataset := range result.Datasets {
		if dataset.VisibleChunks() == 0 && p.state.PendingChangeCount() == 0 {
			continue
		}
		for version := range p.state.Versions() {
			if version.Dataset() == dataset {
				p.tasks.sweep.addVersions(version)
			}
		}
	}
}

// ObserveReport takes an accepted report of the worker's current incarnation.
func (p *Planner) ObserveReport(worker placement.Worker, report *pb.WorkerReport, lag Lag, now time.Duration) {
	p.now = now
	p.fleet.observeReport(worker, report, lag)
}

// ObserveOverdue takes each change of whether the worker's report is overdue.
func (p *Planner) ObserveOverdue(worker placement.Worker, isOverdue bool) {
	p.fleet.setOverdue(worker, isOverdue)
	p.tasks.overdueChanges = append(p.tasks.overdueChanges, worker)
}

// ObserveReads takes a gateway's report of its most read and its unserved versions.
func (p *Planner) ObserveReads(report *pb.GatewayReport, now time.Duration) {
	if reads, hasWindow := p.reads.addSample(report, now); hasWindow {
		p.now = now
		p.hotReplicas.countSiteReads(report.GetSite(), reads)
	}
}

// SaveTimers adds the running penalties of workers to timers.
func (p *Planner) SaveTimers(timers *pb.LeaderTimers, now time.Duration) {
	p.fleet.savePenalties(timers, now)
}

// ResumeTimers takes what the previous leader's SaveTimers committed. It precedes the first Plan.
func (p *Planner) ResumeTimers(timers *pb.LeaderTimers) {
	if len(timers.GetPenalties()) > 0 {
		// A penalty depends on the cost model, and SaveTimers on the index of members.
		p.fleet.refreshFleet(p.changes.getPendingWork())
		p.fleet.resumePenalties(timers)
	}
}

// Plan adds the operations of one cycle to step, after those that record reports.
func (p *Planner) Plan(step *Step) {
	p.step, p.now, p.settings = step, step.Now, p.state.Settings()
	p.stepCount++
	p.visitsLeft, p.splitter.lateTasks = maxVisitsPerStep, nil
	freeBytes := p.fleet.operators.totalFree
	p.fleet.refreshFleet(p.changes.getPendingWork())
	if p.fleet.operators.totalFree > freeBytes {
		p.dispatcher.retryEmergencies()
	}
	p.tasks.collectConfirmations()
	p.fleet.startStep()
	p.balancer.resumeRelistings()
	if p.state.IsRestoring() {
		// Further inventories would mark the reviewed versions again, and scanUnsettledVersions follows the last.
		p.tasks.sweep = sweepQueue{}
		if !step.IsHalfFull() {
			p.reviewer.reviewVersions()
		}
		return
	}
	p.hotReplicas.adjustExtraReplicas()
	p.changes.startChanges()
	p.reviewer.reviewVersions()
	p.changes.publishChanges()
	if p.settings.PauseDownloads {
		p.dispatcher.serveHeldContents()
		return
	}
	p.dispatcher.serveDemands()
	if p.balancer.canRebalance() {
		p.balancer.balanceFill()
		p.siteMover.moveBetweenSites()
	}
}

// IsIdle reports whether every marked version has been reviewed.
func (p *Planner) IsIdle() bool {
	return p.tasks.dirty.getLength() == 0 && p.tasks.sweep.getLength() == 0
}
