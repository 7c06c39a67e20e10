package snapshot

import "math"

const fanout = 32

// tree is a persistent B+ tree with int64 keys. Copying the value clones it. It
// replaces the library's B-tree because its keys are contiguous, its search has
// no unpredictable branch, and ascending inserts leave full nodes
// (journal/snapshot-layout.md). The zero value is empty.
type tree[V any] struct {
	root   *treeNode[V]
	length int
}

// treeOwner identifies one edit by its address. The edit may modify the nodes
// that it created, and must copy all others.
type treeOwner struct{ _ byte }

// treeNode is never empty. In a branch, keys[i] is the lowest key under children[i].
type treeNode[V any] struct {
	children *[fanout]*treeNode[V] // nil in a leaf
	values   *[fanout]V            // nil in a branch
	owner    *treeOwner
	nodeKeys
}

type nodeKeys struct {
	count int32
	// sequentialIndex is the index after the last insert, or zero.
	sequentialIndex int32
	// keys is padded with math.MaxInt64.
	keys [fanout]int64
}

// findFloorIndex returns the index of the highest key <= key, or else zero. The
// comparisons of one step are independent, so their cache lines load in parallel.
func (n *nodeKeys) findFloorIndex(key int64) int {
	keys := &n.keys
	index := 8 * (countIf(keys[8] <= key) + countIf(keys[16] <= key) + countIf(keys[24] <= key)) & 24
	index += 2 * (countIf(keys[index+2] <= key) + countIf(keys[index+4] <= key) + countIf(keys[index+6] <= key))
	index += countIf(keys[(index+1)%fanout] <= key)
	if key == math.MaxInt64 {
		return int(n.count) - 1
	}
	return index
}

func countIf(condition bool) (count int) {
	if condition {
		count = 1
	}
	return count
}

// findFloor returns the entry with the highest key <= key, or else the first
// entry. value is nil if the tree is empty.
func (t *tree[V]) findFloor(key int64) (entryKey int64, value *V) {
	for node := t.root; node != nil; {
		index := node.findFloorIndex(key)
		if node.children == nil {
			return node.keys[index], &node.values[index]
		}
		node = node.children[index]
	}
	return 0, nil
}

// getValue returns the key's value, or the zero value and false.
func (t *tree[V]) getValue(key int64) (value V, found bool) {
	if entryKey, entry := t.findFloor(key); entry != nil && entryKey == key {
		return *entry, true
	}
	return value, false
}

// scanFromFloor yields the entries in key order, from the one that findFloor returns.
func (t *tree[V]) scanFromFloor(key int64, yield func(int64, V) bool) {
	if t.root != nil {
		t.root.scanFromFloor(key, yield)
	}
}

func (n *treeNode[V]) scanFromFloor(key int64, yield func(int64, V) bool) bool {
	for index := n.findFloorIndex(key); index < int(n.count); index++ {
		if n.children == nil {
			if !yield(n.keys[index], n.values[index]) {
				return false
			}
		} else if !n.children[index].scanFromFloor(key, yield) {
			return false
		}
	}
	return true
}

func (t *tree[V]) scanAll(yield func(int64, V) bool) { t.scanFromFloor(math.MinInt64, yield) }

func newTreeNode[V any](isLeaf bool, owner *treeOwner) *treeNode[V] {
	node := &treeNode[V]{owner: owner}
	if isLeaf {
		node.values = new([fanout]V)
	} else {
		node.children = new([fanout]*treeNode[V])
	}
	for index := range node.keys {
		node.keys[index] = math.MaxInt64
	}
	return node
}

func (n *treeNode[V]) cloneFor(owner *treeOwner) *treeNode[V] {
	if n.owner == owner {
		return n
	}
	clone := &treeNode[V]{owner: owner, nodeKeys: n.nodeKeys}
	if n.children == nil {
		clone.values = new(*n.values)
	} else {
		clone.children = new(*n.children)
	}
	return clone
}

// editChild returns children[index], after replacing it with a clone if n's owner does not own it.
func (n *treeNode[V]) editChild(index int) *treeNode[V] {
	if child := n.children[index]; child.owner != n.owner {
		n.children[index] = child.cloneFor(n.owner)
	}
	return n.children[index]
}

