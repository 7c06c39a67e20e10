package catalog

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file says which earlier snapshots the catalog's versions describe. Equal generations have equal contents, so a
// recovery keeps them, although it does not know the steps that were issued.

// maxRoutedSeals bounds the ranges of ListSkippedNumbers, which every routing snapshot has.
const maxRoutedSeals = 64

// HistoryStart returns the lowest number whose versions are all retained. Without generations, no number identifies
// its contents across a recovery, and the result is math.MaxUint64.
func (c *Catalog) HistoryStart() uint64 {
	seals := c.lineage.Seals
	if len(seals) == 0 {
		return math.MaxUint64
	}
	start := max(c.lastExpiredNumber, generation.GetFirstNumber(seals[max(len(seals)-1-maxRoutedSeals, 0)].Generation))
	if count := len(c.lostHistories); count > 0 {
		start = max(start, c.lostHistories[count-1].GetNextNumber())
	}
	return start
}

// ListSkippedNumbers returns at least those above HistoryStart that only another history can have issued.
// Only a seal changes the result.
func (c *Catalog) ListSkippedNumbers() (ranges []*pb.NumberRange) {
	for index := max(len(c.lineage.Seals)-maxRoutedSeals, 1); index < len(c.lineage.Seals); index++ {
		if seal := c.lineage.Seals[index]; seal.PreviousGeneration+1 < seal.Generation {
			ranges = append(ranges, &pb.NumberRange{
				First: generation.GetFirstNumber(seal.PreviousGeneration + 1),
				Last:  generation.GetFirstNumber(seal.Generation) - 1,
			})
		}
	}
	return ranges
}
