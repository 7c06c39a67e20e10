package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/keyqueue"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file follows a change from its start to its publication. change_start.go
// decides when it starts.

// changeTask is the planner's bookkeeping for one pending change.
type changeTask struct {
	change placement.Change
	// reason is that of its downloads, and spareReason that of its spares, if it has any.
	reason, spareReason pb.Reason
	// ReplicaCount and footprint are what it adds to the sums of changeTracker, and
	// waitingBytes is the footprint while it is unstarted and could fit.
	replicaCount, footprint, waitingBytes int64
	// addedCharge caches getAddedCharge for chargedSpec.
	addedCharge int64
	chargedSpec *pb.WorkerSpec
	// transferShare is the share of its bytes that has to be downloaded.
	transferShare float64
	// lossCount departures have taken a version's floor, the last at lostAt.
	lossCount int
	lostAt    time.Duration
	// backlog is nil unless it is an append: it has normal priority and removes nothing.
	backlog *appendBacklog
	// canUseReserve means that it is a small correction without net growth, and not of a burst; see
	// correction_reserve.go.
	canUseReserve bool
	// correctionCount is its part of changeTracker.correctionCounts.
	correctionCount int
	// isStarted includes the start of an unapplied step.
	isStarted     bool
	waitingReason string
	// retryAt is the end of its last postponement.
	retryAt time.Duration
	// inheritedExtras holds the extra replicas of its additions that replace hot chunks.
	inheritedExtras map[placement.Version]int
	// startedUnderLoad is the result of recordCorrectionLoad.
	startedUnderLoad bool
	// hadExtras means that an earlier start gave it some.
	hadExtras bool

	// readyCount of its additions have their floor.
	readyCount int64
	// noSpaceSince is when it first lacked disk space that it could get, or zero.
	noSpaceSince time.Duration
	// After backoffCount suspensions for lack of space, it does not start again before
	// restartAt, unless getSpaceAfterChange exceeds spaceAtSuspension, or the fleet's
	// UsableCapacity exceeds usableAtSuspension.
	backoffCount       int
	restartAt          time.Duration
	spaceAtSuspension  int64
	usableAtSuspension int64
	// hasLostCapacity means that it was suspended because it no longer fitted in the fleet.
	hasLostCapacity bool
	// proposedIn is the last step with an operation on the change, and publishedIn the last that publishes it.
	proposedIn, publishedIn uint64
}

// changeSet is ordered by submission.
type changeSet = btree.Map[uint64, *changeTask]

// extraReplicaOwner gives extra replicas to the changes that start, and their space to those that wait.
type extraReplicaOwner interface {
	inheritExtras(*changeTask)
	claimExtraSpace(placement.Change)
	claimWorkersForChange(placement.Change)
}

// changeTracker starts and publishes the pending changes, and reserves their disk space.
type changeTracker struct {
	*planning.Context
	fleet  *fleet.Fleet
	tasks  *taskTable
	queues *demandQueues
	extras extraReplicaOwner

	byChange       map[placement.Change]*changeTask
	appendBacklogs map[changeStream]*appendBacklog
	// correctionCounts holds the additions of the corrections that are small by themselves. It has no zero.
	correctionCounts map[changeStream]int
	started          changeSet
	// waiting holds the unstarted changes to consider: corrections, appends and bulk
	// changes apart. The others are in timers.
	waiting [len(changeReasons)]waitingChanges
	timers  keyqueue.Timers[*changeTask]
	// publishable holds the changes that may be ready.
	publishable changeSet
	// proposed holds the changes with an operation that resynchronizeChanges has not yet seen applied.
	proposed []*changeTask
	// reservedBytes is the part of the started changes' footprints not yet assigned.
	reservedBytes int64
	missing       missingReplicaTotals
	// waitingBytes sums the footprints of the unstarted changes that could fit.
	waitingBytes int64
	// pendingBytes and pendingReplicaCount sum over all pending changes, and AppendBytes over the appends.
	pendingBytes, pendingReplicaCount, appendBytes int64
	// starved is the oldest change that has waited too long for disk space. No
	// younger change of its priority or below starts before it has its space.
	starved *changeTask

	changeSizes sizeWindow
	// correctionLoad sums the bytes that small corrections transfer, and correctedBytes the space that they take.
	correctionLoad, correctedBytes decayingSum
	reserve                        diskReserve
	// reserveBalance caches getReserveBalance for the current step, or is nil.
	reserveBalance *reserveBalance
	// spareCredit is the bytes that corrections may spend on spares.
	spareCredit float64
}