// copyEntries sets the entries of n from index on to source's entries from sourceIndex on.
func (n *treeNode[V]) copyEntries(index int, source *treeNode[V], sourceIndex int) {
	end := int(source.count)
	copy(n.keys[index:], source.keys[sourceIndex:end])
	if n.children == nil {
		copy(n.values[index:], source.values[sourceIndex:end])
	} else {
		copy(n.children[index:], source.children[sourceIndex:end])
	}
	n.setCount(index + end - sourceIndex)
}

// setCount also pads the keys beyond count, and clears their pointers for the garbage collector.
func (n *treeNode[V]) setCount(count int) {
	for index := count; index < int(n.count); index++ {
		n.keys[index] = math.MaxInt64
		if n.children == nil {
			clear(n.values[index : index+1])
		} else {
			n.children[index] = nil
		}
	}
	n.count = int32(count)
}

// putValue sets the key's value, and reports whether the key is new.
func (t *tree[V]) putValue(key int64, value V, owner *treeOwner) (isNew bool) {
	if t.root == nil {
		t.root = newTreeNode[V](true, owner)
	}
	t.root = t.root.cloneFor(owner)
	right, isNew := t.root.putValue(key, value)
	if right != nil {
		left := t.root
		t.root = newTreeNode[V](false, owner)
		t.root.count, t.root.keys[0], t.root.keys[1] = 2, left.keys[0], right.keys[0]
		t.root.children[0], t.root.children[1] = left, right
	}
	t.length += countIf(isNew)
	return isNew
}

// putValue returns the new right sibling if n had to split.
func (n *treeNode[V]) putValue(key int64, value V) (right *treeNode[V], isNew bool) {
	index := int(n.count) - 1
	if index >= 0 && key < n.keys[index] {
		index = n.findFloorIndex(key)
	}
	if n.children != nil {
		child := n.editChild(index)
		newChild, isNew := child.putValue(key, value)
		n.keys[index] = child.keys[0]
		if newChild != nil {
			var target *treeNode[V]
			target, index, right = n.insertKey(index+1, newChild.keys[0])
			target.children[index] = newChild
		}
		return right, isNew
	}
	if index >= 0 && n.keys[index] == key {
		n.values[index] = value
		return nil, false
	}
	target, index, right := n.insertKey(index+countIf(index < 0 || n.keys[index] < key), key)
	target.values[index] = value
	return right, true
}

// insertKey inserts an entry at index, and returns its node and its index there.
// A full n splits: at index if inserts are sequential, and otherwise in half.
func (n *treeNode[V]) insertKey(index int, key int64) (target *treeNode[V], targetIndex int, right *treeNode[V]) {
	target = n
	if n.count == fanout {
		splitIndex := fanout / 2
		if index > splitIndex && index == int(n.sequentialIndex) {
			splitIndex = index
		}
		right = newTreeNode[V](n.children == nil, n.owner)
		right.copyEntries(0, n, splitIndex)
		n.setCount(splitIndex)
		if index > splitIndex || index == fanout {
			target, index = right, index-splitIndex
		}
	}
	target.copyEntries(index+1, target, index)
	target.keys[index], target.sequentialIndex = key, int32(index+1)
	return target, index, right
}

// deleteKey removes a key that the tree has.
func (t *tree[V]) deleteKey(key int64, owner *treeOwner) {
	t.length--
	if t.length == 0 {
		t.root = nil
		return
	}
	t.root = t.root.cloneFor(owner)
	t.root.deleteKey(key)
	for t.root.children != nil && t.root.count == 1 {
		t.root = t.root.children[0]
	}
}

func (n *treeNode[V]) deleteKey(key int64) {
	index := n.findFloorIndex(key)
	if n.children != nil {
		child := n.editChild(index)
		child.deleteKey(key)
		n.keys[index] = child.keys[0]
		if child.count > 0 {
			// Merging stops short of a full node, so that the next insert does not split it again.
			index = max(index, 1)
			if index == int(n.count) || n.children[index-1].count+n.children[index].count > fanout*3/4 {
				return
			}
			left := n.editChild(index - 1)
			left.copyEntries(int(left.count), n.children[index], 0)
		}
	}
	n.copyEntries(index, n, index+1)
}
