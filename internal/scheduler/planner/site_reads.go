package planner

import (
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

// chunkKey identifies a chunk across its corrections.
type chunkKey struct {
	dataset placement.Dataset
	start   int64
}

func getChunkKey(version placement.Version) chunkKey {
	return chunkKey{version.Dataset(), version.Start()}
}

// siteReads holds what the gateways of one site read.
type siteReads struct {
	// counts holds the reads of the window that began at startedAt, and previousCounts
	// those of the one before. Only a site too small for every chunk counts.
	counts, previousCounts map[chunkKey]uint32
	startedAt              time.Duration
	// histogram counts the entries of counts by their bit length.
	histogram [33]int
	// A chunk is popular from threshold reads in counts, or previousThreshold in previousCounts.
	threshold, previousThreshold uint32
	// hotQuotas holds the chunks whose reads take much of a replica here.
	hotQuotas map[chunkKey]hotQuota
}

type hotQuota struct {
	count int
	// neededAt is when the load last justified count.
	neededAt time.Duration
}

// getQuota returns the number of replicas of the version that the site should have.
func (f *fleet) getQuota(current *site, version placement.Version) int {
	if quota, isHot := current.reads.hotQuotas[getChunkKey(version)]; isHot {
		return quota.count
	}
	if f.getCoverage(current, version.Floor()) == 1 || current.isPopular(version) {
		return 1
	}
	return 0
}

// isPopular needs fewer reads of a chunk that the site has, so that one near the
// threshold is not moved in and out.
func (s *site) isPopular(version placement.Version) bool {
	const heldWeight = 2
	key, weight := getChunkKey(version), uint32(1)
	isHeld := func(replica placement.Replica) bool {
		return replica.State() == placement.Listed && replica.Worker().Spec().GetSite() == s.name
	}
	if version.HasReplica(isHeld) {
		weight = heldWeight
	}
	return weight*s.reads.counts[key] >= max(s.reads.threshold, minPopularReads) ||
		weight*s.reads.previousCounts[key] >= max(s.reads.previousThreshold, minPopularReads)
}

// addReads reports whether the chunk's count has reached a power of two at which it is popular.
func (s *siteReads) addReads(key chunkKey, readCount uint32) bool {
	const maxCount = 1 << 30
	before := s.counts[key]
	after := min(before+min(readCount, maxCount), maxCount)
	s.counts[key] = after
	s.histogram[bits.Len32(before)]--
	s.histogram[bits.Len32(after)]++
	return after >= s.threshold && bits.Len32(after) > bits.Len32(before)
}

// findBitLength returns the lowest bit length that at most limit counts exceed.
func (s *siteReads) findBitLength(limit float64) int {
	count := 0
	for length := len(s.histogram) - 1; length > 0; length-- {
		count += s.histogram[length]
		if float64(count) > limit {
			return length
		}
	}
	return 0
}

// updateThreshold leaves popular chunks at most a third of a site that holds coverage of chunkCount chunks.
func (s *siteReads) updateThreshold(chunkCount, coverage float64) {
	length := max(s.findBitLength(chunkCount*coverage/3), s.findBitLength(chunkCount/2)+popularityMargin-1)
	s.threshold = max(uint32(1)<<min(length, 31), minPopularReads)
}
