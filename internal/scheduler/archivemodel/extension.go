package archivemodel

import "fmt"

const (
	omitExtensionQuorum omission = omitChallenge + 1 + iota
	omitExtensionMajority
	omitLaterChallenge
	omitCommittedExpiry
	omitMarkBeforeReport
	omitVolatileMark
	omitExtensionGuard
	omitExtensionReportTime
)

// extendedTicks is the length of an extended lease.
const extendedTicks = 2

type extendedLease struct{ position, ticks uint8 }

type extensionWorker struct {
	// mark outlives the process. firstMark is its content on a disk that is older than the record.
	lease, mark, firstMark extendedLease
	// sentTicks is what remains of the lease in a heartbeat in transit.
	isInTransit bool
	sentTicks   uint8
	// These are the leader's knowledge.
	hasConfirmed, lacksExtension bool
}

type extensionState struct {
	workers [workerCount]extensionWorker
	// position is 0 before the record, and grantedTicks is committed.
	position, grantedTicks uint8

	isPublished, isRewound bool
	voters                 workerSet
}

// extensionModel has one publication and then a rewind, like committeeModel, but only extended leases.
// An outage of the archive can begin and end at any step.
type extensionModel struct {
	committee workerSet
	omission  omission
}

func (m extensionModel) checkStates() result {
	return searchStates(extensionState{}, m.visitSuccessors, func(s extensionState) violation {
		if s.voters.isMajorityOf(m.committee) || m.omission == omitExtensionMajority && s.voters.isHalfOf(m.committee) {
			return rewoundLeaderAcknowledges
		}
		return ""
	})
}

func (m extensionModel) visitSuccessors(current extensionState, visit func(string, extensionState)) {
	step := func(action string, isEnabled bool, change func(*extensionState)) {
		if next := current; isEnabled {
			change(&next)
			visit(action, next)
		}
	}
	step("time passes", true, (*extensionState).advanceTime)
	step("the leader commits the record", current.position == 0 && !current.isPublished, func(s *extensionState) { s.position = 1 })
	step("the leader changes", !current.isPublished, func(s *extensionState) {
		for index := range s.workers {
			s.workers[index].hasConfirmed, s.workers[index].lacksExtension = false, false
		}
		if m.omission == omitCommittedExpiry {
			s.grantedTicks = 0
		}
	})
	var witnesses workerSet
	for index, worker := range current.workers {
		if worker.hasConfirmed || worker.lacksExtension || current.grantedTicks == 0 {
			witnesses |= 1 << index
		}
	}
	hasQuorum := witnesses.isHalfOf(m.committee) || m.omission == omitExtensionQuorum
	step("the leader publishes the record", current.position == 1 && hasQuorum, func(s *extensionState) { s.isPublished = true })
	step("the leader is rewound", current.isPublished && !current.isRewound, func(s *extensionState) {
		s.isRewound, s.position, s.grantedTicks = true, 0, 0
		for index := range s.workers {
			worker := &s.workers[index]
			*worker = extensionWorker{lease: worker.lease, mark: worker.mark, firstMark: worker.firstMark}
		}
	})
	for index := range workerCount {
		if m.committee&(1<<index) != 0 {
			m.visitWorkerSteps(current, index, func(action string, isEnabled bool, change func(*extensionState, *extensionWorker)) {
				if isEnabled {
					step(fmt.Sprint("worker ", index, " ", action), true, func(s *extensionState) { change(s, &s.workers[index]) })
				}
			})
		}
	}
}

func (m extensionModel) visitWorkerSteps(current extensionState, index int, step func(string, bool, func(*extensionState, *extensionWorker))) {
	worker, isRunning := current.workers[index], !current.isPublished
	// A lease that is sent after the record has its position, and so helps no rewound leader.
	step("is sent an extended lease", isRunning && current.position == 0, func(s *extensionState, w *extensionWorker) {
		w.isInTransit, w.sentTicks, s.grantedTicks = true, extendedTicks, extendedTicks
		for index := range s.workers {
			s.workers[index].lacksExtension = false
		}
	})
	step("receives it", worker.isInTransit, func(_ *extensionState, w *extensionWorker) {
		if w.lease = (extendedLease{0, w.sentTicks}); m.omission == omitExtensionReportTime {
			w.lease.ticks = extendedTicks
		}
		w.isInTransit, w.sentTicks = false, 0
	})
	step("ends its extended lease", !worker.isInTransit, func(_ *extensionState, w *extensionWorker) { w.lease.ticks = 0 })
	step("is sent the position", isRunning && !worker.isInTransit, func(s *extensionState, w *extensionWorker) { w.lease.position = s.position })
	step("reports", isRunning, func(_ *extensionState, w *extensionWorker) {
		if m.omission != omitMarkBeforeReport || w.lease.position == 0 {
			w.mark = w.lease
		}
		if m.omission == omitVolatileMark && w.lease.position == 0 {
			w.firstMark = w.lease
		}
		w.hasConfirmed, w.lacksExtension = w.lease.position == 1, w.lease.ticks == 0 && (!w.isInTransit || m.omission == omitLaterChallenge)
	})
	step("restarts", true, func(_ *extensionState, w *extensionWorker) { w.lease, w.isInTransit, w.sentTicks = w.mark, false, 0 })
	step("reboots with an old disk", true, func(_ *extensionState, w *extensionWorker) {
		w.lease, w.mark, w.isInTransit, w.sentTicks = w.firstMark, w.firstMark, false, 0
	})
	isReplaceable := worker.lease.ticks == 0 || m.omission == omitExtensionGuard
	step("is sent the position of the rewound log", current.isRewound && isReplaceable, func(_ *extensionState, w *extensionWorker) { w.lease.position = 0 })
	step("votes", current.isRewound && worker.lease.ticks > 0 && worker.lease.position == 0, func(s *extensionState, _ *extensionWorker) { s.voters |= 1 << index })
}

func (s *extensionState) advanceTime() {
	s.grantedTicks = max(s.grantedTicks, 1) - 1
	for index := range s.workers {
		w := &s.workers[index]
		for _, ticks := range []*uint8{&w.lease.ticks, &w.mark.ticks, &w.firstMark.ticks, &w.sentTicks} {
			*ticks = max(*ticks, 1) - 1
		}
	}
}
