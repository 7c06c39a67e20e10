package fleet

import (
	"maps"
	"math/bits"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

const (
	// minPopularReads is the number of reported reads in one window that justifies a move.
	minPopularReads = 16
	// A popular chunk is read 2^popularityMargin times as often as the median one, so
	// that the noise of a uniform load moves nothing.
	popularityMargin = 2
)

// ChunkKey identifies a chunk across its corrections.
type ChunkKey struct {
	dataset placement.Dataset
	start   int64
}

// GetChunkKey returns the same key for all corrections of a chunk.
func GetChunkKey(version placement.Version) ChunkKey {
	return ChunkKey{version.Dataset(), version.Start()}
}

// siteReads holds what the gateways of one site read.
type siteReads struct {
	// Counts holds the reads of the window that began at StartedAt. Only a site too small for every chunk counts.
	Counts    map[ChunkKey]uint32
	StartedAt time.Duration
	// Histogram counts the entries of counts by their bit length.
	Histogram [33]int
	// A chunk is popular from Threshold reads in Counts, until a window ends with under three eighths of that.
	// Threshold doubles in steps, so without that margin a chunk near it would move in every window.
	Threshold uint32
	popular   map[ChunkKey]bool
	// HotQuotas holds the chunks whose reads take much of a replica here.
	HotQuotas map[ChunkKey]HotQuota
}

// HotQuota is the number of replicas that a site's reads of one chunk need.
type HotQuota struct {
	Count int
	// NeededAt is when the load last justified count.
	NeededAt time.Duration
}

// GetQuota returns the number of replicas of the version that the site should have.
func (f *Fleet) GetQuota(current *Site, version placement.Version) int {
	if quota, isHot := current.Reads.HotQuotas[GetChunkKey(version)]; isHot {
		return quota.Count
	}
	if f.GetCoverage(current, version.Floor()) == 1 || current.Reads.popular[GetChunkKey(version)] {
		return 1
	}
	return 0
}

// StartWindow ends the current window, if there is one.
func (s *siteReads) StartWindow(now time.Duration) {
	if s.popular == nil {
		s.popular = map[ChunkKey]bool{}
	}
	maps.DeleteFunc(s.popular, func(key ChunkKey, _ bool) bool { return s.Counts[key] < s.Threshold/8*3 })
	s.Counts, s.Histogram, s.StartedAt = map[ChunkKey]uint32{}, [33]int{}, now
}

// AddReads reports whether the chunk's count has reached a power of two at which it is popular.
func (s *siteReads) AddReads(key ChunkKey, readCount uint32) bool {
	const maxCount = 1 << 30
	before := s.Counts[key]
	after := min(before+min(readCount, maxCount), maxCount)
	s.Counts[key] = after
	s.Histogram[bits.Len32(before)]--
	s.Histogram[bits.Len32(after)]++
	if after >= s.Threshold {
		s.popular[key] = true
	}
	return after >= s.Threshold && bits.Len32(after) > bits.Len32(before)
}

// findBitLength returns the lowest bit length that at most limit counts exceed.
func (s *siteReads) findBitLength(limit float64) int {
	count := 0
	for length := len(s.Histogram) - 1; length > 0; length-- {
		count += s.Histogram[length]
		if float64(count) > limit {
			return length
		}
	}
	return 0
}

// UpdateThreshold leaves popular chunks at most a third of a site that holds coverage of chunkCount chunks.
func (s *siteReads) UpdateThreshold(chunkCount, coverage float64) {
	length := max(s.findBitLength(chunkCount*coverage/3), s.findBitLength(chunkCount/2)+popularityMargin-1)
	s.Threshold = max(uint32(1)<<min(length, 31), minPopularReads)
}
