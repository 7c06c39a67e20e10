package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// A time limit allows for failureCount failures in a row, each of which costs the
	// repair delay, and for transferCount transfers in turn at the lowest budget.
	failureCount  = 2
	transferCount = 4
	// idleBudgetShare is the share of its budget below which a worker has some to spare.
	idleBudgetShare = 0.5
	// usableCapacityShare leaves out the headroom that a planner may keep for repairs.
	usableCapacityShare = 0.9
	// Repairs wait for an operator while over 1/massFailureDivisor of the fleet is silent.
	massFailureDivisor = 3
)

var departureRules = map[string]Rule{EffectDown: ruleStalledRepair, EffectDrain: ruleStalledDrain}

// placement is work that needs new replicas: a change, a repair or a drain.
type placement struct {
	// The work was outstanding throughout [start, end].
	start, end   Time
	chunkCount   int64
	maxChunkSize int64
	// Each chunk needs replicaCount distinct operators, apart from heldBy.
	replicaCount int64
	heldBy       []string
}

// isProgressCheckable tells whether the history shows the workers' spare space and budgets.
func (c *Checker) isProgressCheckable() bool {
	return c.header.RepairDelay > 0 && !c.header.HasOriginBudget && c.result.Observations["disk_scans"] > 0
}

// checkProgress reports work that outlasted its time limit, although the cluster
// had the means to do it throughout the last such period.
func (c *Checker) checkProgress() {
	if !c.isProgressCheckable() {
		return
	}
	for _, change := range c.changes {
		c.checkChangeProgress(change)
	}
	for _, id := range slices.Sorted(maps.Keys(c.versions)) {
		c.checkJoin(c.versions[id])
		for _, replica := range c.versions[id].listings {
			c.checkReplacement(replica)
			c.checkDeletion(replica)
		}
	}
}

// findChangeEnd returns a time at which a change was still pending, as late as can be proven.
func (c *Checker) findChangeEnd(change *changeState) Time {
	if version := c.versions[c.objects[change.Objects[0].ID].version]; version != nil {
		return c.findPublication(version.VisibleFrom).after
	}
	if change.outcome != nil && change.outcome.State == StatePending {
		return change.outcomeTime
	}
	return change.acknowledged
}

func (c *Checker) checkChangeProgress(change *changeState) {
	work := placement{
		start: change.acknowledged, end: c.findChangeEnd(change),
		chunkCount: int64(len(change.Objects)), replicaCount: int64(c.header.Floors[change.Dataset]),
	}
	if change.ack == nil || work.end-work.start <= c.getTimeLimit(0) {
		return
	}
	for _, object := range change.Objects {
		work.maxChunkSize = max(work.maxChunkSize, object.Size)
	}
	for _, other := range c.changes {
		if other.ack != nil && other.ack.Change < change.ack.Change && other.overlaps(change) {
			work.start = max(work.start, c.findChangeEnd(other))
		}
	}
	if c.isStalled(work) {
		c.report(ruleStalledChange, work.end, "change %d was still pending after %s, with idle workers that had space for it",
			change.ack.Change, (work.end - work.start).Duration())
	}
}

// checkJoin checks that whole copies have replaced the parts of a version.
func (c *Checker) checkJoin(version *versionState) {
	if len(version.parts) == 0 {
		return
	}
	work := placement{
		start: version.firstObserved, end: min(c.findPublication(cmp.Or(version.parts[0].ReplacedAt, stillListed)).after, c.endTime),
		chunkCount: 1, maxChunkSize: version.Size, replicaCount: int64(c.header.Floors[version.Dataset]),
	}
	if c.isStalled(work) {
		c.report(ruleStalledJoin, work.end, "version %d had no whole copies after %s, with idle workers that had space for it", version.Version, (work.end - work.start).Duration())
	}
}

