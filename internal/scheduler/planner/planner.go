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

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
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
	state    *placement.State
	settings settings.Settings
	now      time.Duration
	step     *Step
	// stepCount numbers the steps.
	stepCount uint64
	// visitsLeft counts down the workers that the current step may still examine.
	visitsLeft int

	fleet     fleet
	admission admission
	hotspots  hotspots
	balancer  balancer
	siteMover siteMover

	splitBudget    splitBudget
	correctionLoad correctionLoad
	repairDebt     repairDebt
	// lateTasks holds the splittable versions of which the current step found a download late, or that have retriesSplit.
	lateTasks []*task

	// tasks has an entry for each version that is not settled.
	tasks map[placement.Version]*task
	// dirty holds the tasks to review. sweep holds versions to review after those:
	// all versions of a worker or dataset whose condition changed.
	dirty  reviewQueue
	sweep  sweepQueue
	timers timerQueue[*task]
	queues [reasonCount]demandQueue
	// awaitingSpace holds the emergencies for which no worker had space, by size.
	awaitingSpace priorityQueue[uint64, *task]
	// startTimers holds the nodes by startDeadline, and hangTimers by hangDeadline.
	startTimers, hangTimers timerQueue[*node]
	// flappingTimers holds the flapping nodes by the time at which they would be stable.
	flappingTimers timerQueue[*node]
	// deferredRelistings holds the nodes whose retired copies a review could not yet list again.
	deferredRelistings []*node
	extraReduction     extraReduction
	// massFailureAt is the last step with MassFailure, or zero.
	massFailureAt time.Duration
	// overdueChanges holds the workers that have become overdue, or have ceased to be.
	overdueChanges []placement.Worker
	// confirming holds the replicas that the current step confirms, and adopting the
	// retired ones that it assigns.
	confirming, adopting map[replicaKey]bool

	// copyBytes sums the sizes of the downloads, by the reason of their assignment.
	copyBytes   [reasonCount]int64
	changeSizes sizeWindow
	// spareCredit is the bytes that corrections may spend on spares.
	spareCredit float64
	// originSuccessAt is when a download from the origin was last completed.
	originSuccessAt time.Duration
	originFailures  originFailures
	originStalls    originStalls
	// onTimeSuccessAt is when a download was last completed without overrun.
	onTimeSuccessAt time.Duration
	// commonOverruns caches getCommonOverrun for the current step.
	commonOverruns map[time.Duration]float64
	// drawCount seeds the pseudorandom choice of workers.
	drawCount uint32

	belowFloorCount, unavailableCount int64
	// missingBytes sums that of the tasks.
	missingBytes int64
}

type replicaKey struct {
	version uint64
	worker  uint32
}

// task is the planner's bookkeeping for one unsettled version.
type task struct {
	version placement.Version
	// isDirty means that it is in Planner.dirty, and isUrgentlyDirty that it is in the urgent queue.
	isDirty, isUrgentlyDirty bool
	// reviewedIn is the last step that reviewed the version, and planned holds
	// the workers to which that step adds it.
	reviewedIn uint64
	planned    []placement.Worker

	// queuedAs is the queue in which it waits for a destination, if any.
	queuedAs, lastQueuedAs pb.Reason
	isQueuedForSpare       bool
	// retryAt is the end of a backoff, during which it is not queued.
	retryAt       time.Duration
	retryCount    int
	waitingReason string
	// isAwaitingSpace means that it is in Planner.awaitingSpace.
	isAwaitingSpace bool
	// lacksJoinCapacity means that no worker could hold its next whole copy, even after all drops.
	lacksJoinCapacity bool

	// unreliableHolder was silent when a draining worker's copy had to be listed again; see flapping.go.
	unreliableHolder placement.Worker

	// firstQueuedAt is when it was first queued as a visible version, or zero.
	firstQueuedAt time.Duration

	// failedOn holds the workers whose download failed. objectFailures holds those that
	// found the object at fault, one for each attempt.
	failedOn, objectFailures []placement.Worker
	// hasRefusal means that one of objectFailures got no bytes, and wasWidelyRefused
	// that such failures have reached their quorum.
	hasRefusal, wasWidelyRefused bool
	// drawsAtRandom means that the cheapest workers may be failing without a penalty:
	// they blame the object, or only an earlier leader saw them fail.
	drawsAtRandom bool
	// failedRoundCount is the number of times that only workers of failedOn were left to try.
	failedRoundCount int
	failureMessage   string
	// replaceAfter delays the replacement of slow downloads, longer each time.
	replaceAfter     time.Duration
	replacementCount int
	// hasOnTimeCopy means that a download of the version was completed without overrun.
	hasOnTimeCopy bool
	// shareReleaseCount counts toward maxShareReleases.
	shareReleaseCount int
	// stalledAt is when all its downloads were last stalled, or zero.
	stalledAt time.Duration
	// objectStallCount of its stalls have outlasted a complete download from its host.
	// After each, it has no priority before yieldsUntil.
	objectStallCount int
	yieldsUntil      time.Duration
	// moveSource is the worker that a balance move relieves of moveCharge.
	moveSource *node
	moveCharge int64

	// These belong to a version of a started change.
	change                            *changeTask
	hasFloor, isReady, isSpareRefused bool
	reservedBytes                     int64
	missing                           missingReplicas
	// verifiedIn is the last step that sets its root or the state of its object.
	verifiedIn    uint64
	split         splitProgress
	abandonsParts bool
	// retriesSplit means that parts were last considered before all workers had reported.
	retriesSplit bool
	// hasUncountedLoss means that it has lost its floor, which parts may still restore; see recordLoss.
	hasUncountedLoss bool

	isBelowFloor, isUnavailable bool
	// missingBytes is the size of the copies that it lacked at its last review, if isBelowFloor.
	missingBytes int64
}

