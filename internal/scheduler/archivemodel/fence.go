package archivemodel

import (
	"fmt"
	"math/bits"
)

const (
	omitFence omission = omitDecidedAsVisible + 1 + iota
	omitWorkerMajority
	omitFenceDelay
	omitStoredEpoch
	omitArchivedRoster
	omitUnarchivedRoster
	omitSingleRosterUpdate
	omitArchivedRosterAfterHandover
	omitRequestStartTime
)

const formerLeaderPublishes violation = "the former leader can publish after the first snapshot of the recovery"

const (
	workerCount = 3
	// fenceTicks is the age at which a read of the head or a worker's report no longer counts.
	fenceTicks = 2
)

// workerSet has one bit for each worker.
type workerSet uint8

func (s workerSet) isMajorityOf(roster workerSet) bool {
	return 2*bits.OnesCount8(uint8(s&roster)) > bits.OnesCount8(uint8(roster))
}

// isHalfOf intersects every majority.
func (s workerSet) isHalfOf(roster workerSet) bool {
	return roster != 0 && 2*bits.OnesCount8(uint8(s&roster)) >= bits.OnesCount8(uint8(roster))
}

type fenceState struct {
	archivedRoster workerSet
	isSealed       bool

	// These are the former leader's. previousRoster equals roster once it knows that to be archived.
	roster, previousRoster workerSet
	headAge, responseAge   uint8
	isResponseInTransit    bool
	reportAges             [workerCount]uint8

	// These hold the workers that know the new epoch, and those that have sent their inventories.
	informed, reported workerSet
	// handedOver holds the workers whose disks name the unarchived roster. No recovery counts them.
	handedOver workerSet

	isWaiting   bool
	waitedTicks uint8
}

// fenceModel has a former leader that keeps its majority of schedulers, one recovery, and a changing roster.
type fenceModel struct{ omission omission }

func (m fenceModel) checkStates() result {
	return searchStates(fenceState{responseAge: fenceTicks}, m.visitSuccessors, m.findViolation)
}

func (m fenceModel) findViolation(s fenceState) violation {
	var heard workerSet
	for worker, age := range s.reportAges {
		if age < fenceTicks {
			heard |= 1 << worker
		}
	}
	hasHalf := (heard.isHalfOf(s.roster) || m.omission == omitUnarchivedRoster) && (heard.isHalfOf(s.previousRoster) || m.omission == omitArchivedRoster)
	hasPublished := s.waitedTicks == fenceTicks || s.isWaiting && m.omission == omitFenceDelay
	if hasPublished && (s.headAge < fenceTicks || hasHalf || m.omission == omitFence) {
		return formerLeaderPublishes
	}
	return ""
}

func (m fenceModel) visitSuccessors(current fenceState, visit func(string, fenceState)) {
	step := func(action string, isEnabled bool, change func(*fenceState)) {
		if next := current; isEnabled {
			change(&next)
			visit(action, next)
		}
	}
	step("time passes", true, (*fenceState).advanceTime)
	step("the store answers the leader's read of the head", !current.isSealed, func(s *fenceState) { s.isResponseInTransit, s.responseAge = true, 0 })
	step("the answer arrives", current.isResponseInTransit, func(s *fenceState) {
		if s.isResponseInTransit, s.headAge = false, s.responseAge; m.omission == omitRequestStartTime {
			s.headAge = 0
		}
		s.responseAge = fenceTicks
	})
	for roster := range workerSet(1 << workerCount) {
		isEnabled := current.roster == current.previousRoster || m.omission == omitSingleRosterUpdate
		step(fmt.Sprintf("the leader commits roster %03b", roster), isEnabled, func(s *fenceState) { s.previousRoster, s.roster = s.roster, roster })
	}
	step("the roster is archived", !current.isSealed, func(s *fenceState) { s.archivedRoster = s.roster })
	step("the leader learns that the roster is archived", current.archivedRoster == current.roster, func(s *fenceState) { s.previousRoster = s.roster })

	canHandOver := m.omission == omitArchivedRosterAfterHandover && current.roster != current.previousRoster
	isHandedOver := canHandOver && current.handedOver.isMajorityOf(current.previousRoster)
	step("the leader gives up the archived roster", isHandedOver, func(s *fenceState) { s.previousRoster = s.roster })

	step("a recovery seals the archive", true, func(s *fenceState) { s.isSealed = true })
	hasMajority := current.reported.isMajorityOf(current.archivedRoster) || current.archivedRoster == 0 || m.omission == omitWorkerMajority
	step("the recovery has its majority", current.isSealed && hasMajority, func(s *fenceState) { s.isWaiting = true })

	for worker := range workerCount {
		name, bit := fmt.Sprint("worker ", worker), workerSet(1<<worker)
		isInformed := current.informed&bit != 0
		step(name+" reports to the leader", !isInformed, func(s *fenceState) { s.reportAges[worker] = 0 })
		step(name+" learns the epoch, and sends its inventory", current.isSealed && current.handedOver&bit == 0, func(s *fenceState) { s.informed, s.reported = s.informed|bit, s.reported|bit })
		step(name+" stores the unarchived roster", canHandOver && !isInformed, func(s *fenceState) { s.handedOver |= bit })
		step(name+" returns with an old disk", current.handedOver&bit != 0, func(s *fenceState) { s.handedOver &^= bit })
		step(name+" restarts", m.omission == omitStoredEpoch, func(s *fenceState) { s.informed &^= bit })
	}
}

func (s *fenceState) advanceTime() {
	s.headAge, s.responseAge = min(s.headAge+1, fenceTicks), min(s.responseAge+1, fenceTicks)
	for worker, age := range s.reportAges {
		s.reportAges[worker] = min(age+1, fenceTicks)
	}
	if s.isWaiting {
		s.waitedTicks = min(s.waitedTicks+1, fenceTicks)
	}
}
