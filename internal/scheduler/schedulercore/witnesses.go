package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file notices that a rewound machine or an old disk has lost commits, so that their numbers are not issued
// again. The archive shows that for all but the last heartbeat interval, and the nodes do so without the archive.

// gatewayWitness stands for all gateways. It is no valid worker name.
const gatewayWitness = ""

type witnessTable struct {
	// reported holds the numbers above the leader's, by witness. A follower can apply a commit first, and the
	// leader can be deposed, so they become checked at the next barrier, and count once that has committed.
	reported, checked map[string]uint64
	// checkedBarrierCount is the number of barriers up to that one.
	checkedBarrierCount, committedBarrierCount uint64
	// reportedProof and checkedProof are the highest of the same two periods, or nil.
	reportedProof, checkedProof *pb.ArchiveProof
	// recordedNumber is the newest number that an awaited record of this term follows.
	recordedNumber uint64
	// rolledBackNumber is the lowest nonzero result of findRollback in this term, or zero.
	rolledBackNumber uint64
	// rollbackClaims is that of pb.LeaderTimers.
	rollbackClaims map[string]uint64
}

// recordIssuedNumbers follows commits without a record by an empty one, which a rewound leader then finds in the archive.
func (l *leader) recordIssuedNumbers() {
	isRecorded := l.state.Number() <= max(l.witnesses.recordedNumber, l.state.Catalog().LastNumber())
	if isRecorded || l.state.IsRestoring() || l.state.Catalog().ArchiveURL() == "" || slices.ContainsFunc(l.listUnarchivedRecords(), isAwaitedRecord) {
		return
	}
	l.witnesses.recordedNumber = l.state.Number()
	l.core.output.Propose(placement.NewEffectCommand(&pb.CatalogEffect{Effect: &pb.CatalogEffect_RecordOutcome{RecordOutcome: &pb.CallOutcome{}}}))
}

func (t *witnessTable) recordProof(proof *pb.ArchiveProof) {
	t.reportedProof = nodeprotocol.SelectHigherProof(t.reportedProof, proof)
}

func (t *witnessTable) isChecking() bool { return t.checked != nil || t.checkedProof != nil }

func (t *witnessTable) recordNumber(witness string, number uint64) {
	if t.reported == nil {
		t.reported = map[string]uint64{}
	}
	t.reported[witness] = max(t.reported[witness], number)
}

func (t *witnessTable) beginCheck(barrierCount uint64) {
	if !t.isChecking() {
		t.reported, t.checked, t.checkedBarrierCount = nil, t.reported, barrierCount
		t.reportedProof, t.checkedProof = nil, t.reportedProof
	}
}

// finishWitnessCheck follows the commit of a barrier.
func (l *leader) finishWitnessCheck(now time.Duration) {
	t := &l.witnesses
	if t.committedBarrierCount++; !t.isChecking() || t.committedBarrierCount < t.checkedBarrierCount {
		return
	}
	isAhead := func(witness string) bool { return t.checked[witness] > l.state.Number() }
	// A faulty gateway can use up only one epoch in each retention, and a minority of the workers none.
	hasGatewayWitness := isAhead(gatewayWitness) && !l.state.IsFormerHistoryRetained(l.core.getExpiredNumber(now))
	hasWorkerWitness := l.core.lacksProvenHistory(t.checkedProof) || 2*countNames(l.getRoster(), isAhead) > len(l.getRoster())
	if !l.fence.hasConflict && !l.isArchiveRolledBack() && (hasGatewayWitness || hasWorkerWitness) {
		l.reportLostCommits()
	}
	t.checked, t.checkedProof = nil, nil
}

func (l *leader) reportLostCommits() {
	if l.fence.hasConflict = true; l.core.config.OnLostCommits != nil {
		l.core.config.OnLostCommits()
	}
}
