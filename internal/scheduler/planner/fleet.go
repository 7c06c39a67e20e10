package planner

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// listener takes the events of the fleet on which versions depend.
type listener interface {
	// markVersion and sweepWorker request a review of one version, and of all versions of a worker.
	markVersion(placement.Version)
	sweepWorker(placement.Worker)
	observeFailure(*download, pb.FailureKind)
	// observeCompletion reports whether the version is unsettled.
	observeCompletion(version placement.Version, isOnTime bool) bool
}

// fleet accounts for each worker's space, downloads and health. It indexes the workers, so that
// a destination is found without a scan.
type fleet struct {
	*cycleContext
	listener listener

	nodes map[placement.Worker]*node
	// stale holds the nodes whose index entries may be out of date.
	stale []*node
	// overdue holds the workers that have missed a report, until their next one.
	overdue map[placement.Worker]bool
	model   costModel

	// members holds the workers whose replicas are expected to stay, by fill.
	members nodeIndex
	// medianShare of the members, emptiest first, had half of the capacity at the last
	// scan. The next scan is due at medianExpiresAt.
	medianShare     float64
	medianExpiresAt time.Duration
	// usable holds the members that can take a download now or soon, by free bytes.
	usable nodeIndex
	// pools holds the destinations: the usable workers that report on time.
	pools []*pool
	// available holds the destinations that are about to idle, by fill.
	available  nodeIndex
	sites      siteTable
	operators  operatorTable
	blockSizes blockSizes

	// Sums over the members.
	capacity, activeBytes, freeBytes, budget int64
	// idleCapacity is that of the members that hold nothing and can be given nothing.
	idleCapacity int64
	// queryCapacity sums the declared values; defaultedCount members declare none.
	queryCapacity  float64
	defaultedCount int
	// originRate sums getOriginRate over all workers.
	originRate int64
	// copyBytes sums the sizes of the downloads, by the reason of their assignment.
	copyBytes [reasonCount]int64
	adopting  map[adoptionKey]bool

	// startTimers holds the nodes by startDeadline, and hangTimers by hangDeadline.
	startTimers, hangTimers timerQueue[*node]
	// flappingTimers holds the flapping nodes by the time at which they would be stable.
	flappingTimers timerQueue[*node]
	// massFailureAt is the last step with MassFailure, or zero.
	massFailureAt time.Duration

	// originSuccessAt is when a download from the origin was last completed.
	originSuccessAt time.Duration
	originFailures  originFailures
	originStalls    originStalls
	// onTimeSuccessAt is when a download was last completed without overrun.
	onTimeSuccessAt time.Duration
	// commonOverruns caches getCommonOverrun for the current step.
	commonOverruns map[time.Duration]float64
}

// indexEntry is what a node currently contributes to the indexes and sums.
type indexEntry struct {
	isMember, isUsable, isDestination, isAvailable bool
	site                                           *site
	operator                                       string
	blockSize                                      uint32
	fill, budget, queryCapacity                    float64
	capacity, activeBytes, freeBytes, originRate   int64
}

// newFleet tracks the workers of the committed state.
func newFleet(context *cycleContext, events listener) *fleet {
	f := &fleet{
		cycleContext: context, listener: events, adopting: map[adoptionKey]bool{}, commonOverruns: map[time.Duration]float64{},
		originStalls: originStalls{hostDeadlines: map[string]time.Duration{}, hostSuccesses: map[string]time.Duration{}},
		nodes:        map[placement.Worker]*node{}, overdue: map[placement.Worker]bool{}, model: costModel{fillStep: 1, cycleSeconds: 1},
		members: newNodeIndex(), usable: newNodeIndex(), available: newNodeIndex(), sites: newSiteTable(), operators: newOperatorTable(),
		blockSizes: blockSizes{memberCounts: map[uint32]int64{}, typical: &pb.WorkerSpec{}},
	}
	for worker := range f.state.Workers() {
		current := f.getNode(worker)
		f.markStale(current)
		f.observeDiskHang(current)
		f.observeConnection(current)
		f.observeStart(current, f.state.GetCommitAge(worker.Incarnation()))
	}
	return f
}

func (f *fleet) getNode(worker placement.Worker) *node {
	current := f.nodes[worker]
	if current == nil {
		current = &node{worker: worker, condition: getCondition(worker)}
		f.nodes[worker] = current
	}
	return current
}

func (f *fleet) markStale(current *node) {
	if !current.isStale {
		current.isStale = true
		f.stale = append(f.stale, current)
	}
}

// getMeanFill is the fill that every member would have under perfect balance. It
// leaves out joiners that cannot be filled, which would make all others look too full.
func (f *fleet) getMeanFill() float64 {
	return float64(f.activeBytes) / float64(max(f.capacity-f.idleCapacity, 1))
}

// getMedianFill is weighted by capacity. Unlike the mean it does not fall with a few empty
// joiners, and unlike the plain median it does not rise with many small, fast workers.
func (f *fleet) getMedianFill() float64 {
	median, _ := f.members.GetAt(int(f.medianShare * float64(f.members.Len())))
	return median.key
}

