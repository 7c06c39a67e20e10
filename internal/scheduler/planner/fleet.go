package planner

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

const (
	// backlogLevels is the number of classes of urgent backlog that are indexed:
	// none, up to one mean chunk, up to two, and so on. The last has all the rest.
	backlogLevels = 8
	// maxDownloads limits a worker's queue however small the chunks are.
	maxDownloads = 128
)

// fleet indexes the workers, so that a destination is found without a scan.
type fleet struct {
	nodes map[*state.Worker]*node
	// stale holds the nodes whose index entries may be out of date.
	stale []*node
	// overdue holds the workers that have missed a report, until their next one.
	overdue map[*state.Worker]bool

	// members holds the workers that are neither dead nor draining, by fill, and
	// budgets holds them by download budget.
	members, budgets nodeIndex
	// usable holds the members that can take a download now or soon, by free bytes.
	usable nodeIndex
	// byBacklog holds the usable workers that report on time, by fill, in levels of
	// their backlog of repairs and more urgent downloads.
	byBacklog [backlogLevels]nodeIndex
	// available holds those of them that are about to run out of all but balance
	// downloads, by fill.
	available nodeIndex

	// Sums over the members.
	capacity, activeBytes, freeBytes int64
	// queryCapacity sums the declared values; defaultedCount members declare none.
	queryCapacity  float64
	defaultedCount int
	// downloadingBudget sums the budgets of the workers that have downloads.
	downloadingBudget int64

	// referenceRate is the median download budget, and levelSeconds the time that a
	// mean chunk takes at that rate. slackSeconds is the time from planning a
	// download to learning of its end, beyond the transfer itself.
	referenceRate, levelSeconds, slackSeconds float64
}

// indexEntry is what a node currently contributes to the indexes and sums.
type indexEntry struct {
	isMember, isUsable, isDestination, isAvailable, isDownloading bool
	level                                                         int
	fill, budget, queryCapacity                                   float64
	capacity, activeBytes, freeBytes                              int64
}

// nodeIndex is a set of nodes ordered by a key, and by getRank for equal keys.
type nodeIndex struct{ *btree.BTreeG[indexItem] }

type indexItem struct {
	key  float64
	rank uint32
	node *node
}

// getRank is a pseudorandom permutation of the worker IDs. Workers with consecutive
// IDs registered together, and tend to share a machine or a site whatever their
// operators, so ordering equal fills by ID would put a chunk's replicas there.
func getRank(id uint32) uint32 {
	const oddMultiplier = 0x9e3779b1
	for range 3 {
		id *= oddMultiplier
		id ^= id >> 16
	}
	return id
}

func newNodeIndex() nodeIndex {
	isLess := func(a, b indexItem) bool { return a.key < b.key || (a.key == b.key && a.rank < b.rank) }
	return nodeIndex{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 16})}
}

// moveNode updates the membership and the key of a node in up to two indexes.
func moveNode(current *node, from nodeIndex, wasIn bool, oldKey float64, to nodeIndex, isIn bool, newKey float64) {
	if wasIn && isIn && from == to && oldKey == newKey {
		return
	}
	if wasIn {
		from.Delete(indexItem{oldKey, getRank(current.worker.ID), current})
	}
	if isIn {
		to.Set(indexItem{newKey, getRank(current.worker.ID), current})
	}
}

func newFleet() fleet {
	f := fleet{
		nodes: map[*state.Worker]*node{}, overdue: map[*state.Worker]bool{},
		members: newNodeIndex(), budgets: newNodeIndex(), usable: newNodeIndex(), available: newNodeIndex(),
	}
	for level := range f.byBacklog {
		f.byBacklog[level] = newNodeIndex()
	}
	return f
}

