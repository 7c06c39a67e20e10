package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/keyqueue"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// dispatcher serves the queued demands in order, and assigns their downloads.
type dispatcher struct {
	*planning.Context
	fleet       *fleet.Fleet
	tasks       *taskTable
	queues      *demandQueues
	changes     *changeTracker
	hotReplicas *hotReplicas
	selector    *selector
	splitter    *splitter

	inflow *inflowMeter
	// awaitingSpace holds the emergencies and small changes for which no worker had space, by size.
	awaitingSpace keyqueue.Queue[uint64, *task]
	// largestBlockedSize is the highest among the demands that the current step left waiting.
	largestBlockedSize int64
	// isBacklogged marks the queues in which a step has left a demand.
	isBacklogged [priority.Count]bool
}

// The rest of a dataset's demands is left for the next step once this many have found
// every suitable worker busy, or have examined this many workers in vain.
const (
	maxBlockedDemands = 8
	maxBlockedVisits  = 1000
	// maxBlockedDatasets times these limits apply to a whole queue.
	maxBlockedDatasets = 16
)

// blockedWork sums the demands that a scan has left waiting.
type blockedWork struct{ demandCount, visitCount int }

func (b blockedWork) addDemand(visitCount int) blockedWork {
	return blockedWork{b.demandCount + 1, b.visitCount + visitCount}
}

func (b blockedWork) exceedsLimit(factor int) bool {
	return b.demandCount >= factor*maxBlockedDemands || b.visitCount >= factor*maxBlockedVisits
}

func (d *dispatcher) serveDemands() {
	d.largestBlockedSize = 0
	d.splitter.updateSplitBudget()
	d.splitter.splitLateVersions()
	for _, reason := range priority.ServingOrder {
		if reason == priority.SmallChange {
			d.servePublishedJoins()
		}
		if !d.isDeferred(reason) {
			d.serveQueue(reason)
		}
		d.isBacklogged[reason] = d.queues.byReason[reason].length > 0
	}
}

func (d *dispatcher) isDeferred(reason pb.Reason) bool {
	return d.Step.MassFailure && !d.State.IsRestoring() && (reason == priority.Repair || reason == priority.Drain || reason == priority.Hot)
}

// isSpaceReserved reports whether a further copy of version could leave no space for a first copy that a recovery awaits.
func (d *dispatcher) isSpaceReserved(version placement.Version) bool {
	if d.Step.FirstCopyBytes == 0 || !d.State.IsRestoring() {
		return false
	}
	// The end of each disk may be too small for a chunk.
	fragmentedBytes := int64(d.fleet.Usable.Len()) * d.Step.MaxFirstCopyBytes
	return d.fleet.Operators.TotalFree-d.fleet.GetCharge(version) < d.Step.FirstCopyBytes+fragmentedBytes
}

// canServeQueue lets emergencies leave an eighth of the step to the small changes that wait.
func (d *dispatcher) canServeQueue(reason pb.Reason) bool {
	if priority.IsEmergency(reason) && d.queues.byReason[priority.SmallChange].length > 0 {
		return d.VisitsLeft > maxVisitsPerStep/8 && d.Step.HasMargin(planning.EmergencyMargin)
	}
	return d.CanContinue()
}

