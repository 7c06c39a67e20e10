package schedulercore

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file lets workers return the revocations that a backup or an accepted loss has discarded.
// Volunteers are not trusted, so each list comes with a scheduler's authentication code.

func hashRevocations(names []string) []byte {
	const digestLength = 16
	hash := sha256.New()
	for _, name := range names {
		fmt.Fprintf(hash, "%d:%s", len(name), name)
	}
	return hash.Sum(nil)[:digestLength]
}

// computeProofMAC is that of v0.5.0, whose proofs stay authentic.
func (c *Core) computeProofMAC(clusterID string, proof *pb.ArchiveProof) []byte {
	const macLength = 16
	hash := hmac.New(sha256.New, c.config.ProofKey)
	fmt.Fprintf(hash, "%q %d %d %d %x %d", clusterID,
		proof.GetEpochStart(), proof.GetSequence(), proof.GetNumber(), proof.GetRevocationsDigest(),
		proof.GetLossNumbers())
	return hash.Sum(nil)[:macLength]
}

func (c *Core) isAuthentic(clusterID string, proof *pb.ArchiveProof) bool {
	return proof != nil && hmac.Equal(proof.GetMac(), c.computeProofMAC(clusterID, proof))
}

func (c *Core) buildRevocationProof() *pb.ArchiveProof {
	proof := &pb.ArchiveProof{RevocationsDigest: hashRevocations(c.state.RevokedNodes())}
	proof.Mac = c.computeProofMAC(c.state.ClusterID(), proof)
	return proof
}

// verifyRevocations returns the names of a worker's Hello, unless no scheduler of this cluster has issued that list.
func (c *Core) verifyRevocations(hello *pb.Hello) []string {
	proof, names := hello.GetArchiveProof(), hello.GetRevokedNodes()
	if !c.isAuthentic(c.state.ClusterID(), proof) ||
		!bytes.Equal(proof.GetRevocationsDigest(), hashRevocations(names)) {
		return nil
	}
	return names
}

// attachRevocations sets the report's field for the leader. Each batch has at most one list.
func (c *Core) attachRevocations(report *pb.WorkerReport, stream *workerStream) {
	if !slices.ContainsFunc(stream.revokedNames, func(name string) bool { return !c.state.IsRevoked(name) }) {
		stream.revokedNames = nil
	}
	if report.RevokedNodes = nil; len(stream.revokedNames) > 0 && !c.forwarder.hasRevocations {
		report.RevokedNodes, c.forwarder.hasRevocations = stream.revokedNames, true
	}
}

func (l *leader) repeatRevocations(names []string) {
	for _, name := range names {
		if !l.state.IsRevoked(name) && !l.recovery.repeatedRevocations[name] {
			l.recovery.repeatedRevocations[name] = true
			l.core.output.Propose(placement.NewEffectCommand(catalog.NewRevokeEffect(name)))
		}
	}
}

// awaitsRevocations reports whether running workers may still return the revocations that followed a backup.
func (l *leader) awaitsRevocations(now time.Duration) bool {
	return l.state.Catalog().IsRecoveringFromLoss() && len(l.workers.byName) == 0 &&
		now-l.startedAt < l.getFenceTimeout()
}
