package snapshot

import "math"

// fanout makes a treeNode fill the 512-byte size class.
const fanout = 30

// chunkTree is a persistent B+ tree from int64 to *Chunk. Copying the value
// clones it. It replaces the library's B-tree for the two large indexes, because
// its keys are contiguous and ascending inserts leave full nodes
// (journal/routing-snapshot.md). The zero value is empty.
type chunkTree struct {
	root   *treeNode
	length int
}

// treeOwner identifies one edit. The edit may modify the nodes that it created,
// and must copy all others.
type treeOwner struct {
	// newestRun is the run that the edit created last. Extending it in place saves
	// an allocation for each chunk of a full snapshot.
	newestRun *Chunk
}

// treeNode is never empty. In a branch, keys[i] is the lowest key under children[i].
type treeNode struct {
	count    int
	children *[fanout]*treeNode // nil in a leaf
	keys     [fanout]int64
	chunks   [fanout]*Chunk // unused in a branch
	owner    *treeOwner
}

// findFloorIndex returns the index of the highest key <= key, or -1. It counts
// first among every sixth key, which loads the cache lines in parallel, and then
// within one group. Counting has no unpredictable branch.
func (n *treeNode) findFloorIndex(key int64) int {
	const groupSize = 6
	keys, start := n.keys[:n.count], 0
	for index := groupSize; index < len(keys); index += groupSize {
		start += groupSize * countIf(keys[index] <= key)
	}
	index := start - 1
	for _, candidate := range keys[start:min(start+groupSize, len(keys))] {
		index += countIf(candidate <= key)
	}
	return index
}

func countIf(condition bool) (count int) {
	if condition {
		count = 1
	}
	return count
}

// findFloor returns the entry with the highest key <= key. chunk is nil if there is none.
func (t *chunkTree) findFloor(key int64) (floorKey int64, chunk *Chunk) {
	node := t.root
	if node == nil || key < node.keys[0] {
		return 0, nil
	}
	for node.children != nil {
		node = node.children[node.findFloorIndex(key)]
	}
	index := node.findFloorIndex(key)
	return node.keys[index], node.chunks[index]
}

func (t *chunkTree) getChunk(key int64) *Chunk {
	if floorKey, chunk := t.findFloor(key); floorKey == key {
		return chunk
	}
	return nil
}

// scanFromFloor yields the chunks in key order, from the floor of key or else from the first.
func (t *chunkTree) scanFromFloor(key int64, yield func(*Chunk) bool) {
	if t.root != nil {
		t.root.scanFromFloor(key, yield)
	}
}

func (n *treeNode) scanFromFloor(key int64, yield func(*Chunk) bool) bool {
	for index := max(n.findFloorIndex(key), 0); index < n.count; index++ {
		if n.children == nil {
			if !yield(n.chunks[index]) {
				return false
			}
		} else if !n.children[index].scanFromFloor(key, yield) {
			return false
		}
	}
	return true
}

func (t *chunkTree) scanAll(yield func(*Chunk) bool) { t.scanFromFloor(math.MinInt64, yield) }

func (n *treeNode) cloneFor(owner *treeOwner) *treeNode {
	if n.owner == owner {
		return n
	}
	clone := *n
	clone.owner = owner
	if n.children != nil {
		children := *n.children
		clone.children = &children
	}
	return &clone
}

// copyEntries sets the entries of n from index on to source's entries [from, to).
func (n *treeNode) copyEntries(index int, source *treeNode, from, to int) {
	copy(n.keys[index:], source.keys[from:to])
	if n.children == nil {
		copy(n.chunks[index:], source.chunks[from:to])
	} else {
		copy(n.children[index:], source.children[from:to])
	}
	n.truncateEntries(index + to - from)
}

// truncateEntries sets the count, and clears the pointers beyond it for the garbage collector.
func (n *treeNode) truncateEntries(count int) {
	if count < n.count {
		clear(n.chunks[count:n.count])
		if n.children != nil {
			clear(n.children[count:n.count])
		}
	}
	n.count = count
}

// putChunk sets the key's chunk, and reports whether the key is new.
func (t *chunkTree) putChunk(key int64, chunk *Chunk, owner *treeOwner) bool {
	isNew := t.getChunk(key) == nil
	if isNew {
		t.length++
	}
	if t.root == nil {
		t.root = &treeNode{owner: owner}
	}
	t.root = t.root.cloneFor(owner)
	if right := t.root.putChunk(key, chunk, true); right != nil {
		left := t.root
		t.root = &treeNode{owner: owner, count: 2, keys: [fanout]int64{left.keys[0], right.keys[0]}, children: &[fanout]*treeNode{left, right}}
	}
	return isNew
}

// putChunk returns the new right sibling if n had to split.
func (n *treeNode) putChunk(key int64, chunk *Chunk, isRightmost bool) (right *treeNode) {
	index := n.findFloorIndex(key)
	var newChild *treeNode
	if n.children != nil {
		index = max(index, 0)
		child := n.children[index].cloneFor(n.owner)
		newChild = child.putChunk(key, chunk, isRightmost && index == n.count-1)
		n.children[index], n.keys[index] = child, child.keys[0]
		if newChild == nil {
			return nil
		}
		key = newChild.keys[0]
	} else if index >= 0 && n.keys[index] == key {
		n.chunks[index] = chunk
		return nil
	}
	index++
	target := n
	if n.count == fanout {
		splitIndex := fanout / 2
		if isRightmost && index == fanout {
			splitIndex = fanout
		}
		right = &treeNode{owner: n.owner}
		if n.children != nil {
			right.children = new([fanout]*treeNode)
		}
		right.copyEntries(0, n, splitIndex, fanout)
		n.truncateEntries(splitIndex)
		if index >= splitIndex {
			target, index = right, index-splitIndex
		}
	}
	target.copyEntries(index+1, target, index, target.count)
	target.keys[index] = key
	if target.children == nil {
		target.chunks[index] = chunk
	} else {
		target.children[index] = newChild
	}
	return right
}

// deleteChunk removes a key that the tree has.
func (t *chunkTree) deleteChunk(key int64, owner *treeOwner) {
	if t.length--; t.length == 0 {
		t.root = nil
		return
	}
	t.root = t.root.cloneFor(owner)
	t.root.deleteChunk(key)
	for t.root.children != nil && t.root.count == 1 {
		t.root = t.root.children[0]
	}
}

func (n *treeNode) deleteChunk(key int64) {
	index := n.findFloorIndex(key)
	if n.children != nil {
		child := n.children[index].cloneFor(n.owner)
		child.deleteChunk(key)
		n.children[index], n.keys[index] = child, child.keys[0]
		if child.count > 0 {
			// Merging stops short of a full node, so that the next insert does not split it again.
			if index = max(index, 1); index == n.count || n.children[index-1].count+n.children[index].count > fanout*3/4 {
				return
			}
			left, right := n.children[index-1].cloneFor(n.owner), n.children[index]
			left.copyEntries(left.count, right, 0, right.count)
			n.children[index-1] = left
		}
	}
	n.copyEntries(index, n, index+1, n.count)
}
