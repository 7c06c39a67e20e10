// Package cachedmap provides a map that stores its most recently written entry inline.
//
// A lookup in a large built-in map makes about four dependent loads. Repeated
// accesses of one key, such as those of each range of a download, here make none
// (journal/simulator.md).
package cachedmap

import (
	"iter"
	"maps"
)

// Map has the semantics of a built-in map: only Set and Delete write to it, and both
// are allowed during an iteration. The zero value is empty. A copy is not a clone.
type Map[K comparable, V any] struct {
	// entries has every key. Its value for cachedKey is stale if isDirty.
	entries           map[K]V
	cachedKey         K
	cachedValue       V
	isCached, isDirty bool
}

// New takes ownership of entries.
func New[K comparable, V any](entries map[K]V) Map[K, V] { return Map[K, V]{entries: entries} }

// Lookup returns the key's value, or the zero value and false.
func (m *Map[K, V]) Lookup(key K) (value V, found bool) {
	if m.isCached && key == m.cachedKey {
		return m.cachedValue, true
	}
	value, found = m.entries[key]
	return value, found
}

// Get returns the key's value, or the zero value.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Lookup(key)
	return value
}

// Set sets the key's value.
func (m *Map[K, V]) Set(key K, value V) {
	if m.isCached && key == m.cachedKey {
		m.cachedValue, m.isDirty = value, true
		return
	}
	if m.isDirty {
		m.entries[m.cachedKey] = m.cachedValue
	} else if m.entries == nil {
		m.entries = map[K]V{}
	}
	m.entries[key] = value
	m.cachedKey, m.cachedValue, m.isCached, m.isDirty = key, value, true, false
}

// Delete removes the key, if present.
func (m *Map[K, V]) Delete(key K) {
	if key == m.cachedKey {
		*m = New(m.entries)
	}
	delete(m.entries, key)
}

// Len returns the number of keys.
func (m *Map[K, V]) Len() int { return len(m.entries) }

// Keys returns the keys, in no particular order.
func (m *Map[K, V]) Keys() iter.Seq[K] { return maps.Keys(m.entries) }

// All returns the entries, in no particular order.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for key, value := range m.entries {
			if m.isDirty && key == m.cachedKey {
				value = m.cachedValue
			}
			if !yield(key, value) {
				return
			}
		}
	}
}