func (f *fleet) getNode(worker *state.Worker) *node {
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

// getMeanFill is the fill that every member would have under perfect balance.
func (f *fleet) getMeanFill() float64 { return float64(f.activeBytes) / float64(max(f.capacity, 1)) }

// hasUnderfilledDestination ignores workers that are silent, lagging or have a failing disk.
func (f *fleet) hasUnderfilledDestination() bool {
	return slices.ContainsFunc(f.byBacklog[:], func(index nodeIndex) bool {
		emptiest, found := index.Min()
		return found && emptiest.key < f.getMeanFill()*underfilledRatio
	})
}

// getTransferTime returns the seconds that a typical worker needs for size bytes.
func (f *fleet) getTransferTime(size int64) float64 { return float64(size) / f.referenceRate }

// refreshFleet forgets what the last step proposed, which the state now holds or
// has refused, and brings the indexes up to date.
func (p *Planner) refreshFleet() {
	f := &p.fleet
	f.slackSeconds = 3 * p.settings.Cycle.Seconds()
	p.updateReferenceRate()
	for _, current := range f.stale {
		if current.hasProposals {
			current.pruneDownloads()
		}
		current.isStale, current.hasProposals, current.plannedBytes = false, false, 0
		f.reindex(current)
		if p.state.Worker(current.worker.ID) == nil {
			delete(f.nodes, current.worker)
			delete(f.overdue, current.worker)
		}
	}
	clear(f.stale)
	f.stale = f.stale[:0]
	p.updateReferenceRate()
}

func (p *Planner) updateReferenceRate() {
	f := &p.fleet
	median, _ := f.budgets.GetAt(f.budgets.Len() / 2)
	f.referenceRate = max(median.key, 1)
	totals := p.state.Totals()
	meanSize := totals.ActiveBytes() / max(totals.Count[state.Assigned]+totals.Count[state.Confirmed]+totals.Count[state.Listed], 1)
	f.levelSeconds = max(f.getTransferTime(meanSize), f.slackSeconds)
}

func (f *fleet) buildEntry(current *node) indexEntry {
	worker := current.worker
	entry := indexEntry{
		isMember:      worker.IsMember(),
		isDownloading: len(current.downloads) > 0 && worker.IsEligible(),
		budget:        worker.Spec.GetDownloadBudget(),
		queryCapacity: worker.Spec.GetQueryCapacity(),
		capacity:      worker.Spec.GetCapacity(),
		activeBytes:   worker.Usage.ActiveBytes() + current.plannedBytes - current.outgoingBytes,
		freeBytes:     max(current.getFreeBytes(), 0),
	}
	entry.fill = current.getShare(entry.activeBytes)
	entry.isUsable = entry.isMember && worker.IsEligible() && !current.isLagging && current.excludedUntil == 0
	entry.isDestination = entry.isUsable && current.isHeard && !f.overdue[worker] && len(current.downloads) < maxDownloads
	entry.isAvailable = entry.isDestination && f.isAboutToIdle(current.getBacklog(bulkChange))
	if backlog := current.getBacklog(repair); backlog > 0 {
		entry.level = int(min(backlog/f.levelSeconds+1, backlogLevels-1))
	}
	return entry
}

// isAboutToIdle reports whether a worker with this backlog needs its next download now.
func (f *fleet) isAboutToIdle(backlog float64) bool {
	return backlog <= f.slackSeconds+f.levelSeconds/8
}

func (f *fleet) reindex(current *node) {
	before, after := current.entry, f.buildEntry(current)
	current.entry = after
	moveNode(current, f.members, before.isMember, before.fill, f.members, after.isMember, after.fill)
	moveNode(current, f.budgets, before.isMember, before.budget, f.budgets, after.isMember, after.budget)
	moveNode(current, f.usable, before.isUsable, float64(before.freeBytes), f.usable, after.isUsable, float64(after.freeBytes))
	moveNode(current, f.available, before.isAvailable, before.fill, f.available, after.isAvailable, after.fill)
	moveNode(current, f.byBacklog[before.level], before.isDestination, before.fill, f.byBacklog[after.level], after.isDestination, after.fill)
	f.accumulate(&before, -1)
	f.accumulate(&after, +1)
}

func (f *fleet) accumulate(entry *indexEntry, sign int64) {
	if entry.isDownloading {
		f.downloadingBudget += sign * int64(entry.budget)
	}
	if !entry.isMember {
		return
	}
	f.capacity += sign * entry.capacity
	f.activeBytes += sign * entry.activeBytes
	f.freeBytes += sign * entry.freeBytes
	f.queryCapacity += float64(sign) * entry.queryCapacity
	if entry.queryCapacity == 0 {
		f.defaultedCount += int(sign)
	}
}
