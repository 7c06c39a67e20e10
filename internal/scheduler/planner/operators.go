package planner

import (
	"cmp"
	"slices"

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

// findRequiredOperator returns an operator that must take this replica for the pending
// changes to fit, or "". An operator takes one copy of a chunk, so its free space beyond
// one copy of the unplaced bytes is of no use to them. If fast workers ran far ahead
// of a slow operator, the last chunks would find space at too few operators.
func (p *Planner) findRequiredOperator(r *request) string {
	t, floor := &p.fleet.operators, r.version.Floor()
	unplacedBytes := p.admission.getUnplacedBytes()
	copyBytes := unplacedBytes / int64(floor)
	var required string
	var unusableBytes int64
	count := 0
	t.bySpace.Reverse(func(operator operatorSpace) bool {
		if operator.freeBytes < copyBytes {
			return false
		}
		if required == "" && !slices.Contains(r.excludedOperators, operator.name) {
			required = operator.name
		}
		unusableBytes += operator.freeBytes - copyBytes
		count++
		return count < floor
	})
	finalFreeBytes := t.totalFree - unplacedBytes
	// The end of each disk may be too small for a chunk.
	fragmentedBytes := int64(p.fleet.usable.Len()) * p.getCharge(r.version)
	margin := min(copyBytes+fragmentedBytes, finalFreeBytes/2)
	if count == floor || finalFreeBytes-unusableBytes >= margin {
		return ""
	}
	return required
}
