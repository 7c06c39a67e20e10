package snapshot

import (
	"math"
	"math/bits"
)

// bucketScale / 2^64 is the number of buckets for each key.
type bucketScale uint64

func newBucketScale(keyCount, bucketCount uint64) bucketScale {
	return bucketScale(math.MaxUint64 / max(keyCount, bucketCount) * bucketCount)
}

// getBucket never decreases as key increases. It is below bucketCount if key is below start + keyCount.
func (s bucketScale) getBucket(start, key int64) uint64 {
	bucket, _ := bits.Mul64(uint64(max(key, start)-start), uint64(s))
	return bucket
}

// getNearestBoundary returns the first bucket with most of its keys at or above end, which must exceed start.
func (s bucketScale) getNearestBoundary(start, end int64) uint64 {
	bucket, fraction := bits.Mul64(uint64(end-start), uint64(s))
	if s.getBucket(start, end-1) < bucket {
		// end is the first key of its bucket.
		return bucket
	}
	return bucket + fraction>>63
}
