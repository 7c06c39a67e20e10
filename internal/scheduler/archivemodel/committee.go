package archivemodel

import "fmt"

const (
	omitWitnessQuorum omission = omitRequestStartTime + 1 + iota
	omitCatchUp
	omitLeaseExpiry
	omitReportTime
	omitPreviousCommittee
	omitDigest
	omitPositionGuard
	omitChallenge
)

const rewoundLeaderAcknowledges violation = "a rewound leader acknowledges a gateway although it lacks a published change"

// leaseTicks is the length of a witness lease.
const leaseTicks = 2

// The catalog has a roster record and then a decision. A rewound log can have another record at the decision's sequence.
const (
	rosterPosition uint8 = 1 + iota
	decisionPosition
	forkPosition
)

type witnessState struct {
	position, leaseTicks uint8
	// A heartbeat in transit has sentPosition, and acknowledges a report whose lease has sentTicks left.
	isInTransit             bool
	sentPosition, sentTicks uint8
	// These are the leader's knowledge.
	confirmedPosition, grantedTicks uint8
}

type committeeState struct {
	// committees holds those before and after the roster record.
	committees [2]workerSet
	workers    [workerCount]witnessState
	// position is the leader's, and positionAge the time since its commit.
	position, positionAge, witnessedPosition uint8

	isRewound, isForked bool
	voters              workerSet
}

// committeeModel has one publication, and then a rewind during an outage of the archive.
type committeeModel struct{ omission omission }

func (m committeeModel) checkStates() result {
	return searchStates(committeeState{}, m.visitSuccessors, func(s committeeState) violation {
		if s.isRewound && s.voters.isHalfOf(s.committees[s.position]) {
			return rewoundLeaderAcknowledges
		}
		return ""
	})
}

func (s *committeeState) hasQuorum(committee workerSet) bool {
	var witnesses workerSet
	for index, worker := range s.workers {
		if worker.confirmedPosition == s.position || worker.grantedTicks == 0 || s.positionAge == leaseTicks {
			witnesses |= 1 << index
		}
	}
	return witnesses.isMajorityOf(committee)
}

func (m committeeModel) visitSuccessors(current committeeState, visit func(string, committeeState)) {
	step := func(action string, isEnabled bool, change func(*committeeState)) {
		if next := current; isEnabled {
			change(&next)
			visit(action, next)
		}
	}
	if current.committees[0] == 0 {
		for _, committees := range [][2]workerSet{{0b111, 0b111}, {0b001, 0b110}} {
			step(fmt.Sprintf("the committees are %03b", committees), true, func(s *committeeState) { s.committees = committees })
		}
		return
	}
	step("time passes", true, m.advanceTime)
	isRunning := current.witnessedPosition < decisionPosition
	step("the leader commits a record", isRunning && current.position < decisionPosition, func(s *committeeState) {
		s.position, s.positionAge = s.position+1, 0
		for index := range s.workers {
			s.workers[index].confirmedPosition = 0
		}
	})
	hasPrevious := current.witnessedPosition == rosterPosition || current.hasQuorum(current.committees[0]) || m.omission == omitPreviousCommittee
	hasQuorum := hasPrevious && current.hasQuorum(current.committees[1]) || m.omission == omitWitnessQuorum
	step("the leader publishes its record", isRunning && hasQuorum, func(s *committeeState) { s.witnessedPosition = s.position })
	for position := range decisionPosition {
		step("the leader is rewound", !isRunning && !current.isRewound, func(s *committeeState) {
			if s.isRewound, s.position, s.positionAge = true, position, leaseTicks; m.omission == omitChallenge {
				s.voters = s.committees[position]
			}
			for index, worker := range s.workers {
				s.workers[index] = witnessState{position: worker.position, leaseTicks: worker.leaseTicks}
			}
		})
	}
	for index, name := range [workerCount]string{"worker 0 ", "worker 1 ", "worker 2 "} {
		m.visitWorkerSteps(current, index, func(action string, isEnabled bool, change func(*committeeState, *witnessState)) {
			if isEnabled {
				step(name+action, true, func(s *committeeState) { change(s, &s.workers[index]) })
			}
		})
	}
}

func (m committeeModel) visitWorkerSteps(current committeeState, index int, step func(string, bool, func(*committeeState, *witnessState))) {
	worker := current.workers[index]
	step("gets a lease", !current.isRewound && !worker.isInTransit, func(s *committeeState, w *witnessState) {
		w.position, w.leaseTicks, w.grantedTicks = s.position, leaseTicks, leaseTicks
	})
	// One slow stream suffices for a counterexample, and keeps the search small.
	step("is sent a lease", !current.isRewound && index == 0, func(s *committeeState, w *witnessState) {
		w.isInTransit, w.sentPosition, w.sentTicks, w.grantedTicks = true, s.position, leaseTicks, leaseTicks
	})
	step("receives that lease", worker.isInTransit, func(_ *committeeState, w *witnessState) {
		if w.position, w.leaseTicks = w.sentPosition, w.sentTicks; m.omission == omitReportTime {
			w.leaseTicks = leaseTicks
		}
		w.isInTransit, w.sentPosition, w.sentTicks = false, 0, 0
	})
	step("confirms the position", !current.isRewound && !worker.isInTransit, func(s *committeeState, w *witnessState) {
		w.position, w.confirmedPosition = s.position, s.position
	})
	step("restarts", true, func(_ *committeeState, w *witnessState) {
		if *w = (witnessState{confirmedPosition: w.confirmedPosition, grantedTicks: w.grantedTicks}); m.omission == omitCatchUp {
			w.leaseTicks = leaseTicks
		}
	})
	isContained := worker.position <= current.position || current.isForked && (worker.position == forkPosition || m.omission == omitDigest)
	step("is sent a record of the rewound log", current.isRewound, func(s *committeeState, w *witnessState) {
		if s.isForked = true; isContained || w.leaseTicks == 0 || m.omission == omitPositionGuard {
			w.position = forkPosition
		}
	})
	step("votes", current.isRewound && worker.leaseTicks > 0 && isContained, func(s *committeeState, _ *witnessState) { s.voters |= 1 << index })
}

func (m committeeModel) advanceTime(s *committeeState) {
	s.positionAge = min(s.positionAge+1, leaseTicks)
	for index := range s.workers {
		worker := &s.workers[index]
		if worker.sentTicks, worker.grantedTicks = max(worker.sentTicks, 1)-1, max(worker.grantedTicks, 1)-1; m.omission != omitLeaseExpiry {
			worker.leaseTicks = max(worker.leaseTicks, 1) - 1
		}
	}
}
