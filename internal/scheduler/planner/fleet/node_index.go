package fleet

import (
	"github.com/tidwall/btree"
)

// NodeIndex is a set of nodes ordered by a key, and by GetRank for equal keys.
type NodeIndex struct{ *btree.BTreeG[IndexItem] }

// IndexItem is a node with its key in one index.
type IndexItem struct {
	Key  float64
	rank uint32
	Node *Node
}

func isItemLess(a, b IndexItem) bool { return a.Key < b.Key || (a.Key == b.Key && a.rank < b.rank) }

// GetRank is a pseudorandom permutation of the worker IDs, so that ties do not put a
// chunk's replicas on workers that were started together.
func GetRank(id uint32) uint32 {
	const oddMultiplier = 0x9e3779b1
	for range 3 {
		id *= oddMultiplier
		id ^= id >> 16
	}
	return id
}

func newNodeIndex() NodeIndex {
	return NodeIndex{btree.NewBTreeGOptions(isItemLess, btree.Options{NoLocks: true, Degree: 16})}
}

// updateNode updates the membership and the key of a node.
func (index NodeIndex) updateNode(current *Node, wasIn bool, oldKey float64, isIn bool, newKey float64) {
	if wasIn && isIn && oldKey == newKey {
		return
	}
	if wasIn {
		index.Delete(IndexItem{oldKey, GetRank(current.Worker.ID()), current})
	}
	if isIn {
		index.Set(IndexItem{newKey, GetRank(current.Worker.ID()), current})
	}
}

// ContainsNode reports whether a node of index matches. Each examined node counts as a visit.
func (f *Fleet) ContainsNode(index NodeIndex, matches func(*Node) bool) (isFound bool) {
	index.Scan(func(item IndexItem) bool {
		f.VisitsLeft--
		isFound = matches(item.Node)
		return !isFound
	})
	return isFound
}
