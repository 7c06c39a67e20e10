package consensus

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file replaces a leader that cannot commit, or cannot be reached. Raft's heartbeats depend
// on neither its main goroutine nor the state machine, so they would prevent an election.

const (
	// A commit may take this many times the latency of the disks and of a peer's state machine.
	stallLatencyRatio = 4
	// A doubled stall timeout lasts for this many times its length.
	stallBackoffLifetimeRatio = 100
)

// callMonitor measures the calls into the node's user. The zero value has measured none.
type callMonitor struct {
	mutex sync.Mutex
	// running holds the start of each unfinished call.
	running map[*time.Time]struct{}
	// slowest is the duration of the longest recent call. It counts until slowestExpiresAt.
	slowest          time.Duration
	slowestExpiresAt time.Time
}

func (m *callMonitor) beginCall() (endCall func()) {
	startedAt := new(time.Now())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.running == nil {
		m.running = map[*time.Time]struct{}{}
	}
	m.running[startedAt] = struct{}{}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.running, startedAt)
		if duration := time.Since(*startedAt); duration > m.slowest || time.Now().After(m.slowestExpiresAt) {
			m.slowest, m.slowestExpiresAt = duration, time.Now().Add(stallLatencyRatio*duration)
		}
	}
}

// getLatencies returns the age of the oldest unfinished call, and the longer of that and the recent calls.
func (m *callMonitor) getLatencies() (running, recent time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for startedAt := range m.running {
		running = max(running, time.Since(*startedAt))
	}
	if time.Now().After(m.slowestExpiresAt) {
		return running, running
	}
	return running, max(running, m.slowest)
}

// probeProposer notices a user that is too blocked to propose, and so leaves no pending entry.
func (n *Node) probeProposer() {
	for n.config.ProbeProposer != nil && ctxtime.Sleep(n.ctx, n.getTimeouts().query) {
		endCall := n.calls.beginCall()
		n.config.ProbeProposer()
		endCall()
	}
}

// getExpectedCommitTime returns the delay that a new leader would not remove. watchDisk judges the own disk.
func (n *Node) getExpectedCommitTime() time.Duration {
	var fastestPeer *time.Duration
	for _, p := range n.peers {
		if status := p.getStatus(); status != nil && (fastestPeer == nil || status.DiskLatency+status.CallLatency < *fastestPeer) {
			fastestPeer = new(status.DiskLatency + status.CallLatency)
		}
	}
	latency, _ := n.store.disk.getLatency()
	if fastestPeer != nil {
		latency += *fastestPeer
	}
	return stallLatencyRatio * latency
}

// countProgress returns a number that changes whenever an entry is replicated or applied.
func (n *Node) countProgress() uint64 {
	count := n.applier.appliedIndex.Load()
	for _, p := range n.peers {
		count += p.progress.getAcknowledged().Index
	}
	return count
}

// watchCommits runs until Close.
func (n *Node) watchCommits(instance *raft.Raft) {
	var lastCount uint64
	var abandonedAt time.Time
	timeout, progressAt, reachableAt := n.getTimeouts().stall, time.Now(), time.Now()
	for ctxtime.Sleep(n.ctx, n.getTimeouts().election) {
		term, count := instance.CurrentTerm(), n.countProgress()
		if count != lastCount || !n.proposals.hasPending() {
			lastCount, progressAt = count, time.Now()
		}
		isUnreachable := n.canLead(instance, term) && n.isUnreachableLeader()
		if !isUnreachable {
			reachableAt = time.Now()
		}
		if time.Since(abandonedAt) > stallBackoffLifetimeRatio*timeout {
			timeout = n.getTimeouts().stall
		}
		callLatency, _ := n.calls.getLatencies()
		stall := max(time.Since(progressAt), time.Since(reachableAt), callLatency)
		if !n.canLead(instance, term) || stall <= timeout+n.getExpectedCommitTime() {
			continue
		}
		n.abandonTerm(term)
		// The cause may be one that every leader has, such as slow links.
		timeout, abandonedAt = 2*timeout, time.Now()
		message := "cannot commit; giving up leadership"
		if isUnreachable {
			message = "neither other scheduler can connect to this one; giving up leadership"
		}
		n.goroutines.Go(func() { n.logger.Error(message, "term", term, "duration", stall) })
	}
}

// abandonTerm stops this node's heartbeats in term, and leaves the next election to its peers.
func (n *Node) abandonTerm(term uint64) {
	n.election.declineLeadership(n.getTimeouts().minDisk)
	n.abandonedTerm.Store(term)
	n.diskChanged.notify()
}

// isStalled reports whether Raft or the state machine is blocked.
func (n *Node) isStalled() bool {
	callLatency, _ := n.calls.getLatencies()
	instance := n.raft.Load()
	return callLatency > n.getTimeouts().stall || instance != nil && isLeaderOf(instance, n.abandonedTerm.Load())
}
