package placement

import (
	"iter"
	"runtime"
	"slices"
)

// This file reads many scattered versions. Each costs four dependent cache misses, so a batch
// takes each step in a short loop of its own, whose loads the CPU overlaps (journal/inventories.md).

// prefetchLength keeps the rows of a batch within the CPU's cache and TLB.
const prefetchLength = 128

// LookUpVersions yields the index of each of ids, and its version or zero. The
// loop's body must not add or remove a version.
func (s *State) LookUpVersions(ids []uint64) iter.Seq2[int, Version] {
	return func(yield func(int, Version) bool) {
		var buffer [prefetchLength]Version
		for start := 0; start < len(ids); start += prefetchLength {
			batch := s.versions.AppendValues(buffer[:0], ids[start:min(start+prefetchLength, len(ids))])
			prefetchVersions(batch)
			for index, version := range batch {
				if !yield(start+index, version) {
					return
				}
			}
		}
	}
}

// iteratePrefetched is a faster slices.All.
func iteratePrefetched(versions []Version) iter.Seq2[int, Version] {
	return func(yield func(int, Version) bool) {
		index := 0
		for batch := range slices.Chunk(versions, prefetchLength) {
			prefetchVersions(batch)
			for _, version := range batch {
				if !yield(index, version) {
					return
				}
				index++
			}
		}
	}
}

// prefetchVersions uses ordinary loads, because Go has no prefetch instruction.
func prefetchVersions(versions []Version) {
	var sum uint64
	for _, version := range versions {
		if !version.IsZero() {
			sum += uint64(version.reference) + uint64(len(version.replicas))
		}
	}
	for _, version := range versions {
		if version.IsZero() {
			continue
		}
		if sum += version.LoadCacheLines(); len(version.replicas) > 0 {
			sum += uint64(version.replicas[0][0] + version.replicas[len(version.replicas)-1][0])
		}
	}
	runtime.KeepAlive(sum)
}
