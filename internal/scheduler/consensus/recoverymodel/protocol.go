package recoverymodel

import "slices"

// omission removes one part of the rule, or its assumption.
type omission uint8

const (
	// The zero value is the complete rule.
	_ omission = iota
	// omitSecondPeer starts Raft after one answer.
	omitSecondPeer
	// omitTermFloor abstains in the highest reported term, but accepts a leader below it.
	omitTermFloor
	// omitAbstention adopts the highest reported term, but votes in it.
	omitAbstention
	omitInboundVoteGate
	omitOutboundVoteGate
	// omitRepeatedQueries keeps each peer's first answer.
	omitRepeatedQueries
	omitAnswersWhileAsking
	// omitSingleFaultAssumption damages a second disk before the first node has caught up.
	omitSingleFaultAssumption
	// omitMarks is safe: it is a cluster whose machines reboot before every start.
	omitMarks
	omitMarkTerm
	omitMarkPosition
	// omitMarkUpdates leaves a mark as it was created.
	omitMarkUpdates
	// omitRecoveryBeforeMark creates the mark when Raft starts.
	omitRecoveryBeforeMark
	// omitVolatileMark restores the mark together with an old disk.
	omitVolatileMark
	// omitConfirmation trusts a mark whatever incarnation the peer knows.
	omitConfirmation
	// omitNewIncarnation starts Raft with an unconfirmed mark once both peers have answered.
	omitNewIncarnation
	// omitSingleVouch vouches at every start, as a flag in a settings file would.
	omitSingleVouch
)

// model bounds the state space.
type model struct {
	maxTerm, maxLogLength uint8
	budget                budget
	omission              omission
}

func (m *model) buildInitialState() state {
	s := state{budget: m.budget}
	for index := range s.nodes {
		s.nodes[index].beginIncarnation()
	}
	if m.budget.skipsBootstrap {
		for index := range s.nodes {
			m.askPeers(&s, index, []int{0, 1, 2})
			m.startRaft(&s, index)
			m.updateMark(&s.nodes[index], s.committed)
		}
	}
	return s
}

func (m *model) recordAnswer(s *state, asker, peer int) {
	n, answer := &s.nodes[asker], &s.nodes[peer]
	if answer.role == asking && m.omission == omitAnswersWhileAsking {
		return
	}
	m.exchangeIncarnations(s, asker, peer)
	position := answer.log.getPosition() + 1
	if n.hasProof && n.role != asking {
		return
	}
	if n.reported[peer] == 0 || (position < n.reported[peer] && m.omission != omitRepeatedQueries) {
		n.reported[peer] = position
	}
	if n.role == asking {
		n.highestTerm = max(n.highestTerm, answer.term)
	}
}

func (m *model) startRaft(s *state, index int) {
	n := &s.nodes[index]
	answerCount := 0
	for _, position := range n.reported {
		answerCount += int(min(position, 1))
	}
	requiredCount := nodeCount - 1
	if n.hasProof || m.omission == omitSecondPeer {
		requiredCount = 1
	}
	if n.role != asking || n.isUnconfirmed && m.omission != omitNewIncarnation || answerCount < requiredCount {
		return
	}
	n.role = follower
	if n.hasProof {
		n.reported = [nodeCount]uint8{} // They are unused, and forgetting them merges equivalent states.
	}
	if m.omission == omitAbstention {
		n.observeTerm(n.highestTerm)
	} else {
		n.vote = abstention
		if m.omission == omitTermFloor {
			return
		}
		n.term = max(n.term, n.highestTerm)
	}
	n.highestTerm = 0
}

func (n *node) allowsCandidate(log entryLog) bool {
	return n.hasProof || log.getPosition()+1 >= max(n.reported[0], n.reported[1], n.reported[2])
}

func (n *node) observeTerm(term uint8) {
	if term > n.term {
		n.term, n.vote, n.role, n.hasVote, n.matchIndex = term, noNode, follower, false, 0
	}
}

func (s *state) beginElection(index int) {
	n := &s.nodes[index]
	// highestTerm is 0 here, except with omitTermFloor.
	n.observeTerm(max(n.term, n.highestTerm) + 1)
	n.role, n.vote = candidate, getID(index)
}

// buildRequest returns what the node sends now, with its whole log.
func (m *model) buildRequest(s *state, index int) (built request, canSend bool) {
	n := &s.nodes[index]
	canCampaign := n.allowsCandidate(n.log) || m.omission == omitOutboundVoteGate
	return request{log: n.log, sender: getID(index), role: n.role, term: n.term}, n.role == leader || (n.role == candidate && canCampaign)
}

