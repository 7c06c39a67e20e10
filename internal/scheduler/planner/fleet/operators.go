package fleet

import (
	"cmp"

	"github.com/tidwall/btree"
)

// operatorTable sums the free bytes of each operator's usable workers.
type operatorTable struct {
	FreeBytes map[string]int64
	BySpace   *btree.BTreeG[OperatorSpace]
	TotalFree int64
}

// OperatorSpace is the free space of one operator's usable workers.
type OperatorSpace struct {
	FreeBytes int64
	Name      string
}

func newOperatorTable() operatorTable {
	isLess := func(a, b OperatorSpace) bool {
		return a.FreeBytes < b.FreeBytes || (a.FreeBytes == b.FreeBytes && cmp.Less(a.Name, b.Name))
	}
	return operatorTable{FreeBytes: map[string]int64{}, BySpace: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true, Degree: 16})}
}

func (e *IndexEntry) getUsableBytes() int64 {
	if e.isUsable {
		return e.FreeBytes
	}
	return 0
}

func (t *operatorTable) updateNode(before, after *IndexEntry) {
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
	previous := t.FreeBytes[name]
	t.TotalFree += size
	t.BySpace.Delete(OperatorSpace{previous, name})
	if previous+size == 0 {
		delete(t.FreeBytes, name)
		return
	}
	t.FreeBytes[name] = previous + size
	t.BySpace.Set(OperatorSpace{previous + size, name})
}
