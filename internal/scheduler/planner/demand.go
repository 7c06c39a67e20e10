package planner

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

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

// servingOrder is the order in which the queues get the free download slots.
var servingOrder = []pb.Reason{unavailable, lastCopy, smallChange, repair, largeChange, drain, hot, bulkChange, balance}

// demandQueue holds the versions that wait for a destination: the most read first,
// because the most queries depend on them, then the oldest, and spares last.
type demandQueue struct {
	demands []demand
	// The last insertedCount demands are out of order until the step's reviews end.
	insertedCount int
	// counts holds the number of demands of each dataset that has any.
	counts map[placement.Dataset]int
	// resumeIndex is where the next step continues behind the blocked demands, because
	// those there may need other workers.
	resumeIndex int
}

// demand is obsolete unless its task's queuedAs names its queue.
type demand struct {
	task    *task
	dataset placement.Dataset
	// holderCheckAt is when serveHeldContents, having found no worker with its bytes, searches again.
	holderCheckAt time.Duration
	// readRate is the version's reported reads per second when it was queued.
	readRate float64
	// batch orders demands by age, with spares last, and rank orders those of one batch.
	batch, rank uint64
}

func compareDemands(a, b demand) int {
	return cmp.Or(cmp.Compare(b.readRate, a.readRate), cmp.Compare(a.batch, b.batch), cmp.Compare(a.rank, b.rank))
}

// mergeInserted moves each demand at most once, and few in most steps, because the newest batch is the last.
func (q *demandQueue) mergeInserted() {
	end := len(q.demands) - q.insertedCount
	inserted := slices.Clone(q.demands[end:])
	slices.SortStableFunc(inserted, compareDemands)
	for precedingCount, added := range slices.Backward(inserted) {
		index := sort.Search(end, func(i int) bool { return compareDemands(q.demands[i], added) > 0 })
		copy(q.demands[index+precedingCount+1:], q.demands[index:end])
		q.demands[index+precedingCount], end = added, index
	}
	q.insertedCount = 0
}

func (p *Planner) sortDemands() {
	for _, reason := range servingOrder {
		p.queues[reason].mergeInserted()
	}
}

func (q *demandQueue) insert(added demand) {
	q.demands, q.insertedCount = append(q.demands, added), q.insertedCount+1
	if q.counts == nil {
		q.counts = map[placement.Dataset]int{}
	}
	q.counts[added.dataset]++
}

func (q *demandQueue) countRemoval(removed demand) {
	if q.counts[removed.dataset]--; q.counts[removed.dataset] == 0 {
		delete(q.counts, removed.dataset)
	}
}

func (p *Planner) newDemand(task *task, reason pb.Reason, isSpare bool) demand {
	added := demand{task: task, dataset: task.version.Dataset(), readRate: p.hotspots.rates[task.version.ID()], batch: p.stepCount}
	switch {
	case task.version.IsPart() && task.change != nil:
		// Whole copies that wait for a download slot do not hold it up.
		added.batch = 0
	case isSpare:
		added.batch, added.rank = math.MaxUint64, 0
	case reason == smallChange:
		// The largest chunks of a burst get the fastest workers.
		added.rank = uint64(math.MaxInt64 - task.version.Size())
	case task.change != nil:
		added.batch, added.rank = task.change.change.ID(), 0
	default:
		// A version keeps its position when it returns from a backoff or from another queue.
		// The first of a batch gets the newest joiner. In a fixed order, that would always be the
		// same chunk, until all its replicas were on the workers that are most likely to leave.
		added.batch = uint64(task.firstQueuedAt)
		added.rank = uint64(getRank(uint32(task.version.ID()) ^ getRank(uint32(task.firstQueuedAt.Milliseconds()))))
	}
	return added
}

func (p *Planner) enqueue(task *task, c *replicaSummary, reason pb.Reason) {
	if task.version.Phase() != catalog.Pending {
		task.firstQueuedAt = cmp.Or(task.firstQueuedAt, p.now)
	}
	isSpare := p.needsOnlySpare(task, c)
	if task.queuedAs == reason && task.isQueuedForSpare == isSpare {
		return
	}
	task.queuedAs = noReason
	// A backoff does not outlast a rise in urgency.
	if p.now >= task.retryAt || nodeprotocol.Precedes(reason, task.lastQueuedAs) {
		task.queuedAs, task.lastQueuedAs, task.isQueuedForSpare = reason, reason, isSpare
		p.queues[reason].insert(p.newDemand(task, reason, isSpare))
	}
}

func (p *Planner) serveDemands() {
	p.balancer.largestBlockedSize = 0
	p.updateSplitBudget()
	p.splitLateVersions()
	for _, reason := range servingOrder {
		if !p.isDeferred(reason) {
			p.serveQueue(reason)
		}
	}
}

