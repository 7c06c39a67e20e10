// Package streams holds what a scheduler remembers for the streams of its workers and gateways:
// which are open, their unacknowledged reports, and the deltas that a reconnecting gateway needs.
// It has no I/O or clock.
package streams

import "slices"

// ID is the driver's name for the stream of a worker or gateway.
type ID uint64

// Set holds streams in a deterministic order. Its zero value is empty.
type Set[S comparable] struct {
	all     []S
	ids     []ID
	entries map[ID]*setEntry
	byName  map[string][]S
}

type setEntry struct {
	name string
	// index is that in Set.all and Set.ids.
	index int
}

// Add takes a stream of the named node, with an ID that the set lacks.
func (s *Set[S]) Add(id ID, name string, added S) {
	if s.entries == nil {
		s.entries, s.byName = map[ID]*setEntry{}, map[string][]S{}
	}
	s.entries[id], s.byName[name] = &setEntry{name, len(s.all)}, append(s.byName[name], added)
	s.all, s.ids = append(s.all, added), append(s.ids, id)
}

// Remove ignores an unknown ID.
func (s *Set[S]) Remove(id ID) {
	entry := s.entries[id]
	if entry == nil {
		return
	}
	removed, last := s.all[entry.index], len(s.all)-1
	s.all[entry.index], s.ids[entry.index], s.entries[s.ids[last]].index = s.all[last], s.ids[last], entry.index
	s.all, s.ids = slices.Delete(s.all, last, last+1), s.ids[:last]
	delete(s.entries, id)
	s.byName[entry.name] = slices.DeleteFunc(s.byName[entry.name], func(other S) bool { return other == removed })
	if len(s.byName[entry.name]) == 0 {
		delete(s.byName, entry.name)
	}
}

// Find returns the zero value for an unknown ID.
func (s *Set[S]) Find(id ID) (stream S) {
	if entry := s.entries[id]; entry != nil {
		return s.all[entry.index]
	}
	return stream
}

// ListByName returns a node's streams, oldest first. The slice is valid until the next Remove.
func (s *Set[S]) ListByName(name string) []S { return s.byName[name] }

// All returns a slice that is valid until the next Remove.
func (s *Set[S]) All() []S { return s.all }