// checkReplacement checks a replica whose worker drains or has left for good.
func (c *Checker) checkReplacement(replica *listedReplica) {
	for _, fault := range c.faultsByNode[replica.worker] {
		rule, isDeparture := departureRules[fault.Effect]
		if !isDeparture || fault.end != never || fault.KeepsContact {
			continue
		}
		work := placement{
			start: max(fault.start, replica.observed), end: min(c.findPublication(replica.until).after, c.endTime),
			chunkCount: 1, maxChunkSize: replica.version.Size, replicaCount: 1,
		}
		for _, holder := range replica.version.getReplicasIn(replica.until - 1) {
			work.heldBy = append(work.heldBy, c.getWorker(holder).Operator)
		}
		if c.isStalled(work) {
			c.report(rule, work.end, "%s was still listed for version %d after %s, with an idle worker that had space for it",
				replica.worker, replica.version.Version, (work.end - work.start).Duration())
		}
	}
}

// checkDeletion checks that a healthy worker has deleted its copy of a replaced version.
func (c *Checker) checkDeletion(replica *listedReplica) {
	version := replica.version
	if version.ReplacedAt == 0 || !c.getWorker(replica.worker).files[version.Version] {
		return
	}
	from := c.endTime - c.header.GraceWindow - c.header.MaxQueryDuration - c.getTimeLimit(0)
	replaced := c.findPublication(version.ReplacedAt).before
	if replaced < from && c.isHealthy(replica.worker, from, c.endTime) && c.isClusterAvailable(from, c.endTime) {
		c.report(ruleStalledDeletion, c.endTime, "%s still has version %d, %s after it was replaced", replica.worker, version.Version, (c.endTime - replaced).Duration())
	}
}

// getTimeLimit includes the retention, after which retired copies free their space.
func (c *Checker) getTimeLimit(chunkSize int64) Time {
	limit := failureCount*c.header.RepairDelay + c.header.GraceWindow + c.header.MaxQueryDuration
	if chunkSize == 0 {
		return limit
	}
	lowestBudget := math.Inf(1)
	for _, worker := range c.workers {
		if worker.DownloadBudget > 0 {
			lowestBudget = min(lowestBudget, worker.DownloadBudget)
		}
	}
	return limit + Time(transferCount*float64(chunkSize)/lowestBudget*float64(second))
}

func (c *Checker) isStalled(work placement) bool {
	from := work.end - c.getTimeLimit(work.maxChunkSize)
	if from < work.start || !c.isClusterAvailable(from, work.end) {
		return false
	}
	slotsByOperator := map[string]int64{}
	for name, worker := range c.workers {
		if c.isHealthy(name, from, work.end) && !slices.Contains(work.heldBy, worker.Operator) {
			slotsByOperator[worker.Operator] += worker.measureSpareBytes(from, work.end) / max(1, work.maxChunkSize)
		}
	}
	var slotCount int64
	for _, slots := range slotsByOperator {
		slotCount += min(slots, work.chunkCount)
	}
	return slotCount >= work.chunkCount*work.replicaCount
}

// measureSpareBytes returns how much more the worker could have downloaded and stored in [from, to].
func (w *workerState) measureSpareBytes(from, to Time) int64 {
	if w.joined > from {
		return 0
	}
	spareBudget := int64(idleBudgetShare * w.DownloadBudget * (to - from).Duration().Seconds())
	for _, transfer := range w.transfers {
		if transfer.end >= from && transfer.start <= to {
			spareBudget -= transfer.bytes
		}
	}
	return max(0, min(spareBudget, int64(usableCapacityShare*float64(w.Capacity))-w.peakBytes))
}

// isHealthy tells whether no fault of a node overlaps [from, to].
func (l *faultLog) isHealthy(node string, from, to Time) bool {
	return !slices.ContainsFunc(l.faultsByNode[node], func(fault *faultInterval) bool { return fault.overlaps(from, to) })
}

// isClusterAvailable tells whether the origin, two schedulers and two thirds of the
// workers had no fault in [from, to].
func (c *Checker) isClusterAvailable(from, to Time) bool {
	var faultyWorkerCount, faultySchedulerCount int
	for node := range c.faultsByNode {
		switch {
		case c.isHealthy(node, from, to), c.gateways[node] != nil:
		case node == OriginNode:
			return false
		case c.workers[node] != nil:
			faultyWorkerCount++
		default:
			faultySchedulerCount++
		}
	}
	return faultySchedulerCount <= 1 && massFailureDivisor*faultyWorkerCount <= len(c.workers)
}
