package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/keyqueue"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// finishMove stops counting the version as outgoing once its source no longer lists it.
func (t *taskTable) finishMove(task *task) {
	if task.moveSource != nil && !slices.Contains(listHolders(task.version), task.moveSource.Worker) {
		t.setMoveSource(task, nil)
	}
}

func (t *taskTable) setMoveSource(task *task, source *fleet.Node) {
	if previous := task.moveSource; previous != nil {
		t.fleet.AddOutgoingBytes(previous, -task.moveCharge)
	}
	if task.moveSource = source; source != nil {
		task.moveCharge = source.Worker.GetCharge(task.version)
		t.fleet.AddOutgoingBytes(source, task.moveCharge)
	}
}

// getAge returns the seconds that a visible version has waited for a copy: for a peer,
// for an emptier worker, or on a straggler.
func (t *taskTable) getAge(task *task) float64 {
	if task.firstQueuedAt == 0 {
		return 0
	}
	return (t.Now - task.firstQueuedAt).Seconds()
}

// taskTable holds the unsettled versions, and which of them need a review.
type taskTable struct {
	*planning.Context
	fleet *fleet.Fleet
	reads *readRates
	// isSmallChange reports whether a pending change has the priority of a correction.
	isSmallChange func(placement.Change) bool

	byVersion map[placement.Version]*task
	// dirty holds the tasks to review. sweep holds versions to review after those:
	// all versions of a worker or dataset whose condition changed.
	dirty  reviewQueue
	sweep  sweepQueue
	timers keyqueue.Timers[*task]
	pacer  listingPacer
	// overdueChanges holds the workers that have become overdue, or have ceased to be.
	overdueChanges []placement.Worker
	// confirming holds the replicas that unapplied steps confirm, with the number of each step.
	confirming map[replicaKey]uint64

	belowFloorCount, unavailableCount int64
	// missingBytes sums that of the tasks.
	missingBytes int64
}

func newTaskTable(context *planning.Context, reads *readRates) *taskTable {
	return &taskTable{
		Context: context, reads: reads, byVersion: map[placement.Version]*task{}, confirming: map[replicaKey]uint64{},
		pacer: listingPacer{isDeferred: map[placement.Version]bool{}},
	}
}

type replicaKey struct {
	version uint64
	worker  uint32
}

// task is the planner's bookkeeping for one unsettled version.
type task struct {
	version placement.Version
	// isDirty means that it is in taskTable.dirty, and isUrgentlyDirty that it is in the urgent queue.
	isDirty, isUrgentlyDirty bool
	// reviewedIn is the last step that reviewed the version, and planned holds
	// the workers to which that step adds it.
	reviewedIn uint64
	planned    []placement.Worker
	// proposedIn is the last step with an operation on it, other than a confirmation.
	proposedIn uint64
	// updatedIn is the last step that changes its listed replicas.
	updatedIn uint64

	// queuedAs is the queue in which it waits for a destination, if any.
	queuedAs, lastQueuedAs pb.Reason
	// retryAt is the end of a backoff, during which it is not queued.
	retryAt       time.Duration
	retryCount    int
	waitingReason string
	// isAwaitingSpace means that it is in dispatcher.awaitingSpace.
	isAwaitingSpace bool
	// lacksJoinCapacity means that no worker could hold its next whole copy, even after all drops.
	lacksJoinCapacity bool
	// promotionAt is the time of the last timer that scheduleJoinPromotion has set.
	promotionAt time.Duration

	// unreliableHolder was silent when a draining worker's copy had to be listed again; see relisting.go.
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
	moveSource *fleet.Node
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

func (t *taskTable) collectConfirmations() {
	t.confirming = planning.SelectUnapplied(t.Context, t.confirming)
	for _, version := range t.Step.ValidatedVersions {
		if version.Phase() == catalog.Pending {
			t.MarkVersion(version)
		}
	}
	for _, operation := range t.Step.Operations {
		kind := operation.GetKind()
		if kind != placement.OpRecordComplete && kind != placement.OpSetRoot && kind != placement.OpSetObjectState {
			continue
		}
		version := t.State.Version(operation.GetVersion())
		switch {
		case version.IsZero():
		case kind == placement.OpSetRoot && version.HasOtherRoot(operation.GetRoot()):
			t.resetObjectFailures(t.getTask(version))
		case kind == placement.OpRecordComplete:
			t.confirming[replicaKey{version.ID(), operation.GetWorker()}] = t.StepCount
			t.MarkVersion(version)
		case version.Phase() == catalog.Pending:
			t.getTask(version).verifiedIn = t.StepCount
			t.MarkVersion(version)
		}
	}
}

func (t *taskTable) getTask(version placement.Version) *task {
	current := t.byVersion[version]
	if current == nil {
		current = &task{version: version}
		t.byVersion[version] = current
	}
	return current
}

// emit adds an operation on one of the task's replicas. The task is reviewed
// again in the next step, whether or not the operation took effect.
func (t *taskTable) emit(task *task, kind pb.OperationKind, worker placement.Worker, reason pb.Reason) *pb.Operation {
	operation := &pb.Operation{Kind: kind, Version: task.version.ID(), Worker: worker.ID(), Reason: reason}
	t.Step.Add(operation)
	t.markDirty(task)
	return operation
}

// backOff keeps the task out of the queues for a time that doubles with each call.
func (t *taskTable) backOff(task *task, reason string) {
	const maxDoublings = 3
	t.postponeTask(task, reason, t.Settings.HeartbeatInterval<<min(task.retryCount, maxDoublings))
	task.retryCount++
}

// postponeTask keeps the task out of the queues for delay.
func (t *taskTable) postponeTask(task *task, reason string, delay time.Duration) {
	task.waitingReason, task.retryAt = reason, t.Now+delay
	t.timers.Push(task.retryAt, task)
}

func (t *taskTable) ObserveCompletion(version placement.Version, isOnTime bool) (hasTask bool) {
	task := t.byVersion[version]
	if task == nil {
		return false
	}
	task.hasOnTimeCopy = task.hasOnTimeCopy || isOnTime
	task.stalledAt, task.objectStallCount, task.yieldsUntil = 0, 0, 0
	return true
}

func (t *taskTable) updateAvailability(task *task) {
	if parent := t.findParentTask(task.version); parent != nil {
		task = parent
	}
	version, listedCount := task.version, 0
	isVisible := version.Phase() == catalog.Visible && !version.IsPart()
	if isVisible {
		listedCount = CountServingReplicas(version)
	}
	setCountedFlag(&task.isBelowFloor, &t.belowFloorCount, isVisible && listedCount < version.Floor())
	setCountedFlag(&task.isUnavailable, &t.unavailableCount, isVisible && listedCount == 0)
	var missingBytes int64
	if task.isBelowFloor {
		missingBytes = int64(countMissingCopies(version)) * version.Size()
	}
	t.missingBytes, task.missingBytes = t.missingBytes+missingBytes-task.missingBytes, missingBytes
}

// setCountedFlag sets a flag and maintains the count of such flags that are true.
func setCountedFlag(flag *bool, count *int64, value bool) {
	if *flag == value {
		return
	}
	*flag = value
	if value {
		*count++
	} else {
		*count--
	}
}

func (t *taskTable) emitOnVersion(task *task, kind pb.OperationKind) {
	t.Step.Add(&pb.Operation{Kind: kind, Version: task.version.ID()})
	t.markDirty(task)
}
