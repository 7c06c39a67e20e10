package snapshot

import (
	"math/bits"
	"slices"
	"unsafe"
)

const (
	maxBlockLength = 32
	bucketCount    = 128
)

// chunkBlock is an immutable array of chunks in key order, with a bitmap of their
// approximate bounds. It takes 32 bytes in the tree above the blocks, which is small
// enough to stay in the L2 cache, and chunks and their replicas are stored by value.
// A lookup therefore usually reads one chunk, and waits for main memory once.
type chunkBlock struct {
	// first and the length replace a slice, whose header takes 24 bytes.
	first *Chunk
	// scaleAndLength is a bucketScale whose low byte is the number of chunks.
	scaleAndLength uint64
	// endBits has one bit for each chunk but the last: that of the bucket boundary
	// nearest to its End, or of the next free one, if there is any.
	endBits [bucketCount / 64]uint64
}

// newChunkBlock copies the concatenation of parts.
func newChunkBlock(parts ...[]Chunk) chunkBlock {
	chunks := slices.Concat(parts...)
	if len(chunks) == 0 {
		return chunkBlock{}
	}
	start, lastIndex := chunks[0].Start, len(chunks)-1
	scale := newBucketScale(uint64(chunks[lastIndex].End-start), bucketCount)
	block := chunkBlock{first: &chunks[0], scaleAndLength: uint64(scale)&^0xff | uint64(len(chunks))}
	bucket := uint64(0)
	for index := range chunks {
		chunks[index].relocateReplicas()
		if bucket = max(bucket, scale.getNearestBoundary(start, chunks[index].End)); index < lastIndex && bucket < bucketCount {
			block.endBits[bucket/64] |= 1 << (bucket % 64)
			bucket++
		}
	}
	return block
}

func (b *chunkBlock) getChunks() []Chunk { return unsafe.Slice(b.first, uint8(b.scaleAndLength)) }

// estimateIndex returns the number of endBits up to the key's bucket, without a branch.
func (b *chunkBlock) estimateIndex(start, key int64) int {
	bucket := min(bucketScale(b.scaleAndLength).getBucket(start, key), bucketCount-1)
	word := bucket / 64
	return bits.OnesCount64(b.endBits[0]&-word) + bits.OnesCount64(b.endBits[word%2]<<(63-bucket%64))
}

// findIndex returns the index of the first chunk that ends above key, or else the
// number of chunks, and whether that chunk contains key. start is the Start of the
// first chunk; reading it from there would be a second cache miss.
func (b *chunkBlock) findIndex(start, key int64) (index int, contains bool) {
	chunks := b.getChunks()
	for index = b.estimateIndex(start, key); index > 0 && key < chunks[index].Start; {
		index--
	}
	for index < len(chunks) && chunks[index].End <= key {
		index++
	}
	return index, index < len(chunks) && chunks[index].Start <= key
}
