package catalog

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file remembers where each recovery has ended an epoch, and which numbers it has skipped.
// Its changes have no record: they take a catalog that is not yet in use, and whose checkpoint a seal stores.

// RecordEpochEnd precedes the effect that begins the epoch of nextStart.
func (c *Catalog) RecordEpochEnd(nextStart uint64, acceptsLoss bool) {
	end := &pb.EpochEnd{EpochStart: c.epochStart, NextStart: nextStart, LastSequence: c.sequence, LastNumber: c.lastNumber}
	if c.epochEnds = append(slices.Clip(c.epochEnds), end); acceptsLoss {
		c.rolledBackNumber = 0
	}
}

// CountRecoveries returns the number of seals that have continued this history. Up to v0.4.0, it counts their epochs.
func (c *Catalog) CountRecoveries() uint32 {
	formerCount := c.getFormerEpoch()
	if len(c.epochEnds) > 0 {
		formerCount = min(formerCount, nodeprotocol.GetEpoch(c.epochEnds[0].GetLastNumber()))
	}
	return uint32(formerCount) + uint32(len(c.epochEnds))
}

// RecordBranch marks the last RecordEpochEnd as one after which other schedulers may continue the former epoch.
func (c *Catalog) RecordBranch() {
	c.updateLastEpochEnd(func(end *pb.EpochEnd) { end.StartsBranch = true })
}

// RecordArchivedNumber sets the number at which the last RecordEpochEnd has found the epoch. A seal that converts
// the catalog takes numbers first, which exceed those of any lost history of the earlier release.
func (c *Catalog) RecordArchivedNumber(number uint64) {
	c.updateLastEpochEnd(func(end *pb.EpochEnd) { end.LastNumber = number })
}

func (c *Catalog) updateLastEpochEnd(update func(*pb.EpochEnd)) {
	if last := len(c.epochEnds) - 1; last >= 0 {
		end := proto.CloneOf(c.epochEnds[last])
		update(end)
		c.epochEnds = append(slices.Clip(c.epochEnds[:last]), end)
	}
}

// BranchStart is the first number after the last accepted loss or RecordBranch, or zero without either.
// A clone that has the ID of its source has begun with one of them. No automatic recovery in place changes it.
func (c *Catalog) BranchStart() (start uint64) {
	for _, lost := range c.lostHistories {
		start = max(start, lost.GetNextNumber())
	}
	for _, end := range c.epochEnds {
		if end.GetStartsBranch() {
			start = max(start, end.GetNextStart())
		}
	}
	return start
}

// ListLostNumbers is the function of that name for this catalog, with the generations that seals have skipped.
func (c *Catalog) ListLostNumbers() []*pb.NumberRange {
	ranges := ListLostNumbers(c.lostHistories, c.epochEnds)
	// The numbers before the first seal are those of an earlier release.
	for _, seal := range c.lineage.Seals[min(1, len(c.lineage.Seals)):] {
		if first := generation.GetFirstNumber(seal.PreviousGeneration + 1); seal.PreviousGeneration+1 < seal.Generation {
			ranges = append(ranges, &pb.NumberRange{First: first, Last: generation.GetFirstNumber(seal.Generation) - 1})
		}
	}
	return ranges
}

// ListLostNumbers returns the numbers of the accepted losses, and those that a recovery has skipped, which only another history can have issued.
func ListLostNumbers(losses []*pb.LostHistory, ends []*pb.EpochEnd) (ranges []*pb.NumberRange) {
	for _, lost := range losses {
		ranges = append(ranges, &pb.NumberRange{First: lost.GetLastKnownNumber() + 1, Last: lost.GetNextNumber() - 1})
	}
	for _, end := range ends {
		// The number before an epoch's first is valid: gateways give it for a version that the recovery has replaced.
		if first := (nodeprotocol.GetEpoch(end.GetLastNumber()) + 1) << nodeprotocol.EpochShift; first+1 < end.GetNextStart() {
			ranges = append(ranges, &pb.NumberRange{First: first, Last: end.GetNextStart() - 2})
		}
	}
	return ranges
}

// IsNumberLost reports whether number is in ListLostNumbers, or follows the end at which a recovery has found its epoch.
// The second kind needs no accepted loss: no node may have revealed the rollback yet.
func IsNumberLost(losses []*pb.LostHistory, ends []*pb.EpochEnd, number uint64) bool {
	return ContainsNumber(ListLostNumbers(losses, ends), number) ||
		slices.ContainsFunc(ends, func(end *pb.EpochEnd) bool { return end.GetLastNumber() < number && number < end.GetNextStart() })
}

// ContainsNumber reports whether one of ranges includes number.
func ContainsNumber(ranges []*pb.NumberRange, number uint64) bool {
	return slices.ContainsFunc(ranges, func(numbers *pb.NumberRange) bool { return numbers.GetFirst() <= number && number <= numbers.GetLast() })
}
