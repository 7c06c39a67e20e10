package archivemodel

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

// This file has the state and the invariants of generationModel, which executes package generation. It relies on the
// other models: an append to the archive is atomic (segments), a leader knows whether a member may have a lease
// (committee), and evidence has expired before it could mislead (fence). So it has no time, and checks proofs in each
// state.

const (
	omitArchiveBeforePublication omission = iota + 100
	omitFloorCheck
	// omitPublicationCommit releases a generation from the leader's memory, and withdraws whatever it has not released.
	omitPublicationCommit
	// omitPublicationAndFloor and omitPublicationAndWithdrawal never withdraw instead. The first then ignores the
	// floor.
	omitPublicationAndFloor
	omitPublicationAndWithdrawal
	omitArchivedPublication
	omitWitnessedPublication
	omitWithdrawal
	omitWithdrawalGeneration
	omitWithdrawalQuorum
	omitClosedGeneration
	omitPublishedHead
	omitVotes
	omitPreviousRoster
	omitRecoveryMajority
	omitEmptyRosterRule
	omitChainHash
	omitSealID
	omitArchiveRead
	omitLineage
	omitSeenLineage
	omitClockBound
)

const (
	generationHasTwoContents violation = "one generation is shown with two contents"
	unarchivedChangeShown    violation = "a generation is shown that the archive lacks"
	shownChangeUndone        violation = "a later generation lacks a change that was shown"
	staleLeaderProven        violation = "a leader can renew a lease on a snapshot that lacks a shown change"
	changeBelowFloor         violation = "a change is published below its floor"
	changeBlocked            violation = "a decided change with its floor is never shown"
	lostHistoryUnnoticed     violation = "a leader serves a node whose position it lacks"
	falseLoss                violation = "a leader waits for an administrator without an unaccepted loss"
)

// faultSet has one bit for each fault that can happen once, or that a search permits.
type faultSet uint16

const (
	floorLoss faultSet = 1 << iota
	failover
	rewind
	// archiveTimeout releases a publication that only the committee has, and committeeTimeout one that only the archive
	// has.
	archiveTimeout
	committeeTimeout
	// rollback puts back an earlier archive, and empties the schedulers' disks. storeRewind rewinds them with it
	// instead.
	rollback
	storeRewind
	// restore fills empty schedulers with the earlier archive, as a backup.
	restore
	collection
	rosterChange
	// The following ones have no limit. With silentMembers, a member without a lease counts for each majority.
	leaseExpiry
	silentMembers
	formerLeaderSurvives
	// uninformedRoster permits a rollback although most workers lack the position of the last shown snapshot.
	uninformedRoster
	clockSetBack
)

type generationLeader struct {
	// log is zero if the leader has stopped.
	log                 logID
	archived, witnessed uint8
	// released is the generation that its readers get. It is zero during a recovery.
	released uint8
	isWaived bool
}

type generationWorker struct {
	// stored is on its disk. vote is the log without which it votes for no leader, or zero without a lease.
	stored position
	vote   logID
}

type generationState struct {
	store, storeImage logID
	// leaders has the current one, and one that a recovery has replaced.
	leaders     [2]generationLeader
	leaderImage generationLeader
	workers     [workerCount]generationWorker
	belowFloor  changeSet
	// lostPosition has made a leader wait for an administrator. acceptedLineages has a bit for each whose loss was
	// accepted.
	lostPosition     position
	acceptedLineages uint8
	sealCount        uint8
	pastFaults       faultSet

	// clockBound exceeds every generation so far, as generation.Anchor does.
	clockBound uint8
	// shownContents has isShown and the changes of each generation. newestShown is the highest since the last accepted
	// loss.
	shownContents [maxGeneration]changeSet
	newestShown   position
	// violationIndex is one above an index in generationModel.violations, or zero.
	violationIndex uint8
}

const isShown changeSet = 0x80

type generationModel struct {
	changes changeSet
	// recoveryCount includes the seals that start a lineage.
	recoveryCount uint8
	faults        faultSet
	omission      omission
	// onlyViolation, if set, is the only one that the search reports.
	onlyViolation violation

	*logTable
	violations []violation
}

