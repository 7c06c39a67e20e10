package schedulercore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file replicates the catalog's position to the workers, so that they can stand in for the
// archive's head. A worker votes only while it has a witness lease, and only for a leader whose
// catalog contains its position. A record is published once a majority of the committee cannot
// vote for a leader without it, and half of the committee proves a leader current.

// maxCommitteeSize bounds the messages of one publication. If a random third of a
// large fleet fails, a majority of the committee remains with a probability of 99.7%.
const maxCommitteeSize = 63

// committeeState is kept by every scheduler.
type committeeState struct {
	// members and previousMembers are selected from the two lists of the roster with rosterSequence.
	members, previousMembers []string
	rosterSequence           uint64
	// leasesExpireAt is the latest end of a lease that a committed barrier has granted.
	leasesExpireAt time.Duration
	// memberLeases holds that time for each name of both lists.
	memberLeases map[string]time.Duration
	// expiryTimes maps each sequence to the time from which no lease is older than its record.
	expiryTimes timeline.Timeline
	// extendedExpiryTimes is the same for extended leases, in committed time.
	extendedExpiryTimes timeline.Timeline
	// digests caches those of unarchived records, by sequence.
	digests map[uint64]uint64
}

func hashBytes(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.LittleEndian.Uint64(sum[:])
}

// selectCommittee must not change between releases, because a leader relies on its predecessor's quorum.
func selectCommittee(roster []string) []string {
	if len(roster) <= maxCommitteeSize {
		return roster
	}
	hashes := make(map[string]uint64, len(roster))
	for _, name := range roster {
		hashes[name] = hashBytes([]byte(name))
	}
	limit := slices.Sorted(maps.Values(hashes))[maxCommitteeSize]
	return slices.Clone(slices.DeleteFunc(slices.Clone(roster), func(name string) bool { return hashes[name] >= limit }))
}

// updateCommittee follows each commit. It reports whether the roster has changed.
func (c *Core) updateCommittee(now time.Duration) bool {
	committee, roster := &c.committee, c.state.Catalog().Roster()
	// An empty state has the default settings, under which no lease was granted.
	if c.state.Number() > 0 {
		committee.leasesExpireAt = max(committee.leasesExpireAt, now+c.state.Settings().WitnessLease())
	}
	committee.expiryTimes.Record(c.state.Catalog().Sequence(), committee.leasesExpireAt)
	committee.expiryTimes.Trim(now)
	committee.extendedExpiryTimes.Record(c.state.Catalog().Sequence(), c.state.ExtendedLeaseEnd())
	committee.extendedExpiryTimes.Trim(c.state.Elapsed())
	if len(c.state.UnarchivedRecords()) == 0 || len(committee.digests) > maxCommitteeSize {
		clear(committee.digests)
	}
	if roster.GetSequence() == committee.rosterSequence {
		return false
	}
	committee.members, committee.previousMembers = selectCommittee(roster.GetNames()), selectCommittee(roster.GetPreviousNames())
	formerLeases := committee.memberLeases
	committee.rosterSequence, committee.memberLeases = roster.GetSequence(), map[string]time.Duration{}
	for _, name := range slices.Concat(committee.members, committee.previousMembers) {
		committee.memberLeases[name] = cmp.Or(formerLeases[name], committee.leasesExpireAt)
	}
	return true
}

// canGetLease depends only on committed state, so that every scheduler knows whose leases the others may renew.
func canGetLease(worker placement.Worker) bool {
	return !worker.IsZero() && worker.Liveness() == placement.Alive
}

// renewMemberLeases follows each periodic barrier.
func (c *Core) renewMemberLeases() {
	for name := range c.committee.memberLeases {
		if canGetLease(c.state.WorkerByName(name)) {
			c.committee.memberLeases[name] = c.committee.leasesExpireAt
		}
	}
}

// getRecordDigest returns zero for an archived record.
func (c *Core) getRecordDigest(sequence uint64) uint64 {
	if sequence <= c.state.ArchivedSequence() {
		return 0
	}
	if c.committee.digests[sequence] == 0 {
		// A committed record has been encoded before.
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(c.state.UnarchivedRecords()[sequence-c.state.ArchivedSequence()-1])
		c.committee.digests[sequence] = hashBytes(encoded) | 1
	}
	return c.committee.digests[sequence]
}

