package sim

import (
	"iter"
	"slices"
)

// versionMap maps the versions of one worker to values, of which the zero value means absence. A
// preloaded version costs nothing until it is changed, because all of a worker's maps share its ID.
type versionMap[V comparable] struct {
	// preloaded is in ascending order, and getPreloaded returns the initial value of each.
	preloaded    []uint32
	getPreloaded func(version uint64) V
	changed      versionTable[V]
	length       int
}

func newPreloadedMap[V comparable](versions []uint32, getValue func(version uint64) V) versionMap[V] {
	return versionMap[V]{preloaded: versions, getPreloaded: getValue, length: len(versions)}
}

func (m *versionMap[V]) isPreloaded(version uint64) bool {
	if len(m.preloaded) == 0 || version > uint64(m.preloaded[len(m.preloaded)-1]) {
		return false
	}
	_, isFound := slices.BinarySearch(m.preloaded, uint32(version))
	return isFound
}

func (m *versionMap[V]) get(version uint64) V {
	value, isChanged := m.changed.get(version)
	if !isChanged && m.isPreloaded(version) {
		return m.getPreloaded(version)
	}
	return value
}

func (m *versionMap[V]) set(version uint64, value V) {
	var zero V
	if m.get(version) != zero {
		m.length--
	}
	if value != zero {
		m.length++
	} else if !m.isPreloaded(version) {
		m.changed.delete(version)
		return
	}
	m.changed.set(version, value)
}

// all yields the entries in no particular order.
func (m *versionMap[V]) all() iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		var zero V
		for _, version := range m.preloaded {
			if _, isChanged := m.changed.get(uint64(version)); !isChanged && !yield(uint64(version), m.getPreloaded(uint64(version))) {
				return
			}
		}
		for _, slot := range m.changed.slots {
			if slot.value != zero && !yield(slot.version, slot.value) {
				return
			}
		}
	}
}

// listVersions returns the keys in ascending order.
func (m *versionMap[V]) listVersions() []uint64 {
	versions := make([]uint64, 0, m.length)
	for version := range m.all() {
		versions = append(versions, version)
	}
	slices.Sort(versions)
	return versions
}
