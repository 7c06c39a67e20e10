package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file follows a change from its start to its publication. admission.go
// decides when it starts.

// maxExtraWaitCycles bounds the wait of a ready change for its extra replicas,
// without which the floor alone would take a hot chunk's whole load.
const maxExtraWaitCycles = 3

// changeTask is the planner's bookkeeping for one pending change.
type changeTask struct {
	change placement.Change
	// reason is that of its downloads, and spareReason that of its spares, if it has any.
	reason, spareReason pb.Reason
	// replicaCount and footprint are what it adds to the sums of admission, and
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
	// isAppend means that it has normal priority and removes nothing.
	isAppend bool
	// correctionCount is its part of admission.correctionCounts.
	correctionCount int
	// isStarted includes a start that the last step proposed.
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
	// readySince is when every addition first had its floor, or zero.
	readySince time.Duration
	// noSpaceSince is when it first lacked disk space that it could get, or zero.
	noSpaceSince time.Duration
	// After backoffCount suspensions for lack of space, it does not start again before
	// restartAt, unless getSpaceAfterChange exceeds spaceAtSuspension.
	backoffCount      int
	restartAt         time.Duration
	spaceAtSuspension int64
	// hasLostCapacity means that it was suspended because it no longer fitted in the fleet.
	hasLostCapacity bool
	// proposedIn is the last step with an operation on the change.
	proposedIn uint64
}

// changeSet is ordered by submission.
type changeSet = btree.Map[uint64, *changeTask]

// admission tracks the pending changes and the disk space reserved for them.
type admission struct {
	changes     map[placement.Change]*changeTask
	appendCount int64
	// correctionCounts holds the additions of the corrections that are small by themselves. It has no zero.
	correctionCounts map[changeStream]int
	started          changeSet
	// waiting holds the unstarted changes to consider: corrections, appends and bulk
	// changes apart. The others are in timers.
	waiting [len(changeReasons)]waitingChanges
	timers  timerQueue[*changeTask]
	// publishable holds the changes that may be ready.
	publishable changeSet
	// proposed holds the changes on which the last step had an operation.
	proposed []*changeTask
	// reservedBytes is the part of the started changes' footprints not yet assigned.
	reservedBytes int64
	missing       missingReplicaTotals
	// waitingBytes sums the footprints of the unstarted changes that could fit.
	waitingBytes int64
	// pendingBytes and pendingReplicaCount sum over all pending changes, and appendBytes over the appends.
	pendingBytes, pendingReplicaCount, appendBytes int64
	// starved is the oldest change that has waited too long for disk space. No
	// younger change of its priority or below starts before it has its space.
	starved *changeTask
}

func newAdmission() admission {
	return admission{
		changes: map[placement.Change]*changeTask{}, correctionCounts: map[changeStream]int{},
		waiting: [...]waitingChanges{{}, {}, {}}, missing: newMissingReplicaTotals(),
	}
}

// getUnplacedBytes returns the size of the replicas that pending changes have yet to be assigned.
func (a *admission) getUnplacedBytes() int64 { return a.reservedBytes + a.waitingBytes }

// updateSums brings the change's part of the sums of admission up to date.
func (p *Planner) updateSums(current *changeTask) {
	a, change := &p.admission, current.change
	var replicaCount, footprint, waitingBytes int64
	if change.IsPending() && (current.isStarted || p.getFootprint(change) <= p.fleet.freeBytes) {
		replicaCount, footprint = int64(len(change.Adds())*change.Dataset().Replicas()), p.getFootprint(change)
	}
	if !current.isStarted && current.waitingReason == "" {
		waitingBytes = footprint
	}
	a.pendingReplicaCount += replicaCount - current.replicaCount
	a.pendingBytes += footprint - current.footprint
	if current.isAppend {
		a.appendBytes += footprint - current.footprint
	}
	a.waitingBytes += waitingBytes - current.waitingBytes
	current.replicaCount, current.footprint, current.waitingBytes = replicaCount, footprint, waitingBytes
}

func (a *admission) getWaiting(current *changeTask) waitingChanges {
	switch {
	case current.change.IsBulk():
		return a.waiting[2]
	case current.isAppend:
		return a.waiting[1]
	default:
		return a.waiting[0]
	}
}