func (c *Core) getPosition() *pb.CatalogPosition {
	sequence := c.state.Catalog().Sequence()
	return &pb.CatalogPosition{Epoch: c.state.Catalog().Epoch(), Sequence: sequence, Digest: c.getRecordDigest(sequence)}
}

// containsPosition compares the digest because a rewound log issues its unarchived sequences again.
func (c *Core) containsPosition(position *pb.CatalogPosition) bool {
	if order := cmp.Compare(position.GetEpoch(), c.state.Catalog().Epoch()); order != 0 {
		return order < 0
	}
	sequence := position.GetSequence()
	return sequence <= c.state.ArchivedSequence() || sequence <= c.state.Catalog().Sequence() && position.GetDigest() == c.getRecordDigest(sequence)
}

// canReplacePosition is false while the worker has a lease for records that this scheduler lacks.
func (c *Core) canReplacePosition(witness *pb.WitnessReport) bool {
	return witness != nil && (!witness.GetHasLease() && !hasExtendedLease(witness) || c.containsPosition(witness.GetPosition()))
}

// pushPosition asks the committee to confirm the catalog's position without waiting for a barrier.
func (c *Core) pushPosition() {
	heartbeat := &pb.Heartbeat{Number: c.state.Number(), ReportNow: true, Position: c.getPosition()}
	update := &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: heartbeat}}
	for _, name := range slices.Concat(c.committee.members, c.committee.previousMembers) {
		stream := c.findWorkerStream(name)
		if stream != nil && stream.isSynchronized && stream.pushedSequence != heartbeat.Position.Sequence && c.canReplacePosition(stream.witness) {
			stream.pushedSequence = heartbeat.Position.Sequence
			c.output.SendToWorker(stream.id, update)
		}
	}
}

// getQuorumSequence returns the highest sequence without which most of members vote for no leader.
func (l *leader) getQuorumSequence(members []string, now time.Duration) uint64 {
	if len(members) == 0 {
		return l.state.Catalog().Sequence()
	}
	sequences := l.listConfirmedSequences(members, func(name string) bool {
		vote, hasReported := l.fence.votes[name]
		return hasReported && vote.witness == nil || now >= l.core.committee.memberLeases[name]
	})
	sequence := max(sequences[(len(sequences)-1)/2], l.core.committee.expiryTimes.GetNumberAt(now))
	return min(sequence, l.getExtendedQuorumSequence(members, now))
}

// listConfirmedSequences returns, in ascending order, the last sequence without which each of members votes for no leader.
func (l *leader) listConfirmedSequences(members []string, lacksLease func(name string) bool) []uint64 {
	sequences := make([]uint64, len(members))
	for index, name := range members {
		switch position := l.fence.votes[name].witness.GetPosition(); {
		case lacksLease(name):
			sequences[index] = l.state.Catalog().Sequence()
		case position.GetEpoch() == l.state.Catalog().Epoch() && l.core.containsPosition(position):
			sequences[index] = position.GetSequence()
		}
	}
	slices.Sort(sequences)
	return sequences
}

// updateWitnessedSequence requests a cycle if a publication has been waiting for the committee.
func (l *leader) updateWitnessedSequence(now time.Duration) {
	if l.fence.witnessedSequence == l.state.Catalog().Sequence() {
		return
	}
	before, committee := l.getPublishableSequence(), &l.core.committee
	sequence := l.getQuorumSequence(committee.members, now)
	if !l.isRosterDurable() {
		sequence = min(sequence, l.getQuorumSequence(committee.previousMembers, now))
	}
	l.fence.witnessedSequence = max(l.fence.witnessedSequence, sequence)
	l.requestPublication(before, now)
	l.releaseWitnessedPublications(now)
}

// getPublishableSequence returns the last record that both the archive and the committee have.
func (l *leader) getPublishableSequence() uint64 {
	return min(l.core.GetArchivedSequence(), l.fence.witnessedSequence)
}

// requestPublication leaves it to the next barrier to commit a sequence that changes no snapshot.
func (l *leader) requestPublication(formerSequence uint64, now time.Duration) {
	if sequence := l.getPublishableSequence(); sequence > formerSequence && (!l.state.Reservations().IsHeadPublished(sequence) || l.state.HasUnroutedRecords(sequence)) {
		l.requestCycle(now)
	}
}
