package planner

import (
	"github.com/tidwall/btree"
)

// nodeIndex is a set of nodes ordered by a key, and by getRank for equal keys.
type nodeIndex struct{ *btree.BTreeG[indexItem] }

type indexItem struct {
	key  float64
	rank uint32
	node *node
}

func isItemLess(a, b indexItem) bool { return a.key < b.key || (a.key == b.key && a.rank < b.rank) }

// getRank is a pseudorandom permutation of the worker IDs, so that ties do not put a
// chunk's replicas on workers that were started together.
func getRank(id uint32) uint32 {
	const oddMultiplier = 0x9e3779b1
	for range 3 {
		id *= oddMultiplier
		id ^= id >> 16
	}
	return id
}

func newNodeIndex() nodeIndex {
	return nodeIndex{btree.NewBTreeGOptions(isItemLess, btree.Options{NoLocks: true, Degree: 16})}
}

// updateNode updates the membership and the key of a node.
func (index nodeIndex) updateNode(current *node, wasIn bool, oldKey float64, isIn bool, newKey float64) {
	if wasIn && isIn && oldKey == newKey {
		return
	}
	if wasIn {
		index.Delete(indexItem{oldKey, getRank(current.worker.ID()), current})
	}
	if isIn {
		index.Set(indexItem{newKey, getRank(current.worker.ID()), current})
	}
}

func (f *fleet) containsNode(index nodeIndex, matches func(*node) bool) (isFound bool) {
	index.Scan(func(item indexItem) bool {
		f.visitsLeft--
		isFound = matches(item.node)
		return !isFound
	})
	return isFound
}
