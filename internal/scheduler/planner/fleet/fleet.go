// Package fleet accounts for each worker's space, download budget and health, from commits and reports.
// It estimates finish times and indexes the workers by cost. It adds no operation.
package fleet

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/keyqueue"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Listener takes the events of the fleet on which versions depend.
type Listener interface {
	// MarkVersion and SweepWorker request a review of one version, and of all versions of a worker.
	MarkVersion(placement.Version)
	SweepWorker(placement.Worker)
	ObserveFailure(*Download, pb.FailureKind)
	// ObserveCompletion reports whether the version is unsettled.
	ObserveCompletion(version placement.Version, isOnTime bool) bool
}

// Fleet indexes the workers, so that a destination is found without a scan.
type Fleet struct {
	*planning.Context
	listener Listener

	Nodes map[placement.Worker]*Node
	// stale holds the nodes whose index entries may be out of date.
	stale []*Node
	// Overdue holds the workers that have missed a report, until their next one.
	Overdue map[placement.Worker]bool
	Model   CostModel

	// Members holds the workers whose replicas are expected to stay, by fill.
	Members NodeIndex
	// medianShare of the members, emptiest first, had half of the capacity at the last
	// scan. The next scan is due at medianExpiresAt.
	medianShare     float64
	medianExpiresAt time.Duration
	// Usable holds the members that can take a download now or soon, by free bytes.
	Usable NodeIndex
	// Pools holds the destinations: the usable workers that report on time.
	Pools []*pool
	// Available holds the destinations that are about to idle, by fill.
	Available  NodeIndex
	Sites      siteTable
	Providers  providerTable
	Operators  operatorTable
	BlockSizes blockSizes

	// Sums over the members.
	Capacity, ActiveBytes, ListedBytes, FreeBytes, budget int64
	// UsableCapacity sums the capacities of Usable.
	UsableCapacity int64
	// queryCapacity sums the declared values; defaultedCount members declare none.
	queryCapacity  float64
	defaultedCount int
	// originRate sums getOriginRate over all workers, and runningOriginRate does so without the finished downloads.
	originRate, runningOriginRate int64
	// shareTimers holds the finished downloads by the end of their shares of origin_budget.
	shareTimers keyqueue.Timers[*Download]
	// retainedOriginBudget is the setting from which those times were computed.
	retainedOriginBudget float64
	// CopyBytes sums the sizes of the downloads, by the reason of their assignment.
	CopyBytes [priority.Count]int64
	// adopting holds the retired copies that unapplied steps assign, with the number of each step.
	adopting map[adoptionKey]uint64

	// startTimers holds the nodes by startDeadline, and hangTimers by HangDeadline.
	startTimers, hangTimers keyqueue.Timers[*Node]
	// flappingTimers holds the flapping nodes by the time at which they would be stable.
	flappingTimers keyqueue.Timers[*Node]
	// massFailureAt is the last step with MassFailure, or zero.
	massFailureAt time.Duration

	// originSuccessAt is when a download from the origin was last completed.
	originSuccessAt time.Duration
	originFailures  originFailures
	originStalls    originStalls
	// OnTimeSuccessAt is when a download was last completed without overrun.
	OnTimeSuccessAt time.Duration
	// commonOverruns caches GetCommonOverrun for the current step.
	commonOverruns map[time.Duration]float64
}

// IndexEntry is what a node currently contributes to the indexes and sums.
type IndexEntry struct {
	isMember, isUsable, IsDestination, IsAvailable bool
	Site                                           *Site
	operator, Provider                             string
	blockSize                                      uint32
	Fill, Budget, queryCapacity                    float64
	Capacity, ActiveBytes, listedBytes, FreeBytes  int64
	originRate, runningOriginRate                  int64
}

