package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps the sequences of a history whose loss was accepted from passing for those of a longer archive.

// precedesAcceptedLoss reports whether number is from an epoch before the last fill or accepted rollback.
func (c *Core) precedesAcceptedLoss(number uint64) bool {
	losses := c.state.Catalog().LostHistories()
	return len(losses) > 0 && nodeprotocol.GetEpoch(number) < nodeprotocol.GetEpoch(losses[len(losses)-1].GetNextNumber())
}

// clearLostSequences applies only during a recovery, which announces no sequence, so the report's are as old as the Hello.
func (c *Core) clearLostSequences(report *pb.WorkerReport, stream *workerStream) {
	if !c.state.IsRestoring() {
		return
	}
	// A worker stores a new epoch before it gets that epoch's first sequence.
	proof := stream.evidence.proof
	isProofLost := proof != nil && c.precedesAcceptedLoss(proof.GetEpochStart()) && proof.GetSequence() == max(report.GetArchivedSequence(), report.GetStoredArchivedSequence())
	if isProofLost || c.precedesAcceptedLoss(stream.helloNumber) {
		report.ArchivedSequence, report.StoredArchivedSequence = 0, 0
	}
}
