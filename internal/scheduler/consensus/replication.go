package consensus

import (
	"sync"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// AppendEntries retries replication at a constant interval for as long as this
// node leads the request's term. Each error that Raft sees doubles its backoff,
// up to 10 s, for which a returning follower would then wait. Heartbeats have a
// short backoff of their own.
func (t *transport) AppendEntries(id raft.ServerID, _ raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) (err error) {
	if err := t.node.checkCanReplicate(request.Term); err != nil {
		return err
	}
	if request.PrevLogEntry == 0 && len(request.Entries) == 0 {
		*response, err = t.exchangeHeartbeat(id, *request)
		return err
	}
	// Raft takes the follower's next index from the shortened request.
	request.Entries = limitEntries(request.Entries)
	for {
		err := t.sendAppendRequest(id, request, response)
		if err == nil {
			if response.Success {
				t.node.peers[string(id)].progress.recordRequest(request)
				t.node.peers[string(id)].progress.recordAcknowledgement(request)
			}
			return nil
		}
		isRunning := ctxtime.Sleep(t.node.ctx, t.node.getTimeouts().retry)
		instance := t.node.raft.Load()
		if !isRunning || instance == nil || !t.node.canLead(instance, request.Term) {
			return err
		}
	}
}

func (n *Node) checkCanReplicate(term uint64) error {
	switch {
	case n.hasDiskFailed.Load():
		return errDiskFailed
	case term == n.abandonedTerm.Load():
		return errDeclinesLeadership
	}
	return nil
}

// limitEntries keeps at least one entry. Raft limits only their number, and a failed request is repeated whole.
func limitEntries(entries []*raft.Log) []*raft.Log {
	const maxRequestBytes = 1 << 20
	byteCount := 0
	for index, entry := range entries {
		if byteCount += len(entry.Data); byteCount > maxRequestBytes && index > 0 {
			return entries[:index]
		}
	}
	return entries
}

func (t *transport) sendAppendRequest(id raft.ServerID, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) error {
	return retryPastPool(func() error { return t.NetworkTransport.AppendEntries(id, raft.ServerAddress(id), request, response) })
}

// sendCommitNotices tells a follower of each commit at once, with an empty
// AppendEntries request. Raft itself waits for the next entry or CommitTimeout.
func (t *transport) sendCommitNotices(follower *peer) {
	for {
		select {
		case <-t.node.ctx.Done():
			return
		case <-follower.progress.changed:
		}
		if pipeline := follower.pipeline.Load(); pipeline != nil {
			pipeline.sendCommitNotice()
		} else if notice := follower.progress.takeCommitNotice(); notice != nil {
			// CommitTimeout makes up for a lost notice.
			_ = t.sendAppendRequest(raft.ServerID(follower.name), notice, new(raft.AppendEntriesResponse))
		}
	}
}

// progress tracks what one follower holds of this leader's log, and what it knows to be committed.
type progress struct {
	changed signal

	mutex sync.Mutex
	// notice is an empty request after the last entry that is acknowledged or pipelined, with the commit index sent so far.
	notice                  raft.AppendEntriesRequest
	acknowledged, committed position
	// acknowledgedTerm is that of the request, which can exceed that of its entries.
	acknowledgedTerm uint64
}

func getLastPosition(request *raft.AppendEntriesRequest) position {
	if count := len(request.Entries); count > 0 {
		return getPosition(request.Entries[count-1])
	}
	return position{Term: request.PrevLogTerm, Index: request.PrevLogEntry}
}

// recordRequest takes a request that reaches the follower before any later notice.
func (p *progress) recordRequest(request *raft.AppendEntriesRequest) {
	notice, last := *request, getLastPosition(request)
	notice.Entries, notice.PrevLogEntry, notice.PrevLogTerm = nil, last.Index, last.Term
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if notice.Term >= p.notice.Term {
		p.notice = notice
		p.changed.notify()
	}
}

func (p *progress) recordAcknowledgement(request *raft.AppendEntriesRequest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if request.Term >= p.acknowledgedTerm {
		p.acknowledged, p.acknowledgedTerm = getLastPosition(request), request.Term
	}
}

func (p *progress) recordCommit(committed position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.committed = committed
	if committed.Term == p.notice.Term {
		p.changed.notify()
	}
}

func (p *progress) getAcknowledged() position {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.acknowledged
}

// takeCommitNotice returns nil if the follower has nothing to learn. Only a
// committed entry of the notice's own term proves that the follower's log is the committed one.
func (p *progress) takeCommitNotice() *raft.AppendEntriesRequest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	commitIndex := min(p.committed.Index, p.notice.PrevLogEntry)
	if p.committed.Term != p.notice.Term || commitIndex <= p.notice.LeaderCommitIndex {
		return nil
	}
	p.notice.LeaderCommitIndex = commitIndex
	notice := p.notice
	return &notice
}
