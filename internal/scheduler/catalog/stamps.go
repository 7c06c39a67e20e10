package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
)

// This file stores the stamp of every key. A visible chunk holds that of its keys, and a
// deleted range that of empty ones. Any other key was never written.

// stamp is the snapshot that last decided a key. change is for after_changes and error messages, and zero if unknown.
type stamp struct{ number, change uint64 }

type stampedRange struct {
	keyRange
	stamp stamp
}

// iterateSegments splits keys at the bounds of the visible chunks. The version is zero for empty keys.
func (d Dataset) iterateSegments(keys keyRange) iter.Seq2[keyRange, Version] {
	return func(yield func(keyRange, Version) bool) {
		start := keys.start
		for version := range d.iterateVisible(keys) {
			if start < version.start && !yield(keyRange{start, version.start}, Version{}) || !yield(keys.intersectWith(version.getKeys()), version) {
				return
			}
			start = version.end
		}
		if start < keys.end {
			yield(keyRange{start, keys.end}, Version{})
		}
	}
}

// listStampsAbove returns the parts of keys whose stamps exceed number, in key order, and how many stamps it visited.
func (d Dataset) listStampsAbove(keys keySet, number uint64) (newer []stampedRange, visitCount int) {
	visitStamp := func(keys keyRange, value stamp) {
		if visitCount++; value.number > number {
			newer = append(newer, stampedRange{keys, value})
		}
	}
	for _, requested := range keys {
		for segment, version := range d.iterateSegments(requested) {
			if !version.IsZero() {
				visitStamp(segment, version.stamp)
				continue
			}
			for deleted := range iterateOverlapping(&d.deletedRanges, segment) {
				visitStamp(segment.intersectWith(deleted.keyRange), deleted.stamp)
			}
		}
	}
	return newer, visitCount
}

func (c Change) listStampedKeys() keySet { return c.requestedKeys.subtractSet(c.unstampedKeys) }

// stampKeys stamps the requested keys of change with number. writer may alter them again, if not empty.
func (c *Catalog) stampKeys(change Change, number uint64, writer string) {
	dataset, value := change.dataset, stamp{number, change.id}
	for _, keys := range change.listStampedKeys() {
		dataset.clearDeletedRanges(keys)
		dataset.setStampWriter(keys, writer)
		for segment, version := range dataset.iterateSegments(keys) {
			if version.IsZero() {
				dataset.setDeletedRange(stampedRange{segment, value})
			} else {
				c.preserveVersion(version)
				c.digest -= version.computeDigest()
				version.stamp = value
				c.digest += version.computeDigest()
			}
		}
	}
	if dataset.deletedRanges.Len() > c.limits.deletedRanges {
		// Merging a quarter at once amortizes the sort.
		dataset.mergeDeletedRanges(c.limits.deletedRanges*3/4, c.CommandVersion())
	}
	c.updateDatasetDigest(dataset)
}

// setDeletedRange replaces the range with the same start, if any.
func (d Dataset) setDeletedRange(deleted stampedRange) {
	if former, isReplaced := d.deletedRanges.Set(deleted.start, deleted); isReplaced {
		d.deletedRangeDigest -= former.computeDigest()
	}
	d.deletedRangeDigest += deleted.computeDigest()
}

func (d Dataset) removeDeletedRange(deleted stampedRange) {
	d.deletedRanges.Delete(deleted.start)
	d.deletedRangeDigest -= deleted.computeDigest()
}

func (d Dataset) clearDeletedRanges(keys keyRange) {
	for _, deleted := range slices.Collect(iterateOverlapping(&d.deletedRanges, keys)) {
		d.removeDeletedRange(deleted)
		for _, remainder := range []keyRange{{deleted.start, keys.start}, {keys.end, deleted.end}} {
			if remainder.start < remainder.end {
				d.setDeletedRange(stampedRange{remainder, deleted.stamp})
			}
		}
	}
}

// mergeCost orders the merges of neighboring deleted ranges by the refusals that they can cause.
type mergeCost struct {
	class int
	value uint64
	// index is that of the second range.
	index int
}

// getMergeCost prefers touching ranges, and then the oldest ones below the end of the written keys. Appends
// need the keys above that end, so ranges there merge last: the closest first, and the lowest gap after all others.
// From command version 5, so does every range with such keys, because a merge drops the ID that after_changes names.
func (d Dataset) getMergeCost(ranges []stampedRange, index int, commandVersion uint32) mergeCost {
	previous, next := ranges[index-1], ranges[index]
	age := max(previous.stamp.number, next.stamp.number)
	hasAppendKeys := commandVersion >= 5 && next.end > d.writtenEnd
	switch {
	case previous.end == next.start && !hasAppendKeys:
		return mergeCost{0, age, index}
	case next.start <= d.writtenEnd && !hasAppendKeys:
		return mergeCost{1, age, index}
	case previous.start > d.writtenEnd:
		return mergeCost{2, uint64(next.start - previous.end), index}
	}
	return mergeCost{3, 0, index}
}

// mergeDeletedRanges only raises stamps, so it can cause a refusal and never a lost update.
func (d Dataset) mergeDeletedRanges(targetCount int, commandVersion uint32) {
	ranges := d.deletedRanges.Values()
	costs := make([]mergeCost, len(ranges)-1)
	for index := range costs {
		costs[index] = d.getMergeCost(ranges, index+1, commandVersion)
	}
	slices.SortFunc(costs, func(a, b mergeCost) int {
		return cmp.Or(a.class-b.class, cmp.Compare(a.value, b.value), a.index-b.index)
	})
	joinsPrevious := make([]bool, len(ranges))
	for _, cost := range costs[:len(ranges)-max(targetCount, 1)] {
		joinsPrevious[cost.index] = true
	}
	var merged stampedRange
	for index, next := range ranges {
		if !joinsPrevious[index] {
			merged = next
			continue
		}
		// No single change decided the merged keys.
		merged.end, merged.stamp = next.end, stamp{number: max(merged.stamp.number, next.stamp.number)}
		d.removeDeletedRange(next)
		d.setDeletedRange(merged)
	}
}

// truncatedHash is the start of a SHA-256. It is stored, so its inputs never change.
type truncatedHash [16]byte

func hashText(text []byte) truncatedHash {
	digest := sha256.Sum256(text)
	return truncatedHash(digest[:])
}

func compareHashes(a, b truncatedHash) int { return bytes.Compare(a[:], b[:]) }

// hasFrozenHash reports whether a release without stamps removed a chunk with the range and bytes of version.
func (c *Catalog) hasFrozenHash(version Version) bool {
	generation := version.dataset.frozenHashGeneration
	if generation == nil {
		return false
	}
	text := []byte("chunk")
	if *generation != 0 {
		text = fmt.Appendf(text, " after %d", *generation)
	}
	text = fmt.Appendf(text, "\x00%s\x00", version.dataset.name)
	text = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(text, uint64(version.start)), uint64(version.end))
	_, found := slices.BinarySearchFunc(c.frozenHashes, hashText(append(text, version.sha256[:]...)), compareHashes)
	return found
}
