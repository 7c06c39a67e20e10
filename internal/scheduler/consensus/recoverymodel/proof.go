package recoverymodel

// mark is in the memory of a machine. It survives a restart, but not a reboot.
type mark struct {
	exists                      bool
	term, position, incarnation uint8
	peerIncarnations            [nodeCount]uint8
}

// machine is what a process finds at its start.
type machine struct {
	disk
	mark mark
}

func (m *model) matchesMark(found machine) bool {
	hasTerm := found.term >= found.mark.term || m.omission == omitMarkTerm
	hasEntries := found.log.getPosition() >= found.mark.position || m.omission == omitMarkPosition
	return found.mark.exists && hasTerm && hasEntries
}

func (m *model) restart(s *state, index int, found machine) {
	n := &s.nodes[index]
	*n = node{machine: found, isDamaged: n.isDamaged, lastIncarnation: n.lastIncarnation}
	if m.matchesMark(found) {
		n.incarnation, n.peerIncarnations = found.mark.incarnation, found.mark.peerIncarnations
		n.isUnconfirmed, n.isMarkActive = true, true
	} else if m.omission != omitMarks {
		n.beginIncarnation()
	}
	if s.delayed.sender == getID(index) {
		s.delayed.isOrphaned = true
	}
}

func (n *node) beginIncarnation() {
	n.lastIncarnation++
	n.incarnation, n.isUnconfirmed, n.isMarkActive = n.lastIncarnation, false, false
	n.reported = [nodeCount]uint8{}
	n.mark = mark{} // A later process must not inherit a mark that has missed updates.
}

// exchangeIncarnations is the part of a query and its answer that concerns marks.
func (m *model) exchangeIncarnations(s *state, asker, peer int) {
	if m.omission == omitMarks {
		return
	}
	n, answer := &s.nodes[asker], &s.nodes[peer]
	isConfirmed := answer.isMarkActive && answer.peerIncarnations[asker] == n.incarnation
	if n.isUnconfirmed && (isConfirmed || m.omission == omitConfirmation) {
		n.isUnconfirmed, n.hasProof = false, true
	}
	if !n.isUnconfirmed {
		answer.peerIncarnations[asker] = n.incarnation
	}
	if !answer.isUnconfirmed {
		n.peerIncarnations[peer] = answer.incarnation
	}
}

// mayBeReady reports whether the node holds committed entries up to every reported position.
// The implementation also waits for one more entry.
func (n *node) mayBeReady(committed entryLog) bool {
	for !n.log.hasPrefix(committed) {
		committed = committed.getPrefix(committed.getLength() - 1)
	}
	return n.role != asking && n.allowsCandidate(committed)
}

// updateMark is part of every step, so it precedes each vote and acknowledgement.
func (m *model) updateMark(n *node, committed entryLog) {
	if m.omission == omitMarks || n.isMarkActive && m.omission == omitMarkUpdates {
		return
	}
	isEarly := n.role != asking && m.omission == omitRecoveryBeforeMark
	n.isMarkActive = n.isMarkActive || n.mayBeReady(committed) || isEarly
	if n.isMarkActive {
		n.mark = mark{exists: true, term: n.term, position: n.log.getPosition(), incarnation: n.incarnation, peerIncarnations: n.peerIncarnations}
	}
}

// haveProof reports whether the two nodes other than absent have marks that each other confirms.
func (s *state) haveProof(absent int) bool {
	isConfirmed := func(index, peer int) bool {
		n := &s.nodes[index]
		return n.isMarkActive && s.nodes[peer].peerIncarnations[index] == n.incarnation
	}
	first, second := (absent+1)%nodeCount, (absent+2)%nodeCount
	return isConfirmed(first, second) && isConfirmed(second, first)
}
