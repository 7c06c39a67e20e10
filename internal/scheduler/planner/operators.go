package planner

import (
	"cmp"

	"github.com/tidwall/btree"
)

// operatorTable sums the free bytes of each operator's usable workers.
type operatorTable struct {
	freeBytes map[string]int64
	bySpace   *btree.BTreeG[operatorSpace]
	totalFree int64
}

type operatorSpace struct {
	freeBytes int64
	name      string
}

func newOperatorTable() operatorTable {
	isLess := func(a, b operatorSpace) bool {
		return a.freeBytes < b.freeBytes || (a.freeBytes == b.freeBytes && cmp.Less(a.name, b.name))
	}
	return operatorTable{freeBytes: map[string]int64{}, bySpace: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 16})}
}

func (e *indexEntry) getUsableBytes() int64 {
	if e.isUsable {
		return e.freeBytes
	}
	return 0
}

func (t *operatorTable) updateNode(before, after *indexEntry) {
	if before.operator == after.operator {
		t.addBytes(after.operator, after.getUsableBytes()-before.getUsableBytes())
		return
	}
	t.addBytes(before.operator, -before.getUsableBytes())
	t.addBytes(after.operator, after.getUsableBytes())
}

func (t *operatorTable) addBytes(name string, size int64) {
	if size == 0 {
		return
	}
	previous := t.freeBytes[name]
	t.totalFree += size
	t.bySpace.Delete(operatorSpace{previous, name})
	if previous+size == 0 {
		delete(t.freeBytes, name)
		return
	}
	t.freeBytes[name] = previous + size
	t.bySpace.Set(operatorSpace{previous + size, name})
}