func newChangeTracker(context *planning.Context, workers *fleet.Fleet, tasks *taskTable, queues *demandQueues) *changeTracker {
	return &changeTracker{
		Context: context, fleet: workers, tasks: tasks, queues: queues,
		byChange: map[placement.Change]*changeTask{}, correctionCounts: map[changeStream]int{},
		waiting: [...]waitingChanges{{}, {}, {}}, missing: newMissingReplicaTotals(),
		appendBacklogs: map[changeStream]*appendBacklog{},
	}
}

// getUnplacedBytes returns the size of the replicas that pending changes have yet to be assigned.
func (t *changeTracker) getUnplacedBytes() int64 { return t.reservedBytes + t.waitingBytes }

// updateSums brings the change's part of the sums of changeTracker up to date.
func (t *changeTracker) updateSums(current *changeTask) {
	change := current.change
	var replicaCount, footprint, waitingBytes int64
	if change.IsPending() && (current.isStarted || t.getFootprint(change) <= t.fleet.FreeBytes) {
		replicaCount, footprint = int64(len(change.Adds())*change.Dataset().Replicas()), t.getFootprint(change)
	}
	if !current.isStarted && current.waitingReason == "" {
		waitingBytes = footprint
	}
	t.pendingReplicaCount += replicaCount - current.replicaCount
	t.pendingBytes += footprint - current.footprint
	if current.isAppend() {
		t.appendBytes += footprint - current.footprint
		current.backlog.byteCount += footprint - current.footprint
	}
	t.waitingBytes += waitingBytes - current.waitingBytes
	current.replicaCount, current.footprint, current.waitingBytes = replicaCount, footprint, waitingBytes
}

func (t *changeTracker) getWaiting(current *changeTask) waitingChanges {
	switch {
	case current.change.IsBulk():
		return t.waiting[2]
	case current.isAppend():
		return t.waiting[1]
	default:
		return t.waiting[0]
	}
}

// findStarted returns the bookkeeping of the change if it is started. Otherwise
// it releases what the version's task has counted toward a change.
func (t *changeTracker) findStarted(change placement.Change, task *task) *changeTask {
	if current := t.byChange[change]; current != nil && current.isStarted {
		return current
	}
	if task.change != nil {
		setCountedFlag(&task.isReady, &task.change.readyCount, false)
		t.setReservation(task, 0)
		t.missing.setReplicas(task, 0, 0, nil)
	}
	return nil
}

func (t *changeTracker) setReservation(task *task, size int64) {
	t.reservedBytes += size - task.reservedBytes
	task.reservedBytes = size
}

// reserveReplicas reserves nothing for an adoption, whose bytes are already on a disk.
func (t *changeTracker) reserveReplicas(task *task, replicaCount int) {
	if t.isAdoptionOnly(task) {
		replicaCount = 0
	}
	t.setReservation(task, t.fleet.GetCharge(task.version)*int64(replicaCount))
}

// observeChange brings the bookkeeping in line with the committed change.
func (t *changeTracker) observeChange(change placement.Change) {
	current := t.byChange[change]
	if !change.IsPending() {
		if current != nil {
			t.setStarted(current, false)
			t.getWaiting(current).removeChange(change)
			t.updateSums(current)
			if current.isAppend() {
				t.removeAppend(current)
			}
			t.setCorrectionCount(current, 0)
			delete(t.byChange, change)
			t.clearStarved(current)
		}
		return
	}
	if current == nil {
		current = t.addChange(change)
	}
	t.setStarted(current, change.IsStarted())
	t.updateSums(current)
	if change.IsStarted() {
		// It may have been decided.
		t.publishable.Set(change.ID(), current)
	}
	if !change.IsStarted() && current.waitingReason == "" {
		t.getWaiting(current).addChange(current)
	}
}