// New scans the unsettled versions, for work that an earlier leader left.
func New(current *placement.State, now time.Duration) *Planner {
	p := &Planner{
		state: current, settings: current.Settings(), now: now,
		fleet: newFleet(), admission: newAdmission(), hotspots: newHotspots(), balancer: balancer{startedAt: now, inflowAt: now},
		tasks: map[placement.Version]*task{}, confirming: map[replicaKey]bool{}, adopting: map[replicaKey]bool{},
		commonOverruns: map[time.Duration]float64{},
		originStalls:   originStalls{hostDeadlines: map[string]time.Duration{}, hostSuccesses: map[string]time.Duration{}},
	}
	for worker := range current.Workers() {
		p.fleet.markStale(p.fleet.getNode(worker))
		p.observeDiskHang(p.fleet.getNode(worker))
		p.observeConnection(p.fleet.getNode(worker))
		p.observeStart(p.fleet.getNode(worker), current.GetCommitAge(worker.Incarnation()))
	}
	for change := range current.PendingChanges() {
		p.observeChange(change)
	}
	if !current.IsRestoring() {
		p.scanUnsettledVersions()
	}
	return p
}

// scanUnsettledVersions waits for the end of a recovery, until which nearly all are unsettled.
func (p *Planner) scanUnsettledVersions() {
	for version := range p.state.UnsettledVersions() {
		if isSettled(version) {
			continue
		}
		p.sweep.addVersions(version)
		p.hotspots.track(version, p.now)
		for replica := range version.Replicas() {
			if replica.State() == placement.Assigned {
				p.observeDownload(version, replica)
			}
		}
	}
}

// isSettled is a fast, sufficient test that a version needs no review.
func isSettled(version placement.Version) bool {
	if version.Phase() != catalog.Visible || version.ExtraReplicas() > 0 || version.ReplicaCount() != version.Floor() {
		return false
	}
	isHealthy := func(replica placement.Replica) bool {
		return replica.State() == placement.Listed && replica.Worker().IsEligible() && !replica.Worker().IsDraining()
	}
	return version.CountOperators(isHealthy) == version.Floor()
}

// ObserveCommit marks what a command changed for review.
func (p *Planner) ObserveCommit(result *placement.Result, now time.Duration) {
	if p.settings.Migrating != p.state.Settings().Migrating {
		p.reviewStartedChanges()
	}
	if p.settings.AreDeletionsPaused() && !p.state.Settings().AreDeletionsPaused() {
		p.admission.endBackoffs()
	}
	p.now, p.settings = now, p.state.Settings()
	for _, delta := range result.Assignments {
		p.observeAssignment(delta)
	}
	for _, change := range result.Changes {
		p.observeChange(change)
	}
	for _, version := range result.Versions {
		task := p.getTask(version)
		p.markDirty(task)
		p.finishMove(task)
		p.hotspots.track(version, now)
	}
	if result.ReplacesRouting {
		// An inventory may have settled the version of a task.
		p.sweep.addVersions(slices.SortedFunc(maps.Keys(p.tasks), func(a, b placement.Version) int { return cmp.Compare(a.ID(), b.ID()) })...)
		p.scanUnsettledVersions()
	}
	for _, dataset := range result.Datasets {
		if dataset.VisibleChunks() == 0 && p.state.PendingChangeCount() == 0 {
			continue
		}
		for version := range p.state.Versions() {
			if version.Dataset() == dataset {
				p.sweep.addVersions(version)
			}
		}
	}
}

