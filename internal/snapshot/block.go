package snapshot

import (
	"encoding/binary"
	"slices"
)

const (
	maxBlockLength = 32
	// bucketCount leaves the high bit of a byte free, for estimateIndex.
	bucketCount = 128
)

// chunkBlock is an immutable array of chunks in key order, with their bounds rounded
// to a byte each. Those are in the tree above the blocks, which is small enough to
// stay in the cache, and chunks and their replicas are stored by value. A lookup
// therefore usually reads one chunk, and waits for main memory once.
type chunkBlock struct {
	chunks []Chunk
	scale  bucketScale
	// endBuckets has the bucket boundary nearest to each chunk's End. It is
	// bucketCount from the last chunk on.
	endBuckets [maxBlockLength]uint8
}

// newChunkBlock copies the concatenation of parts.
func newChunkBlock(parts ...[]Chunk) chunkBlock {
	block := chunkBlock{chunks: slices.Concat(parts...)}
	if len(block.chunks) == 0 {
		return block
	}
	start, lastIndex := block.chunks[0].Start, len(block.chunks)-1
	block.scale = newBucketScale(uint64(block.chunks[lastIndex].End-start), bucketCount)
	for index := range block.chunks {
		chunk := &block.chunks[index]
		chunk.relocateReplicas()
		block.endBuckets[index] = uint8(block.scale.getNearestBoundary(start, chunk.End))
	}
	for index := lastIndex; index < maxBlockLength; index++ {
		block.endBuckets[index] = bucketCount
	}
	return block
}

// estimateIndex returns the number of endBuckets at or below the key's bucket. It
// compares eight bytes at a time, without a branch.
func (b *chunkBlock) estimateIndex(start, key int64) int {
	const lowBits = 0x0101010101010101
	minuends := (bucketCount + min(b.scale.getBucket(start, key), bucketCount-1)) * lowBits
	compareBytes := func(offset int) uint64 {
		return (minuends - binary.LittleEndian.Uint64(b.endBuckets[offset:])) >> 7 & lowBits
	}
	return int((compareBytes(0) + compareBytes(8) + compareBytes(16) + compareBytes(24)) * lowBits >> 56)
}

// findIndex returns the index of the first chunk that ends above key, or else the
// number of chunks, and whether that chunk contains key. start is the Start of the
// first chunk; reading it from there would be a second cache miss.
func (b *chunkBlock) findIndex(start, key int64) (index int, contains bool) {
	chunks := b.chunks
	for index = b.estimateIndex(start, key); index > 0 && key < chunks[index].Start; {
		index--
	}
	for index < len(chunks) && chunks[index].End <= key {
		index++
	}
	return index, index < len(chunks) && chunks[index].Start <= key
}