func (d *dispatcher) serveQueue(reason pb.Reason) {
	queue := &d.queues.byReason[reason]
	var total, resumed blockedWork
	byDataset := map[placement.Dataset]blockedWork{}
	// The demands that stay are collected at the start of the queue.
	index, keptCount, blockedDatasetCount, resumeIndex := 0, 0, 0, queue.resumeIndex
	var demands []demand
	for index < queue.length && d.canServeQueue(reason) {
		demands = queue.extendPrefix(demands, index+1)
		entry, visitsBefore := demands[index], d.VisitsLeft
		isQueueBlocked := blockedDatasetCount == len(queue.counts) || total.exceedsLimit(maxBlockedDatasets)
		if isQueueBlocked && resumed.exceedsLimit(1) {
			break
		}
		isBehindBlocked := isQueueBlocked || byDataset[entry.dataset].exceedsLimit(1)
		if isBehindBlocked && (index < resumeIndex || resumed.exceedsLimit(1)) {
			demands[keptCount] = entry
			index, keptCount = index+1, keptCount+1
			continue
		}
		if entry.task.queuedAs != reason {
			queue.countRemoval(entry)
			index++
			continue
		}
		switch d.serveDemand(entry.task, reason, d.getFreeSeconds(reason, queue.length-index+keptCount)) {
		case demandEnded:
			entry.task.queuedAs = priority.None
			queue.countRemoval(entry)
		case demandBlocked:
			d.largestBlockedSize = max(d.largestBlockedSize, d.fleet.GetCharge(entry.task.version))
			demands[keptCount] = entry
			keptCount++
			visitCount := visitsBefore - d.VisitsLeft
			if isBehindBlocked {
				resumed, queue.resumeIndex = resumed.addDemand(visitCount), keptCount
				break
			}
			total, byDataset[entry.dataset] = total.addDemand(visitCount), byDataset[entry.dataset].addDemand(visitCount)
			if byDataset[entry.dataset].exceedsLimit(1) {
				blockedDatasetCount++
			}
		case demandContinues:
			demands = queue.extendPrefix(demands, index+maxInterleavingWindow)
			d.queues.interleaveDemand(demands[index:])
			continue
		}
		index++
	}
	if !resumed.exceedsLimit(1) {
		queue.resumeIndex = 0
	}
	index -= keptCount
	copy(demands[index:], demands[:keptCount])
	queue.restorePrefix(demands, index)
}

// getFreeSeconds returns request.freeSeconds: the least time that the fleet needs for
// waitingCount demands. Each correction counts by itself.
func (d *dispatcher) getFreeSeconds(reason pb.Reason, waitingCount int) float64 {
	if reason == priority.SmallChange {
		return 0
	}
	waitingBytes := float64(waitingCount) * d.fleet.Model.MeanSize
	if priority.IsLongChange(reason) {
		// Each demand stands for several replicas. Repairs may take some of the time.
		const replicasPerDemand, timeShare = 3, 2.0 / 3
		waitingBytes = timeShare * min(replicasPerDemand*waitingBytes, float64(d.changes.reservedBytes))
	}
	return waitingBytes / d.fleet.GetTotalRate()
}

// demandOutcome says whether a task stays in its queue, and why.
type demandOutcome int

const (
	demandEnded demandOutcome = iota
	// demandBlocked means that the suitable workers are busy.
	demandBlocked
	// demandContinues means that it got one replica, and needs more.
	demandContinues
)

// serveDemand assigns the missing replicas, or the next one of a large or bulk change.
func (d *dispatcher) serveDemand(task *task, reason pb.Reason, freeSeconds float64) demandOutcome {
	version := task.version
	if task.reviewedIn != d.StepCount {
		if task.isDirty || d.IsUnapplied(task.proposedIn) {
			// Its review is overdue, and may find that it needs nothing.
			return demandBlocked
		}
		task.reviewedIn, task.planned = d.StepCount, nil
	}
	if version.Phase() != catalog.Visible && !d.tasks.isRepairable(version) && (task.change == nil || !task.change.isStarted || d.changes.awaitsAdoption(task)) {
		return demandEnded
	}
	c := d.tasks.classifyReplicas(task)
	for hasAssigned := false; ; hasAssigned = true {
		if current := d.tasks.getDeficit(task, &c, c.incoming); current != reason {
			d.tasks.markDirty(task)
			return demandEnded
		}
		if hasAssigned && d.queues.canInterleave(version, reason, freeSeconds) {
			return demandContinues
		}
		if len(c.holders)+len(c.incoming) > 0 && d.isSpaceReserved(version) {
			task.waitingReason = "waiting until each chunk has a first copy, which may need the free space"
			return demandBlocked
		}
		r := d.selector.newRequest(task, &c, getDownloadReason(task, reason, &c, c.incoming))
		r.freeSeconds, r.needsOtherOperator = freeSeconds, reason == operatorDeficit
		if d.isDeferred(r.reason) {
			d.tasks.backOff(task, "waiting for silent workers to return")
			return demandEnded
		}
		outcome := d.placeReplica(task, &c, &r)
		if outcome != demandContinues {
			return outcome
		}
	}
}