func (t *changeTracker) addChange(change placement.Change) *changeTask {
	current := &changeTask{change: change}
	t.byChange[change] = current
	switch {
	case change.IsBulk():
	case len(change.Removes()) == 0:
		t.addAppend(current)
	case !t.isLarge(float64(len(change.Adds())), change.Dataset()):
		t.setCorrectionCount(current, len(change.Adds()))
		current.canUseReserve = !hasNetGrowth(change) &&
			!t.isLarge(float64(t.correctionCounts[getChangeStream(change)]), change.Dataset())
	}
	return current
}

func (t *changeTracker) setStarted(current *changeTask, isStarted bool) {
	change := current.change
	if current.isStarted == isStarted {
		return
	}
	current.isStarted = isStarted
	current.spareReason, current.lossCount = priority.None, 0
	t.updateSums(current)
	if isStarted {
		current.transferShare = t.getTransferShare(change)
		current.reason, current.waitingReason, current.noSpaceSince = t.classifyChange(current), "", 0
		t.started.Set(change.ID(), current)
		t.publishable.Set(change.ID(), current)
		t.getWaiting(current).removeChange(change)
	} else {
		t.started.Delete(change.ID())
	}
	// The largest go first, so that the small ones can even out the workers' finish times.
	largestFirst := slices.SortedStableFunc(slices.Values(change.Adds()), func(a, b placement.Version) int { return cmp.Compare(b.Size(), a.Size()) })
	for _, version := range largestFirst {
		task := t.tasks.getTask(version)
		t.tasks.markDirty(task)
		// A recovery leaves a change unstarted, with its parts.
		for _, part := range version.Parts() {
			t.tasks.MarkVersion(part)
		}
		if isStarted {
			task.change, task.isReady = current, task.isReady && task.change == current
			t.reserveReplicas(task, version.Floor())
			t.missing.setReplicas(task, t.fleet.GetCharge(version), version.Floor(), nil)
		}
		if isStarted && current.reason == priority.SmallChange {
			t.changeSizes.addSize(version.Size())
		}
	}
}

func (t *changeTracker) proposeOnChange(current *changeTask, kind pb.OperationKind, message string) {
	t.Step.Add(&pb.Operation{Kind: kind, Change: current.change.ID(), Message: message})
	current.proposedIn = t.StepCount
	t.proposed = append(t.proposed, current)
}

// resynchronizeChanges corrects the bookkeeping for operations that took no effect.
func (t *changeTracker) resynchronizeChanges() {
	proposed := t.proposed
	t.proposed = nil
	for _, current := range proposed {
		if t.IsUnapplied(current.proposedIn) {
			t.proposed = append(t.proposed, current)
			continue
		}
		t.observeChange(current.change)
		if current.isStarted {
			t.publishable.Set(current.change.ID(), current)
		}
	}
}

func (t *changeTracker) failChange(task *task, message string) {
	if parent := t.tasks.findParentTask(task.version); parent != nil {
		t.tasks.abandonParts(parent)
		return
	}
	t.proposeOnChange(task.change, placement.OpFailChange, message)
	t.tasks.markDirty(task)
}

// updateReadiness counts a pending version toward its change.
func (t *changeTracker) updateReadiness(task *task, c *replicaSummary) {
	version := task.version
	var confirmed []placement.Worker
	for _, worker := range slices.Concat(c.holders, c.drainingHolders) {
		if !t.fleet.GetNode(worker).IsHeard {
			// It may have died while there was no leader.
			t.tasks.markDirty(task)
		} else if worker.IsEligible() && !t.fleet.Overdue[worker] {
			confirmed = append(confirmed, worker)
		}
	}
	task.hasFloor = len(listOperators(confirmed)) >= version.Floor()
	t.reserveReplicas(task, max(version.Floor()-len(c.holders)-len(c.drainingHolders)-len(c.incoming), 0))
	operators := listOperators(c.holders, c.drainingHolders, c.incoming)
	t.missing.setReplicas(task, t.fleet.GetCharge(version), version.Floor()-len(operators), operators)
	if parent := t.tasks.findParentTask(version); parent != nil {
		t.updateParentReadiness(parent)
	} else {
		t.countReadiness(task)
	}
}

