package frozen

import "github.com/tidwall/btree"

// idMap is an ordered map with a hash index. A cycle looks up hundreds of IDs that
// are not in the CPU cache, and a B-tree search has several times as many cache
// misses as a hash lookup (journal/planner.md). The zero value is empty.
type idMap[K uint32 | uint64, V any] struct {
	ordered btree.Map[K, V]
	index   map[K]V
}

func (m *idMap[K, V]) Get(id K) (V, bool) {
	value, found := m.index[id]
	return value, found
}

// Set is fastest for an id above all others.
func (m *idMap[K, V]) Set(id K, value V) {
	if m.index == nil {
		m.index = map[K]V{}
	}
	m.index[id] = value
	m.ordered.Load(id, value)
}

func (m *idMap[K, V]) Delete(id K) {
	delete(m.index, id)
	m.ordered.Delete(id)
}