// findStarted returns the bookkeeping of the change if it is started. Otherwise
// it releases what the version's task has counted toward a change.
func (a *admission) findStarted(change placement.Change, task *task) *changeTask {
	if current := a.changes[change]; current != nil && current.isStarted {
		return current
	}
	if task.change != nil {
		setCountedFlag(&task.isReady, &task.change.readyCount, false)
		a.setReservation(task, 0)
		a.missing.setReplicas(task, 0, 0, nil)
	}
	return nil
}

func (a *admission) setReservation(task *task, size int64) {
	a.reservedBytes += size - task.reservedBytes
	task.reservedBytes = size
}

// reserveReplicas reserves nothing for an adoption, whose bytes are already on a disk.
func (p *Planner) reserveReplicas(task *task, replicaCount int) {
	if p.isAdoptionOnly(task) {
		replicaCount = 0
	}
	p.admission.setReservation(task, p.getCharge(task.version)*int64(replicaCount))
}

// observeChange brings the bookkeeping in line with the committed change.
func (p *Planner) observeChange(change placement.Change) {
	a := &p.admission
	current := a.changes[change]
	if !change.IsPending() {
		if current != nil {
			p.setStarted(current, false)
			a.getWaiting(current).removeChange(change)
			p.updateSums(current)
			setCountedFlag(&current.isAppend, &a.appendCount, false)
			a.setCorrectionCount(current, 0)
			delete(a.changes, change)
			a.clearStarved(current)
		}
		return
	}
	if current == nil {
		current = &changeTask{change: change}
		a.changes[change] = current
		setCountedFlag(&current.isAppend, &a.appendCount, !change.IsBulk() && len(change.Removes()) == 0)
		if !change.IsBulk() && !current.isAppend && !p.isLarge(float64(len(change.Adds())), change.Dataset()) {
			a.setCorrectionCount(current, len(change.Adds()))
		}
	}
	p.setStarted(current, change.IsStarted())
	p.updateSums(current)
	if change.IsStarted() {
		// It may have been decided.
		a.publishable.Set(change.ID(), current)
	}
	if !change.IsStarted() && current.waitingReason == "" {
		a.getWaiting(current).addChange(current)
	}
}

func (p *Planner) setStarted(current *changeTask, isStarted bool) {
	a, change := &p.admission, current.change
	if current.isStarted == isStarted {
		return
	}
	current.isStarted, current.readySince = isStarted, 0
	current.spareReason, current.lossCount = noReason, 0
	p.updateSums(current)
	if isStarted {
		current.transferShare = p.getTransferShare(change)
		current.reason, current.waitingReason, current.noSpaceSince = p.classifyChange(current), "", 0
		a.started.Set(change.ID(), current)
		a.publishable.Set(change.ID(), current)
		a.getWaiting(current).removeChange(change)
	} else {
		a.started.Delete(change.ID())
	}
	// The largest go first, so that the small ones can even out the workers' finish times.
	largestFirst := slices.SortedStableFunc(slices.Values(change.Adds()), func(a, b placement.Version) int { return cmp.Compare(b.Size(), a.Size()) })
	for _, version := range largestFirst {
		task := p.getTask(version)
		p.markDirty(task)
		// A recovery leaves a change unstarted, with its parts.
		for _, part := range version.Parts() {
			p.markDirty(p.getTask(part))
		}
		if isStarted {
			task.change, task.isReady = current, task.isReady && task.change == current
			p.reserveReplicas(task, version.Floor())
			a.missing.setReplicas(task, p.getCharge(version), version.Floor(), nil)
		}
		if isStarted && current.reason == smallChange {
			p.changeSizes.addSize(version.Size())
		}
	}
}

func (p *Planner) proposeOnChange(current *changeTask, kind pb.OperationKind, message string) {
	p.step.Add(&pb.Operation{Kind: kind, Change: current.change.ID(), Message: message})
	current.proposedIn = p.stepCount
	p.admission.proposed = append(p.admission.proposed, current)
}

