package schedulercore

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file gives workers a proof of the archive's length and of the revocations. Volunteers are not
// trusted, but none can forge it, so one that returns it suffices to show what a scheduler has lost.

func hashRevocations(names []string) []byte {
	const digestLength = 16
	hash := sha256.New()
	for _, name := range names {
		fmt.Fprintf(hash, "%d:%s", len(name), name)
	}
	return hash.Sum(nil)[:digestLength]
}

func (c *Core) computeProofMAC(clusterID string, proof *pb.ArchiveProof) []byte {
	const macLength = 16
	hash := hmac.New(sha256.New, c.config.ProofKey)
	fmt.Fprintf(hash, "%q %d %d %d %x %d", clusterID, proof.GetEpochStart(), proof.GetSequence(), proof.GetNumber(), proof.GetRevocationsDigest(), proof.GetLossNumbers())
	return hash.Sum(nil)[:macLength]
}

func (c *Core) isAuthentic(clusterID string, proof *pb.ArchiveProof) bool {
	return proof != nil && hmac.Equal(proof.GetMac(), c.computeProofMAC(clusterID, proof))
}

// buildArchiveProof returns nil while no sequence is announced.
func (c *Core) buildArchiveProof(barrier *pb.Barrier) *pb.ArchiveProof {
	proof := &pb.ArchiveProof{EpochStart: c.state.Catalog().EpochStart(), Sequence: c.state.AnnouncedSequence()}
	if proof.Sequence == 0 {
		return nil
	}
	// Each new proof costs every worker a write.
	if barrier.GetPeriodic() && len(c.state.UnarchivedRecords()) > 0 {
		proof.Number = c.state.Number()
	}
	for _, loss := range c.state.Catalog().LostHistories() {
		proof.LossNumbers = append(proof.LossNumbers, loss.GetNextNumber())
	}
	proof.RevocationsDigest = hashRevocations(c.state.RevokedNodes())
	proof.Mac = c.computeProofMAC(c.state.ClusterID(), proof)
	return proof
}

// nodeEvidence is what a worker has proven. Its fields may be nil.
type nodeEvidence struct {
	proof        *pb.ArchiveProof
	revokedNames []string
}

// verifyEvidence omits whatever no scheduler of this cluster has issued.
func (c *Core) verifyEvidence(proof *pb.ArchiveProof, revokedNames []string) nodeEvidence {
	if !c.isAuthentic(c.state.ClusterID(), proof) {
		return nodeEvidence{}
	}
	// The copy has no unknown fields, which could have any size.
	evidence := nodeEvidence{proof: &pb.ArchiveProof{
		EpochStart: proof.EpochStart, Sequence: proof.Sequence, Number: proof.Number, RevocationsDigest: proof.RevocationsDigest, Mac: proof.Mac,
		LossNumbers: proof.LossNumbers,
	}}
	if bytes.Equal(proof.GetRevocationsDigest(), hashRevocations(revokedNames)) {
		evidence.revokedNames = revokedNames
	}
	return evidence
}

// lacksProvenHistory reports whether proof shows commits that the state lacks, and whose loss nobody has accepted.
func (c *Core) lacksProvenHistory(proof *pb.ArchiveProof) bool {
	current := c.state.Catalog()
	switch {
	// A history that continues the last loss is no part of it, whatever its clock was.
	case proof == nil, current.IsLossAcceptedFor(proof.GetEpochStart()) && !slices.Contains(proof.GetLossNumbers(), c.getLastLossNumber()):
		return false
	// No proof is issued before the end of a recovery is archived.
	case c.findProvenRollback(proof) != 0, current.IsRecoveringFromLoss():
		return true
	case c.state.IsRestoring():
		return proof.GetEpochStart() >= current.EpochStart() || proof.GetSequence() > current.RecoveredSequence()
	}
	isAhead := proof.GetSequence() > c.state.ArchivedSequence() || proof.GetNumber() > c.state.Number()
	return proof.GetEpochStart() > current.EpochStart() || proof.GetEpochStart() == current.EpochStart() && isAhead
}

// findProvenRollback is findRollback for a proof, which may be nil.
func (c *Core) findProvenRollback(proof *pb.ArchiveProof) uint64 {
	return c.findRollback(proof.GetEpochStart(), proof.GetSequence())
}

// attachEvidence sets the report's fields for the leader. Each batch has at most one list of revocations.
func (c *Core) attachEvidence(report *pb.WorkerReport, evidence *nodeEvidence) {
	if !slices.ContainsFunc(evidence.revokedNames, func(name string) bool { return !c.state.IsRevoked(name) }) {
		evidence.revokedNames = nil
	}
	report.ArchiveProof, report.RevokedNodes = nil, nil
	if len(evidence.revokedNames) > 0 && !c.forwarder.hasRevocations {
		report.ArchiveProof, report.RevokedNodes, c.forwarder.hasRevocations = evidence.proof, evidence.revokedNames, true
	} else if c.lacksProvenHistory(evidence.proof) {
		report.ArchiveProof = evidence.proof
	}
}

// observeEvidence repeats the revocations that the catalog has lost.
func (l *leader) observeEvidence(evidence nodeEvidence) {
	switch rolledBackNumber := l.core.findProvenRollback(evidence.proof); {
	case rolledBackNumber != 0:
		l.observeRollback(rolledBackNumber)
	case !l.core.lacksProvenHistory(evidence.proof):
	case l.state.IsRestoring():
		l.recovery.isRollbackProven = true
	default:
		l.witnesses.recordProof(evidence.proof)
	}
	for _, name := range evidence.revokedNames {
		if !l.state.IsRevoked(name) && !l.recovery.repeatedRevocations[name] {
			l.recovery.repeatedRevocations[name] = true
			l.core.output.Propose(placement.NewEffectCommand(catalog.NewRevokeEffect(name)))
		}
	}
}
