// Package sortedlist orders values by a key that each value has. It stores no keys, and ascending
// insertions fill its blocks, so it takes a quarter of the memory of a btree.Map of pointers.
package sortedlist

import (
	"iter"
	"slices"
	"sort"
)

// maxBlockLength leaves room for the allocator's header in a block of 4 KiB.
const maxBlockLength = 511

// Value has a key that never changes.
type Value interface{ Key() int64 }

// List is empty as a zero value. Concurrent reads are safe.
type List[T Value] struct {
	// No block is empty.
	blocks [][]T
	length int
}

// NewFromSorted copies values, whose keys must ascend.
func NewFromSorted[T Value](values []T) List[T] {
	list := List[T]{length: len(values)}
	for block := range slices.Chunk(values, maxBlockLength) {
		list.blocks = append(list.blocks, slices.Clone(block))
	}
	return list
}

// Len returns the number of values.
func (l *List[T]) Len() int { return l.length }

// findKey returns where key is, or would be inserted. index can be the length of the last block.
func (l *List[T]) findKey(key int64) (blockIndex, index int, found bool) {
	if l.length == 0 {
		return 0, 0, false
	}
	if last := l.blocks[len(l.blocks)-1]; last[len(last)-1].Key() < key {
		return len(l.blocks) - 1, len(last), false
	}
	blockIndex = sort.Search(len(l.blocks)-1, func(i int) bool { return l.blocks[i][len(l.blocks[i])-1].Key() >= key })
	block := l.blocks[blockIndex]
	index = sort.Search(len(block), func(i int) bool { return block[i].Key() >= key })
	return blockIndex, index, index < len(block) && block[index].Key() == key
}

// Get returns the value with key.
func (l *List[T]) Get(key int64) (value T, found bool) {
	if blockIndex, index, found := l.findKey(key); found {
		return l.blocks[blockIndex][index], true
	}
	return value, false
}

// At takes an index below Len. Its time is proportional to the number of blocks.
func (l *List[T]) At(index int) T {
	blockIndex := 0
	for ; index >= len(l.blocks[blockIndex]); blockIndex++ {
		index -= len(l.blocks[blockIndex])
	}
	return l.blocks[blockIndex][index]
}

// Set adds value, or replaces the one with its key.
func (l *List[T]) Set(value T) {
	blockIndex, index, found := l.findKey(value.Key())
	if found {
		l.blocks[blockIndex][index] = value
		return
	}
	if l.length++; len(l.blocks) == 0 || index == maxBlockLength {
		l.blocks = append(l.blocks, []T{value})
		return
	}
	block := l.blocks[blockIndex]
	if count := len(block); count == cap(block) && count < maxBlockLength {
		block = append(slices.Grow([]T(nil), min(count+count/8+1, maxBlockLength)), block...)
	}
	block = slices.Insert(block, index, value)
	if l.blocks[blockIndex] = block; len(block) > maxBlockLength {
		l.blocks = slices.Replace(l.blocks, blockIndex, blockIndex+1, slices.Clone(block[:len(block)/2]), slices.Clone(block[len(block)/2:]))
	}
}

// Delete ignores a key without a value.
func (l *List[T]) Delete(key int64) {
	blockIndex, index, found := l.findKey(key)
	if !found {
		return
	}
	l.length--
	switch block := slices.Delete(l.blocks[blockIndex], index, index+1); {
	case len(block) == 0:
		l.blocks = slices.Delete(l.blocks, blockIndex, blockIndex+1)
	case len(block) < cap(block)/2:
		l.blocks[blockIndex] = slices.Clone(block)
	default:
		l.blocks[blockIndex] = block
	}
}

// Values iterates in ascending order.
func (l *List[T]) Values() iter.Seq[T] {
	return func(yield func(T) bool) { l.yieldFrom(0, 0, yield) }
}

// Ascend yields the values whose keys are at least key.
func (l *List[T]) Ascend(key int64) iter.Seq[T] {
	return func(yield func(T) bool) {
		blockIndex, index, _ := l.findKey(key)
		l.yieldFrom(blockIndex, index, yield)
	}
}

func (l *List[T]) yieldFrom(blockIndex, index int, yield func(T) bool) {
	for ; blockIndex < len(l.blocks); blockIndex, index = blockIndex+1, 0 {
		for _, value := range l.blocks[blockIndex][index:] {
			if !yield(value) {
				return
			}
		}
	}
}

// FindNeighbors returns the last value below key, and the first at or above it. Either can be the zero value.
func (l *List[T]) FindNeighbors(key int64) (previous, next T) {
	blockIndex, index, _ := l.findKey(key)
	if index > 0 {
		previous = l.blocks[blockIndex][index-1]
	} else if blockIndex > 0 {
		previous = l.blocks[blockIndex-1][len(l.blocks[blockIndex-1])-1]
	}
	if l.length > 0 && index < len(l.blocks[blockIndex]) {
		next = l.blocks[blockIndex][index]
	}
	return previous, next
}
