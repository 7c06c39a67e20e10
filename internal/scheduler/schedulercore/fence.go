package schedulercore

import (
	"errors"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file stops a leader that a recovery may have superseded, or whose machine was rewound.
//
// A cycle needs a recent read of the archive's head, or recent votes of half of the roster. A recovery seals the
// archive, gets more than half of the roster to leave this epoch, and then waits until such evidence has expired.
//
// A rewind restores that evidence together with the clock. So a report is acknowledged only after
// a proof that began later: a read of the archive's head, or the votes of half of the committee.
//
// In both cases, the votes of a majority under extended leases replace those of half under ordinary ones.

type fence struct {
	// votes has an entry for each worker that has reported in this term.
	votes map[string]workerVote
	// Before reportsCountAt, a report may have waited for the end of a pause of this process.
	reportsCountAt time.Duration
	// witnessedSequence is the last record without which the committee proves no leader.
	witnessedSequence uint64
	// provenAt is the start of the newest proof, or negative.
	provenAt time.Duration
	// A proof that began at firstRequestAt or later causes an extra barrier, until one has begun at lastRequestAt.
	firstRequestAt, lastRequestAt time.Duration
	// Until waivedUntil, an administrator's command replaces all evidence.
	waivedUntil time.Duration
	// lostWorkers were silent at that command, and have been since. isArchivedRosterLost means that they
	// are most of the archived roster, so that a recovery would need that command too.
	lostWorkers          map[string]bool
	isArchivedRosterLost bool
	// extendedAt is the time of the last barrier that has extended leases, or else the start of the term.
	extendedAt time.Duration
	// extendedLeaseNames is that of pb.Roster after this term's proposals.
	extendedLeaseNames []string
	// hasConflict means that the log lacks commits. It lasts for the term.
	hasConflict      bool
	isRosterProposed bool
}

type workerVote struct {
	// witness is that of the last report.
	witness *pb.WitnessReport
	// These are the last votes under each kind of lease.
	ordinary, extended voteTimes
	// containedAt is the time of the last report whose position the catalog contains.
	containedAt time.Duration
}

// voteTimes says that a vote, if isCast, arrived at receivedAt, and was cast after challengedAt.
type voteTimes struct {
	isCast                   bool
	receivedAt, challengedAt time.Duration
}

func newFence(now time.Duration) fence {
	return fence{votes: map[string]workerVote{}, reportsCountAt: now, extendedAt: now, provenAt: -1, firstRequestAt: timeline.Never}
}

func (l *leader) getFenceTimeout() time.Duration { return l.settings.SilenceTimeout() }

// ObserveConflict ends the cycles and the renewal of leases, because the log lacks commits or is superseded.
func (c *Core) ObserveConflict() {
	if c.leader != nil {
		c.leader.fence.hasConflict = true
	}
}

// observeWorkerContact relies on the refusal of a Hello with the position of a later seal.
func (l *leader) observeWorkerContact(report *pb.WorkerReport, now time.Duration) {
	vote := l.fence.votes[report.GetName()]
	if vote.witness = report.GetWitness(); report.GetApplied() > l.state.Number() {
		l.witnesses.recordNumber(report.GetName(), report.GetApplied())
	} else if l.core.containsPosition(vote.witness.GetPosition()) {
		vote.containedAt = now
		times := voteTimes{isCast: true, receivedAt: now, challengedAt: l.decodeChallenge(vote.witness.GetChallenge(), now)}
		if vote.witness.GetHasLease() {
			vote.ordinary = times
		}
		if hasExtendedLease(vote.witness) {
			vote.extended = times
		}
	}
	l.fence.votes[report.GetName()] = vote
	delete(l.fence.lostWorkers, report.GetName())
}

// encodeChallenge offsets the clock, so that the challenges of different processes do not overlap.
func (l *leader) encodeChallenge(now time.Duration) uint64 {
	return l.core.config.Session*0x9e3779b97f4a7c15 + uint64(now)
}

// decodeChallenge returns a negative time for a challenge that this process has not issued.
func (l *leader) decodeChallenge(challenge uint64, now time.Duration) time.Duration {
	if issuedAt := challenge - l.encodeChallenge(0); issuedAt <= uint64(now) {
		return time.Duration(issuedAt)
	}
	return -1
}

// prepareNextProof schedules a poll shortly before the next periodic barrier, or asks the committee if the last is overdue.
func (l *leader) prepareNextProof(barrier *pb.Barrier, now time.Duration) {
	interval := l.settings.HeartbeatInterval
	barrier.Challenge, l.archive.pollAt = l.encodeChallenge(now), min(l.archive.pollAt, now+interval*7/8)
	if barrier.RequestsVotes = l.state.Catalog().ArchiveURL() != "" && (!l.archive.isConfirmed || now-l.archive.confirmedAt > interval); barrier.RequestsVotes {
		l.fence.awaitProof(now)
		l.extendLeases(barrier, now)
	}
	l.updateExtendedLeaseNames(barrier, now)
}

func (f *fence) awaitProof(now time.Duration) {
	f.firstRequestAt, f.lastRequestAt = min(f.firstRequestAt, now), now
}

// requestAcknowledgement starts a proof, which an extra barrier follows.
func (l *leader) requestAcknowledgement(now time.Duration) {
	if dueAt := now + getBatchDelay(l.settings)/4; l.needsEvidence(now) {
		l.fence.awaitProof(now)
		l.archive.pollAt, l.archive.overlapping.awaitedAt = min(l.archive.pollAt, dueAt), now
	} else {
		l.extraBarrierAt = min(l.extraBarrierAt, dueAt)
	}
}

// RequestProof reports whether a proof of being current has begun at since or later, and otherwise starts one.
// The error is the reason, if any, for which that is unlikely to succeed.
func (c *Core) RequestProof(since, now time.Duration) (bool, error) {
	l := c.leader
	if l == nil {
		return false, ErrNotLeader
	}
	if !l.fence.hasConflict && (l.fence.provenAt >= since || !l.needsEvidence(now)) {
		return true, nil
	}
	if l.archive.requestedAt < since {
		l.archive.pollAt = min(l.archive.pollAt, now)
	}
	if reason := l.explainFence(now); reason != "" {
		return false, errors.New(reason)
	}
	return false, nil
}

// recordProof takes evidence that the catalog has every record that was published before startedAt.
func (l *leader) recordProof(startedAt, now time.Duration) {
	f := &l.fence
	if startedAt <= f.provenAt {
		return
	}
	if f.provenAt = startedAt; startedAt >= f.firstRequestAt {
		l.extraBarrierAt = now
	}
	if startedAt >= f.lastRequestAt {
		f.firstRequestAt = timeline.Never
	}
}

// getQuorumTime returns the latest time that getTime reaches for a quorum of members, or a negative one.
func (l *leader) getQuorumTime(members []string, getTime func(voteTimes) time.Duration) time.Duration {
	var ordinary, extended []time.Duration
	for _, name := range members {
		vote := l.fence.votes[name]
		if vote.ordinary.isCast {
			ordinary = append(ordinary, getTime(vote.ordinary))
		}
		if vote.extended.isCast && l.acceptsExtendedVotes() {
			extended = append(extended, getTime(vote.extended))
		}
	}
	selectTime := func(times []time.Duration, count int) time.Duration {
		if count == 0 || len(times) < count {
			return -1
		}
		slices.Sort(times)
		return times[len(times)-count]
	}
	return max(selectTime(ordinary, (len(members)+1)/2), selectTime(extended, len(members)/2+1))
}

func (l *leader) recordCommitteeProof(now time.Duration) {
	getChallengeTime := func(vote voteTimes) time.Duration { return vote.challengedAt }
	provenAt := l.getQuorumTime(l.core.committee.members, getChallengeTime)
	if !l.isRosterDurable() {
		provenAt = min(provenAt, l.getQuorumTime(l.core.committee.previousMembers, getChallengeTime))
	}
	l.recordProof(provenAt, now)
}

// listProvenBatches returns the batches that a barrier may acknowledge.
func (l *leader) listProvenBatches(now time.Duration) (batches []*pb.BatchID) {
	if l.isFenced(now) {
		return nil
	}
	if !l.needsEvidence(now) {
		l.fence.provenAt, l.fence.firstRequestAt = now, timeline.Never
	}
	for _, source := range l.sources {
		batches = append(batches, &pb.BatchID{Session: source.session, Sequence: source.batchTimes.GetNumberAt(l.fence.provenAt)})
	}
	return batches
}

func (l *leader) needsEvidence(now time.Duration) bool {
	return l.state.Catalog().ArchiveURL() != "" && now >= l.fence.waivedUntil
}

// waiveFence lets the workers catch up from a leader that has neither the archive nor their votes, and gives up the silent ones.
func (l *leader) waiveFence(now time.Duration) bool {
	f, isFenced := &l.fence, l.explainFence(now) != ""
	if f.hasConflict || !isFenced && l.explainExtendedLeases(now) == "" {
		return false
	}
	roster := l.state.Catalog().Roster()
	f.lostWorkers = map[string]bool{}
	for _, name := range slices.Concat(roster.GetNames(), roster.GetPreviousNames()) {
		if tracker := l.workers.byName[name]; tracker == nil || now-tracker.HeardAt() >= l.getFenceTimeout() {
			f.lostWorkers[name] = true
		}
	}
	if isFenced {
		archived := roster.GetNames()
		if !l.isRosterDurable() {
			archived = roster.GetPreviousNames()
		}
		f.waivedUntil = now + l.settings.WitnessLease()
		f.isArchivedRosterLost = f.isArchivedRosterLost || 2*countNames(archived, func(name string) bool { return f.lostWorkers[name] }) > len(archived)
	}
	return true
}

// isFenced reports whether the leader must neither run a cycle nor renew a gateway's lease.
func (l *leader) isFenced(now time.Duration) bool {
	if l.fence.hasConflict {
		return true
	}
	if l.archive.isConfirmed && now < l.archive.confirmedAt+l.getFenceTimeout() || !l.needsEvidence(now) {
		return false
	}
	hasQuorum := func(names []string) bool {
		receivedAt := l.getQuorumTime(names, func(vote voteTimes) time.Duration { return vote.receivedAt })
		return receivedAt >= l.fence.reportsCountAt && now < receivedAt+l.getFenceTimeout()
	}
	return !hasQuorum(l.getRoster()) || !l.isRosterDurable() && !hasQuorum(l.state.Catalog().Roster().GetPreviousNames())
}

// explainFence returns "" unless the leader is fenced.
func (l *leader) explainFence(now time.Duration) string {
	switch {
	case l.fence.hasConflict:
		return "the schedulers have lost commits, and must recover from the archive"
	case l.isFenced(now) && now-l.startedAt > l.getFenceTimeout(), now-max(l.fence.provenAt, l.startedAt) > l.settings.WitnessLease():
		return "most workers are silent too, or have rebooted, so repairs have stopped and no lease is renewed; " +
			"if no scheduler's disk or machine was rolled back, run 'chunksched recover'"
	}
	return ""
}

func (l *leader) getRoster() []string { return l.state.Catalog().Roster().GetNames() }

func (l *leader) isRosterDurable() bool {
	sequence := l.state.Catalog().Roster().GetSequence()
	return sequence <= max(l.state.ArchivedSequence(), l.getPublishableSequence()) || l.fence.isArchivedRosterLost && sequence <= l.fence.witnessedSequence
}

// updateRoster keeps at most one update unarchived, so that a recovery finds one of the two rosters that isFenced counts.
func (l *leader) updateRoster(now time.Duration) {
	if l.fence.isRosterProposed || !l.isRosterDurable() || l.state.IsRestoring() {
		return
	}
	var added, removed []string
	for worker := range l.state.Workers() {
		if _, isListed := slices.BinarySearch(l.getRoster(), worker.Name()); !isListed && worker.Liveness() != placement.Dead {
			added = append(added, worker.Name())
		}
	}
	awaitsInventories := l.awaitsInventories(now)
	for _, name := range l.getRoster() {
		if worker := l.state.WorkerByName(name); worker.IsZero() && !awaitsInventories || !worker.IsZero() && worker.Liveness() == placement.Dead {
			removed = append(removed, name)
			delete(l.fence.votes, name)
		}
	}
	effect := catalog.NewRosterEffect(added, removed)
	update := effect.GetUpdateRoster()
	update.ChangedContacts, update.RemovedContacts = l.findContactChanges(now)
	if l.fence.isRosterProposed = len(added)+len(removed)+len(update.GetChangedContacts())+len(update.GetRemovedContacts()) > 0; l.fence.isRosterProposed {
		l.core.output.Propose(placement.NewEffectCommand(effect))
	}
}

// updateEmptyRoster does not wait for the periodic barrier. The first workers of a cluster could otherwise vote only
// if the archive outlasted that. Later ones wait, because in an outage they need their leases before they count.
func (l *leader) updateEmptyRoster(now time.Duration) {
	if len(l.getRoster()) == 0 && l.liveness.CountWorkers(placement.Alive) > 0 {
		l.updateRoster(now)
	}
}

func (l *leader) observeRosterCommit(commit *Commit) {
	if slices.ContainsFunc(commit.Records, func(record *pb.CatalogRecord) bool { return record.GetEffect().GetUpdateRoster() != nil }) {
		l.fence.isRosterProposed = false
	}
}

func countNames(names []string, isCounted func(name string) bool) (count int) {
	for _, name := range names {
		if isCounted(name) {
			count++
		}
	}
	return count
}
