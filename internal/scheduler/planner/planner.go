// Package planner turns the committed state and the leader's observations into
// one feasible step toward the ideal placement.
//
// The ideal is a set of conditions: every chunk at its target replica count on
// distinct operators and sites, and disk fill within a band around the mean. The
// planner is level-triggered. An event only marks a version, worker or change for
// review, and a review derives its operations from the state. So the work of a
// step is proportional to what changed, a rejected step needs no undo, and a new
// leader starts from the state alone. It has no I/O and no clock.
//
// Planner only passes events to its components. Each has its own state, and calls those above it:
//
//	fleet.Fleet    each worker's space, downloads and health
//	readRates      the reads that gateways report
//	taskTable      the unsettled versions, and which need a review
//	demandQueues   the versions that wait for a download
//	changeTracker  the start, disk space and publication of changes
//	hotReplicas    the number of extra replicas
//	selector       the destination and the source of one replica
//	splitter       which versions are placed in parts
//	dispatcher     assigns the downloads of the queues
//	balancer       moves that even out the fill
//	domainMover    moves to the right sites and providers
//	reviewer       the operations on a version that need no download
package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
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
// ObserveCommit, and names the unapplied steps in each Step.
type Planner struct {
	*planning.Context
	fleet       *fleet.Fleet
	reads       *readRates
	tasks       *taskTable
	changes     *changeTracker
	hotReplicas *hotReplicas
	splitter    *splitter
	dispatcher  *dispatcher
	balancer    *balancer
	domainMover *domainMover
	reviewer    *reviewer
	// hasUnplacedVersions means that a step has had UnplacedVersions.
	hasUnplacedVersions bool
}

// New scans the unsettled versions, for work that an earlier leader left.
func New(current *placement.State, now time.Duration) *Planner {
	p := newComponents(&planning.Context{State: current, Settings: current.Settings(), Now: now})
	for change := range current.PendingChanges() {
		p.changes.observeChange(change)
	}
	if !current.IsRestoring() {
		p.scanUnsettledVersions()
		p.changes.resumeReserve()
	}
	return p
}

// newComponents creates each component after those that it calls. The few calls in the
// other direction go through interfaces and functions.
func newComponents(context *planning.Context) *Planner {
	reads := newReadRates(context)
	tasks := newTaskTable(context, reads)
	workers := fleet.New(context, tasks)
	queues := &demandQueues{Context: context, fleet: workers, reads: reads, tasks: tasks}
	changes := newChangeTracker(context, workers, tasks, queues)
	extras := &hotReplicas{Context: context, fleet: workers, reads: reads, tasks: tasks, changes: changes}
	destinations := &selector{Context: context, fleet: workers, tasks: tasks, queues: queues, changes: changes}
	parts := &splitter{Context: context, fleet: workers, tasks: tasks, queues: queues, changes: changes, selector: destinations}
	inflow := &inflowMeter{decayingSum{updatedAt: context.Now}, context.Now}
	downloads := &dispatcher{
		Context: context, fleet: workers, tasks: tasks, queues: queues, changes: changes,
		hotReplicas: extras, selector: destinations, splitter: parts, inflow: inflow,
	}
	moves := &balancer{
		Context: context, fleet: workers, tasks: tasks, changes: changes,
		selector: destinations, dispatcher: downloads, inflow: inflow, evaluatedAt: context.Now,
	}
	domainMoves := &domainMover{Context: context, fleet: workers, tasks: tasks, changes: changes, selector: destinations, balancer: moves}
	reviews := &reviewer{
		Context: context, fleet: workers, tasks: tasks, queues: queues, changes: changes,
		selector: destinations, splitter: parts, balancer: moves, domainMover: domainMoves,
	}
	tasks.fleet, tasks.isSmallChange, changes.extras, extras.reviewSites = workers, changes.hasSmallPriority, extras,
		domainMoves.addCandidate
	return &Planner{
		Context: context, fleet: workers, reads: reads, tasks: tasks, changes: changes, hotReplicas: extras,
		splitter: parts, dispatcher: downloads, balancer: moves, domainMover: domainMoves, reviewer: reviews,
	}
}

// scanUnsettledVersions waits for the end of a recovery, until which nearly all are unsettled.
func (p *Planner) scanUnsettledVersions() {
	for version := range p.State.IrregularVersions() {
		if !isSettled(version) {
			p.trackVersion(version)
		}
	}
	for worker := range p.State.Workers() {
		if worker.UnsettlesVersions() {
			p.tasks.sweep.addWorker(worker)
		}
	}
}

func (p *Planner) trackVersion(version placement.Version) {
	p.tasks.sweep.addVersions(version)
	p.tasks.sweep.uncounted.versions = append(p.tasks.sweep.uncounted.versions, version)
	p.hotReplicas.track(version, p.Now)
	for replica := range version.Replicas() {
		if replica.State() == placement.Assigned {
			p.fleet.ObserveDownload(version, replica)
		}
	}
}

