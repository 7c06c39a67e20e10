package audit

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
)

// checkRetention requires each listed copy on disk, from its listing until one
// retention after the last time at which it was known to be listed.
func (c *checker) checkRetention(worker string, scans []*diskScan) {
	keptUntil, samples := map[uint64]time.Duration{}, c.Samples
	for _, scan := range scans {
		for ; len(samples) > 0 && samples[0].End < scan.Start; samples = samples[1:] {
			graceWindow, maxQuery := c.getLowerBounds(samples[0].End)
			for _, listed := range samples[0].Chunks {
				if slices.Contains(listed.Replicas, worker) && !c.damaged[listed.Version][worker] {
					keptUntil[listed.Version] = max(keptUntil[listed.Version], samples[0].Start+graceWindow+maxQuery)
				}
			}
		}
		for version, deadline := range keptUntil {
			_, isPresent := scan.Complete[version]
			c.checkRule("P1 files", isPresent || scan.End >= deadline, "%s lacks version %d at %s, before %s", worker, version, scan.End, deadline)
			if !isPresent || scan.End >= deadline {
				delete(keptUntil, version)
			}
		}
	}
}

func getFileSize(scan *diskScan, version uint64) int64 {
	return max(scan.Complete[version], scan.Partial[version])
}

func (c *checker) checkFiles(worker string, scans []*diskScan) {
	previous := &diskScan{}
	for _, scan := range scans {
		for version, digest := range scan.Digests {
			if added, isKnown := c.versions[version]; isKnown && !c.damaged[version][worker] {
				expected := xxhash.New()
				added.writeRows(expected, 0, datasetKeys)
				c.checkRule("P3 files", digest == expected.Sum64(), "%s has wrong bytes for version %d at %s", worker, version, scan.End)
			}
		}
		// A scan is not atomic, but the files of two scans all existed between them.
		var usedBytes int64
		for version := range scan.Complete {
			usedBytes += min(getFileSize(scan, version), getFileSize(previous, version))
		}
		for version := range scan.Partial {
			if _, isComplete := scan.Complete[version]; !isComplete {
				usedBytes += min(getFileSize(scan, version), getFileSize(previous, version))
			}
		}
		c.checkRule("P7 capacity", usedBytes <= c.CapacityBytes, "%s holds %d bytes at %s", worker, usedBytes, scan.Start)
		c.counts["peak disk percent"] = max(c.counts["peak disk percent"], int(100*usedBytes/c.CapacityBytes))
		previous = scan
	}
}

// checkBudget bounds the bytes of the downloads that started and ended between two scans.
// A partly covered cycle counts as a whole one.
func (c *checker) checkBudget(worker string, scans []*diskScan) {
	const maxWindowScans = 20
	linked := findLinkedVersions(scans)
	for index, first := range scans {
		for _, last := range scans[index+1 : min(len(scans), index+maxWindowScans)] {
			if last.Generation != first.Generation {
				break
			}
			var downloadedBytes int64
			for version, size := range last.Complete {
				if _, wasStarted := first.Partial[version]; !wasStarted && first.Complete[version] == 0 && !linked[last][version] {
					downloadedBytes += size
				}
			}
			limit := int64((last.End - first.Start + cycle).Truncate(cycle).Seconds() * budgetBytesPerSecond)
			c.checkRule("P5 budget", downloadedBytes <= limit, "%s stored %d bytes from %s to %s", worker, downloadedBytes, first.Start, last.End)
			c.counts["peak budget percent"] = max(c.counts["peak budget percent"], int(100*downloadedBytes/limit))
		}
	}
}

// findLinkedVersions returns, for each scan, the files whose bytes the worker held when they appeared.
// Of equal files that appear in one scan, one was downloaded.
func findLinkedVersions(scans []*diskScan) map[*diskScan]map[uint64]bool {
	linked, digests, previous := map[*diskScan]map[uint64]bool{}, map[uint64]uint64{}, &diskScan{}
	for _, scan := range scans {
		if scan.Generation != previous.Generation {
			previous = &diskScan{}
		}
		isLinked, isHeld := map[uint64]bool{}, map[uint64]bool{}
		for version := range previous.Complete {
			isLinked[version], isHeld[digests[version]] = linked[previous][version], true
		}
		// A file that was partial is the download.
		compareVersions := func(a, b uint64) int {
			return cmp.Or(cmp.Compare(previous.Partial[b], previous.Partial[a]), cmp.Compare(a, b))
		}
		for _, version := range slices.SortedFunc(maps.Keys(scan.Digests), compareVersions) {
			digest := scan.Digests[version]
			isLinked[version], isHeld[digest], digests[version] = isHeld[digest], true, digest
		}
		linked[scan], previous = isLinked, scan
	}
	return linked
}

func TestBaseOfALinkCountsAsADownload(t *testing.T) {
	scans := []*diskScan{
		{Complete: map[uint64]int64{1: 10}, Digests: map[uint64]uint64{1: 7}},
		{Complete: map[uint64]int64{1: 10, 2: 10}, Digests: map[uint64]uint64{2: 7}},
		{},
		{Complete: map[uint64]int64{1: 10, 2: 10}, Digests: map[uint64]uint64{1: 7, 2: 7}},
	}
	linked := findLinkedVersions(scans)
	for _, index := range []int{1, 3} {
		assert.Equal(t, map[uint64]bool{1: false, 2: true}, linked[scans[index]], "scan %d", index)
	}
}