func (m *model) deliver(s *state, message request, index int) {
	receiver, sender := &s.nodes[index], &s.nodes[message.sender-1]
	if receiver.role == asking || receiver == sender {
		return
	}
	isAwaited := !message.isOrphaned && sender.term == message.term && sender.role == message.role
	switch {
	case message.term < receiver.term:
		if isAwaited {
			sender.observeTerm(receiver.term)
		}
	case message.role == candidate:
		if m.requestVote(receiver, message) && isAwaited {
			sender.hasVote = true
		}
	default:
		receiver.observeTerm(message.term)
		receiver.role, receiver.hasVote, receiver.matchIndex = follower, false, 0
		if !receiver.log.hasPrefix(message.log) {
			receiver.log = message.log
		}
		if isAwaited {
			sender.matchIndex = max(sender.matchIndex, message.log.getLength())
		}
	}
}

func (m *model) requestVote(voter *node, message request) bool {
	if message.term <= voter.highestTerm || (!voter.allowsCandidate(message.log) && m.omission != omitInboundVoteGate) {
		return false
	}
	voter.observeTerm(message.term)
	// Like hashicorp/raft, repeat a vote without comparing the logs again.
	if voter.vote == noNode && message.log.getPosition() >= voter.log.getPosition() {
		voter.vote = message.sender
	}
	return voter.vote == message.sender
}

func (s *state) winElection(index int) {
	n := &s.nodes[index]
	if s.electedTerms&(1<<n.term) != 0 {
		s.violation = twoLeadersInOneTerm
	}
	s.electedTerms |= 1 << n.term
	n.role, n.hasVote = leader, false
}

// commit needs one follower's acknowledgement: with the leader that is a majority.
func (s *state) commit(index int, length uint8) {
	n := &s.nodes[index]
	prefix := n.log.getPrefix(length)
	switch {
	case length > n.matchIndex || prefix.getLastTerm() != n.term || s.committed.hasPrefix(prefix):
	case prefix.hasPrefix(s.committed):
		s.committed = prefix
	default:
		s.violation = conflictingCommit
	}
}

// hasRecovered is true earlier than in the implementation, which waits until the node is ready.
func (n *node) hasRecovered() bool { return n.role != asking && n.allowsCandidate(n.log) }

// updateGhosts runs after every step.
func (s *state) updateGhosts() {
	for index := range s.nodes {
		n := &s.nodes[index]
		if n.hasRecovered() {
			n.isDamaged = false
		}
		if n.role == leader && n.term > s.committed.getLastTerm() && !n.log.hasPrefix(s.committed) && s.violation == noViolation {
			s.violation = committedEntryLost
		}
	}
}

// canProgress reports whether, without further faults or bounds, all three nodes can
// elect a leader and commit a new entry, and so can any two that have proof of their disks.
func (m *model) canProgress(s state) bool {
	s.committed = 0 // A lost entry is a safety violation, which updateGhosts reports.
	for absent := range nodeCount {
		// An omission that makes a mark worthless must show as a safety violation.
		isPairChecked := m.omission == 0 && s.haveProof(absent)
		if isPairChecked && !m.canCommit(s, (absent+1)%nodeCount, (absent+2)%nodeCount) {
			return false
		}
	}
	return m.canCommit(s, 0, 1, 2)
}

func (m *model) canCommit(s state, running ...int) bool {
	for _, index := range running {
		m.askPeers(&s, index, running)
		if s.nodes[index].isUnconfirmed {
			s.nodes[index].beginIncarnation()
			m.askPeers(&s, index, running)
		}
		m.startRaft(&s, index)
	}
	return slices.ContainsFunc(running, func(index int) bool { return m.canLead(s, index, running) })
}

func (m *model) askPeers(s *state, index int, running []int) {
	for _, peer := range running {
		if peer != index {
			m.recordAnswer(s, index, peer)
		}
	}
}

func (m *model) canLead(s state, index int, running []int) bool {
	n := &s.nodes[index]
	if n.role == asking {
		return false
	}
	broadcast := func() {
		for _, receiver := range running {
			if message, canSend := m.buildRequest(&s, index); canSend {
				m.deliver(&s, message, receiver)
			}
		}
	}
	for s.beginElection(index); n.term <= m.maxTerm; {
		s.beginElection(index)
	}
	if broadcast(); !n.hasVote {
		return false
	}
	s.winElection(index)
	n.log = n.log.appendEntry(n.term)
	broadcast()
	s.commit(index, n.log.getLength())
	return s.committed == n.log && !slices.ContainsFunc(running, func(other int) bool { return s.nodes[other].log != n.log })
}
