package recoverymodel

import "cmp"

// step names a transition in a counterexample.
type step struct {
	node   nodeID
	action string
}

// expander enumerates the successors of one state.
type expander struct {
	*model
	current state
	// next is the successor under construction.
	next  state
	visit func(step, *state)
}

func (e *expander) emit(index int, action string) {
	if e.next != e.current {
		for index := range e.next.nodes {
			e.updateMark(&e.next.nodes[index], e.next.committed)
		}
		e.next.updateGhosts()
		e.reduceState(&e.next)
		if e.next != e.current {
			e.visit(step{node: getID(index), action: action}, &e.next)
		}
		e.next = e.current
	}
}

func (e *expander) expand(current state) {
	e.current, e.next = current, current
	for index := range nodeCount {
		e.expandRecovery(index)
		e.expandRaft(index)
		e.expandNetwork(index)
		e.expandFaults(index)
	}
}

func (e *expander) expandRecovery(index int) {
	for offset := 1; offset < nodeCount; offset++ {
		e.recordAnswer(&e.next, index, (index+offset)%nodeCount)
		e.emit(index, "gets an answer")
	}
	e.startRaft(&e.next, index)
	e.emit(index, "starts Raft")
	// This also stands for a reboot. The implementation does it when neither peer confirms the mark.
	if e.current.nodes[index].isUnconfirmed {
		e.next.nodes[index].beginIncarnation()
		e.emit(index, "abandons its mark")
	}
}

func (e *expander) expandRaft(index int) {
	n := &e.current.nodes[index]
	if n.role != asking && max(n.term, n.highestTerm) < e.maxTerm {
		e.next.beginElection(index)
		e.emit(index, "begins an election")
	}
	if n.hasVote {
		e.next.winElection(index)
		e.emit(index, "wins the election")
	}
	if n.role == leader && n.log.getLength() < e.maxLogLength {
		e.next.nodes[index].log = n.log.appendEntry(n.term)
		e.emit(index, "appends an entry")
	}
	for length := range n.matchIndex {
		e.next.commit(index, length+1)
		e.emit(index, "commits")
	}
}

// expandNetwork delivers or delays a request. Loss and partitions need no step: delivery is optional.
func (e *expander) expandNetwork(index int) {
	if e.current.delayed.sender != noNode {
		e.deliverPrefixes(e.current.delayed, index, "receives the delayed request")
	}
	message, canSend := e.buildRequest(&e.current, index)
	if !canSend {
		return
	}
	for receiver := range nodeCount {
		e.deliverPrefixes(message, receiver, "receives a request")
	}
	if e.current.budget.delayedRequests > 0 {
		e.next.budget.delayedRequests--
		e.next.delayed = message
		e.emit(index, "sends a request that is delayed")
	}
}

// deliverPrefixes covers heartbeats and partial batches with the prefixes of a leader's log.
func (e *expander) deliverPrefixes(message request, receiver int, action string) {
	for {
		e.deliver(&e.next, message, receiver)
		e.emit(receiver, action)
		if message.role != leader || message.log == 0 {
			return
		}
		message.log = message.log.getPrefix(message.log.getLength() - 1)
	}
}

func (e *expander) expandFaults(index int) {
	s := &e.current
	e.expandRestarts(index)
	if s.budget.diskFaults > 0 && s.budget.diskCopies > 0 {
		e.next.budget.diskCopies--
		e.next.copied, e.next.copyOwner = machine{disk: s.nodes[index].disk}, getID(index)
		if e.omission == omitVolatileMark {
			e.next.copied.mark = s.nodes[index].mark
		}
		e.emit(index, "has its disk copied")
	}
	isOtherDamaged := s.nodes[(index+1)%nodeCount].isDamaged || s.nodes[(index+2)%nodeCount].isDamaged
	if !isOtherDamaged || e.omission == omitSingleFaultAssumption {
		e.expandDiskFaults(index)
		e.expandMoves(index)
	}
}

func (e *expander) expandRestarts(index int) {
	n := &e.current.nodes[index]
	if e.current.budget.restarts > 0 && n.role != asking {
		e.next.budget.restarts--
		e.restart(&e.next, index, n.machine)
		e.emit(index, "restarts with its disk")
	}
	isWaiting := (n.role == asking || !n.isMarkActive) && !n.hasProof
	isVouchTrue := !n.isDamaged || e.omission == omitSingleVouch
	if e.current.budget.vouches > 0 && isWaiting && isVouchTrue {
		e.next.budget.vouches--
		if n.role == asking {
			e.next.nodes[index].beginIncarnation()
		}
		e.next.nodes[index].reported = [nodeCount]uint8{} // They are unused, and forgetting them merges equivalent states.
		e.next.nodes[index].hasProof = true
		e.emit(index, "is vouched for")
	}
}

func (e *expander) expandDiskFaults(index int) {
	s := &e.current
	if s.budget.diskFaults == 0 {
		return
	}
	e.replaceDisk(index, machine{mark: s.nodes[index].mark}, "restarts with an empty disk")
	if s.copyOwner == getID(index) {
		e.replaceDisk(index, machine{disk: s.copied.disk, mark: cmp.Or(s.copied.mark, s.nodes[index].mark)}, "restarts with the old disk")
	}
}

func (e *expander) replaceDisk(index int, found machine, action string) {
	e.restart(&e.next, index, found)
	e.next.nodes[index].isDamaged = true
	e.next.budget.diskFaults--
	if e.next.budget.diskFaults == 0 {
		// The copy is now unusable, and forgetting it merges equivalent states.
		e.next.copied, e.next.copyOwner, e.next.budget.diskCopies = machine{}, noNode, 0
	}
	e.emit(index, action)
}

func (e *expander) expandMoves(index int) {
	s := &e.current
	if s.budget.moves > 0 {
		e.next.budget.moves--
		e.next.former, e.next.formerOwner = s.nodes[index].machine, getID(index)
		e.restart(&e.next, index, machine{})
		e.next.nodes[index].isDamaged = true
		e.emit(index, "moves to an empty machine")
	}
	if s.formerOwner == getID(index) {
		e.next.former, e.next.formerOwner = machine{}, noNode
		e.restart(&e.next, index, s.former)
		e.next.nodes[index].isDamaged = true
		e.emit(index, "returns to its former machine")
	}
}
