package frozen

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

type keyRange struct{ start, end int64 }

// keySet holds ranges in key order that neither overlap nor touch. It is never modified.
type keySet []keyRange

// newKeySet returns the keys of ranges and of versions.
func newKeySet(ranges []*pb.KeyRange, versions ...[]*Version) keySet {
	var keys []keyRange
	for _, message := range ranges {
		keys = append(keys, keyRange{message.GetStart(), message.GetEnd()})
	}
	for _, version := range slices.Concat(versions...) {
		keys = append(keys, version.getKeys())
	}
	return joinRanges(keys)
}

// joinRanges overwrites its argument.
func joinRanges(ranges []keyRange) keySet {
	return slices.Clone(mergeRanges(ranges, func(previous, next keyRange) bool { return next.start <= previous.end }))
}

func (v *Version) getKeys() keyRange { return keyRange{v.Start, v.End} }

// isInsideAny requires ranges to be disjoint and in key order.
func (k keyRange) isInsideAny(ranges []keyRange) bool {
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].end >= k.end })
	return index < len(ranges) && ranges[index].start <= k.start
}

// overlapsAny requires ranges to be disjoint and in key order.
func (k keyRange) overlapsAny(ranges []keyRange) bool {
	index := sort.Search(len(ranges), func(i int) bool { return ranges[i].end > k.start })
	return index < len(ranges) && ranges[index].start < k.end
}

func (k keySet) containsAll(other keySet) bool {
	return !slices.ContainsFunc(other, func(keys keyRange) bool { return !keys.isInsideAny(k) })
}

// iterateIntersection searches the larger set for each range of the smaller.
func (k keySet) iterateIntersection(other keySet) iter.Seq[keyRange] {
	if len(k) > len(other) {
		return other.iterateIntersection(k)
	}
	return func(yield func(keyRange) bool) {
		for _, keys := range k {
			index := sort.Search(len(other), func(i int) bool { return other[i].end > keys.start })
			for ; index < len(other) && other[index].start < keys.end; index++ {
				if !yield(keyRange{max(keys.start, other[index].start), min(keys.end, other[index].end)}) {
					return
				}
			}
		}
	}
}

func (k keySet) getComplement() keySet {
	var complement keySet
	start := int64(math.MinInt64)
	for _, keys := range append(slices.Clip(k), keyRange{math.MaxInt64, math.MaxInt64}) {
		if start < keys.start {
			complement = append(complement, keyRange{start, keys.start})
		}
		start = keys.end
	}
	return complement
}

func (k keySet) overlapsSet(other keySet) bool {
	for range k.iterateIntersection(other) {
		return true
	}
	return false
}

func encodeRanges(ranges []keyRange) []*pb.KeyRange {
	var messages []*pb.KeyRange
	for _, keys := range ranges {
		messages = append(messages, &pb.KeyRange{Start: keys.start, End: keys.end})
	}
	return messages
}

// rangeIndex finds changes by key ranges, which may overlap. Its zero value is empty.
type rangeIndex struct{ entries *btree.BTreeG[rangeEntry] }

type rangeEntry struct {
	// lengthBits groups ranges of similar length, which bounds how far below a key a search begins.
	lengthBits int
	keys       keyRange
	changeID   uint64
}

func newRangeEntry(keys keyRange, changeID uint64) rangeEntry {
	return rangeEntry{bits.Len64(uint64(keys.end - keys.start)), keys, changeID}
}

func (r *rangeIndex) addRange(keys keyRange, changeID uint64) {
	if r.entries == nil {
		r.entries = btree.NewBTreeGOptions(func(a, b rangeEntry) bool {
			return cmp.Or(a.lengthBits-b.lengthBits, cmp.Compare(a.keys.start, b.keys.start), cmp.Compare(a.keys.end, b.keys.end), cmp.Compare(b.changeID, a.changeID)) < 0
		}, btree.Options{NoLocks: true})
	}
	r.entries.Set(newRangeEntry(keys, changeID))
}

// removeRange requires an earlier addRange.
func (r *rangeIndex) removeRange(keys keyRange, changeID uint64) {
	r.entries.Delete(newRangeEntry(keys, changeID))
}

// findChanges returns the changes above afterID that overlap keys, newest first.
func (r *rangeIndex) findChanges(keys keyRange, afterID uint64) []uint64 {
	changeIDs, _ := r.scanEntries(keys, afterID, math.MaxInt)
	slices.SortFunc(changeIDs, func(a, b uint64) int { return cmp.Compare(b, a) })
	return slices.Compact(changeIDs)
}

// scanEntries visits at most maxVisitCount entries, and returns the unsorted changes above afterID that overlap keys.
func (r *rangeIndex) scanEntries(keys keyRange, afterID uint64, maxVisitCount int) (changeIDs []uint64, visitCount int) {
	pivot, hasPivot := rangeEntry{}, r.entries != nil
	for hasPivot {
		hasPivot = false
		r.entries.Ascend(pivot, func(entry rangeEntry) bool {
			if visitCount == maxVisitCount {
				return false
			}
			visitCount++
			maxLength := uint64(1)<<entry.lengthBits - 1
			switch {
			case entry.keys.start < keys.start && uint64(keys.start-entry.keys.start) > maxLength:
				pivot = rangeEntry{entry.lengthBits, keyRange{keys.start - int64(maxLength), math.MinInt64}, 0}
			case entry.keys.start >= keys.end:
				pivot = rangeEntry{entry.lengthBits + 1, keyRange{math.MinInt64, math.MinInt64}, 0}
			case entry.keys.end <= keys.start || entry.changeID <= afterID:
				pivot = rangeEntry{entry.lengthBits, entry.keys, 0}
			default:
				changeIDs = append(changeIDs, entry.changeID)
				return true
			}
			hasPivot = true
			return false
		})
	}
	return changeIDs, visitCount
}
