package archivemodel

import "fmt"

const (
	omitCondition omission = iota + 1
	omitReadBack
	omitPredecessorRules
	omitSuccessorCheck
	omitHeadRetention
	omitFloor
	omitSeal
	omitEpochCheck
	omitRecordComparison
	omitDiskComparison
	omitArchiveBeforeAnswer
	omitArchiveBeforeVisibility
	omitFinalDecision
	omitDecidedAsVisible
)

const (
	acknowledgedRecordLost violation = "the archive's head lacks an acknowledged record"
	visibleChangeUndone    violation = "a recovery does not serve a change that was visible"
	cancelledChangeVisible violation = "a change is visible although its cancellation was acknowledged"
	epochRepeated          violation = "two histories serve in one epoch"
)

const (
	maxSlotCount = 5
	// historyCount covers the first history and two recoveries.
	historyCount = 3
)

// records is a set of catalog records, which concern one change and one revocation.
type records uint8

const (
	decision records = 1 << iota
	cancellation
	revocation
)

func (r records) containsAll(other records) bool { return r&other == other }

// segment holds all records up to its own, which a checkpoint and the hash chain provide.
type segment struct {
	isPresent, isSeal bool
	epoch, writer     uint8
	records           records
}

type phase uint8

const (
	unstarted phase = iota
	// sent means that the write may take effect at any later time, even after its timeout.
	sent
	written
	// unsynchronized means that the history must read the head before its next write.
	unsynchronized
	synchronized
	stopped
)

type history struct {
	phase     phase
	isServing bool
	// slot is that of the write in progress, or else of the last known head.
	epoch, slot       uint8
	records, archived records
	request           segment
	// next is the write that overlaps the listing of request, if any. isNextStored means that it has succeeded.
	next         segment
	isNextStored bool
}

// delayedWrite is a request whose sender has timed out.
type delayedWrite struct {
	slot    uint8
	segment segment
}

type segmentState struct {
	slots     [maxSlotCount]segment
	histories [historyCount]history
	delayed   delayedWrite
	// floor is the slot above the highest that was collected, which is the lowest floor that the protocol permits.
	floor uint8
	// faultCount counts timeouts and rewound machines.
	faultCount uint8

	acknowledged records
	servedEpochs uint8
	wasVisible   bool
	violation    violation
}

func (s *segmentState) findHead() (slot uint8) {
	for index := range s.slots {
		if s.slots[index].isPresent {
			slot = uint8(index)
		}
	}
	return slot
}

// readHead starts at the floor or at first, whichever is higher, and stops at an empty slot. No listing shows more.
func (m segmentModel) readHead(s *segmentState, first uint8) (slot uint8) {
	if slot = first; m.omission != omitFloor {
		slot = max(first, min(s.floor, maxSlotCount-1))
	}
	for !s.slots[slot].isPresent && slot+1 < maxSlotCount {
		slot++
	}
	for slot+1 < maxSlotCount && s.slots[slot+1].isPresent {
		slot++
	}
	return slot
}

// segmentModel has conditional writes, seals, collection, decisions and concurrent recoveries.
type segmentModel struct {
	slotCount, maxFaultCount uint8
	omission                 omission
}

func (m segmentModel) checkStates() result {
	return searchStates(m.buildInitialState(), m.visitSuccessors, m.findViolation)
}

func (segmentModel) buildInitialState() (s segmentState) {
	s.slots[0], s.histories[0], s.servedEpochs = segment{isPresent: true}, history{phase: synchronized, isServing: true}, 1
	return s
}

func (segmentModel) findViolation(s segmentState) violation {
	switch {
	case !s.slots[s.findHead()].records.containsAll(s.acknowledged):
		return acknowledgedRecordLost
	case s.wasVisible && s.acknowledged.containsAll(cancellation):
		return cancelledChangeVisible
	}
	return s.violation
}

// stepFunc visits the state that change makes of a copy, if isEnabled.
type stepFunc func(action string, isEnabled bool, change func(s *segmentState, h *history))

