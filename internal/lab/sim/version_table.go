package sim

import "math/bits"

// versionTable is a hash table with linear probing. A worker's memory leaves the CPU's cache between
// its events, and a lookup here then misses once, where one in a Go map misses four times.
type versionTable[V any] struct {
	// slots has a power-of-two length, and is at most three quarters full. Version zero marks a free slot.
	slots []versionSlot[V]
	count int
}

type versionSlot[V any] struct {
	version uint64
	value   V
}

func (t *versionTable[V]) getHomeIndex(version uint64) int {
	index, _ := bits.Mul64(version*0x9e3779b97f4a7c15, uint64(len(t.slots)))
	return int(index)
}

// findIndex returns the slot of the version, or the free one for it. The table must have slots.
func (t *versionTable[V]) findIndex(version uint64) int {
	index := t.getHomeIndex(version)
	for t.slots[index].version != version && t.slots[index].version != 0 {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

func (t *versionTable[V]) get(version uint64) (value V, isFound bool) {
	if t.count == 0 {
		return value, false
	}
	slot := &t.slots[t.findIndex(version)]
	return slot.value, slot.version != 0
}

func (t *versionTable[V]) set(version uint64, value V) {
	if former := t.slots; 4*(t.count+1) > 3*len(former) {
		t.slots = make([]versionSlot[V], max(8, 2*len(former)))
		for _, slot := range former {
			t.slots[t.findIndex(slot.version)] = slot
		}
	}
	slot := &t.slots[t.findIndex(version)]
	if slot.version == 0 {
		t.count++
	}
	*slot = versionSlot[V]{version, value}
}

func (t *versionTable[V]) delete(version uint64) {
	if _, isFound := t.get(version); !isFound {
		return
	}
	t.count--
	// A later entry moves into the gap unless that would put it before its home.
	gap, mask := t.findIndex(version), len(t.slots)-1
	for index := (gap + 1) & mask; t.slots[index].version != 0; index = (index + 1) & mask {
		if (index-t.getHomeIndex(t.slots[index].version))&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap] = versionSlot[V]{}
}