func (f *fleet) updateMedianShare() {
	var index, capacity int64
	f.members.Scan(func(item indexItem) bool {
		capacity += item.node.entry.capacity
		if capacity > f.capacity/2 {
			return false
		}
		index++
		return true
	})
	// The middle of the member's interval is safe from rounding.
	f.medianShare = (float64(index) + 0.5) / float64(max(f.members.Len(), 1))
}

// getTotalRate returns the bytes per second that the members can download together.
func (f *fleet) getTotalRate() float64 { return float64(max(f.budget, 1)) }

// refreshFleet forgets what the last step proposed, which the state now holds or
// has refused, and brings the indexes up to date.
func (f *fleet) refreshFleet(pending pendingWork) {
	// Pruning marks the sources of the pruned downloads.
	for index := 0; index < len(f.stale); index++ {
		if current := f.stale[index]; current.hasProposals {
			f.pruneDownloads(current)
		}
	}
	for _, current := range f.stale {
		current.isStale, current.hasProposals, current.plannedBytes, current.relistedBytes = false, false, 0, 0
		f.reindex(current)
		if f.state.Worker(current.worker.ID()).IsZero() {
			delete(f.nodes, current.worker)
			delete(f.overdue, current.worker)
		}
	}
	clear(f.stale)
	f.stale = f.stale[:0]
	f.blockSizes.updateTypical()

	if f.now >= f.medianExpiresAt {
		f.updateMedianShare()
		f.medianExpiresAt = f.now + f.settings.SilenceTimeout()
	}
	model := f.buildCostModel(pending)
	if model.isCloseTo(&f.model) {
		return
	}
	f.model = model
	for _, item := range f.members.Items() {
		f.reindex(item.node)
	}
}

func (f *fleet) buildEntry(current *node) indexEntry {
	worker := current.worker
	entry := indexEntry{
		isMember:      worker.IsMember(),
		originRate:    f.model.getOriginRate(current, 0),
		site:          f.sites.getSite(worker.Spec().GetSite()),
		operator:      worker.Operator(),
		blockSize:     worker.Spec().GetBlockSize(),
		budget:        worker.Spec().GetDownloadBudget(),
		queryCapacity: worker.Spec().GetQueryCapacity(),
		capacity:      worker.Spec().GetCapacity(),
		activeBytes:   worker.Usage().ActiveBytes() + current.plannedBytes + current.relistedBytes - current.outgoingBytes,
		freeBytes:     max(current.getFreeBytes(), 0),
	}
	entry.fill = current.getShare(entry.activeBytes)
	entry.isUsable = entry.isMember && worker.IsEligible() && !current.isLagging && !current.health.hasDiskFault()
	entry.isDestination = entry.isUsable && current.isHeard && !f.overdue[worker]
	entry.isAvailable = entry.isDestination && f.isAboutToIdle(current.getWait(balance))
	return entry
}

// isAboutToIdle reports whether a worker with this backlog needs its next download now.
func (f *fleet) isAboutToIdle(backlog float64) bool { return backlog <= f.getTolerance() }

// getTolerance returns the seconds by which an expected finish time can be wrong.
func (f *fleet) getTolerance() float64 { return f.model.slackSeconds + f.model.transferSeconds/8 }

// updateBacklog reindexes a node while its data is in the CPU's cache, unless the next step will anyway.
func (f *fleet) updateBacklog(current *node) {
	if !current.isStale {
		f.reindex(current)
	}
}

func (f *fleet) reindex(current *node) {
	current.updateLoads(&f.model)
	before, after := current.entry, f.buildEntry(current)
	current.entry = after
	f.updateCosts(current)
	if before == after {
		return
	}
	f.members.updateNode(current, before.isMember, before.fill, after.isMember, after.fill)
	f.usable.updateNode(current, before.isUsable, float64(before.freeBytes), after.isUsable, float64(after.freeBytes))
	f.available.updateNode(current, before.isAvailable, before.fill, after.isAvailable, after.fill)
	f.operators.updateNode(&before, &after)
	f.sites.updateNode(&before, &after)
	f.accumulate(&before, -1)
	f.accumulate(&after, +1)
}

func (f *fleet) accumulate(entry *indexEntry, sign int64) {
	f.originRate += sign * entry.originRate
	if !entry.isMember {
		return
	}
	f.blockSizes.memberCounts[entry.blockSize] += sign
	f.capacity += sign * entry.capacity
	f.activeBytes += sign * entry.activeBytes
	f.freeBytes += sign * entry.freeBytes
	f.budget += sign * int64(entry.budget)
	f.queryCapacity += float64(sign) * entry.queryCapacity
	if entry.queryCapacity == 0 {
		f.defaultedCount += int(sign)
	}
	if !entry.isUsable && entry.activeBytes == 0 {
		f.idleCapacity += sign * entry.capacity
	}
}

// startStep takes the losses that the step records, and ends the timeouts that are due.
func (f *fleet) startStep() {
	clear(f.commonOverruns)
	if len(f.adopting) > 0 {
		f.adopting = map[adoptionKey]bool{}
	}
	f.collectLosses()
	f.expireStarts()
	f.expireDiskHangs()
	f.expireFlapping()
}
