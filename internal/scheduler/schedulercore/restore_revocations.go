package schedulercore

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file recovers the revocations that followed the backup, which workers and gateways
// remember. A revocation is permanent, so a name needs the majority of the witnesses.

// maxEmptyClusterDelay keeps the first revocation of a new cluster within a client's timeout.
const maxEmptyClusterDelay = 10 * time.Second

// unknownName stands for RevokedNames.incomplete in a vote. It is no valid node name.
const unknownName = ""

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
	trimmed := &pb.RevokedNames{Incomplete: reported.GetIncomplete()}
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
	names := reported.GetNames()
	if reported.GetIncomplete() {
		names = append(names, unknownName)
	}
	l.restore.revocations[nodeName] = revocationVote{source, names}
}

// recoverRevocations reports whether the vote may miss a revocation, and whether it has proposed
// one. Until hasInventories, an operator that has not voted counts against every name.
func (l *leader) recoverRevocations(hasInventories bool) (isInconclusive, hasProposed bool) {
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
	voterCount, undisputed := len(witnesses), map[witness]bool{}
	for nodeName, vote := range l.restore.revocations {
		if !l.state.IsRevoked(nodeName) && witnessesByName[nodeName] == nil {
			undisputed[vote.witness] = true
		}
	}
	for worker := range l.state.Workers() {
		if !hasInventories && worker.Liveness != placement.Dead {
			witnesses[witness{operator: worker.Operator}] = true
		}
	}
	minCount, isUndecided := l.getMinWitnessCount(), 2*voterCount <= len(witnesses)
	if !hasInventories {
		// The backup may predate most operators.
		minCount = minWitnessCount
	}
	for _, name := range slices.Sorted(maps.Keys(witnessesByName)) {
		if l.state.IsRevoked(name) {
			continue
		}
		isUndecided = isUndecided || name != unknownName
		count, witnessCount := len(witnessesByName[name]), len(witnesses)
		if own, hasVoted := l.restore.revocations[name]; hasVoted && !witnessesByName[name][own.witness] {
			// A node is not told of its own revocation.
			witnessCount--
		}
		if name != unknownName && count >= minCount && 2*count > witnessCount {
			l.core.output.Propose(&pb.Command{Command: &pb.Command_RevokeNode{RevokeNode: &pb.RevokeNode{Name: name}}})
			hasProposed = true
		}
		// A node that is itself reported as revoked cannot disprove a revocation.
		opposingCount := len(undisputed)
		for source := range witnessesByName[name] {
			if undisputed[source] {
				opposingCount--
			}
			// The other witnesses may have missed the revocation. One operator alone may be lying.
			isInconclusive = isInconclusive || source.gateway != "" || count >= minCount
		}
		isInconclusive = isInconclusive || count >= opposingCount
	}
	l.restore.areRevocationsRecovered = !hasProposed && (hasInventories || !isUndecided)
	l.restore.isVoteInconclusive = isInconclusive || voterCount < l.getMinWitnessCount()
	return l.restore.isVoteInconclusive, hasProposed
}

// MustDelayCall reports whether running nodes may yet show that an administrator was revoked. Of an
// empty cluster's calls, only a revocation outlasts a restore. The timeouts let an operator act without a fleet.
func (c *Core) MustDelayCall(isRevocation bool, now time.Duration) bool {
	if !c.LacksRevocations(isRevocation, false) || c.state.AreRevocationsUnknown() {
		return false
	}
	l := c.leader
	if c.state.IsRestoring() {
		return l.hasWorkers() && !l.restore.areRevocationsRecovered && now < l.startedAt+2*l.settings.SilenceTimeout()
	}
	return now < l.startedAt+min(l.settings.SilenceTimeout(), maxEmptyClusterDelay) && c.getAwaitedClusterID(now) == ""
}

// AddDelayedSettingsCalls counts the calls of UpdateSettings that MustDelayCall has delayed, until they return.
// A restore ends only after them: a `resume deletions` that committed after its end would admit publishers.
func (c *Core) AddDelayedSettingsCalls(delta int) { c.delayedSettingsCallCount += delta }

// LacksRevocations reports whether no majority of nodes has shown who was revoked. Of an
// empty cluster's calls, that matters only for a revocation and for the restore itself.
func (c *Core) LacksRevocations(isRevocation, isRestore bool) bool {
	l := c.leader
	switch {
	case l == nil:
		return false
	case c.state.AreRevocationsUnknown():
		return true
	case c.state.IsRestoring():
		return !l.restore.areRevocationsRecovered || l.restore.isVoteInconclusive
	}
	return !c.hasPublished() && (isRestore || isRevocation && !l.hasWorkers())
}