// resynchronizeChanges corrects the bookkeeping for operations that took no effect.
func (p *Planner) resynchronizeChanges() {
	for _, current := range p.admission.proposed {
		p.observeChange(current.change)
		if current.isStarted {
			p.admission.publishable.Set(current.change.ID(), current)
		}
	}
	p.admission.proposed = nil
}

func (p *Planner) failChange(task *task, message string) {
	if parent := p.findParentTask(task.version); parent != nil {
		p.abandonParts(parent)
		return
	}
	p.proposeOnChange(task.change, placement.OpFailChange, message)
	p.markDirty(task)
}

// updateReadiness counts a pending version toward its change.
func (p *Planner) updateReadiness(task *task, c *replicaSummary) {
	version := task.version
	var confirmed []placement.Worker
	for _, worker := range slices.Concat(c.holders, c.drainingHolders) {
		if !p.fleet.getNode(worker).isHeard {
			// It may have died while there was no leader.
			p.markDirty(task)
		} else if worker.IsEligible() {
			confirmed = append(confirmed, worker)
		}
	}
	task.hasFloor = len(listOperators(confirmed)) >= version.Floor()
	p.reserveReplicas(task, max(version.Floor()-len(c.holders)-len(c.drainingHolders)-len(c.incoming), 0))
	operators := listOperators(c.holders, c.drainingHolders, c.incoming)
	p.admission.missing.setReplicas(task, p.getCharge(version), version.Floor()-len(operators), operators)
	if parent := p.findParentTask(version); parent != nil {
		p.updateParentReadiness(parent)
	} else {
		p.countReadiness(task)
	}
}

// countReadiness takes an addition whose own floor, or that of a part, may have changed.
func (p *Planner) countReadiness(task *task) {
	version, current := task.version, task.change
	if current == nil {
		return
	}
	hasFloor := task.hasFloor || awaitsParts(version) && p.countCompleteParts(version) == len(version.Parts())
	task.hasUncountedLoss = !hasFloor && (task.isReady || task.hasUncountedLoss)
	if task.hasUncountedLoss && !version.HasParts() && !p.state.CanSplit(version) {
		p.recordLoss(task)
	}
	// The state skips the publication if this step leaves the version unverified after all.
	isVerified := task.verifiedIn == p.stepCount || p.state.ExplainUnverified(version) == ""
	if task.verifiedIn == p.stepCount {
		p.markDirty(task)
	}
	setCountedFlag(&task.isReady, &current.readyCount, hasFloor && isVerified)
	p.updatePriority(current)
	if current.readyCount == int64(len(current.change.Adds())) {
		p.admission.publishable.Set(current.change.ID(), current)
	}
}

// publishChanges decides each ready change, and publishes it once that decision is archived.
// One that has lost a replica in between is published when it is ready again.
func (p *Planner) publishChanges() {
	a := &p.admission
	var deferred []*changeTask
	for a.publishable.Len() > 0 && !p.step.IsFull() && !p.step.WithholdsPublications {
		_, current, _ := a.publishable.PopMin()
		change := current.change
		if !current.isStarted || current.readyCount < int64(len(change.Adds())) {
			continue
		}
		if current.readySince == 0 {
			current.readySince = p.now
		}
		switch {
		case change.IsDecisionArchived(p.step.ArchivedSequence):
			p.proposeOnChange(current, placement.OpPublishChange, "")
		case change.IsDecided() || p.now-current.readySince < maxExtraWaitCycles*p.settings.Cycle && p.isAwaitingExtras(current):
			deferred = append(deferred, current)
		default:
			p.proposeOnChange(current, placement.OpDecideChange, "")
		}
	}
	for _, current := range deferred {
		a.publishable.Set(current.change.ID(), current)
	}
}

// isAwaitingExtras reports whether an extra replica is about to be complete.
func (p *Planner) isAwaitingExtras(current *changeTask) bool {
	for version := range current.inheritedExtras {
		for replica := range version.Replicas() {
			entry := p.findDownload(version, replica.Worker())
			isRunning := entry != nil && p.getState(version, replica) == placement.Assigned
			if isRunning && p.fleet.isAboutToIdle(entry.finishAt-p.now.Seconds()) {
				return true
			}
		}
	}
	return false
}
