package schedulercore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file lets votes outlast a gap in an outage of the archive, in which no leader has the proof to grant a new lease.
// Such a lease lasts as long as a gateway's. A publication waits until half of the committee has its record or no such lease.

func hasExtendedLease(witness *pb.WitnessReport) bool {
	return witness.GetExtendedLeaseNanoseconds() > 0
}

// extendLeases takes a periodic barrier that requests votes. One slow answer is no outage.
func (l *leader) extendLeases(barrier *pb.Barrier, now time.Duration) {
	isOutage := l.archive.failure != nil || l.archive.request != nil && now-l.archive.requestedAt > 2*l.settings.HeartbeatInterval
	if isOutage && !l.isFenced(now) {
		barrier.ExtendedLeaseNanoseconds, l.fence.extendedAt = int64(l.settings.GraceWindow), now
	}
}

// updateExtendedLeaseNames precedes the proposal of each periodic barrier, so its record precedes the leases, and whatever
// removes their holders from the roster. A leader that is rewound to before that record gets no vote under them.
func (l *leader) updateExtendedLeaseNames(barrier *pb.Barrier, now time.Duration) {
	recorded, names, isExtending := l.fence.extendedLeaseNames, l.getRoster(), barrier.GetExtendedLeaseNanoseconds() > 0
	hasQuorum := func(roster []string) bool {
		members := selectCommittee(roster)
		return 2*countNames(members, func(name string) bool { return l.lacksExtendedLease(name, now) }) < len(members)
	}
	switch {
	case len(recorded) == 0 && !isExtending:
		return
	case len(recorded) == 0:
	case l.state.IsRestoring() && !l.recovery.hasMajority, !l.state.IsRestoring() && !l.isRosterDurable() && hasQuorum(recorded):
		// A leader with the recorded roster may still be proven.
		return
	case !isExtending && l.archive.isConfirmed && l.archive.confirmedAt > l.fence.extendedAt && !hasQuorum(names):
		names = nil
	}
	if !slices.Equal(names, recorded) {
		l.fence.extendedLeaseNames = names
		l.core.output.Propose(placement.NewEffectCommand(catalog.NewExtendedLeaseNamesEffect(names)))
	}
}

// acceptsExtendedVotes is false from the record that half of the committee has no extended lease, until the next outage.
func (l *leader) acceptsExtendedVotes() bool {
	return len(l.state.Catalog().Roster().GetExtendedLeaseNames()) > 0
}

func (l *leader) lacksExtendedLease(name string, now time.Duration) bool {
	vote, hasReported := l.fence.votes[name]
	// An earlier report may precede a heartbeat in transit.
	isCurrent := vote.witness == nil || l.decodeChallenge(vote.witness.GetChallenge(), now) > l.fence.extendedAt
	return hasReported && isCurrent && !hasExtendedLease(vote.witness) || !l.state.MayHaveExtendedLease(name) || l.fence.lostWorkers[name]
}

// setExtendedLease leaves the lease as it is while the leader has yet to hear from the archive.
func setExtendedLease(heartbeat *pb.Heartbeat, barrier *pb.Barrier, witness *pb.WitnessReport) {
	if length := barrier.GetExtendedLeaseNanoseconds(); length > 0 && heartbeat.GetAcknowledgedSequence() != 0 || !barrier.GetRequestsVotes() && hasExtendedLease(witness) {
		heartbeat.ExtendedLeaseNanoseconds = &length
	}
}

// getExtendedQuorumSequence returns the highest sequence without which half of members cast no extended vote.
func (l *leader) getExtendedQuorumSequence(members []string, now time.Duration) uint64 {
	// A lease that follows a record comes with its position.
	expiredSequence := l.core.committee.extendedExpiryTimes.GetNumberAt(l.state.Elapsed())
	if len(members) == 0 || !l.acceptsExtendedVotes() || expiredSequence == l.state.Catalog().Sequence() {
		return l.state.Catalog().Sequence()
	}
	sequences := l.listConfirmedSequences(members, func(name string) bool { return l.lacksExtendedLease(name, now) })
	return max(sequences[len(sequences)/2], expiredSequence)
}

// explainExtendedLeases returns "" unless the archive answers, and publications wait for absent workers' extended leases.
func (l *leader) explainExtendedLeases(now time.Duration) string {
	sequence := l.getExtendedQuorumSequence(l.core.committee.members, now)
	if !l.isRosterDurable() {
		sequence = min(sequence, l.getExtendedQuorumSequence(l.core.committee.previousMembers, now))
	}
	if max(sequence, l.state.ArchivedSequence()) >= l.core.GetArchivedSequence() || now-l.fence.extendedAt < l.getFenceTimeout() {
		return ""
	}
	return "most workers have been silent since its outage, so changes wait for up to grace_window; if those are lost, run 'chunksched recover'"
}

// explainFormerLeases returns "" unless a recovery must wait for workers whose extended leases could prove a rewound leader.
func (l *leader) explainFormerLeases(now time.Duration) string {
	names := l.state.Catalog().Roster().GetExtendedLeaseNames()
	count := countNames(names, l.hasStoredEpoch)
	if 2*count >= len(names) || l.state.Catalog().IsEpochFromBackup() || now-l.startedAt >= l.state.Retention() {
		return ""
	}
	return fmt.Sprintf("half of the workers from the archive's last outage, and has %d of %d; their leases end within the retention, or if no scheduler was rewound, run 'chunksched recover'",
		count, len(names))
}