// countReadiness takes an addition whose own floor, or that of a part, may have changed.
func (t *changeTracker) countReadiness(task *task) {
	version, current := task.version, task.change
	if current == nil {
		return
	}
	hasFloor := task.hasFloor || awaitsParts(version) && t.tasks.countCompleteParts(version) == len(version.Parts())
	task.hasUncountedLoss = !hasFloor && (task.isReady || task.hasUncountedLoss)
	if task.hasUncountedLoss && !version.HasParts() && !t.State.CanSplit(version) {
		t.recordLoss(task)
	}
	// The state skips the publication if this step leaves the version unverified after all.
	isVerified := task.verifiedIn == t.StepCount || t.State.ExplainUnverified(version) == ""
	if task.verifiedIn == t.StepCount {
		t.tasks.markDirty(task)
	}
	setCountedFlag(&task.isReady, &current.readyCount, hasFloor && isVerified && t.ExplainMissingValidation(version) == "")
	t.updatePriority(current)
	if current.readyCount == int64(len(current.change.Adds())) {
		t.publishable.Set(current.change.ID(), current)
	}
}

// publishChanges decides each ready change, and publishes the archived decisions in their order.
func (t *changeTracker) publishChanges() {
	if t.Step.WithholdsPublications {
		return
	}
	t.publishDecisions()
	var deferred []*changeTask
	for t.publishable.Len() > 0 && !t.Step.IsFull() {
		_, current, _ := t.publishable.PopMin()
		change := current.change
		switch {
		case !current.isStarted || !current.isReady() || change.IsDecisionInForce():
		case current.proposedIn != t.StepCount && t.IsUnapplied(current.proposedIn):
			// resynchronizeChanges brings it back.
		case change.IsDecided() || t.wouldCancelAwaitedJoin(change) || t.awaitsPredecessor(change):
			deferred = append(deferred, current)
		case t.Step.WithholdsDecisions:
			deferred, t.Step.HasWithheldDecisions = append(deferred, current), true
		default:
			t.proposeOnChange(current, placement.OpDecideChange, "")
		}
	}
	for _, current := range deferred {
		t.publishable.Set(current.change.ID(), current)
	}
}

func (c *changeTask) isReady() bool { return c.readyCount >= int64(len(c.change.Adds())) }

// publishDecisions stops at a change that has lost a replica since its decision, until it is ready again or withdrawn.
func (t *changeTracker) publishDecisions() {
	isInFlight := func(change placement.Change) bool { return t.IsUnapplied(t.byChange[change].publishedIn) }
	isReady := func(change placement.Change) bool { return t.byChange[change].isReady() || isInFlight(change) }
	changes := slices.DeleteFunc(t.State.ListPublishableChanges(t.Step.ArchivedSequence, isReady), isInFlight)
	if !t.Step.IsPartial {
		t.Step.BlockingChanges = t.State.ListBlockingChanges(t.Step.ArchivedSequence, isReady)
	}
	if len(changes) == 0 {
		return
	}
	t.proposeOnChange(t.byChange[changes[len(changes)-1]], placement.OpPublishChange, "")
	for _, change := range changes {
		t.byChange[change].proposedIn, t.byChange[change].publishedIn = t.StepCount, t.StepCount
		t.enqueueJoins(change)
	}
}

func (t *changeTracker) getPendingWork() fleet.PendingWork {
	return fleet.PendingWork{ReplicaCount: t.pendingReplicaCount, ByteCount: t.pendingBytes, AppendBytes: t.appendBytes, UnplacedBytes: t.getUnplacedBytes()}
}
