package recoverymodel

import "slices"

// This file replaces a state by one that can take the same steps or more, so that fewer states remain.

func (s *state) canRestart() bool { return s.budget.restarts+s.budget.diskFaults+s.budget.moves > 0 }

func (m *model) reduceState(s *state) {
	for index := range s.nodes {
		n := &s.nodes[index]
		if m.omission != omitRecoveryBeforeMark && n.isMarkActive && n.role != asking {
			// Its own log excludes every candidate that the reported positions exclude.
			n.hasProof, n.reported = true, [nodeCount]uint8{}
		}
		if m.omission != omitAbstention && !s.isVoteUsed(index) {
			n.vote = abstention
		}
		if n.hasProof && n.reported != [nodeCount]uint8{} {
			n.reported = [nodeCount]uint8{1, 1, 1} // Only the existence of an answer matters.
		}
	}
	if m.omission != omitAbstention {
		// Every start abstains.
		s.copied.vote, s.former.vote = noNode, noNode
	}
	s.renumberIncarnations()
	s.announceIncarnations(m.omission != omitMarkUpdates)
}

// isVoteUsed reports whether the node can still grant a vote that counts in its term.
func (s *state) isVoteUsed(index int) bool {
	n := &s.nodes[index]
	if n.role == asking || n.vote == abstention || n.vote == getID(index) {
		return false
	}
	if n.vote == noNode || s.budget.diskFaults+s.budget.moves > 0 || s.formerOwner == n.vote {
		return true
	}
	chosen := &s.nodes[n.vote-1]
	return chosen.term < n.term || chosen.term == n.term && chosen.role == candidate
}

// announceIncarnations delivers a query to each peer that knows no usable incarnation of its
// sender, and loses the answer. That only adds confirmations, and pairs that must make progress.
func (s *state) announceIncarnations(updatesMarks bool) {
	for index := range s.nodes {
		for other := range s.nodes {
			n, peer := &s.nodes[index], &s.nodes[other]
			if other == index || n.isUnconfirmed || peer.peerIncarnations[index] != 0 {
				continue
			}
			peer.peerIncarnations[index] = n.incarnation
			if peer.isMarkActive && updatesMarks {
				peer.mark.peerIncarnations[index] = n.incarnation
			}
		}
	}
}

// renumberIncarnations merges equivalent states. Only equality with an incarnation that
// its node can still use matters, so every other one becomes unknown.
func (s *state) renumberIncarnations() {
	for index := range s.nodes {
		n := &s.nodes[index]
		if !s.canRestart() && !n.isMarkActive {
			n.mark = mark{}
		}
		usable := [4]uint8{n.incarnation, n.mark.incarnation}
		renumber := func(incarnation *uint8) {
			if *incarnation != 0 {
				*incarnation = uint8(slices.Index(usable[:], *incarnation) + 1)
			}
		}
		if s.copyOwner == getID(index) {
			usable[2] = s.copied.mark.incarnation
			renumber(&s.copied.mark.incarnation)
		}
		if s.formerOwner == getID(index) {
			usable[3] = s.former.mark.incarnation
			renumber(&s.former.mark.incarnation)
		}
		renumber(&n.incarnation)
		renumber(&n.mark.incarnation)
		renumber(&s.copied.mark.peerIncarnations[index])
		renumber(&s.former.mark.peerIncarnations[index])
		for other := range s.nodes {
			renumber(&s.nodes[other].peerIncarnations[index])
			renumber(&s.nodes[other].mark.peerIncarnations[index])
		}
		n.lastIncarnation = uint8(len(usable))
	}
}
