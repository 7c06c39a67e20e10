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
	if t.node.hasDiskFailed.Load() {
		return errDiskFailed
	}
	if request.Term == t.node.abandonedTerm.Load() {
		return errDeclinesLeadership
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
		if notice := follower.progress.takeCommitNotice(); notice != nil {
			// CommitTimeout makes up for a lost notice.
			_ = t.sendAppendRequest(raft.ServerID(follower.name), notice, new(raft.AppendEntriesResponse))
		}
	}
}

// progress tracks what one follower holds of this leader's log, and what it knows to be committed.
type progress struct {
	changed signal

	mutex sync.Mutex
	// notice is an empty request after the last acknowledged entry, with the commit index sent so far.
	notice    raft.AppendEntriesRequest
	committed position
}

func (p *progress) recordAcknowledgement(request *raft.AppendEntriesRequest) {
	notice := *request
	if count := len(request.Entries); count > 0 {
		last := request.Entries[count-1]
		notice.Entries, notice.PrevLogEntry, notice.PrevLogTerm = nil, last.Index, last.Term
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if notice.Term >= p.notice.Term {
		p.notice = notice
		p.changed.notify()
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
	return position{Term: p.notice.PrevLogTerm, Index: p.notice.PrevLogEntry}
}

// takeCommitNotice returns nil if the follower has nothing to learn. Only a
// committed entry of the notice's own term proves that the acknowledged log is the committed one.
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
