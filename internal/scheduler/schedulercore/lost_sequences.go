package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps the sequences of a history whose loss was accepted from passing for those of a longer archive.

const (
	// lossTagShift divides the archived sequence of a worker's heartbeat, which every release only stores and returns.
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
		return number%lossTagModulus + 1
	}
	return 0
}

// tagSequence returns pb.Heartbeat.ArchivedSequence for a worker.
func (c *Core) tagSequence(sequence uint64) uint64 {
	if sequence == 0 || c.state.CommandVersion() < lossTagVersion {
		return sequence
	}
	return c.computeLossTag()<<lossTagShift | sequence
}

// decodeWorkerSequence reverses tagSequence.
func decodeWorkerSequence(report *pb.WorkerReport) (sequence, lossTag uint64) {
	tagged := max(report.GetArchivedSequence(), report.GetStoredArchivedSequence())
	return tagged & (1<<lossTagShift - 1), tagged >> lossTagShift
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
	sequence, _ := decodeWorkerSequence(report)
	isProofLost := proof != nil && c.precedesAcceptedLoss(proof.GetEpochStart()) && proof.GetSequence() == sequence
	if isProofLost || c.precedesAcceptedLoss(stream.helloNumber) {
		report.ArchivedSequence, report.StoredArchivedSequence = 0, 0
	}
}