func (m segmentModel) visitSuccessors(current segmentState, visit func(string, segmentState)) {
	hasSuccessor := false
	buildStep := func(index uint8) stepFunc {
		return func(action string, isEnabled bool, change func(*segmentState, *history)) {
			if !isEnabled {
				return
			}
			next := current
			if change(&next, &next.histories[index]); next != current {
				hasSuccessor = true
				visit(fmt.Sprint("history ", index, " ", action), next)
			}
		}
	}
	// An output disables no step and can only add violations, so no behavior that delays one is needed.
	for index := range uint8(historyCount) {
		if m.visitOutputs(current.histories[index], buildStep(index)); hasSuccessor {
			return
		}
	}
	for index := range uint8(historyCount) {
		step := buildStep(index)
		m.visitRecoveries(&current, index, step)
		m.visitWrites(&current, index, step)
		if current.histories[index].isServing {
			m.visitCommits(current.histories[index], step)
		}
	}
	if next := current; current.delayed.segment.isPresent {
		m.storeSegment(&next, next.delayed.slot, next.delayed.segment)
		next.delayed = delayedWrite{}
		visit("a delayed write arrives", next)
	}
	for slot, stored := range current.slots {
		isRetained := stored.isSeal && m.omission != omitPredecessorRules || uint8(slot) == current.findHead() && m.omission != omitHeadRetention
		if next := current; stored.isPresent && !isRetained {
			next.slots[slot], next.floor = segment{}, max(next.floor, uint8(slot)+1)
			visit("the oldest segment is collected", next)
			break
		}
	}
}

func (m segmentModel) storeSegment(s *segmentState, slot uint8, request segment) {
	if !s.slots[slot].isPresent || m.omission == omitCondition {
		s.slots[slot] = request
	}
}

// visitRecoveries starts a history from the archive alone, or with the disk of an earlier history.
func (m segmentModel) visitRecoveries(current *segmentState, index uint8, step stepFunc) {
	headSlot := m.readHead(current, 0)
	if current.histories[index].phase != unstarted || current.histories[index-1].phase == unstarted || headSlot+1 == m.slotCount {
		return
	}
	head := current.slots[headSlot]
	for diskIndex, disk := range current.histories[:index+1] {
		step(fmt.Sprint("loads the archive and disk ", diskIndex, ", and sends a seal"), true, func(s *segmentState, h *history) {
			*h = history{phase: sent, epoch: head.epoch + 1, slot: headSlot + 1, records: head.records}
			if disk.isServing && (disk.epoch == head.epoch && disk.records.containsAll(head.records) || m.omission == omitDiskComparison) {
				h.records = disk.records
			}
			h.request = segment{isPresent: true, isSeal: true, epoch: h.epoch, writer: index, records: h.records}
			if m.omission == omitSeal {
				h.slot = headSlot
				m.finishWrite(s, h)
			}
		})
	}
}

func (m segmentModel) visitWrites(current *segmentState, index uint8, step stepFunc) {
	own := current.histories[index]
	step("sends a segment", own.phase == synchronized && own.records != own.archived && own.slot+1 < m.slotCount, func(_ *segmentState, h *history) {
		h.phase, h.slot, h.request = sent, h.slot+1, segment{isPresent: true, epoch: h.epoch, writer: index, records: h.records}
	})
	step("gets the answer to its write, or reads it back", own.phase == sent, func(s *segmentState, h *history) {
		m.storeSegment(s, h.slot, h.request)
		if h.phase = written; s.slots[h.slot] != h.request {
			h.abandonWrite()
		}
	})
	step("times out before its write arrives", own.phase == sent && current.faultCount < m.maxFaultCount, func(s *segmentState, h *history) {
		s.faultCount, s.delayed = s.faultCount+1, delayedWrite{h.slot, h.request}
		// Without a read, the repetition's conflict passes for the success of the first attempt.
		if h.phase = written; m.omission != omitReadBack || !s.slots[h.slot].isPresent {
			h.abandonWrite()
		}
	})
	m.visitOverlappingWrites(current, index, step)
	step("lists the segments", own.phase == written, func(s *segmentState, h *history) {
		headSlot, next, isNextStored := m.readHead(s, h.slot), h.next, h.isNextStored
		hasPredecessor := s.slots[h.slot-1].isPresent
		isHead := headSlot <= h.slot || isNextStored && headSlot == h.slot+1 && s.floor <= h.slot
		if !hasPredecessor && m.omission != omitPredecessorRules || !isHead && m.omission != omitSuccessorCheck {
			h.abandonWrite()
			return
		}
		m.finishWrite(s, h)
		if h.next, h.isNextStored = (segment{}), false; isNextStored {
			h.phase, h.slot, h.request = written, h.slot+1, next
		} else if next.isPresent {
			h.abandonWrite()
		}
	})
	step("reads the head", own.phase == unsynchronized, func(s *segmentState, h *history) {
		head := s.slots[m.readHead(s, 0)]
		h.phase, h.slot, h.archived = synchronized, m.readHead(s, 0), head.records&h.records
		if head.epoch > h.epoch && m.omission != omitEpochCheck || !h.records.containsAll(head.records) && m.omission != omitRecordComparison {
			*h = history{phase: stopped}
		}
	})
	step("is rewound with its memory", own.isServing && index == 0 && current.faultCount < m.maxFaultCount, func(s *segmentState, h *history) {
		s.faultCount, *h = s.faultCount+1, m.buildInitialState().histories[0]
	})
}

