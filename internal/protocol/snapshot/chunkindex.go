package snapshot

import (
	"math"
	"slices"
)

// chunkIndex is a persistent set of disjoint chunks. Copying the value clones it.
type chunkIndex struct {
	// blocks is keyed by the Start of each block's first chunk. No block is empty.
	blocks tree[chunkBlock]
	length int
}

// findPosition returns the chunks of the last block that starts at or below key,
// or else of the first block, and the result of its findIndex.
func (x *chunkIndex) findPosition(key int64) (chunks []Chunk, index int, contains bool) {
	start, block := x.blocks.findFloor(key)
	if block == nil {
		return nil, 0, false
	}
	index, contains = block.findIndex(start, key)
	return block.chunks, index, contains
}

// findChunk returns the chunk that contains key, or nil.
func (x *chunkIndex) findChunk(key int64) *Chunk {
	if chunks, index, contains := x.findPosition(key); contains {
		return &chunks[index]
	}
	return nil
}

// scanRange yields the chunks that overlap [from, to), in key order.
func (x *chunkIndex) scanRange(from, to int64, yield func(*Chunk) bool) {
	if from >= to {
		return
	}
	x.blocks.scanFromFloor(from, func(start int64, block chunkBlock) bool {
		for index, _ := block.findIndex(start, from); index < len(block.chunks); index++ {
			// Testing End avoids the cache miss on the chunk after the range.
			if chunk := &block.chunks[index]; chunk.Start >= to || !yield(chunk) || chunk.End >= to {
				return false
			}
		}
		return true
	})
}

func (x *chunkIndex) scanAll(yield func(*Chunk) bool) {
	x.scanRange(math.MinInt64, math.MaxInt64, yield)
}

// replaceBlock replaces the block of the chunks old with one of the concatenation
// of parts. Either may be empty.
func (x *chunkIndex) replaceBlock(owner *treeOwner, old []Chunk, parts ...[]Chunk) {
	block := newChunkBlock(parts...)
	if len(block.chunks) > 0 {
		x.blocks.putValue(block.chunks[0].Start, block, owner)
	}
	if len(old) > 0 && (len(block.chunks) == 0 || block.chunks[0].Start != old[0].Start) {
		x.blocks.deleteKey(old[0].Start, owner)
	}
	x.length += len(block.chunks) - len(old)
}

// insertChunks copies in up to maxBlockLength ascending chunks. No chunk of the
// index may overlap the range from their first Start to their last End.
func (x *chunkIndex) insertChunks(chunks []Chunk, owner *treeOwner) {
	old, index, _ := x.findPosition(chunks[0].Start)
	if index == len(old) && len(old)+len(chunks) > maxBlockLength {
		// The correction of a block's first chunk returns to that block.
		next, _ := x.blocks.getValue(chunks[len(chunks)-1].End)
		old, index = next.chunks, 0
	}
	switch {
	case len(old)+len(chunks) <= maxBlockLength:
		x.replaceBlock(owner, old, old[:index], chunks, old[index:])
	case index == 0:
		x.replaceBlock(owner, nil, chunks)
	default:
		merged := slices.Concat(old[:index], chunks, old[index:])
		x.replaceBlock(owner, old, merged[:len(merged)/2])
		x.replaceBlock(owner, nil, merged[len(merged)/2:])
	}
}

// replaceChunk replaces the chunk that contains key with no chunk, or with one of the same range.
func (x *chunkIndex) replaceChunk(key int64, replacement []Chunk, owner *treeOwner) {
	old, index, _ := x.findPosition(key)
	x.replaceBlock(owner, old, old[:index], replacement, old[index+1:])
}
