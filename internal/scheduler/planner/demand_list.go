package planner

import (
	"iter"
	"slices"
	"sort"
)

// maxDemandBlockLength bounds what one insertion moves.
const maxDemandBlockLength = 256

// demandList is ordered by compareDemands, and then by insertion. It is stored in blocks, because a mass repair
// queues millions of demands, and inserts thousands at any index in each step.
type demandList struct {
	// No block is empty, and none has spare capacity that overlaps another.
	blocks [][]demand
	// length includes the prefix that extendPrefix has detached.
	length int
}

func (l *demandList) insertSorted(added demand) {
	l.length++
	if len(l.blocks) == 0 {
		l.blocks = append(l.blocks, []demand{added})
		return
	}
	blockIndex := sort.Search(len(l.blocks)-1, func(i int) bool { return compareDemands(l.blocks[i+1][0], added) > 0 })
	block := l.blocks[blockIndex]
	index := sort.Search(len(block), func(i int) bool { return compareDemands(block[i], added) > 0 })
	block = slices.Insert(block, index, added)
	if half := len(block) / 2; len(block) > maxDemandBlockLength {
		l.blocks = slices.Insert(l.blocks, blockIndex+1, slices.Clone(block[half:]))
		clear(block[half:])
		block = block[:half]
	}
	l.blocks[blockIndex] = block
}

// extendPrefix moves blocks from the front of the list to the end of prefix, until that has minLength demands
// or the list is empty.
func (l *demandList) extendPrefix(prefix []demand, minLength int) []demand {
	for len(prefix) < minLength && len(l.blocks) > 0 {
		block := l.blocks[0]
		l.blocks[0], l.blocks = nil, l.blocks[1:]
		if len(prefix) == 0 {
			prefix = block
		} else {
			prefix = append(prefix, block...)
		}
	}
	return prefix
}

// restorePrefix takes the result of extendPrefix back, without its first removedCount demands.
func (l *demandList) restorePrefix(prefix []demand, removedCount int) {
	clear(prefix[:removedCount])
	l.blocks = slices.Insert(l.blocks, 0, slices.Collect(slices.Chunk(prefix[removedCount:], maxDemandBlockLength))...)
	l.length -= removedCount
}

func (l *demandList) listDemands() iter.Seq[*demand] {
	return func(yield func(*demand) bool) {
		for _, block := range l.blocks {
			for index := range block {
				if !yield(&block[index]) {
					return
				}
			}
		}
	}
}
