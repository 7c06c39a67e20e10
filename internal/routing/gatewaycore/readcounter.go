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

// ReadCounter counts reads by version in bounded memory. When it is full it
// forgets the less read half, so a count is never too high, and is exact for a
// version that stays in the upper half. The zero value is ready for use.
type ReadCounter struct {
	counts map[uint64]uint32
	// tieSeed orders versions with equal counts. It changes with each report, so that
	// the sum of many reports favors no version.
	tieSeed uint64
}

type versionCount struct {
	version uint64
	count   uint32
	tieRank uint32
}

// Add counts readCount reads of the version.
func (r *ReadCounter) Add(version uint64, readCount uint32) {
	if r.counts == nil {
		r.counts = map[uint64]uint32{}
	}
	count, known := r.counts[version]
	if !known && len(r.counts) >= maxCountedVersions {
		for _, entry := range r.sortByCount()[maxCountedVersions/2:] {
			delete(r.counts, entry.version)
		}
	}
	r.counts[version] = count + min(readCount, math.MaxUint32-count)
}

// Drain passes every count to add, in no particular order, and resets the counter.
func (r *ReadCounter) Drain(add func(version uint64, readCount uint32)) {
	for version, count := range r.counts {
		add(version, count)
	}
	clear(r.counts)
}

func (r *ReadCounter) sortByCount() []versionCount {
	entries := make([]versionCount, 0, len(r.counts))
	for version, count := range r.counts {
		entries = append(entries, versionCount{version, count, uint32(rand.NewPCG(r.tieSeed, version).Uint64())})
	}
	slices.SortFunc(entries, func(a, b versionCount) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.tieRank, b.tieRank), cmp.Compare(a.version, b.version))
	})
	return entries
}

// findHottest returns the lowest of the most read versions, or zero.
func (r *ReadCounter) findHottest() uint64 {
	var hottest versionCount
	for version, count := range r.counts {
		if count > hottest.count || count == hottest.count && version < hottest.version {
			hottest = versionCount{version: version, count: count}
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
	clear(r.counts)
	messages := make([]pb.VersionReads, min(limit, len(entries)))
	hottest := make([]*pb.VersionReads, len(messages))
	for index := range messages {
		hottest[index] = &messages[index]
		hottest[index].Version, hottest[index].ReadCount = entries[index].version, entries[index].count
	}
	return hottest
}