func (m *generationModel) checkStates() result {
	m.logTable = newLogTable(m.omission)
	first := record{kind: lineageRecord, sealID: 1, roster: 0b111}
	if m.permits(rosterChange) {
		first.roster = 0b001
	}
	log := m.appendRecord(0, first)
	initial := generationState{store: log, sealCount: 1, clockBound: 2, newestShown: position{log, 1}}
	initial.leaders[0] = generationLeader{log: log, archived: 1, witnessed: 1, released: 1}
	for index := range initial.workers {
		initial.workers[index] = generationWorker{stored: initial.newestShown, vote: log}
	}
	return searchStates(initial, m.visitSuccessors, func(s generationState) violation {
		if s.violationIndex == 0 {
			return ""
		}
		return m.violations[s.violationIndex-1]
	})
}

func (m *generationModel) permits(faults faultSet) bool { return m.faults&faults != 0 }

func (m *generationModel) reportViolation(s *generationState, isViolated bool, found violation) {
	if !isViolated || m.onlyViolation != "" && found != m.onlyViolation {
		return
	}
	if !slices.Contains(m.violations, found) {
		m.violations = append(m.violations, found)
	}
	s.violationIndex = uint8(slices.Index(m.violations, found) + 1)
}

// generationStep visits the state that change makes of a copy, if isEnabled.
type generationStep func(action string, isEnabled bool, change func(s *generationState))

func (m *generationModel) visitSuccessors(current generationState, visit func(string, generationState)) {
	var next generationState
	hasSuccessor := false
	step := func(action string, isEnabled bool, change func(*generationState)) {
		if !isEnabled {
			return
		}
		next = current
		if change(&next); next != current {
			hasSuccessor = true
			m.sortWorkers(&next)
			visit(action, next)
		}
	}
	for index, leader := range current.leaders {
		if leader.log != 0 {
			m.visitLeaderSteps(&current, index, step)
		}
	}
	// Each step of a leader adds to a finite log, so all its runs without a further fault end in such a state.
	if leader := current.leaders[0]; !hasSuccessor && leader.released != 0 {
		log := m.logs[leader.log]
		step("nothing more can happen", true, func(s *generationState) {
			m.reportViolation(s, log.decided&^s.belowFloor&^log.contents[leader.released] != 0, changeBlocked)
		})
	}
	m.visitFaults(&current, step)
}

// sortWorkers merges the states that differ only in the workers' names.
func (m *generationModel) sortWorkers(s *generationState) {
	workers := s.workers[:]
	if m.permits(rosterChange) {
		workers = workers[1:]
	}
	slices.SortFunc(workers, func(a, b generationWorker) int {
		return cmp.Or(
			cmp.Compare(a.vote, b.vote),
			cmp.Compare(a.stored.log, b.stored.log),
			cmp.Compare(a.stored.generation, b.stored.generation),
		)
	})
}

// showGeneration releases a generation of the leader's log to a reader.
func (m *generationModel) showGeneration(s *generationState, leader *generationLeader, shown uint8) {
	log := m.logs[leader.log]
	contents, newestContents := log.contents[shown], m.getNewestContents(s)
	m.reportViolation(
		s,
		s.shownContents[shown] != 0 && s.shownContents[shown] != contents|isShown,
		generationHasTwoContents,
	)
	m.reportViolation(
		s,
		s.pastFaults&(rollback|restore|storeRewind) == 0 && m.logs[s.store].history.Generation < uint64(shown),
		unarchivedChangeShown,
	)
	leader.released, s.shownContents[shown] = shown, cmp.Or(s.shownContents[shown], contents|isShown)
	if shown > s.newestShown.generation {
		m.reportViolation(s, newestContents&^contents != 0, shownChangeUndone)
		s.newestShown = position{log.prefixes[leader.archived], shown}
	}
}

func (m *generationModel) getNewestContents(s *generationState) changeSet {
	return s.shownContents[s.newestShown.generation] &^ isShown
}

// isAccepted says what generation.History must answer for a position, from the whole logs.
func (m *generationModel) isAccepted(log logID, stored position) bool {
	lineageID := m.logs[stored.log].history.GetLineageID()
	return m.hasPrefix(log, stored.log) || slices.Contains(m.logs[log].history.SupersededLineageIDs, lineageID)
}

func (m *generationModel) getProgress(leader generationLeader) generation.Progress {
	return generation.Progress{Archived: uint64(leader.archived), Witnessed: uint64(leader.witnessed)}
}
