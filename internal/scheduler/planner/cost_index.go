package planner

import (
	"container/heap"
	"math"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// rateClassesPerDoubling keeps the rates within one pool less than 19% apart.
const rateClassesPerDoubling = 4

// partOrder is the index in pool.byCost of the order for parts.
const partOrder = noReason

var costOrders = append([]pb.Reason{partOrder}, servingOrder...)

// pool holds the destinations of one site and about one rate. Their order by cost hardly
// depends on the chunk, so a search compares only the best worker of each pool.
type pool struct {
	poolKey
	byCost [reasonCount]costHeap
	// buildRate tracks the median of its workers' reported build rates, or is zero.
	buildRate float64
}

type poolKey struct {
	site      *site
	rateClass int
}

func getRateClass(rate float64) int { return int(math.Floor(rateClassesPerDoubling * math.Log2(rate))) }

// costHeap orders nodes by their cost for a chunk of the mean size.
type costHeap struct {
	reason pb.Reason
	items  []indexItem
	// unsorted holds the nodes whose key is not yet their cost. Most steps search only a few of the orders.
	unsorted []*node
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
	h.items[i].node.costs[h.reason].index, h.items[j].node.costs[h.reason].index = int32(i), int32(j)
}

func (h *costHeap) Push(added any) {
	current := added.(*node)
	current.costs[h.reason] = costEntry{cost: math.Inf(1), index: int32(len(h.items))}
	h.items = append(h.items, indexItem{key: math.Inf(1), rank: getRank(current.worker.ID()), node: current})
}

func (h *costHeap) Pop() any {
	h.items = slices.Delete(h.items, len(h.items)-1, len(h.items))
	return nil
}

func (h *costHeap) setCost(current *node, cost float64) {
	entry := &current.costs[h.reason]
	if cost != entry.cost && !entry.isUnsorted {
		h.unsorted, entry.isUnsorted = append(h.unsorted, current), true
	}
	entry.cost = cost
}

func (h *costHeap) sortNodes() {
	for _, current := range h.unsorted {
		entry := &current.costs[h.reason]
		h.items[entry.index].key, entry.isUnsorted = entry.cost, false
		heap.Fix(h, int(entry.index))
	}
	clear(h.unsorted)
	h.unsorted = h.unsorted[:0]
}

// findFirst returns the cheapest node that matches, or nil. It examines only the
// cheaper nodes and their children.
func (h *costHeap) findFirst(matches func(*node) bool) *node {
	h.sortNodes()
	best := indexItem{key: math.Inf(1)}
	h.searchSubtree(0, matches, &best)
	return best.node
}

func (h *costHeap) searchSubtree(index int, matches func(*node) bool, best *indexItem) {
	if index >= len(h.items) || !isItemLess(h.items[index], *best) {
		return
	}
	if matches(h.items[index].node) {
		*best = h.items[index]
		return
	}
	h.searchSubtree(2*index+1, matches, best)
	h.searchSubtree(2*index+2, matches, best)
}

// updateCosts puts the node into its pool, if it is a destination, at its current costs.
func (f *fleet) updateCosts(current *node) {
	key := poolKey{current.entry.site, getRateClass(current.getRate())}
	if current.pool != nil && (!current.entry.isDestination || current.pool.poolKey != key) {
		f.leavePool(current)
	}
	if !current.entry.isDestination {
		return
	}
	if current.pool == nil {
		f.enterPool(current, key)
	}
	for _, reason := range costOrders {
		current.pool.byCost[reason].setCost(current, f.model.getIndexCost(reason, current))
	}
}

func (f *fleet) enterPool(current *node, key poolKey) {
	index := slices.IndexFunc(f.pools, func(other *pool) bool { return other.poolKey == key })
	if index < 0 {
		index, f.pools = len(f.pools), append(f.pools, &pool{poolKey: key})
	}
	current.pool = f.pools[index]
	for _, reason := range costOrders {
		current.pool.byCost[reason].reason = reason
		heap.Push(&current.pool.byCost[reason], current)
	}
}

func (f *fleet) leavePool(current *node) {
	left := current.pool
	for _, reason := range costOrders {
		left.byCost[reason].sortNodes()
		heap.Remove(&left.byCost[reason], int(current.costs[reason].index))
	}
	current.pool = nil
	if left.byCost[repair].Len() == 0 {
		f.pools = slices.DeleteFunc(f.pools, func(other *pool) bool { return other == left })
	}
}
