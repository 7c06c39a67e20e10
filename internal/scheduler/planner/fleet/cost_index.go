package fleet

import (
	"container/heap"
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// rateClassesPerDoubling keeps the rates within one pool less than 19% apart.
const rateClassesPerDoubling = 4

// PartOrder is the index in pool.ByCost of the order for parts.
const PartOrder = priority.None

var costOrders = append([]pb.Reason{PartOrder}, priority.ServingOrder...)

// pool holds the destinations of one site and about one rate. Their order by cost hardly
// depends on the chunk, so a search compares only the best worker of each pool.
type pool struct {
	poolKey
	ByCost [priority.Count]costHeap
	// buildRate tracks the median of its workers' reported build rates, or is zero.
	buildRate float64
}

type poolKey struct {
	Site      *Site
	rateClass int
}

func getRateClass(rate float64) int { return int(math.Floor(rateClassesPerDoubling * math.Log2(rate))) }

// costHeap orders nodes by their cost for a chunk of the mean size.
type costHeap struct {
	reason pb.Reason
	items  []IndexItem
	// unsorted holds the nodes whose key is not yet their cost. Most steps search only a few of the orders.
	unsorted []*Node
}

// costEntry is a node's part of one costHeap.
type costEntry struct {
	cost       float64
	index      int32
	isUnsorted bool
}

func (h *costHeap) Len() int { return len(h.items) }

func (h *costHeap) Less(i, j int) bool { return isItemLess(h.items[i], h.items[j]) }

func (h *costHeap) Swap(i, j int) {
	h.items[i], h.items[j] = h.items[j], h.items[i]
	h.items[i].Node.costs[h.reason].index, h.items[j].Node.costs[h.reason].index = int32(i), int32(j)
}

func (h *costHeap) Push(added any) {
	current := added.(*Node)
	current.costs[h.reason] = costEntry{cost: math.Inf(1), index: int32(len(h.items))}
	h.items = append(h.items, IndexItem{Key: math.Inf(1), rank: GetRank(current.Worker.ID()), Node: current})
}

func (h *costHeap) Pop() any {
	h.items = slices.Delete(h.items, len(h.items)-1, len(h.items))
	return nil
}

func (h *costHeap) setCost(current *Node, cost float64) {
	entry := &current.costs[h.reason]
	if cost != entry.cost && !entry.isUnsorted {
		h.unsorted, entry.isUnsorted = append(h.unsorted, current), true
	}
	entry.cost = cost
}

func (h *costHeap) sortNodes() {
	for _, current := range h.unsorted {
		entry := &current.costs[h.reason]
		h.items[entry.index].Key, entry.isUnsorted = entry.cost, false
		heap.Fix(h, int(entry.index))
	}
	clear(h.unsorted)
	h.unsorted = h.unsorted[:0]
}

// FindFirst returns the cheapest node that matches, or nil. It examines only the
// cheaper nodes and their children.
func (h *costHeap) FindFirst(matches func(*Node) bool) *Node {
	h.sortNodes()
	best := IndexItem{Key: math.Inf(1)}
	h.searchSubtree(0, matches, &best)
	return best.Node
}

func (h *costHeap) searchSubtree(index int, matches func(*Node) bool, best *IndexItem) {
	if index >= len(h.items) || !isItemLess(h.items[index], *best) {
		return
	}
	if matches(h.items[index].Node) {
		*best = h.items[index]
		return
	}
	h.searchSubtree(2*index+1, matches, best)
	h.searchSubtree(2*index+2, matches, best)
}

// updateCosts puts the node into its pool, if it is a destination, at its current costs.
func (f *Fleet) updateCosts(current *Node) {
	key := poolKey{current.Entry.Site, getRateClass(current.GetRate())}
	if current.pool != nil && (!current.Entry.IsDestination || current.pool.poolKey != key) {
		f.leavePool(current)
	}
	if !current.Entry.IsDestination {
		return
	}
	if current.pool == nil {
		f.enterPool(current, key)
	}
	for _, reason := range costOrders {
		current.pool.ByCost[reason].setCost(current, f.Model.getIndexCost(reason, current))
	}
}

func (f *Fleet) enterPool(current *Node, key poolKey) {
	index := slices.IndexFunc(f.Pools, func(other *pool) bool { return other.poolKey == key })
	if index < 0 {
		index, f.Pools = len(f.Pools), append(f.Pools, &pool{poolKey: key})
	}
	current.pool = f.Pools[index]
	for _, reason := range costOrders {
		current.pool.ByCost[reason].reason = reason
		heap.Push(&current.pool.ByCost[reason], current)
	}
}

func (f *Fleet) leavePool(current *Node) {
	left := current.pool
	for _, reason := range costOrders {
		left.ByCost[reason].sortNodes()
		heap.Remove(&left.ByCost[reason], int(current.costs[reason].index))
	}
	current.pool = nil
	if left.ByCost[priority.Repair].Len() == 0 {
		f.Pools = slices.DeleteFunc(f.Pools, func(other *pool) bool { return other == left })
	}
}
