package frozen

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	pb "github.com/fathom-archive/chunksched/internal/scheduler/migrate/frozen/frozenpb"
)

// minSizeRatio is the size of a replacement, over that of the keys that it replaces,
// below which it may be incomplete. It is a rule of command version 3.
const minSizeRatio = 0.5

// ErrShrink ends the message of each refusal of a Shrinkage.
var ErrShrink = errors.New("the input may be incomplete. Nothing was changed; if this is intended, set allow_shrink (--allow-shrink, or --force in an earlier release)")

// Shrinkage is a key range that a replacement would leave with much less data.
type Shrinkage struct {
	Start, End            int64
	FormerBytes, NewBytes float64
}

// HasOnlyEmptyChunks reports whether allow_empty permits s.
func (s Shrinkage) HasOnlyEmptyChunks() bool { return s.NewBytes == 0 }

// BuildError wraps ErrShrink.
func (s Shrinkage) BuildError() error {
	return fmt.Errorf("only %s would replace all %s of the keys %d:%d, so %w",
		FormatSize(int64(s.NewBytes)), FormatSize(int64(s.FormerBytes)), s.Start, s.End, ErrShrink)
}

// Replacement describes a submission. Each list is in key order.
type Replacement struct {
	additions []*pb.ChunkSpec
}

func newReplacement(additions []*pb.ChunkSpec) Replacement {
	return Replacement{sortByStart(additions)}
}

func (r Replacement) findSmallerAdditions(former []*pb.ChunkSpec) (found []Shrinkage) {
	// parts holds the additions that former chunks connect.
	var parts []Shrinkage
	for _, chunk := range former {
		for index, addition := range SelectOverlapping(r.additions, chunk.Start, chunk.End) {
			if len(parts) == 0 || addition.End > parts[len(parts)-1].End {
				if index == 0 {
					found, parts = append(found, findSmallerParts(parts)...), parts[:0]
				}
				parts = append(parts, Shrinkage{Start: addition.Start, End: addition.End, NewBytes: float64(addition.Size)})
			}
			part := &parts[len(parts)-1]
			if chunk.Sha256 != "" && strings.EqualFold(chunk.Sha256, addition.Sha256) {
				// The same bytes have the same size, whatever a pending import states.
				part.FormerBytes += float64(addition.Size)
			} else {
				part.FormerBytes += EstimateBytesInRange(chunk, &pb.KeyRange{Start: addition.Start, End: addition.End})
			}
		}
	}
	return append(found, findSmallerParts(parts)...)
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

// SelectOverlapping returns the part of sorted that overlaps [start, end).
func SelectOverlapping[T keyInterval](sorted []T, start, end int64) []T {
	sorted = sorted[sort.Search(len(sorted), func(index int) bool { return sorted[index].GetEnd() > start }):]
	return sorted[:sort.Search(len(sorted), func(index int) bool { return sorted[index].GetStart() >= end })]
}
