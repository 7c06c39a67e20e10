package consensus

import (
	"errors"
	"io"
	"sync"

	"github.com/hashicorp/raft"
)

// pooledConnectionCount covers a peer's heartbeats, entries and commit notices.
const pooledConnectionCount = maxHeartbeatsInFlight + 2

// The text of this error must not contain "unexpected command", which Raft counts as a granted pre-vote.
var errLogTooShort = errors.New("the candidate's log is shorter than one that a peer reported during recovery")

// transport applies the recovery rule to elections in both directions, and
// corrects inbound requests that the library mishandles.
type transport struct {
	*raft.NetworkTransport
	node     *Node
	requests chan raft.RPC
	// heartbeatMutex is held for reading while Raft handles a heartbeat outside its main goroutine.
	heartbeatMutex sync.RWMutex
}

// Without this interface Raft silently disables pre-vote.
var _ raft.WithPreVote = (*transport)(nil)

func newTransport(n *Node) *transport {
	network := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream:                  n.streams,
		Logger:                  n.raftLogger,
		Timeout:                 n.getTimeouts().rpc,
		MaxPool:                 pooledConnectionCount,
		MaxRPCsInFlight:         maxPipelinedRequests,
		MsgpackUseNewTimeFormat: true,
	})
	return &transport{NetworkTransport: network, node: n, requests: make(chan raft.RPC)}
}

func (t *transport) RequestVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	return t.campaign(position{Term: request.LastLogTerm, Index: request.LastLogIndex}, func() error {
		return t.NetworkTransport.RequestVote(id, target, request, response)
	})
}

func (t *transport) TimeoutNow(id raft.ServerID, target raft.ServerAddress, request *raft.TimeoutNowRequest, response *raft.TimeoutNowResponse) error {
	return retryPastPool(func() error { return t.NetworkTransport.TimeoutNow(id, target, request, response) })
}

// campaign gates this node's vote for itself.
func (t *transport) campaign(last position, send func() error) error {
	if err := t.checkCandidacy(last); err != nil {
		return err
	}
	return retryPastPool(send)
}

func (t *transport) checkCandidacy(last position) error {
	switch {
	case t.node.hasDiskFailed.Load():
		return errDiskFailed
	case t.node.election.isDeclining():
		return errDeclinesLeadership
	case !t.node.recovery.allowsCandidate(last):
		return errLogTooShort
	}
	return nil
}

// retryPastPool repeats an idempotent RPC until it has tried a connection from
// outside Raft's pool, which may hold only broken ones after a peer's restart.
func retryPastPool(send func() error) (err error) {
	for range pooledConnectionCount + 1 {
		if err = send(); err == nil {
			break
		}
	}
	return err
}

func (t *transport) Consumer() <-chan raft.RPC { return t.requests }

// SetHeartbeatHandler keeps the fast path only for heartbeats that change
// neither term nor role. Raft runs handle concurrently with its main goroutine,
// so a deposed leader could otherwise append an entry with its successor's term.
func (t *transport) SetHeartbeatHandler(handle func(raft.RPC)) {
	t.NetworkTransport.SetHeartbeatHandler(func(rpc raft.RPC) {
		t.observeLeader(rpc)
		if !t.tryFastPath(rpc, handle) {
			t.deliver(rpc)
		}
	})
}

func (t *transport) observeLeader(rpc raft.RPC) {
	if request, isAppend := rpc.Command.(*raft.AppendEntriesRequest); isAppend && request.Term >= t.node.store.getTerm() {
		t.node.election.recordLeader(string(request.ID), request.Term)
	}
}

func (t *transport) tryFastPath(rpc raft.RPC, handle func(raft.RPC)) bool {
	t.heartbeatMutex.RLock()
	defer t.heartbeatMutex.RUnlock()
	instance := t.node.raft.Load()
	request, isAppend := rpc.Command.(*raft.AppendEntriesRequest)
	if !isAppend || t.node.ctx.Err() != nil || t.node.hasDiskFailed.Load() {
		return false
	}
	if instance.State() != raft.Follower || instance.CurrentTerm() != request.Term {
		return false
	}
	handle(rpc)
	return true
}

