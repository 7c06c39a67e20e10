package gatewaycore

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxCountedVersions bounds the memory of a ReadCounter.
const maxCountedVersions = 1024

// Demand has the counts of a pb.VersionReads.
type Demand struct{ ReadCount, HitCount, ByteCount, RefusalCount uint64 }

// getWeight ranks versions. Hits weigh least, because only load calls for extra replicas.
func (d Demand) getWeight() uint64 {
	const hitsPerRead, bytesPerRead = 16, 64 << 10
	return hitsPerRead*(d.ReadCount+d.RefusalCount+d.ByteCount/bytesPerRead) + d.HitCount
}

// ReadCounter counts reads by version in bounded memory. When it is full it
// forgets the less read half, so a count is never too high, and is exact for a
// version that stays in the upper half. The zero value is ready for use.
type ReadCounter struct {
	counts map[uint64]Demand
	// tieSeed orders versions with equal counts. It changes with each report, so that
	// the sum of many reports favors no version.
	tieSeed uint64
}

type versionCount struct {
	version uint64
	weight  uint64
	tieRank uint32
}

// Add adds to the counts of the version.
func (r *ReadCounter) Add(version uint64, added Demand) {
	if r.counts == nil {
		r.counts = map[uint64]Demand{}
	}
	count, known := r.counts[version]
	if !known && len(r.counts) >= maxCountedVersions {
		for _, entry := range r.sortByCount()[maxCountedVersions/2:] {
			delete(r.counts, entry.version)
		}
	}
	r.counts[version] = Demand{
		count.ReadCount + added.ReadCount, count.HitCount + added.HitCount,
		count.ByteCount + added.ByteCount, count.RefusalCount + added.RefusalCount,
	}
}

// Drain passes every count to add, in no particular order, and resets the counter.
func (r *ReadCounter) Drain(add func(version uint64, demand Demand)) {
	for version, count := range r.counts {
		add(version, count)
	}
	clear(r.counts)
}

func (r *ReadCounter) sortByCount() []versionCount {
	entries := make([]versionCount, 0, len(r.counts))
	for version, count := range r.counts {
		tieRank := uint32(rand.NewPCG(r.tieSeed, version).Uint64())
		entries = append(entries, versionCount{version, count.getWeight(), tieRank})
	}
	slices.SortFunc(entries, func(a, b versionCount) int {
		return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.tieRank, b.tieRank), cmp.Compare(a.version, b.version))
	})
	return entries
}

func (r *ReadCounter) hasRefusals() bool {
	for _, count := range r.counts {
		if count.RefusalCount > 0 {
			return true
		}
	}
	return false
}

// findHottest returns the lowest of the most read versions, or zero.
func (r *ReadCounter) findHottest() uint64 {
	var hottest versionCount
	for version, count := range r.counts {
		if weight := count.getWeight(); weight > hottest.weight || weight == hottest.weight && version < hottest.version {
			hottest = versionCount{version: version, weight: weight}
		}
	}
	return hottest.version
}

// takeHottest returns the most read versions, and resets the counter.
func (r *ReadCounter) takeHottest(limit int, tieSeed uint64) []*pb.VersionReads {
	r.tieSeed = tieSeed
	if len(r.counts) == 0 {
		return nil
	}
	entries := r.sortByCount()
	defer clear(r.counts)
	limitCount := func(count uint64) uint32 { return uint32(min(count, math.MaxUint32)) }
	messages := make([]pb.VersionReads, min(limit, len(entries)))
	hottest := make([]*pb.VersionReads, len(messages))
	for index := range messages {
		message, demand := &messages[index], r.counts[entries[index].version]
		message.Version, message.ByteCount = entries[index].version, demand.ByteCount
		message.ReadCount, message.HitCount = limitCount(demand.ReadCount), limitCount(demand.HitCount)
		message.RefusalCount, hottest[index] = limitCount(demand.RefusalCount), message
	}
	return hottest
}
