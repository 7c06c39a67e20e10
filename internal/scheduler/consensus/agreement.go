package consensus

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file compares the members' states. Each status answer has the digest of the sender's
// state at one log index. A diverged node still replicates and votes, because its log is
// right, but it neither serves nor leads.

// digestCount is the number of entries by which a peer may lag and still be compared.
const digestCount = 4096

// Comparable is a StateMachine whose replicas can be compared. ComputeDigest follows each Apply and Restore.
type Comparable interface {
	// ComputeDigest must be cheap, and depend only on the replicated state and Config.CommandVersion.
	ComputeDigest() uint64
}

type stateDigest struct {
	Index uint64 `json:"index"`
	Value uint64 `json:"value"`
}

// peerComparison holds log indexes, which are zero if there is none.
type peerComparison struct {
	lastMatch, firstMismatch uint64
	// pending is the peer's oldest digest whose index this node has not applied.
	pending stateDigest
}

type agreement struct {
	mutex   sync.Mutex
	digests [digestCount]stateDigest
	newest  stateDigest
	peers   map[string]*peerComparison
	// disputedAt is when the current dispute began, or zero.
	disputedAt time.Time
	// lastSettledDispute is the highest disputed index at which a peer has confirmed this node's state.
	lastSettledDispute uint64
}

func newAgreement(config *Config) *agreement {
	a := &agreement{peers: map[string]*peerComparison{}}
	for name := range config.Peers {
		a.peers[name] = &peerComparison{}
	}
	return a
}

func (a *agreement) getNewestDigest() stateDigest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.newest
}

// compareDigest requires the mutex of agreement.
func (n *Node) compareDigest(comparison *peerComparison, digest stateDigest) {
	own := n.agreement.digests[digest.Index%digestCount]
	switch {
	case digest.Index > n.agreement.newest.Index && comparison.pending.Index == 0:
		comparison.pending = digest
	case digest.Index == 0 || own.Index != digest.Index:
	case own.Value == digest.Value && digest.Index >= comparison.firstMismatch:
		comparison.lastMatch, comparison.firstMismatch = max(comparison.lastMatch, digest.Index), 0
	case own.Value != digest.Value && comparison.firstMismatch == 0:
		comparison.lastMatch, comparison.firstMismatch = 0, digest.Index
	}
}

// recordOwnDigest runs on the applier's goroutine, after the entry or checkpoint of index.
func (n *Node) recordOwnDigest(index uint64) {
	machine, isComparable := n.config.StateMachine.(Comparable)
	if !isComparable {
		return
	}
	a := n.agreement
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.newest = stateDigest{Index: index, Value: machine.ComputeDigest()}
	a.digests[index%digestCount] = a.newest
	for _, comparison := range a.peers {
		pending := comparison.pending
		comparison.pending = stateDigest{}
		n.compareDigest(comparison, pending)
	}
	n.updateDivergence()
}

func (n *Node) recordPeerDigest(status *nodeStatus) {
	n.agreement.mutex.Lock()
	defer n.agreement.mutex.Unlock()
	n.compareDigest(n.agreement.peers[status.Name], status.Digest)
	n.updateDivergence()
}

// updateDivergence requires the mutex of agreement. If only one peer differs, the other has
// the query timeout to confirm this node's state. Without that, both sides stop.
func (n *Node) updateDivergence() {
	a := n.agreement
	disputedIndex, confirmedIndex, mismatchCount := uint64(0), uint64(0), 0
	for _, comparison := range a.peers {
		disputedIndex, confirmedIndex = max(disputedIndex, comparison.firstMismatch), max(confirmedIndex, comparison.lastMatch)
		if comparison.firstMismatch != 0 {
			mismatchCount++
		}
	}
	isDisputed := disputedIndex > confirmedIndex
	if !isDisputed && disputedIndex > a.lastSettledDispute {
		// The peer's replacement could diverge again if it replayed the same entries.
		a.lastSettledDispute = disputedIndex
		n.DiscardAppliedEntries()
	}
	if !isDisputed {
		a.disputedAt = time.Time{}
	} else if a.disputedAt.IsZero() {
		a.disputedAt = time.Now()
	}
	hasDiverged := isDisputed && (mismatchCount == len(a.peers) || time.Since(a.disputedAt) >= n.getTimeouts().query)
	if n.hasDiverged.Swap(hasDiverged) != hasDiverged {
		n.diskChanged.notify()
		n.logger.Error("the comparison of the schedulers' states has a new result", "has_diverged", hasDiverged, "index", disputedIndex)
	}
}

// replaceDivergedLeader runs until Close. While no peer can lead, this node keeps Raft's
// role, because the peers need its log to compare their states.
func (n *Node) replaceDivergedLeader(instance *raft.Raft) {
	for ctxtime.Sleep(n.ctx, n.getTimeouts().election) {
		for _, p := range n.peers {
			status := p.getStatus()
			// A recovering peer waits for an entry, which this node does not propose.
			canLead := status != nil && (status.State == StateFollower || status.State == StateRecovering && status.Remedy == "")
			if n.hasDiverged.Load() && instance.State() == raft.Leader && canLead {
				// A failure is repeated.
				_ = n.awaitTransfer(instance, instance.CurrentTerm(), p)
			}
		}
	}
}
