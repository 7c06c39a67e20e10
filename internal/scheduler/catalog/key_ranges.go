package catalog

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type keyRange struct{ start, end int64 }

var allKeys = keyRange{math.MinInt64, math.MaxInt64}

func (k keyRange) getKeys() keyRange { return k }

func (k keyRange) toProto() *pb.KeyRange { return &pb.KeyRange{Start: k.start, End: k.end} }

func (k keyRange) String() string { return fmt.Sprintf("%d:%d", k.start, k.end) }

func (k keyRange) intersectWith(other keyRange) keyRange {
	return keyRange{max(k.start, other.start), min(k.end, other.end)}
}

// ValidateRange refuses an empty or inverted key range.
func ValidateRange(start, end int64) error {
	if start >= end {
		return Errorf(Invalid, "invalid range %d:%d: start must be below end", start, end)
	}
	return nil
}

// keySet holds ranges in key order that neither overlap nor touch. It is never modified.
type keySet []keyRange

// newKeySet returns the keys of ranges and of versions.
func newKeySet(ranges []*pb.KeyRange, versions ...[]Version) keySet {
	var keys []keyRange
	for _, message := range ranges {
		keys = append(keys, keyRange{message.GetStart(), message.GetEnd()})
	}
	for _, version := range slices.Concat(versions...) {
		if last := len(keys) - 1; last >= 0 && keys[last].end == version.start {
			keys[last].end = version.end
		} else {
			keys = append(keys, version.getKeys())
		}
	}
	return joinRanges(keys)
}

// joinRanges overwrites its argument.
func joinRanges(ranges []keyRange) keySet {
	return slices.Clone(mergeRanges(ranges, func(previous, next keyRange) bool { return next.start <= previous.end }))
}

// mergeOverlapping is joinRanges, except that it keeps touching ranges apart.
func mergeOverlapping(ranges []keyRange) []keyRange {
	return mergeRanges(ranges, func(previous, next keyRange) bool { return next.start < previous.end })
}

// mergeRanges sorts ranges in place, and joins each to its predecessor if isJoined says so.
func mergeRanges(ranges []keyRange, isJoined func(previous, next keyRange) bool) []keyRange {
	slices.SortFunc(ranges, func(a, b keyRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && isJoined(merged[last], next) {
			merged[last].end = max(merged[last].end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (k keySet) intersectWith(other keySet) (common keySet) {
	for _, keys := range k {
		for _, overlapping := range selectOverlapping(other, keys) {
			common = append(common, keys.intersectWith(overlapping))
		}
	}
	return common
}

func (k keySet) subtractSet(other keySet) keySet {
	var complement keySet
	start := allKeys.start
	for _, keys := range append(slices.Clip(other), keyRange{allKeys.end, allKeys.end}) {
		if start < keys.start {
			complement = append(complement, keyRange{start, keys.start})
		}
		start = keys.end
	}
	return k.intersectWith(complement)
}

func encodeRanges(ranges []keyRange) []*pb.KeyRange {
	var messages []*pb.KeyRange
	for _, keys := range ranges {
		messages = append(messages, keys.toProto())
	}
	return messages
}

type keyInterval interface{ getKeys() keyRange }

// selectOverlapping returns the part of sorted, which is disjoint and in key order, that overlaps keys.
func selectOverlapping[T keyInterval](sorted []T, keys keyRange) []T {
	sorted = sorted[sort.Search(len(sorted), func(index int) bool { return sorted[index].getKeys().end > keys.start }):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return sorted[index].getKeys().start >= keys.end })]
}

// iterateOverlapping yields the entries that overlap keys. index holds disjoint entries by their starts.
func iterateOverlapping[T keyInterval](index *btree.Map[int64, T], keys keyRange) iter.Seq[T] {
	return func(yield func(T) bool) {
		first := keys.start
		index.Descend(keys.start, func(start int64, entry T) bool {
			if entry.getKeys().end > keys.start {
				first = start
			}
			return false
		})
		index.Ascend(first, func(start int64, entry T) bool { return start < keys.end && yield(entry) })
	}
}