// Plan adds the operations of one cycle to step, after those that record reports.
func (p *Planner) Plan(step *Step) {
	p.step, p.now, p.settings = step, step.Now, p.state.Settings()
	p.stepCount++
	clear(p.commonOverruns)
	p.visitsLeft, p.lateTasks = maxVisitsPerStep, nil
	freeBytes := p.fleet.operators.totalFree
	p.refreshFleet()
	if p.fleet.operators.totalFree > freeBytes {
		p.retryEmergencies()
	}
	p.collectConfirmations()
	p.collectLosses()
	p.expireStarts()
	p.expireDiskHangs()
	p.expireFlapping()
	p.resumeRelistings()
	if p.state.IsRestoring() {
		// Further inventories would mark the reviewed versions again, and scanUnsettledVersions follows the last.
		p.sweep = sweepQueue{}
		if !step.IsHalfFull() {
			p.reviewVersions()
		}
		return
	}
	p.adjustExtraReplicas()
	p.startChanges()
	p.reviewVersions()
	p.publishChanges()
	if p.settings.PauseDownloads {
		p.serveHeldContents()
		return
	}
	p.serveDemands()
	if p.canRebalance() {
		p.balanceFill()
		p.moveBetweenSites()
	}
}

// IsIdle reports whether every marked version has been reviewed.
func (p *Planner) IsIdle() bool { return p.dirty.getLength() == 0 && p.sweep.getLength() == 0 }

func (p *Planner) collectConfirmations() {
	if len(p.confirming)+len(p.adopting) > 0 {
		p.confirming, p.adopting = map[replicaKey]bool{}, map[replicaKey]bool{}
	}
	for _, operation := range p.step.Operations {
		kind := operation.GetKind()
		if kind != placement.OpRecordComplete && kind != placement.OpSetRoot && kind != placement.OpSetObjectState {
			continue
		}
		version := p.state.Version(operation.GetVersion())
		switch {
		case version.IsZero():
		case kind == placement.OpSetRoot && version.HasOtherRoot(operation.GetRoot()):
			p.resetObjectFailures(p.getTask(version))
		case kind == placement.OpRecordComplete:
			p.confirming[replicaKey{version.ID(), operation.GetWorker()}] = true
			p.markDirty(p.getTask(version))
		case version.Phase() == catalog.Pending:
			p.getTask(version).verifiedIn = p.stepCount
			p.markDirty(p.getTask(version))
		}
	}
}

func (p *Planner) reviewVersions() {
	defer p.sortDemands()
	for task := range p.timers.popDue(p.now) {
		if p.tasks[task.version] == task {
			p.markDirty(task)
		}
	}
	p.markOverdueVersions()
	p.reviewDirtyTasks()
	sweepCount := min(max(p.sweep.getLength()/2, minSweepPerStep), maxReviewsPerStep)
	if p.step.MassFailure {
		// Chunks without a reachable copy are likely among them.
		sweepCount = maxReviewsPerStep
	}
	for checksLeft := sweepCount * settledChecksPerReview; checksLeft > 0 && !p.step.IsFull(); {
		switch version := p.sweep.popVersion(); {
		case version.IsZero():
			return
		case p.tasks[version] != nil || !isSettled(version):
			p.review(p.getTask(version))
		case p.sweep.getLength() > longSweepLength:
			checksLeft--
			continue
		}
		checksLeft -= settledChecksPerReview
	}
}

func (p *Planner) getTask(version placement.Version) *task {
	current := p.tasks[version]
	if current == nil {
		current = &task{version: version}
		p.tasks[version] = current
	}
	return current
}

// emit adds an operation on one of the task's replicas. The task is reviewed
// again in the next step, whether or not the operation took effect.
func (p *Planner) emit(task *task, kind pb.OperationKind, worker placement.Worker, reason pb.Reason) *pb.Operation {
	operation := &pb.Operation{Kind: kind, Version: task.version.ID(), Worker: worker.ID(), Reason: reason}
	p.step.Add(operation)
	p.markDirty(task)
	return operation
}

// backOff keeps the task out of the queues for a time that doubles with each call.
func (p *Planner) backOff(task *task, reason string) {
	const maxDoublings = 3
	p.postponeTask(task, reason, p.settings.HeartbeatInterval<<min(task.retryCount, maxDoublings))
	task.retryCount++
}

// postponeTask keeps the task out of the queues for delay.
func (p *Planner) postponeTask(task *task, reason string, delay time.Duration) {
	task.waitingReason, task.retryAt = reason, p.now+delay
	p.timers.push(task.retryAt, task)
}