// visitOverlappingWrites sends the next segment before the listing of the one that is written. The
// searches with an omission do without it, which would triple their states.
func (m segmentModel) visitOverlappingWrites(current *segmentState, index uint8, step stepFunc) {
	own := current.histories[index]
	canOverlap := own.phase == written && own.isServing && !own.next.isPresent && own.records != own.request.records &&
		own.slot+1 < m.slotCount && m.omission == 0
	next := segment{isPresent: true, epoch: own.epoch, writer: index, records: own.records}
	step("writes the next segment", canOverlap, func(s *segmentState, h *history) {
		h.next, h.isNextStored = next, !s.slots[h.slot+1].isPresent || m.omission == omitCondition
		m.storeSegment(s, h.slot+1, next)
	})
	step("times out before its next segment arrives", canOverlap && current.faultCount < m.maxFaultCount,
		func(s *segmentState, h *history) {
			s.faultCount, s.delayed, h.next = s.faultCount+1, delayedWrite{h.slot + 1, next}, next
		})
}

func (h *history) abandonWrite() {
	h.next, h.isNextStored = segment{}, false
	if h.phase, h.request = unsynchronized, (segment{}); !h.isServing {
		*h = history{phase: stopped}
	}
}

// finishWrite also starts the service of a history whose write was its seal.
func (m segmentModel) finishWrite(s *segmentState, h *history) {
	h.phase, h.archived, h.request = synchronized, h.request.records, segment{}
	if h.isServing {
		return
	}
	switch {
	case s.servedEpochs>>h.epoch&1 != 0:
		s.violation = epochRepeated
	case s.wasVisible && s.servedEpochs < 1<<h.epoch && (!h.records.containsAll(decision) || m.omission == omitDecidedAsVisible):
		s.violation = visibleChangeUndone
	}
	h.isServing, s.servedEpochs = true, s.servedEpochs|1<<h.epoch
}

func (m segmentModel) visitCommits(own history, step stepFunc) {
	isPending := own.records&(decision|cancellation) == 0
	step("decides the change", isPending, func(_ *segmentState, h *history) { h.records |= decision })
	step("cancels the change", isPending || m.omission == omitFinalDecision, func(_ *segmentState, h *history) { h.records |= cancellation })
	step("revokes a name", true, func(_ *segmentState, h *history) { h.records |= revocation })
}

func (m segmentModel) visitOutputs(own history, step stepFunc) {
	if !own.isServing {
		return
	}
	step("answers its callers", true, func(s *segmentState, h *history) {
		if s.acknowledged |= h.archived; m.omission == omitArchiveBeforeAnswer {
			s.acknowledged |= h.records
		}
	})
	isPublishable := own.archived.containsAll(decision) || own.records.containsAll(decision) && m.omission == omitArchiveBeforeVisibility
	step("publishes the change", isPublishable, func(s *segmentState, h *history) {
		s.wasVisible = true
		for _, other := range s.histories {
			if other.isServing && other.epoch > h.epoch && !other.records.containsAll(decision) {
				s.violation = visibleChangeUndone
			}
		}
	})
}
