package recoverymodel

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
)

// model bounds the state space.
type model struct {
	maxTerm, maxLogLength uint8
	budget                budget
	omission              omission
}

func (m *model) recordAnswer(s *state, asker, peer int) {
	n, answer := &s.nodes[asker], &s.nodes[peer]
	if answer.role == asking && m.omission == omitAnswersWhileAsking {
		return
	}
	position := answer.log.getPosition() + 1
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
	if n.role != asking || answerCount == 0 || (answerCount == 1 && m.omission != omitSecondPeer) {
		return
	}
	n.role = follower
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
	return log.getPosition()+1 >= max(n.reported[0], n.reported[1], n.reported[2])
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

func (s *state) restart(index int, content disk) {
	n := &s.nodes[index]
	*n = node{disk: content, isDamaged: n.isDamaged}
	if s.delayed.sender == getID(index) {
		s.delayed.isOrphaned = true
	}
}

// updateGhosts runs after every step.
func (s *state) updateGhosts() {
	for index := range s.nodes {
		n := &s.nodes[index]
		// The implementation reports a node as recovered later than this, when it is ready.
		if n.role != asking && n.allowsCandidate(n.log) {
			n.isDamaged = false
		}
		if n.role == leader && n.term > s.committed.getLastTerm() && !n.log.hasPrefix(s.committed) && s.violation == noViolation {
			s.violation = committedEntryLost
		}
	}
}

// canProgress reports whether, without further faults or bounds, some node can
// be elected and replicate and commit a new entry on all three.
func (m *model) canProgress(s state) bool {
	s.committed = 0 // A lost entry is a safety violation, which updateGhosts reports.
	for index := range nodeCount {
		m.recordAnswer(&s, index, (index+1)%nodeCount)
		m.recordAnswer(&s, index, (index+2)%nodeCount)
		m.startRaft(&s, index)
	}
	for index := range nodeCount {
		if m.canLead(s, index) {
			return true
		}
	}
	return false
}

func (m *model) canLead(s state, index int) bool {
	n := &s.nodes[index]
	if n.role == asking {
		return false
	}
	broadcast := func() {
		for receiver := range nodeCount {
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
	return s.committed == n.log && s.nodes[0].log == s.nodes[1].log && s.nodes[1].log == s.nodes[2].log
}