// ObserveCommit marks what a command changed for review.
func (p *Planner) ObserveCommit(result *placement.Result, now time.Duration) {
	if p.Settings.Migrating != p.State.Settings().Migrating {
		p.changes.reviewStartedChanges()
	}
	if p.Settings.AreDeletionsPaused() && !p.State.Settings().AreDeletionsPaused() {
		p.changes.endBackoffs()
	}
	p.Now, p.Settings = now, p.State.Settings()
	for _, delta := range result.Assignments {
		p.fleet.ObserveAssignment(delta)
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
		if dataset.VisibleChunks() == 0 && p.State.PendingChangeCount() == 0 {
			continue
		}
		for version := range p.State.Versions() {
			if version.Dataset() == dataset {
				p.tasks.sweep.addVersions(version)
			}
		}
	}
}

// ObserveReport takes an accepted report of the worker's current incarnation.
func (p *Planner) ObserveReport(worker placement.Worker, report *pb.WorkerReport, lag Lag, now time.Duration) {
	p.Now = now
	p.fleet.ObserveReport(worker, report, lag)
}

// ObserveOverdue takes each change of whether the worker's report is overdue.
func (p *Planner) ObserveOverdue(worker placement.Worker, isOverdue bool) {
	p.fleet.SetOverdue(worker, isOverdue)
	p.tasks.overdueChanges = append(p.tasks.overdueChanges, worker)
}

// ObserveReads takes a gateway's report of its most read and its unserved versions.
func (p *Planner) ObserveReads(report *pb.GatewayReport, now time.Duration) {
	if reads, hasWindow := p.reads.addSample(report, now); hasWindow {
		p.Now = now
		p.hotReplicas.countSiteReads(report.GetSite(), reads)
	}
}

// SaveTimers adds the running penalties and preemptions of workers to timers.
func (p *Planner) SaveTimers(timers *pb.LeaderTimers, now time.Duration) {
	p.fleet.SavePenalties(timers, now)
	p.fleet.SavePreemptions(timers)
}

// ResumeTimers takes what the previous leader's SaveTimers committed. It precedes the first Plan.
func (p *Planner) ResumeTimers(timers *pb.LeaderTimers) {
	if len(timers.GetPenalties())+len(timers.GetPreemptions()) > 0 {
		// A penalty depends on the cost model, and SaveTimers on the index of members.
		p.fleet.Refresh(p.changes.getPendingWork())
		p.fleet.ResumePenalties(timers)
		p.fleet.ResumePreemptions(timers)
	}
}

// Plan adds the operations of one cycle to step, after those that record reports.
func (p *Planner) Plan(step *Step) {
	p.Step, p.Now, p.Settings = step, step.Now, p.State.Settings()
	p.StepCount++
	step.Number = p.StepCount
	defer p.tasks.recordProposals()
	p.VisitsLeft, p.splitter.lateTasks, p.PublishedSplits = maxVisitsPerStep, nil, nil
	freeBytes := p.fleet.Operators.TotalFree
	p.fleet.Refresh(p.changes.getPendingWork())
	if p.fleet.Operators.TotalFree > freeBytes {
		p.dispatcher.retryUrgentDemands()
	}
	p.tasks.collectConfirmations()
	p.fleet.StartStep()
	p.changes.updateReserve()
	if step.IsPartial {
		p.planPartialStep()
		return
	}
	p.balancer.resumeRelistings()
	if p.State.IsRestoring() {
		p.planRecovery(step)
		return
	}
	p.hotReplicas.adjustExtraReplicas()
	p.changes.startChanges()
	p.reviewer.reviewVersions()
	p.changes.publishChanges()
	if p.Settings.PauseDownloads {
		p.dispatcher.serveHeldContents()
		return
	}
	p.dispatcher.serveDemands()
	if p.balancer.canRebalance() || p.balancer.needsShedding() {
		p.balancer.balanceFill()
	}
	if p.balancer.canRebalance() {
		p.domainMover.moveBetweenDomains()
	}
}

func (p *Planner) planRecovery(step *Step) {
	if !p.hasUnplacedVersions {
		// Further inventories would mark the reviewed versions again, and scanUnsettledVersions follows the last.
		p.tasks.sweep = sweepQueue{}
	}
	for _, version := range step.UnplacedVersions {
		p.hasUnplacedVersions = true
		p.trackVersion(version)
	}
	if !step.IsHalfFull() {
		p.reviewer.reviewVersions()
	}
	if p.hasUnplacedVersions && !p.Settings.PauseDownloads {
		p.dispatcher.serveDemands()
	}
}

// IsIdle reports whether every marked version has been reviewed.
func (p *Planner) IsIdle() bool {
	return p.tasks.dirty.getLength() == 0 && p.tasks.sweep.getLength() == 0 && len(p.tasks.pacer.deferred) == 0
}

// IsCounting reports whether CountEndangered lacks the versions of an earlier leader, or of a worker whose condition
// has changed.
func (p *Planner) IsCounting() bool { return p.tasks.sweep.uncounted.getLength() > 0 }

// Step is the input and the output of one cycle.
type Step = planning.Step

// Lag is how far a worker is behind the commits, at one report.
type Lag = fleet.Lag
