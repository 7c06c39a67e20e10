package client

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// replacement describes a submission. Each list is in key order.
type replacement struct {
	additions []*pb.ChunkSpec
	// covered has the keys of additions, and affected also those of ChangeOptions.Replace.
	covered, affected []*pb.KeyRange
}

func newReplacement(additions []*pb.ChunkSpec, replaced []*pb.KeyRange) replacement {
	covered := mergeRanges(additions)
	return replacement{sortByStart(additions), covered, mergeRanges(slices.Concat(covered, replaced))}
}

// compareWith takes disjoint chunks in key order.
func (r replacement) compareWith(former []*pb.ChunkSpec) []shrinkage {
	return append(r.findUncoveredKeys(former), r.findSmallerAdditions(former)...)
}

func (r replacement) findUncoveredKeys(former []*pb.ChunkSpec) (found []shrinkage) {
	for _, chunk := range former {
		for _, keys := range selectOverlapping(r.affected, chunk.Start, chunk.End) {
			start, end := max(chunk.Start, keys.Start), min(chunk.End, keys.End)
			for _, covered := range selectOverlapping(r.covered, start, end) {
				if covered.Start > start {
					end = covered.Start
					break
				}
				start = covered.End
			}
			if start < end {
				found = append(found, shrinkage{start: start, end: end, isUncovered: true})
			}
		}
	}
	return found
}

// findSmallerAdditions sums the parts of a split, because rows may be spread unevenly over them.
func (r replacement) findSmallerAdditions(former []*pb.ChunkSpec) (groups []shrinkage) {
	for _, chunk := range former {
		for index, addition := range selectOverlapping(r.additions, chunk.Start, chunk.End) {
			if len(groups) == 0 || index == 0 && addition.Start >= groups[len(groups)-1].end {
				groups = append(groups, shrinkage{start: addition.Start, end: addition.Start})
			}
			group := &groups[len(groups)-1]
			if chunk.Sha256 != "" && strings.EqualFold(chunk.Sha256, addition.Sha256) {
				// The same bytes have the same size, whatever a pending import states.
				group.formerBytes += float64(addition.Size)
			} else {
				group.formerBytes += estimateBytesInRange(chunk, &pb.KeyRange{Start: addition.Start, End: addition.End})
			}
			if addition.End > group.end {
				group.end, group.newBytes = addition.End, group.newBytes+float64(addition.Size)
			}
		}
	}
	return slices.DeleteFunc(groups, func(group shrinkage) bool { return group.newBytes >= minSizeRatio*group.formerBytes })
}

type keyInterval interface {
	GetStart() int64
	GetEnd() int64
}

func sortByStart[T keyInterval](intervals []T) []T {
	return slices.SortedFunc(slices.Values(intervals), func(a, b T) int { return cmp.Compare(a.GetStart(), b.GetStart()) })
}

func mergeRanges[T keyInterval](intervals []T) (merged []*pb.KeyRange) {
	for _, interval := range sortByStart(intervals) {
		if last := len(merged) - 1; last >= 0 && interval.GetStart() <= merged[last].End {
			merged[last].End = max(merged[last].End, interval.GetEnd())
		} else {
			merged = append(merged, &pb.KeyRange{Start: interval.GetStart(), End: interval.GetEnd()})
		}
	}
	return merged
}

// selectOverlapping returns the part of sorted that overlaps [start, end).
func selectOverlapping[T keyInterval](sorted []T, start, end int64) []T {
	sorted = sorted[sort.Search(len(sorted), func(index int) bool { return sorted[index].GetEnd() > start }):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return sorted[index].GetStart() >= end })]
}