func (p *Planner) isDeferred(reason pb.Reason) bool {
	return p.step.MassFailure && (reason == repair || reason == drain || reason == hot)
}

func (p *Planner) serveQueue(reason pb.Reason) {
	queue := &p.queues[reason]
	var total, resumed blockedWork
	byDataset := map[placement.Dataset]blockedWork{}
	// The demands that stay are collected at the start of the queue.
	index, keptCount, blockedDatasetCount, resumeIndex := 0, 0, 0, queue.resumeIndex
	for index < len(queue.demands) && p.canContinue() {
		entry, visitsBefore := queue.demands[index], p.visitsLeft
		isQueueBlocked := blockedDatasetCount == len(queue.counts) || total.exceedsLimit(maxBlockedDatasets)
		if isQueueBlocked && resumed.exceedsLimit(1) {
			break
		}
		isBehindBlocked := isQueueBlocked || byDataset[entry.dataset].exceedsLimit(1)
		if isBehindBlocked && (index < resumeIndex || resumed.exceedsLimit(1)) {
			queue.demands[keptCount] = entry
			index, keptCount = index+1, keptCount+1
			continue
		}
		if entry.task.queuedAs != reason {
			queue.countRemoval(entry)
			index++
			continue
		}
		switch p.serveDemand(entry.task, reason, p.getFreeSeconds(reason, len(queue.demands)-index+keptCount)) {
		case demandEnded:
			entry.task.queuedAs = noReason
			queue.countRemoval(entry)
		case demandBlocked:
			p.balancer.largestBlockedSize = max(p.balancer.largestBlockedSize, p.getCharge(entry.task.version))
			queue.demands[keptCount] = entry
			keptCount++
			visitCount := visitsBefore - p.visitsLeft
			if isBehindBlocked {
				resumed, queue.resumeIndex = resumed.addDemand(visitCount), keptCount
				break
			}
			total, byDataset[entry.dataset] = total.addDemand(visitCount), byDataset[entry.dataset].addDemand(visitCount)
			if byDataset[entry.dataset].exceedsLimit(1) {
				blockedDatasetCount++
			}
		case demandContinues:
			p.interleaveDemand(queue.demands[index:])
			continue
		}
		index++
	}
	if !resumed.exceedsLimit(1) {
		queue.resumeIndex = 0
	}
	index -= keptCount
	copy(queue.demands[index:], queue.demands[:keptCount])
	clear(queue.demands[:index])
	queue.demands = queue.demands[index:]
}

// canContinue reports whether the step is within its limits on work.
func (p *Planner) canContinue() bool { return p.visitsLeft > 0 && !p.step.IsFull() }

// getFreeSeconds returns request.freeSeconds: the least time that the fleet needs for
// waitingCount demands. Each correction counts by itself.
func (p *Planner) getFreeSeconds(reason pb.Reason, waitingCount int) float64 {
	if reason == smallChange {
		return 0
	}
	waitingBytes := float64(waitingCount) * p.fleet.model.meanSize
	if reason == largeChange || reason == bulkChange {
		// Each demand stands for several replicas. Repairs may take some of the time.
		const replicasPerDemand, timeShare = 3, 2.0 / 3
		waitingBytes = timeShare * min(replicasPerDemand*waitingBytes, float64(p.admission.reservedBytes))
	}
	return waitingBytes / p.fleet.getTotalRate()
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
func (p *Planner) serveDemand(task *task, reason pb.Reason, freeSeconds float64) demandOutcome {
	version := task.version
	if task.reviewedIn != p.stepCount {
		if task.isDirty {
			// Its review is overdue, and may find that it needs nothing.
			return demandBlocked
		}
		task.reviewedIn, task.planned = p.stepCount, nil
	}
	if version.Phase() != catalog.Visible && !p.isRepairable(version) && (task.change == nil || !task.change.isStarted || p.awaitsAdoption(task, reason)) {
		return demandEnded
	}
	c := p.classifyReplicas(task)
	for hasAssigned := false; ; hasAssigned = true {
		if current := p.getDeficit(task, &c, c.incoming); current != reason {
			p.markDirty(task)
			return demandEnded
		}
		if p.needsOnlySpare(task, &c) && !task.isQueuedForSpare && len(p.queues[reason].demands) > 1 && !version.IsPart() {
			// The floors of the other versions go first.
			p.markDirty(task)
			return demandEnded
		}
		if hasAssigned && p.canInterleave(version, reason, freeSeconds) {
			return demandContinues
		}
		r := p.newRequest(task, &c, getDownloadReason(reason, &c, c.incoming))
		r.freeSeconds, r.needsOtherOperator = freeSeconds, reason == operatorDeficit
		if p.isDeferred(r.reason) {
			p.backOff(task, "waiting for silent workers to return")
			return demandEnded
		}
		outcome := p.placeReplica(task, &c, &r)
		if outcome != demandContinues {
			return outcome
		}
	}
}
