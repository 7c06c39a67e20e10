package core

import (
	"maps"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file recovers the revocations that followed the backup, which workers and gateways
// remember. A revocation is permanent, so a name needs the majority of the witnesses.

// witness is a gateway, or all workers of one operator.
type witness struct{ gateway, operator string }

// revocationVotes holds the names that each node reports and that the state lacks, by node name.
type revocationVotes map[string]revocationVote

type revocationVote struct {
	witness witness
	names   []string
}

// trimRevocations returns the part of a node's list that the leader needs.
func (c *Core) trimRevocations(reported *pb.RevokedNames) *pb.RevokedNames {
	if reported == nil || !c.state.IsRestoring() {
		return nil
	}
	trimmed := &pb.RevokedNames{}
	for _, name := range reported.GetNames() {
		if len(trimmed.Names) < nodeprotocol.MaxReportEntries && nodeprotocol.ValidateName("node", name) == nil && !c.state.IsRevoked(name) {
			trimmed.Names = append(trimmed.Names, name)
		}
	}
	return trimmed
}

func (l *leader) receiveRevocations(nodeName string, source witness, reported *pb.RevokedNames) {
	if reported == nil {
		return
	}
	if l.restore.revocations == nil {
		l.restore.revocations = revocationVotes{}
	}
	l.restore.revocations[nodeName] = revocationVote{source, reported.GetNames()}
}

// recoverRevocations reports whether it has proposed a revocation.
func (l *leader) recoverRevocations() (hasProposed bool) {
	witnesses, witnessesByName := map[witness]bool{}, map[string]map[witness]bool{}
	for nodeName, vote := range l.restore.revocations {
		if l.state.IsRevoked(nodeName) {
			continue
		}
		witnesses[vote.witness] = true
		for _, name := range vote.names {
			if witnessesByName[name] == nil {
				witnessesByName[name] = map[witness]bool{}
			}
			witnessesByName[name][vote.witness] = true
		}
	}
	minCount := l.getMinWitnessCount()
	for _, name := range slices.Sorted(maps.Keys(witnessesByName)) {
		count, witnessCount := len(witnessesByName[name]), len(witnesses)
		if own, hasVoted := l.restore.revocations[name]; hasVoted && !witnessesByName[name][own.witness] {
			// A node is not told of its own revocation.
			witnessCount--
		}
		if count >= minCount && 2*count > witnessCount && !l.state.IsRevoked(name) {
			l.core.output.Propose(&pb.Command{Command: &pb.Command_RevokeNode{RevokeNode: &pb.RevokeNode{Name: name}}})
			hasProposed = true
		}
	}
	return hasProposed
}
