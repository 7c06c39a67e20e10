// Package idtable maps IDs that are issued consecutively to values, in ID order.
//
// A page covers 256 IDs with a bitmap, and stores only the values that exist. So a dense
// table costs under one byte for each value, and a sparse one keeps nothing of its deleted IDs.
package idtable

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/base/parallel"
)

const (
	pageLength = 256
	wordBits   = 64
)

// Reference names an entry in four bytes, until that entry is deleted. Its page is
// indexed without a hash lookup. References differ between tables with equal entries.
type Reference uint32

// Key orders references.
func (r Reference) Key() int64 { return int64(r) }

type page[T any] struct {
	bitmap [pageLength / wordBits]uint64
	values []T
	// A page of an earlier generation is shared with a View, and is never modified.
	generation uint64
}

// findValue returns the index at which values has, or would have, the entry of offset.
func (p *page[T]) findValue(offset uint8) (index int, found bool) {
	for _, word := range p.bitmap[:offset/wordBits] {
		index += bits.OnesCount64(word)
	}
	word, bit := p.bitmap[offset/wordBits], uint64(1)<<(offset%wordBits)
	return index + bits.OnesCount64(word&(bit-1)), word&bit != 0
}

func (p *page[T]) toggleBit(offset uint8) { p.bitmap[offset/wordBits] ^= 1 << (offset % wordBits) }

// Table is empty as a zero value. Concurrent reads are safe.
type Table[T any] struct {
	// pages is nil at freeIndexes. indexes and ordered are by id/pageLength.
	pages       []*page[T]
	freeIndexes []uint32
	indexes     map[uint64]uint32
	ordered     btree.Map[uint64, *page[T]]
	generation  uint64
	length      int
}

// Len returns the number of entries.
func (t *Table[T]) Len() int { return t.length }

// Get returns the zero value if id has no entry.
func (t *Table[T]) Get(id uint64) (value T) {
	if pageIndex, found := t.indexes[id/pageLength]; found {
		return t.Resolve(newReference(pageIndex, id))
	}
	return value
}

// AppendValues appends the result of Get for each of ids. It overlaps their cache misses.
func (t *Table[T]) AppendValues(values []T, ids []uint64) []T {
	var zero T
	var addresses [64]*T
	for batch := range slices.Chunk(ids, len(addresses)) {
		for position, id := range batch {
			addresses[position] = &zero
			if pageIndex, found := t.indexes[id/pageLength]; found {
				if index, found := t.pages[pageIndex].findValue(uint8(id)); found {
					addresses[position] = &t.pages[pageIndex].values[index]
				}
			}
		}
		for _, address := range addresses[:len(batch)] {
			values = append(values, *address)
		}
	}
	return values
}

func newReference(pageIndex uint32, id uint64) Reference {
	return Reference(pageIndex*pageLength + uint32(id%pageLength))
}

// Resolve takes the reference of an entry that exists.
func (t *Table[T]) Resolve(reference Reference) (value T) {
	current := t.pages[reference/pageLength]
	if index, found := current.findValue(uint8(reference)); found {
		return current.values[index]
	}
	return value
}

// Set adds or replaces an entry.
func (t *Table[T]) Set(id uint64, value T) Reference {
	pageIndex, found := t.indexes[id/pageLength]
	if !found {
		pageIndex = t.addPage(id / pageLength)
	}
	current := t.getMutablePage(id/pageLength, pageIndex)
	if index, found := current.findValue(uint8(id)); found {
		current.values[index] = value
	} else {
		if count := len(current.values); count == cap(current.values) {
			current.values = append(make([]T, 0, min(4*count+1, pageLength)), current.values...)
		}
		current.values = slices.Insert(current.values, index, value)
		current.toggleBit(uint8(id))
		t.length++
	}
	return newReference(pageIndex, id)
}

