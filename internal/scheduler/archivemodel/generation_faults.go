package archivemodel

// This file has the faults of generationModel, and the recoveries.

func (m *generationModel) visitFaults(current *generationState, step generationStep) {
	addFault := func(action string, fault faultSet, isEnabled bool, change func(*generationState)) {
		step(action, isEnabled && m.permits(fault) && current.pastFaults&fault == 0, func(s *generationState) {
			s.pastFaults |= fault
			change(s)
		})
	}
	leader, hasImage := current.leaders[0], current.leaderImage.log != 0
	addFault(
		"the first change loses its floor for good",
		floorLoss,
		m.logs[leader.log].decided&1 != 0,
		func(s *generationState) { s.belowFloor = 1 },
	)
	addFault("another scheduler takes over", failover, leader.released != 0, func(s *generationState) {
		log := m.logs[leader.log]
		sealSequence := uint8(log.history.Seals[len(log.history.Seals)-1].Sequence)
		// Each commit names the archived sequence, so a publication implies that of its generation.
		archived := max(sealSequence, min(leader.archived, max(log.publishedSequence, 1)-1))
		s.leaders[0] = generationLeader{
			log:       leader.log,
			archived:  archived,
			witnessed: sealSequence,
			released:  min(leader.released, log.published),
		}
	})
	for index := range current.workers {
		step("a worker's lease expires", m.permits(leaseExpiry), func(s *generationState) { s.workers[index].vote = 0 })
	}

	awaitsRewind := m.permits(rewind|storeRewind) && current.pastFaults&(rewind|storeRewind) == 0
	step("the schedulers' memory is saved", awaitsRewind && !hasImage, func(s *generationState) {
		if s.leaderImage = leader; m.permits(storeRewind) && leader.log != 0 {
			s.storeImage = s.store
		}
	})
	addFault(
		"the schedulers are rewound",
		rewind,
		hasImage,
		func(s *generationState) { s.leaders[0], s.leaderImage = s.leaderImage, generationLeader{} },
	)
	addFault("the schedulers are rewound together with the archive", storeRewind, hasImage, func(s *generationState) {
		s.leaders[0], s.leaderImage, s.store, s.storeImage = s.leaderImage, generationLeader{}, s.storeImage, 0
	})

	awaitsLoss := m.faults&^current.pastFaults&(rollback|restore) != 0
	step("the archive is copied", awaitsLoss, func(s *generationState) { s.storeImage = s.store })
	isInformed := m.permits(uninformedRoster) || m.isRosterInformed(current)
	addFault(
		"the archive is rolled back, and the schedulers lose their disks",
		rollback,
		current.storeImage != 0 && isInformed,
		func(s *generationState) {
			// The administrator's acceptance is lost with its seal.
			s.store, s.storeImage, s.leaders, s.acceptedLineages = s.storeImage, 0, [2]generationLeader{}, 0
		},
	)
	canSeal := current.sealCount <= m.recoveryCount
	addFault(
		"the copy fills empty schedulers, as a backup",
		restore,
		current.storeImage != 0 && canSeal,
		func(s *generationState) {
			s.store, s.lostPosition, s.acceptedLineages = s.storeImage, position{}, 0
			if s.pastFaults&rollback != 0 || !m.permits(rollback) {
				s.storeImage = 0
			}
			m.acceptLoss(s, 0)
		},
	)
	step(
		"an administrator accepts the loss",
		canSeal && current.lostPosition != position{},
		func(s *generationState) { m.acceptLoss(s, m.logs[s.store].roster) },
	)
	step("a recovery seals the archive", canSeal, func(s *generationState) {
		if s.leaders[1] = leader; !m.permits(formerLeaderSurvives) {
			s.leaders[1] = generationLeader{}
		}
		m.sealArchive(s, record{kind: sealRecord})
	})
}

// isRosterInformed reports whether each majority of the copied archive's roster has a worker that knows the last shown
// snapshot.
func (m *generationModel) isRosterInformed(s *generationState) bool {
	var informed workerSet
	for index, worker := range s.workers {
		if m.hasPrefix(worker.stored.log, s.newestShown.log) {
			informed |= 1 << index
		}
	}
	roster := m.logs[s.storeImage].roster
	return roster == 0 || informed.isHalfOf(roster)
}

// acceptLoss relies on the administrator having stopped every former scheduler.
func (m *generationModel) acceptLoss(s *generationState, roster workerSet) {
	seal := record{kind: lineageRecord, roster: roster, seen: s.lostPosition, generation: s.clockBound}
	if m.permits(clockSetBack) || m.omission == omitClockBound {
		seal.generation = 0
	}
	s.acceptedLineages |= 1 << m.logs[s.store].history.GetLineageID()
	if s.lostPosition != (position{}) {
		s.acceptedLineages |= 1 << m.logs[s.lostPosition.log].history.GetLineageID()
	}
	m.sealArchive(s, seal)
	s.leaders[0].isWaived, s.leaders[1] = true, generationLeader{}
	s.lostPosition, s.newestShown = position{}, position{}
}

func (m *generationModel) sealArchive(s *generationState, seal record) {
	s.sealCount++
	seal.sealID = s.sealCount
	s.store = m.appendRecord(s.store, seal)
	sequence := m.logs[s.store].getSequence()
	s.leaders[0] = generationLeader{log: s.store, archived: sequence, witnessed: sequence}
	m.advanceClock(s, s.store)
}
