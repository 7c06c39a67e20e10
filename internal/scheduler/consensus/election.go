package consensus

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file decides when an election starts; Raft alone decides who wins it. The library
// has one timeout for a leader that is briefly silent and for one that has ended. So it gets
// the long one, and the pre-vote is made here. A refused pre-vote is always safe.

var errDeclinesLeadership = errors.New("this scheduler has just given up leadership")

// electionState is what a node knows about the leader and the candidates.
type electionState struct {
	mutex sync.Mutex
	// leader sent the latest valid request, at contactAt.
	leader    string
	contactAt time.Time
	// The election of term has run since startedAt, which is zero once it has a leader.
	term      uint64
	startedAt time.Time
	// candidateTerm is the latest term in which this node became a candidate.
	candidateTerm uint64
	// yieldedAt is when this node last granted the pre-vote of a lower name. Two nodes
	// whose requests cross would otherwise each vote for itself.
	yieldedAt time.Time
	// declinesUntil is when this node may campaign again.
	declinesUntil time.Time
}

func (e *electionState) recordLeader(name string, term uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.leader, e.contactAt = name, time.Now()
	if term >= e.term {
		e.term, e.startedAt = term, time.Time{}
	}
}

func (e *electionState) recordElection(term uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if term > e.term {
		e.term, e.startedAt = term, time.Now()
	}
}

func (e *electionState) getSilence() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Since(e.contactAt)
}

func (e *electionState) declineLeadership(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.declinesUntil = time.Now().Add(duration)
}

func (e *electionState) isDeclining() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Now().Before(e.declinesUntil)
}

// getElectionTimeout returns the longest duration of one election, which grows with the disk's latency.
func (n *Node) getElectionTimeout() time.Duration {
	return min(max(n.getTimeouts().lease, writesPerElection*n.GetDiskLatency()), n.getTimeouts().rpc)
}

// needsElection reports whether this node knows neither a leader nor a running election.
// It requires the mutex of n.election.
func (n *Node) needsElection() bool {
	e := &n.election
	silence := time.Since(e.contactAt)
	if silence < n.getTimeouts().election || n.raft.Load().State() == raft.Leader || time.Since(e.startedAt) < n.getElectionTimeout() {
		return false
	}
	leader, isPeer := n.peers[e.leader]
	return silence >= n.getTimeouts().lease || !isPeer || leader.hasStoppedLeadingSince(e.contactAt)
}

// answerPreVote needs neither Raft's main goroutine nor the disk.
func (n *Node) answerPreVote(request *raft.RequestPreVoteRequest) *raft.RequestPreVoteResponse {
	term, last := n.raft.Load().CurrentTerm(), position{Term: request.LastLogTerm, Index: request.LastLogIndex}
	isEligible := request.Term >= term && !last.isBefore(n.store.getLastPosition()) && n.recovery.allowsCandidate(last)
	n.election.mutex.Lock()
	defer n.election.mutex.Unlock()
	isGranted := isEligible && !n.hasDiskFailed.Load() && n.needsElection()
	if isGranted && string(request.ID) < n.config.Name {
		n.election.yieldedAt = time.Now()
	}
	return &raft.RequestPreVoteResponse{Term: term, Granted: isGranted}
}

func (n *Node) buildRPCHeader() raft.RPCHeader {
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(n.config.Name), Addr: []byte(n.config.Name)}
}

// requestPreVotes asks one peer whenever an election is needed, until Close.
func (n *Node) requestPreVotes(instance *raft.Raft, voter *peer) {
	// A longer pause would outlast a decrease of the heartbeat interval.
	pause := deriveTimeouts(0).retry
	for ctxtime.Sleep(n.ctx, pause+rand.N(pause)) {
		n.election.mutex.Lock()
		isNeeded := n.needsElection()
		n.election.mutex.Unlock()
		if isNeeded {
			last := n.store.getLastPosition()
			request := &raft.RequestPreVoteRequest{RPCHeader: n.buildRPCHeader(), Term: instance.CurrentTerm() + 1, LastLogTerm: last.Term, LastLogIndex: last.Index}
			// pollPeer logs an unreachable peer.
			_ = n.transport.RequestPreVote(raft.ServerID(voter.name), raft.ServerAddress(voter.name), request, new(raft.RequestPreVoteResponse))
		}
	}
}

// RequestPreVote starts the election itself, because one grant is a majority. From its own requests, Raft only learns newer terms.
func (t *transport) RequestPreVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	sentAt := time.Now()
	// A status query shows whether either node was rewound, which the next poll could show too late.
	queryResult := make(chan error, 1)
	go func() {
		_, err := t.node.queryPeer(t.node.ctx, t.node.peers[string(id)], t.node.getAddress(string(id)))
		queryResult <- err
	}()
	err := t.campaign(position{Term: request.LastLogTerm, Index: request.LastLogIndex}, func() error {
		return t.NetworkTransport.RequestPreVote(id, target, request, response)
	})
	if err == nil && response.Granted && <-queryResult == nil && t.node.claimElection(request.Term, sentAt) {
		t.becomeCandidate()
	}
	response.Granted = false
	return err
}

// claimElection reports whether a granted pre-vote, which was requested at sentAt, still calls for an election.
func (n *Node) claimElection(term uint64, sentAt time.Time) bool {
	e := &n.election
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !n.needsElection() || sentAt.Before(e.contactAt) || sentAt.Sub(e.yieldedAt) < n.getTimeouts().election {
		return false
	}
	e.term, e.startedAt = max(e.term, term), time.Now()
	return true
}

// becomeCandidate makes Raft request votes at once. Raft does so only when a follower
// gets TimeoutNow, so an empty request without a leader first makes it a follower.
func (t *transport) becomeCandidate() {
	// A concurrent heartbeat would put the term back.
	t.heartbeatMutex.Lock()
	defer t.heartbeatMutex.Unlock()
	instance, e := t.node.raft.Load(), &t.node.election
	term := instance.CurrentTerm()
	e.mutex.Lock()
	if term == e.candidateTerm && instance.State() == raft.Candidate {
		term++ // Such a candidate steps down only for a newer term.
	}
	e.candidateTerm = term + 1
	e.mutex.Unlock()
	e.recordElection(term + 1)

	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
	if response, _ := t.callLocally(&raft.AppendEntriesRequest{RPCHeader: header, Term: term}).(*raft.AppendEntriesResponse); response != nil && response.Success {
		t.callLocally(&raft.TimeoutNowRequest{RPCHeader: header})
	}
}

// callLocally returns this node's response to request, or nil.
func (t *transport) callLocally(request any) any {
	responses := make(chan raft.RPCResponse, 1)
	t.deliver(raft.RPC{Command: request, RespChan: responses})
	select {
	case response := <-responses:
		return response.Response
	case <-t.node.ctx.Done():
		return nil
	}
}