// stopHeartbeats waits for the fast path, which after Raft's shutdown would write to a closed store.
func (t *transport) stopHeartbeats() {
	t.heartbeatMutex.Lock()
	defer t.heartbeatMutex.Unlock()
	t.NetworkTransport.SetHeartbeatHandler(nil)
}

func (t *transport) forwardRequests() {
	for {
		select {
		case <-t.node.ctx.Done():
			return
		case rpc := <-t.NetworkTransport.Consumer():
			if t.filterRequest(rpc) {
				t.deliver(rpc)
			}
		}
	}
}

func (t *transport) deliver(rpc raft.RPC) {
	if t.node.hasDiskFailed.Load() {
		rpc.Respond(nil, errDiskFailed)
		return
	}
	select {
	case t.requests <- rpc:
	case <-t.node.ctx.Done():
	}
}

// filterRequest reports whether Raft should see rpc. Otherwise it answers rpc itself.
func (t *transport) filterRequest(rpc raft.RPC) bool {
	instance := t.node.raft.Load()
	switch request := rpc.Command.(type) {
	case *raft.RequestVoteRequest:
		if !t.node.recovery.allowsCandidate(position{Term: request.LastLogTerm, Index: request.LastLogIndex}) {
			rpc.Respond(&raft.RequestVoteResponse{Term: instance.CurrentTerm()}, nil)
			return false
		}
		t.node.election.recordElection(request.Term)
	case *raft.RequestPreVoteRequest:
		rpc.Respond(t.node.answerPreVote(request), nil)
		return false
	case *raft.TimeoutNowRequest:
		err := t.checkCandidacy(t.node.store.getLastPosition())
		// Raft checks no term here, so a repeated or delayed request would depose the
		// leader that the first one elected. Its sender checks the outcome itself.
		if _, leader := instance.LeaderWithID(); err == nil && leader == raft.ServerID(request.ID) {
			t.becomeCandidate()
		}
		rpc.Respond(&raft.TimeoutNowResponse{}, err)
		return false
	case *raft.AppendEntriesRequest:
		t.observeLeader(rpc)
		// An entry without a stored checksum can have a term or type that the leader's disk has damaged.
		for _, entry := range request.Entries {
			if err := verifyEntry(entry); err != nil {
				rpc.Respond(nil, err)
				return false
			}
		}
		t.correctAppendRequest(request)
	case *raft.InstallSnapshotRequest:
		// Raft would install a delayed checkpoint over newer state.
		if request.LastLogIndex <= instance.AppliedIndex() {
			t.node.goroutines.Go(func() {
				_, err := io.Copy(io.Discard, rpc.Reader)
				term := instance.CurrentTerm()
				rpc.Respond(&raft.InstallSnapshotResponse{Term: term, Success: term <= request.Term}, err)
			})
			return false
		}
	}
	return true
}

func (t *transport) correctAppendRequest(request *raft.AppendEntriesRequest) {
	// Raft commits up to the end of the local log, but the request vouches only for the entries up to its own last one.
	request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))

	// When a deposed leader's entries reach beyond an installed checkpoint, Raft
	// compares with those, rejects the request and gets the same checkpoint forever.
	// It also rejects a request whose previous entry this node has compacted.
	// The checkpoint proves the match, and index 0 disables the comparison.
	checkpoint, _ := t.node.store.getCheckpoint()
	last, compactedCount := position{Term: request.PrevLogTerm, Index: request.PrevLogEntry}, 0
	for ; compactedCount < len(request.Entries) && last.Index < checkpoint.Index; compactedCount++ {
		last = getPosition(request.Entries[compactedCount])
	}
	if last == checkpoint || last.Index < checkpoint.Index && last.Term <= checkpoint.Term {
		request.PrevLogEntry, request.PrevLogTerm, request.Entries = 0, 0, request.Entries[compactedCount:]
	}
}
