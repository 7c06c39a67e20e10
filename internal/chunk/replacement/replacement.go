// Package replacement detects new chunks that may be incomplete, by comparing them with those that they replace.
package replacement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/fathom-archive/chunksched/internal/base/units"
	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// minSizeRatio is the size of a replacement, over that of the keys that it replaces,
// below which it may be incomplete.
const minSizeRatio = 0.5

// ErrShrink ends the message of each refusal of a Shrinkage.
var ErrShrink = errors.New("the input may be incomplete. Nothing was changed; if this is intended, set allow_shrink (--allow-shrink, or --force in an earlier release)")

// Shrinkage is a key range that a replacement would leave with much less data.
type Shrinkage struct {
	Start, End            int64
	FormerBytes, NewBytes float64
	IsUncovered           bool
}

// HasOnlyEmptyChunks reports whether allow_empty permits s.
func (s Shrinkage) HasOnlyEmptyChunks() bool { return !s.IsUncovered && s.NewBytes == 0 }

// BuildError wraps ErrShrink.
func (s Shrinkage) BuildError() error {
	if s.IsUncovered {
		return fmt.Errorf("the keys %d:%d would be removed, and no new chunk covers them, so %w", s.Start, s.End, ErrShrink)
	}
	return fmt.Errorf("only %s would replace all %s of the keys %d:%d, so %w",
		units.FormatSize(int64(s.NewBytes)), units.FormatSize(int64(s.FormerBytes)), s.Start, s.End, ErrShrink)
}

// Replacement describes a submission. Each list is in key order.
type Replacement struct {
	additions []*pb.ChunkSpec
	// covered has the keys of additions, and Affected also the replaced ranges.
	covered, Affected []*pb.KeyRange
}

// New takes its arguments in any order.
func New(additions []*pb.ChunkSpec, replaced []*pb.KeyRange) Replacement {
	covered := mergeRanges(additions)
	return Replacement{sortByStart(additions), covered, mergeRanges(slices.Concat(covered, replaced))}
}

// CompareWith takes disjoint chunks in key order. It leaves Parquet and ZIP chunks that keep their format to
// CompareTables, because a small file is mostly footer.
func (r Replacement) CompareWith(former []*pb.ChunkSpec) []Shrinkage {
	return append(r.findUncoveredKeys(former), r.findSmallerAdditions(former, false)...)
}

// CompareBytesWith is CompareWith for chunks whose rows are not compared. It ignores formats and uncovered keys.
func (r Replacement) CompareBytesWith(former []*pb.ChunkSpec) []Shrinkage {
	return r.findSmallerAdditions(former, true)
}

func (r Replacement) findUncoveredKeys(former []*pb.ChunkSpec) (found []Shrinkage) {
	for _, chunk := range former {
		for _, keys := range SelectOverlapping(r.Affected, chunk.Start, chunk.End) {
			start, end := max(chunk.Start, keys.Start), min(chunk.End, keys.End)
			for _, covered := range SelectOverlapping(r.covered, start, end) {
				if covered.Start > start {
					end = covered.Start
					break
				}
				start = covered.End
			}
			if start < end {
				found = append(found, Shrinkage{Start: start, End: end, IsUncovered: true})
			}
		}
	}
	return found
}

func (r Replacement) findSmallerAdditions(former []*pb.ChunkSpec, ignoresFormats bool) (found []Shrinkage) {
	// parts holds the additions that former chunks connect.
	var parts []Shrinkage
	comparesBytes := false
	compareParts := func() {
		if comparesBytes || ignoresFormats {
			found = append(found, findSmallerParts(parts)...)
		}
		parts, comparesBytes = parts[:0], false
	}
	for _, chunk := range former {
		for index, addition := range SelectOverlapping(r.additions, chunk.Start, chunk.End) {
			if len(parts) == 0 || addition.End > parts[len(parts)-1].End {
				if index == 0 {
					compareParts()
				}
				parts = append(parts, Shrinkage{Start: addition.Start, End: addition.End, NewBytes: float64(addition.Size)})
			}
			comparesBytes = comparesBytes || !format.HasSchema(chunk.Format) || cmp.Or(addition.Format, chunk.Format) != chunk.Format
			part := &parts[len(parts)-1]
			if chunk.Sha256 != "" && strings.EqualFold(chunk.Sha256, addition.Sha256) {
				// The same bytes have the same size, whatever a pending import states.
				part.FormerBytes += float64(addition.Size)
			} else {
				part.FormerBytes += EstimateBytesInRange(chunk, &pb.KeyRange{Start: addition.Start, End: addition.End})
			}
		}
	}
	compareParts()
	return found
}

// findSmallerParts checks the sum of a repartition, and then each part. Rows may be spread unevenly
// over the parts, so a part counts as having lost at most the bytes that the sum has lost.
func findSmallerParts(parts []Shrinkage) (found []Shrinkage) {
	var total Shrinkage
	for _, part := range parts {
		total = Shrinkage{Start: parts[0].Start, End: part.End, FormerBytes: total.FormerBytes + part.FormerBytes, NewBytes: total.NewBytes + part.NewBytes}
	}
	if total.isBelowMinSize() {
		return []Shrinkage{total}
	}
	for _, part := range parts {
		if part.FormerBytes = min(part.FormerBytes, part.NewBytes+math.Floor(total.FormerBytes-total.NewBytes)); part.isBelowMinSize() {
			found = append(found, part)
		}
	}
	return found
}

func (s Shrinkage) isBelowMinSize() bool { return s.NewBytes < minSizeRatio*s.FormerBytes }

// EstimateBytesInRange assumes that the bytes of chunk are spread evenly over its keys.
func EstimateBytesInRange(chunk *pb.ChunkSpec, keys *pb.KeyRange) float64 {
	// The difference of two keys may exceed an int64, but not a uint64.
	overlap := uint64(min(chunk.End, keys.End) - max(chunk.Start, keys.Start))
	return float64(chunk.Size) * float64(overlap) / float64(uint64(chunk.End-chunk.Start))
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

// SelectOverlapping returns the part of sorted that overlaps [start, end).
func SelectOverlapping[T keyInterval](sorted []T, start, end int64) []T {
	sorted = sorted[sort.Search(len(sorted), func(index int) bool { return sorted[index].GetEnd() > start }):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return sorted[index].GetStart() >= end })]
}
