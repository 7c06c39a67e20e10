package archivemodel

import (
	"math/bits"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

// This file has the steps of a leader in generationModel.

// leaderView is one leader in one state.
type leaderView struct {
	*generationModel
	generationLeader
	state   *generationState
	index   int
	records *recordLog
	visit   generationStep
}

func (m *generationModel) visitLeaderSteps(current *generationState, index int, visit generationStep) {
	leader := current.leaders[index]
	view := &leaderView{m, leader, current, index, m.logs[leader.log], visit}
	view.visitArchiveSteps()
	view.visitWorkerSteps()
	if leader.released == 0 {
		view.visitRecoveryEnd()
		return
	}
	view.visitCommits()
	view.visitPublication()
	view.step("renews a lease", view.isProven(), func(s *generationState, _ *generationLeader) {
		m.reportViolation(s, m.getNewestContents(s)&^view.records.contents[leader.released] != 0, staleLeaderProven)
	})
}

func (v *leaderView) step(action string, isEnabled bool, change func(*generationState, *generationLeader)) {
	if isEnabled {
		v.visit(
			[...]string{"the leader ", "the former leader "}[v.index]+action,
			true,
			func(s *generationState) { change(s, &s.leaders[v.index]) },
		)
	}
}

func (v *leaderView) commitRecord(action string, isEnabled bool, added record) {
	v.step(action, isEnabled, func(s *generationState, leader *generationLeader) {
		leader.log = v.appendRecord(leader.log, added)
		v.advanceClock(s, leader.log)
	})
}

func (m *generationModel) advanceClock(s *generationState, log logID) {
	if m.permits(rollback | restore) {
		s.clockBound = max(s.clockBound, uint8(m.logs[log].history.Generation)+1)
	}
}

func (v *leaderView) continuesStore() bool {
	return v.hasPrefix(v.log, v.state.store) && v.logs[v.state.store].getSequence() >= v.archived
}

func (v *leaderView) visitArchiveSteps() {
	head := v.logs[v.state.store].getSequence()
	v.step(
		"stops at the archive's head",
		!v.continuesStore(),
		func(_ *generationState, leader *generationLeader) { *leader = generationLeader{} },
	)
	v.step(
		"writes a segment",
		v.continuesStore() && head < v.records.getSequence(),
		func(s *generationState, _ *generationLeader) {
			s.store = v.records.prefixes[head+1]
		},
	)
	v.step(
		"reads the head",
		v.continuesStore(),
		func(_ *generationState, leader *generationLeader) { leader.archived = head },
	)
}

// getGeneration returns that of the leader's snapshot number.
func (v *leaderView) getGeneration() uint8 { return max(v.records.published, v.released) }

func (v *leaderView) getPosition() position {
	return position{v.findConfirmedPrefix(v.log, v.archived), v.getGeneration()}
}

func (v *leaderView) coversPosition(stored position) bool {
	return v.records.history.CoversPosition(
		v.decodePosition(stored),
		generation.GetFirstNumber(uint64(v.getGeneration())),
	)
}

func (v *leaderView) coversVote(vote logID) bool {
	return v.records.history.CoversVote(v.decodePosition(position{log: vote}))
}

// selectWorkers returns those whose stored position the leader covers, and for which isSelected is true.
func (v *leaderView) selectWorkers(isSelected func(generationWorker) bool) (workers workerSet) {
	for index, worker := range v.state.workers {
		if isSelected(worker) && v.coversPosition(worker.stored) {
			workers |= 1 << index
		}
	}
	return workers
}

// hasQuorum also counts the previous roster, until the archive and both committees have its successor.
func (v *leaderView) hasQuorum(isQuorumOf func(workerSet) bool) bool {
	isDurable := v.getProgress(v.generationLeader).Contains(uint64(v.records.rosterSequence)) ||
		v.omission == omitPreviousRoster
	return isQuorumOf(v.records.roster) && (isDurable || isQuorumOf(v.records.previousRoster))
}

// hasMajority adds the members that the leader need not hear, because their leases have expired.
func (v *leaderView) hasMajority(heard workerSet) bool {
	for index, worker := range v.state.workers {
		if worker.vote == 0 && v.permits(silentMembers) {
			heard |= 1 << index
		}
	}
	return v.hasQuorum(func(roster workerSet) bool { return roster == 0 || heard.isMajorityOf(roster) })
}

func (v *leaderView) getQueue() generation.Queue { return v.records.listReservationsAbove(v.released) }

// isProven reports whether the leader can renew leases now. Those queue behind an unreleased publication.
func (v *leaderView) isProven() bool {
	if v.released < v.records.published {
		return false
	}
	isHeadPublished := v.getQueue().IsHeadPublished(uint64(v.logs[v.state.store].getSequence())) ||
		v.omission == omitPublishedHead
	if v.continuesStore() && isHeadPublished || v.omission == omitVotes {
		return true
	}
	voters := v.selectWorkers(
		func(worker generationWorker) bool { return worker.vote != 0 && v.coversVote(worker.vote) },
	)
	return v.hasQuorum(voters.isHalfOf)
}

func (v *leaderView) visitWorkerSteps() {
	isProven := v.isProven()
	for index, worker := range v.state.workers {
		if !v.coversPosition(worker.stored) {
			v.step(
				"stops at a worker's position",
				true,
				func(s *generationState, _ *generationLeader) { v.resolvePosition(s, worker.stored) },
			)
			continue
		}
		isForeignLease := v.index == 0 && worker.vote != 0 && !v.coversVote(worker.vote)
		v.step(
			"waits for the end of another history's lease",
			isForeignLease,
			func(s *generationState, _ *generationLeader) { s.workers[index].vote = 0 },
		)
		v.step("sends a worker its position", true, func(s *generationState, _ *generationLeader) {
			v.reportViolation(s, !v.isAccepted(v.log, worker.stored), lostHistoryUnnoticed)
			next := &s.workers[index]
			// A new leader may know of fewer archived records than the worker.
			if own := v.getPosition(); own.log == worker.stored.log || !v.hasPrefix(worker.stored.log, own.log) ||
				v.logs[worker.stored.log].history.GetLineageID() != v.records.history.GetLineageID() {
				next.stored = own
			}
			if worker.vote == 0 && isProven || worker.vote != 0 && v.coversVote(worker.vote) {
				next.vote = v.log
			}
		})
	}
	confirmed := v.selectWorkers(func(worker generationWorker) bool {
		return worker.vote == v.log ||
			worker.vote == 0 && worker.stored == v.getPosition()
	})
	v.step(
		"counts the committee",
		v.hasMajority(confirmed),
		func(_ *generationState, leader *generationLeader) { leader.witnessed = v.records.getSequence() },
	)
}

func (v *leaderView) resolvePosition(s *generationState, stored position) {
	archived := &v.logs[s.store].history
	if v.omission == omitArchiveRead {
		archived = &v.logs[v.records.prefixes[1]].history
	}
	s.leaders[v.index] = generationLeader{}
	if v.records.history.Resolve(
		v.decodePosition(stored),
		generation.GetFirstNumber(uint64(v.getGeneration())),
		archived,
	) == generation.AwaitAdministrator {
		isAccepted := s.acceptedLineages>>v.logs[stored.log].history.GetLineageID()&1 != 0
		v.reportViolation(s, s.pastFaults&(rollback|restore|storeRewind) == 0 || isAccepted, falseLoss)
		s.lostPosition = stored
	}
}

func (v *leaderView) visitRecoveryEnd() {
	sealed := v.selectWorkers(func(worker generationWorker) bool {
		return worker.stored.generation == v.getGeneration()
	})
	evidence := generation.RecoveryEvidence{
		RosterSize: bits.OnesCount8(
			uint8(v.records.roster),
		),
		SealedCount:     bits.OnesCount8(uint8(sealed & v.records.roster)),
		HasDiskPosition: v.omission == omitEmptyRosterRule,
		IsWaived:        v.isWaived || v.omission == omitRecoveryMajority,
	}
	v.step("ends its recovery", evidence.PermitsPublication(), func(s *generationState, leader *generationLeader) {
		leader.isWaived, leader.log = false, v.appendRecord(leader.log, record{kind: confirmationRecord})
		v.showGeneration(s, leader, v.records.published)
	})
}

func (v *leaderView) hasFloor(changeID uint64) bool {
	return v.state.belowFloor&changeSet(changeID) == 0
}

func (v *leaderView) visitCommits() {
	// The changes are interchangeable, so a commit decides the first undecided one, or all.
	undecided := v.changes &^ v.records.decided &^ v.state.belowFloor
	sharesGeneration := v.omission == omitClosedGeneration && len(v.getQueue()) > 0
	v.commitRecord(
		"decides a change",
		undecided != 0,
		record{kind: decisionRecord, changes: undecided & -undecided, sharesGeneration: sharesGeneration},
	)
	v.commitRecord(
		"decides two changes in one generation",
		undecided&(undecided-1) != 0,
		record{kind: decisionRecord, changes: undecided},
	)
	if v.omission == omitChainHash || v.permits(storeRewind) {
		v.commitRecord(
			"decides the other change",
			undecided&(undecided-1) != 0,
			record{kind: decisionRecord, changes: undecided & (undecided - 1)},
		)
	}

	var withdrawn changeSet
	for _, id := range v.getQueue().ListWithdrawals(v.hasFloor) {
		withdrawn |= changeSet(id)
	}
	isOmitted := v.omission == omitWithdrawal || v.omission == omitPublicationAndFloor ||
		v.omission == omitPublicationAndWithdrawal
	if withdrawn != 0 && !isOmitted {
		hasReports := v.hasMajority(v.selectWorkers(func(generationWorker) bool { return true })) ||
			v.omission == omitWithdrawalQuorum
		v.commitRecord(
			"withdraws a decision",
			hasReports,
			record{
				kind:             withdrawalRecord,
				changes:          withdrawn,
				sharesGeneration: v.omission == omitWithdrawalGeneration,
			},
		)
	}

	isRosterDurable := v.getProgress(v.generationLeader).Contains(uint64(v.records.rosterSequence))
	v.commitRecord(
		"replaces its roster",
		v.permits(rosterChange) && v.records.roster == 0b001 && isRosterDurable,
		record{kind: rosterRecord, roster: 0b110},
	)
	v.commitRecord("commits its first roster", v.records.roster == 0, record{kind: rosterRecord, roster: 0b111})
	if v.permits(collection) && v.state.pastFaults&collection == 0 && v.archived == v.records.getSequence() {
		v.step(
			"writes a checkpoint, and collects the segments",
			true,
			func(s *generationState, leader *generationLeader) {
				leader.log, s.pastFaults = v.appendRecord(
					leader.log,
					record{kind: checkpointRecord},
				), s.pastFaults|collection
			},
		)
	}
}

func (v *leaderView) visitPublication() {
	progress, hasFloor := v.getProgress(v.generationLeader), v.hasFloor
	if v.omission == omitFloorCheck || v.omission == omitPublicationAndFloor {
		hasFloor = func(uint64) bool { return true }
	}
	if v.omission == omitArchiveBeforePublication {
		progress.Archived = progress.Witnessed
	}
	if selected := v.getQueue().SelectPublication(progress, hasFloor); len(selected) > 0 {
		published := uint8(selected[len(selected)-1].Generation)
		v.step("publishes a generation", true, func(s *generationState, leader *generationLeader) {
			added := v.records.contents[published] &^ v.records.contents[v.getGeneration()] &^ v.getNewestContents(s)
			v.reportViolation(s, added&s.belowFloor != 0, changeBelowFloor)
			if v.omission >= omitPublicationCommit && v.omission <= omitPublicationAndWithdrawal {
				v.showGeneration(s, leader, published)
			} else {
				leader.log = v.appendRecord(leader.log, record{kind: publicationRecord, generation: published})
			}
		})
	}
	if v.released < v.records.published {
		v.visitRelease(progress)
	}
}

func (v *leaderView) visitRelease(progress generation.Progress) {
	sequence := uint64(v.records.publishedSequence)
	if v.omission == omitArchivedPublication {
		progress.Archived = sequence
	}
	if v.omission == omitWitnessedPublication {
		progress.Witnessed = sequence
	}
	var timeout faultSet
	if progress.Archived < sequence {
		timeout |= archiveTimeout
	}
	if progress.Witnessed < sequence {
		timeout |= committeeTimeout
	}
	action := [...]string{"releases its publication", "releases its publication after a timeout"}[min(timeout, 1)]
	v.step(
		action,
		progress.IsReleased(sequence, timeout != 0 && timeout&^v.faults == 0),
		func(s *generationState, leader *generationLeader) {
			v.showGeneration(s, leader, v.records.published)
		},
	)
}
