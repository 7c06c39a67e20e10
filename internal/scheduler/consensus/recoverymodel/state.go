// Package recoverymodel is an explicit-state model of Raft with the recovery
// rule of docs/recovery-rule.md. Its tests check safety and freedom from
// deadlock in every reachable state, and that each part of the rule is necessary.
//
// The model leaves out pre-vote, which only prevents elections, and checkpoints,
// which stand for a log prefix. A crash and the next start are one step: a node
// that is down behaves like a started one that takes no step.
package recoverymodel

import (
	"fmt"
	"math/bits"
)

const nodeCount = 3

// entryLog packs the terms of up to eight entries, four bits each, the first
// entry lowest. Index and term identify an entry while no term has two leaders.
// The membership entry, which every log starts with, is implicit.
type entryLog uint32

func (l entryLog) getLength() uint8 { return uint8(bits.Len32(uint32(l))+3) / 4 }

func (l entryLog) getPrefix(length uint8) entryLog { return l & (1<<(4*length) - 1) }

func (l entryLog) hasPrefix(prefix entryLog) bool { return l.getPrefix(prefix.getLength()) == prefix }

func (l entryLog) appendEntry(term uint8) entryLog { return l | entryLog(term)<<(4*l.getLength()) }

func (l entryLog) getLastTerm() uint8 {
	if l == 0 {
		return 0
	}
	return uint8(l >> (4 * (l.getLength() - 1)))
}

// getPosition orders logs by last term and then by length.
func (l entryLog) getPosition() uint8 { return l.getLastTerm()<<4 | l.getLength() }

func (l entryLog) String() string {
	terms := []int{}
	for length := range l.getLength() {
		terms = append(terms, int(l.getPrefix(length+1).getLastTerm()))
	}
	return fmt.Sprint(terms)
}

// nodeID is an index into state.nodes plus one, or one of the constants below.
type nodeID uint8

const (
	noNode nodeID = 0
	// abstention is the vote of a node that may have voted before its start.
	abstention nodeID = nodeCount + 1
)

func getID(index int) nodeID { return nodeID(index + 1) }

type role uint8

const (
	// asking is the role of a node that has not started Raft yet.
	asking role = iota
	follower
	candidate
	leader
)

// disk survives a restart, unless it is emptied or rolled back.
type disk struct {
	log  entryLog
	term uint8
	vote nodeID
}

type node struct {
	machine
	role role
	// incarnation identifies the node's recovery. peerIncarnations has 0 for an unknown one.
	incarnation                           uint8
	peerIncarnations                      [nodeCount]uint8
	isUnconfirmed, hasProof, isMarkActive bool
	// reported is the lowest position that each peer has answered plus one, or 0 before its first answer.
	reported [nodeCount]uint8
	// highestTerm is the highest term answered while asking.
	highestTerm uint8
	// hasVote and matchIndex record responses, which a later step acts on: that
	// models their delay, and a match index that outlives the follower's disk.
	hasVote    bool
	matchIndex uint8
	// isDamaged is a ghost variable: the node lost data and has not caught up.
	isDamaged bool
	// lastIncarnation is a ghost variable, which stands for the uniqueness of random IDs.
	lastIncarnation uint8
}

// request is RequestVote from a candidate or AppendEntries from a leader.
type request struct {
	log    entryLog
	sender nodeID
	role   role
	term   uint8
	// isOrphaned means that the sender has restarted, so it gets no response.
	isOrphaned bool
}

// budget counts the faults that may still happen.
type budget struct {
	restarts, vouches, diskFaults, diskCopies, delayedRequests uint8
	// moves are starts on another machine, each of which allows one return.
	moves uint8
	// skipsBootstrap begins with three nodes that have started Raft, which saves most states.
	skipsBootstrap bool
}

type state struct {
	nodes [nodeCount]node
	// delayed can be delivered to any node, any number of times.
	delayed request
	// copied is an earlier disk of copyOwner.
	copied    machine
	copyOwner nodeID
	// former is the machine that formerOwner has left.
	former      machine
	formerOwner nodeID
	budget      budget

	// The rest are ghost variables.
	committed entryLog
	// electedTerms has a bit for each term that had a leader.
	electedTerms uint16
	violation    violation
}

type violation uint8

const (
	noViolation violation = iota
	twoLeadersInOneTerm
	conflictingCommit
	committedEntryLost
	deadlock
)

func (v violation) String() string {
	return [...]string{"no violation", "two leaders in one term", "conflicting commit", "committed entry lost", "deadlock"}[v]
}

func (s state) String() string {
	text := ""
	for index, n := range s.nodes {
		roleName := [...]string{"asking", "follower", "candidate", "leader"}[n.role]
		text += fmt.Sprintf("%d: %-9s term %d vote %d log %-7v | ", getID(index), roleName, n.term, n.vote, n.log)
	}
	return text + fmt.Sprintf("committed %v", s.committed)
}

var permutations = [][nodeCount]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}

// permute renames node i to target[i]. The renamed state behaves the same.
func (s *state) permute(target [nodeCount]int) state {
	rename := func(id nodeID) nodeID {
		if id == noNode || id == abstention {
			return id
		}
		return getID(target[id-1])
	}
	reorder := func(values [nodeCount]uint8) (reordered [nodeCount]uint8) {
		for index, value := range values {
			reordered[target[index]] = value
		}
		return reordered
	}
	renameMachine := func(m machine) machine {
		m.vote, m.mark.peerIncarnations = rename(m.vote), reorder(m.mark.peerIncarnations)
		return m
	}
	result := *s
	for index, n := range s.nodes {
		n.machine, n.reported, n.peerIncarnations = renameMachine(n.machine), reorder(n.reported), reorder(n.peerIncarnations)
		result.nodes[target[index]] = n
	}
	result.delayed.sender = rename(s.delayed.sender)
	result.copyOwner, result.copied = rename(s.copyOwner), renameMachine(s.copied)
	result.formerOwner, result.former = rename(s.formerOwner), renameMachine(s.former)
	return result
}