// Delete ignores an id without an entry.
func (t *Table[T]) Delete(id uint64) {
	pageIndex, found := t.indexes[id/pageLength]
	if !found {
		return
	}
	index, found := t.pages[pageIndex].findValue(uint8(id))
	if !found {
		return
	}
	current := t.getMutablePage(id/pageLength, pageIndex)
	current.values = slices.Delete(current.values, index, index+1)
	current.toggleBit(uint8(id))
	t.length--
	if len(current.values) == 0 {
		t.pages[pageIndex], t.freeIndexes = nil, append(t.freeIndexes, pageIndex)
		delete(t.indexes, id/pageLength)
		t.ordered.Delete(id / pageLength)
	} else if len(current.values) < cap(current.values)/8 {
		current.values = slices.Clone(current.values)
	}
}

func (t *Table[T]) addPage(number uint64) (pageIndex uint32) {
	if count := len(t.freeIndexes); count > 0 {
		pageIndex, t.freeIndexes = t.freeIndexes[count-1], t.freeIndexes[:count-1]
	} else if pageIndex, t.pages = uint32(len(t.pages)), append(t.pages, nil); pageIndex >= 1<<32/pageLength {
		panic("idtable: the entries occupy more than 2^24 pages")
	}
	if t.indexes == nil {
		t.indexes = map[uint64]uint32{}
	}
	t.indexes[number], t.pages[pageIndex] = pageIndex, &page[T]{generation: t.generation}
	t.ordered.Set(number, t.pages[pageIndex])
	return pageIndex
}

func (t *Table[T]) getMutablePage(number uint64, pageIndex uint32) *page[T] {
	if shared := t.pages[pageIndex]; shared.generation != t.generation {
		t.pages[pageIndex] = &page[T]{shared.bitmap, slices.Clone(shared.values), t.generation}
		t.ordered.Set(number, t.pages[pageIndex])
	}
	return t.pages[pageIndex]
}

// Values iterates in ID order.
func (t *Table[T]) Values() iter.Seq[T] {
	return func(yield func(T) bool) {
		t.ordered.Scan(func(_ uint64, current *page[T]) bool { return current.yieldValues(yield) })
	}
}

func (p *page[T]) yieldValues(yield func(T) bool) bool {
	for _, value := range p.values {
		if !yield(value) {
			return false
		}
	}
	return true
}

// IterateShard yields one of shardCount consecutive parts of the values, in the order of their references.
func (t *Table[T]) IterateShard(shard, shardCount int) iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, current := range t.pages[len(t.pages)*shard/shardCount : len(t.pages)*(shard+1)/shardCount] {
			if current != nil && !current.yieldValues(yield) {
				return
			}
		}
	}
}

// ConvertTable returns a table with the IDs and references of source. It calls convert on several cores.
func ConvertTable[S, T any](source *Table[S], convert func(S, Reference) T) Table[T] {
	const minPagesPerCore = 16
	result := Table[T]{pages: make([]*page[T], len(source.pages)), freeIndexes: slices.Clone(source.freeIndexes), indexes: maps.Clone(source.indexes), length: source.length}
	parallel.RunRanges(len(source.pages), minPagesPerCore, func(start, end int) {
		for index := start; index < end; index++ {
			if current := source.pages[index]; current != nil {
				result.pages[index] = convertPage(current, Reference(index*pageLength), convert)
			}
		}
	})
	for number := range source.ordered.Scan {
		result.ordered.Load(number, result.pages[result.indexes[number]])
	}
	return result
}

func convertPage[S, T any](source *page[S], first Reference, convert func(S, Reference) T) *page[T] {
	result := &page[T]{bitmap: source.bitmap, values: make([]T, 0, len(source.values))}
	for wordIndex, word := range source.bitmap {
		for ; word != 0; word &= word - 1 {
			result.values = append(result.values, convert(source.values[len(result.values)], first+Reference(wordIndex*wordBits+bits.TrailingZeros64(word))))
		}
	}
	return result
}

// View yields the values that a table had at one moment, by page and in ID order. It needs no lock.
type View[T any] = iter.Seq[[]T]

// TakeView takes constant time. It counts as a modification of the table.
func (t *Table[T]) TakeView() View[T] {
	t.generation++
	pages := t.ordered.Copy()
	return func(yield func([]T) bool) {
		pages.Scan(func(_ uint64, current *page[T]) bool { return yield(current.values) })
	}
}
