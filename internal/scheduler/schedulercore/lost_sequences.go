package schedulercore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps the sequences of a history whose loss was accepted from passing for those of a longer archive.

const (
	// lossTagShift divides the archived sequence of a heartbeat, which every release only stores and returns.
	// The bits above it identify the last accepted loss.
	lossTagShift = 40
	// lossTagModulus is the highest prime that fits in those bits.
	lossTagModulus = 1<<(64-lossTagShift) - 3
	// lossTagVersion is the first command version of which every leader decodes a tag.
	lossTagVersion = 5
)

// getLastLossNumber returns the first number after the last accepted loss, or zero.
func (c *Core) getLastLossNumber() uint64 {
	losses := c.state.Catalog().LostHistories()
	if len(losses) == 0 {
		return 0
	}
	return losses[len(losses)-1].GetNextNumber()
}

// computeLossTag returns zero only if no loss was accepted.
func (c *Core) computeLossTag() uint64 {
	if number := c.getLastLossNumber(); number != 0 {
		return computeTag(number)
	}
	return 0
}

func computeTag(lossNumber uint64) uint64 { return lossNumber%lossTagModulus + 1 }

// findReplacedLossNumber returns the number of lossTag if the last loss had it before catalog.ExtendLostHistory, and otherwise zero.
// Only an unfinished recovery is extended, so a node with that tag has seen an end of the recovery that the archive lacks.
func (c *Core) findReplacedLossNumber(lossTag uint64) uint64 {
	losses := c.state.Catalog().LostHistories()
	if lossTag == 0 || len(losses) == 0 || lossTag == c.computeLossTag() {
		return 0
	}
	starts, last := c.state.Catalog().ListEpochStarts(), c.getLastLossNumber()
	if isExtended := slices.Contains(starts, last+1); !isExtended {
		return 0
	}
	var previous uint64
	if len(losses) > 1 {
		previous = losses[len(losses)-2].GetNextNumber()
	}
	for _, start := range starts {
		// The number of a loss is the first of its epoch, and after an extension the one before a later epoch's first.
		for _, number := range []uint64{start, start - 1} {
			if previous+1 < start && number < last && computeTag(number) == lossTag {
				return number
			}
		}
	}
	return 0
}

// isTagOutdated reports whether this history has announced lossTag only before its last accepted loss.
// It is false for an unknown tag, which can be that of a later loss that the archive lacks.
func (c *Core) isTagOutdated(lossTag uint64) bool {
	if lossTag == c.computeLossTag() {
		return false
	}
	current := c.state.Catalog()
	if lossTag == 0 {
		// After a loss below lossTagVersion, which records no epoch start, sequences have had no tag.
		starts := current.ListEpochStarts()
		return len(starts) > 0 && starts[0] <= c.getLastLossNumber()+1
	}
	return slices.ContainsFunc(current.LostHistories(), func(loss *pb.LostHistory) bool { return computeTag(loss.GetNextNumber()) == lossTag })
}

// tagSequence returns pb.Heartbeat.ArchivedSequence.
func (c *Core) tagSequence(sequence uint64) uint64 {
	if sequence == 0 || c.state.CommandVersion() < lossTagVersion {
		return sequence
	}
	return c.computeLossTag()<<lossTagShift | sequence
}

// decodeSequence reverses tagSequence.
func decodeSequence(tagged uint64) (sequence, lossTag uint64) {
	return tagged & (1<<lossTagShift - 1), tagged >> lossTagShift
}

func decodeWorkerSequence(report *pb.WorkerReport) (sequence, lossTag uint64) {
	return decodeSequence(max(report.GetArchivedSequence(), report.GetStoredArchivedSequence()))
}

// discountLostSequence returns 1, which no archive lacks, for a sequence with an outdated lossTag. Its node still counts as a witness.
func (c *Core) discountLostSequence(sequence, lossTag uint64) uint64 {
	if c.isTagOutdated(lossTag) {
		return min(sequence, 1)
	}
	return sequence
}

// precedesAcceptedLoss reports whether number is from an epoch before the last fill or accepted rollback.
func (c *Core) precedesAcceptedLoss(number uint64) bool {
	return nodeprotocol.GetEpoch(number) < nodeprotocol.GetEpoch(c.getLastLossNumber())
}

// clearLostSequences applies only during a recovery, which announces no sequence, so the report's are as old as the Hello.
func (c *Core) clearLostSequences(report *pb.WorkerReport, stream *workerStream) {
	if !c.state.IsRestoring() {
		return
	}
	// A worker stores a new epoch before it gets that epoch's first sequence.
	proof := stream.evidence.proof
	sequence, lossTag := decodeWorkerSequence(report)
	isProofLost := proof != nil && c.precedesAcceptedLoss(proof.GetEpochStart()) && proof.GetSequence() == sequence
	if (isProofLost || c.precedesAcceptedLoss(stream.helloNumber)) && c.findReplacedLossNumber(lossTag) == 0 {
		report.ArchivedSequence, report.StoredArchivedSequence = 0, 0
	}
}
