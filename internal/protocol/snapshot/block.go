package snapshot

import (
	"math"
	"math/bits"
	"slices"
)

const (
	maxBlockLength = 32
	bucketCount    = 32
	// windowLength is the number of chunks that a search loads in parallel.
	windowLength = 2
)

// chunkBlock is an immutable array of chunks in key order, with a table that maps
// a key to within a few chunks. The table is in the tree above the blocks, which is
// small enough to stay in the cache, and chunks and their replicas are stored by
// value. A lookup therefore usually waits for main memory once.
type chunkBlock struct {
	chunks []Chunk
	// bucketScale / 2^64 is the number of buckets for each key.
	bucketScale uint64
	// firstIndexes has the index of the first chunk that ends in or after each bucket.
	firstIndexes [bucketCount]uint8
}

// newChunkBlock copies the concatenation of parts.
func newChunkBlock(parts ...[]Chunk) chunkBlock {
	block := chunkBlock{chunks: slices.Concat(parts...)}
	if len(block.chunks) == 0 {
		return block
	}
	start := block.chunks[0].Start
	keyCount := uint64(block.chunks[len(block.chunks)-1].End - start)
	block.bucketScale = math.MaxUint64 / max(keyCount, bucketCount) * bucketCount
	bucket := uint64(0)
	for index := range block.chunks {
		chunk := &block.chunks[index]
		chunk.relocateReplicas()
		for lastBucket := block.getBucket(start, chunk.End-1); bucket <= lastBucket; bucket++ {
			block.firstIndexes[bucket] = uint8(index)
		}
	}
	return block
}

// getBucket never decreases as key increases. start is the Start of the first chunk.
func (b *chunkBlock) getBucket(start, key int64) uint64 {
	bucket, _ := bits.Mul64(uint64(max(key, start)-start), b.bucketScale)
	return min(bucket, bucketCount-1)
}

// findIndex returns the index of the first chunk that ends above key, or else the
// number of chunks, and whether that chunk contains key. start is the Start of the
// first chunk; reading it from there would be a second cache miss.
func (b *chunkBlock) findIndex(start, key int64) (index int, contains bool) {
	for index = int(b.firstIndexes[b.getBucket(start, key)]); index < len(b.chunks); index += windowLength {
		// The count of bounds <= key is odd inside a chunk. Counting has no
		// unpredictable branch, and loads the window's cache lines in parallel.
		window, boundCount := b.chunks[index:min(index+windowLength, len(b.chunks))], 0
		for offset := range window {
			boundCount += countIf(window[offset].Start <= key) + countIf(window[offset].End <= key)
		}
		if boundCount < 2*len(window) {
			return index + boundCount>>1, boundCount&1 == 1
		}
	}
	return len(b.chunks), false
}