// New tracks the workers of the committed state.
func New(context *planning.Context, events Listener) *Fleet {
	f := &Fleet{
		Context: context, listener: events, adopting: map[adoptionKey]uint64{},
		commonOverruns: map[time.Duration]float64{},
		originStalls:   originStalls{hostDeadlines: map[string]time.Duration{}, hostSuccesses: map[string]time.Duration{}},
		Nodes:          map[placement.Worker]*Node{}, Overdue: map[placement.Worker]bool{}, Model: CostModel{fillStep: 1, CycleSeconds: 1},
		Members: newNodeIndex(), Usable: newNodeIndex(), Available: newNodeIndex(), Sites: newSiteTable(), Operators: newOperatorTable(),
		Providers:  providerTable{memberCounts: map[string]int{}},
		BlockSizes: blockSizes{memberCounts: map[uint32]int64{}, Typical: &pb.WorkerSpec{}},
	}
	for worker := range f.State.Workers() {
		current := f.GetNode(worker)
		f.markStale(current)
		f.observeDiskHang(current)
		f.observeConnection(current)
		f.observeStart(current, f.State.GetCommitAge(worker.Incarnation()))
	}
	return f
}

// GetNode creates the worker's node if it has none.
func (f *Fleet) GetNode(worker placement.Worker) *Node {
	current := f.Nodes[worker]
	if current == nil {
		current = &Node{Worker: worker, condition: getCondition(worker)}
		f.Nodes[worker] = current
	}
	return current
}

func (f *Fleet) markStale(current *Node) {
	if !current.isStale {
		current.isStale = true
		f.stale = append(f.stale, current)
	}
}

// GetMeanFill is the fill that every member would have under perfect balance.
func (f *Fleet) GetMeanFill() float64 {
	return float64(f.ActiveBytes) / float64(max(f.Capacity, 1))
}

// getMedianFill is weighted by capacity. Unlike the mean it does not fall with a few empty
// joiners, and unlike the plain median it does not rise with many small, fast workers.
func (f *Fleet) getMedianFill() float64 {
	median, _ := f.Members.GetAt(int(f.medianShare * float64(f.Members.Len())))
	return median.Key
}

func (f *Fleet) updateMedianShare() {
	var index, capacity int64
	f.Members.Scan(func(item IndexItem) bool {
		capacity += item.Node.Entry.Capacity
		if capacity > f.Capacity/2 {
			return false
		}
		index++
		return true
	})
	// The middle of the member's interval is safe from rounding.
	f.medianShare = (float64(index) + 0.5) / float64(max(f.Members.Len(), 1))
}

// GetTotalRate returns the bytes per second that the members can download together.
func (f *Fleet) GetTotalRate() float64 { return float64(max(f.budget, 1)) }

// GetMeanRate returns the bytes per second of a mean member.
func (f *Fleet) GetMeanRate() float64 { return f.GetTotalRate() / float64(max(f.Members.Len(), 1)) }

// Refresh settles the proposals of the applied steps, and brings the indexes up to date.
func (f *Fleet) Refresh(pending PendingWork) {
	f.expireOriginShares()
	// Pruning marks the sources of the pruned downloads.
	for index := 0; index < len(f.stale); index++ {
		f.settleProposals(f.stale[index])
	}
	for _, current := range f.stale {
		current.isStale = current.hasProposals
		f.reindex(current)
		if f.State.Worker(current.Worker.ID()).IsZero() {
			delete(f.Nodes, current.Worker)
			delete(f.Overdue, current.Worker)
		}
	}
	f.stale = slices.DeleteFunc(f.stale, func(current *Node) bool { return !current.isStale })
	f.BlockSizes.updateTypical()

	if f.Now >= f.medianExpiresAt {
		f.updateMedianShare()
		f.medianExpiresAt = f.Now + f.Settings.SilenceTimeout()
	}
	model := f.buildCostModel(pending)
	if model.isCloseTo(&f.Model) {
		return
	}
	f.Model = model
	for _, item := range f.Members.Items() {
		f.reindex(item.Node)
	}
}

