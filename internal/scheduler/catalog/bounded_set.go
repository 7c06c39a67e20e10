package catalog

import (
	"github.com/tidwall/btree"
)

// boundedSet keeps its newest elements. The zero value is empty.
type boundedSet[T comparable] struct {
	byAge        btree.Map[uint64, T]
	sequences    map[T]uint64
	lastSequence uint64
}

func (s *boundedSet[T]) hasElement(element T) bool { return s.sequences[element] != 0 }

func (s *boundedSet[T]) addElement(element T, maxCount int) {
	if s.sequences == nil {
		s.sequences = map[T]uint64{}
	}
	s.removeElement(element)
	s.lastSequence++
	s.sequences[element] = s.lastSequence
	s.byAge.Load(s.lastSequence, element)
	if s.byAge.Len() > maxCount {
		_, oldest, _ := s.byAge.Min()
		s.removeElement(oldest)
	}
}

func (s *boundedSet[T]) removeElement(element T) {
	s.byAge.Delete(s.sequences[element])
	delete(s.sequences, element)
}