func (f *Fleet) buildEntry(current *Node) IndexEntry {
	worker := current.Worker
	entry := IndexEntry{
		isMember:      worker.IsMember(),
		originRate:    f.Model.getOriginRate(current, 0),
		Site:          f.Sites.getSite(worker.Spec().GetSite()),
		operator:      worker.Operator(),
		Provider:      worker.Spec().GetProvider(),
		blockSize:     worker.Spec().GetBlockSize(),
		Budget:        worker.Spec().GetDownloadBudget(),
		queryCapacity: worker.Spec().GetQueryCapacity(),
		Capacity:      worker.Spec().GetCapacity(),
		ActiveBytes:   worker.GetActiveBytes() + current.activatedBytes - current.outgoingBytes,
		listedBytes:   worker.GetListedBytes(),
		FreeBytes:     max(current.GetFreeBytes(), 0),
	}
	if entry.originRate > 0 {
		entry.runningOriginRate = f.Model.getOriginRate(current, -current.finishedOriginBytes)
	}
	entry.Fill = current.GetShare(entry.ActiveBytes)
	entry.isUsable = entry.isMember && worker.IsEligible() && !current.IsLagging && !current.Health.HasDiskFault()
	entry.IsDestination = entry.isUsable && current.IsHeard && !f.Overdue[worker]
	entry.IsAvailable = entry.IsDestination && f.IsAboutToIdle(current.getWait(priority.Balance))
	return entry
}

// IsAboutToIdle reports whether a worker with this backlog needs its next download now.
func (f *Fleet) IsAboutToIdle(backlog float64) bool { return backlog <= f.GetTolerance() }

// GetTolerance returns the seconds by which an expected finish time can be wrong.
func (f *Fleet) GetTolerance() float64 { return f.Model.SlackSeconds + f.Model.TransferSeconds/8 }

// updateBacklog reindexes a node while its data is in the CPU's cache, unless the next step will anyway.
func (f *Fleet) updateBacklog(current *Node) {
	if !current.isStale {
		f.reindex(current)
	}
}

func (f *Fleet) reindex(current *Node) {
	current.updateLoads(&f.Model)
	before, after := current.Entry, f.buildEntry(current)
	current.Entry = after
	f.updateCosts(current)
	if before == after {
		return
	}
	f.Members.updateNode(current, before.isMember, before.Fill, after.isMember, after.Fill)
	f.Usable.updateNode(current, before.isUsable, float64(before.FreeBytes), after.isUsable, float64(after.FreeBytes))
	f.Available.updateNode(current, before.IsAvailable, before.Fill, after.IsAvailable, after.Fill)
	f.Operators.updateNode(&before, &after)
	f.Sites.updateNode(&before, &after)
	f.Providers.updateNode(&before, &after)
	f.accumulate(&before, -1)
	f.accumulate(&after, +1)
}

func (f *Fleet) accumulate(entry *IndexEntry, sign int64) {
	f.originRate += sign * entry.originRate
	f.runningOriginRate += sign * entry.runningOriginRate
	if !entry.isMember {
		return
	}
	f.BlockSizes.memberCounts[entry.blockSize] += sign
	f.Capacity += sign * entry.Capacity
	if entry.isUsable {
		f.UsableCapacity += sign * entry.Capacity
	}
	f.ActiveBytes += sign * entry.ActiveBytes
	f.ListedBytes += sign * entry.listedBytes
	f.FreeBytes += sign * entry.FreeBytes
	f.budget += sign * int64(entry.Budget)
	f.queryCapacity += float64(sign) * entry.queryCapacity
	if entry.queryCapacity == 0 {
		f.defaultedCount += int(sign)
	}
}

// StartStep takes the losses that the step records, and ends the timeouts that are due.
func (f *Fleet) StartStep() {
	clear(f.commonOverruns)
	f.adopting = planning.SelectUnapplied(f.Context, f.adopting)
	f.collectLosses()
	f.expireStarts()
	f.expireDiskHangs()
	f.expireFlapping()
}
