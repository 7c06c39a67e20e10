package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// This file compares this node's state with that of a leader of an earlier release, whose
// status answers have no digest. Its results are the acknowledged ones, so it is always right.

// comparisonPauseRatio is the time between two comparisons, in durations of the first.
const comparisonPauseRatio = 20

// findOlderLeader returns nil unless the latest known leader has a lower command version.
func (n *Node) findOlderLeader() *peer {
	n.election.mutex.Lock()
	defer n.election.mutex.Unlock()
	leader := n.peers[n.election.leader]
	if n.config.FetchDigest == nil || leader == nil || leader.commandVersion.Load() >= n.config.CommandVersion {
		return nil
	}
	return leader
}

// watchOlderLeader runs until Close.
func (n *Node) watchOlderLeader(storedName string) {
	select {
	case <-n.ctx.Done():
		return
	case <-n.recovery.ready:
	}
	for pause := time.Duration(0); ctxtime.Sleep(n.ctx, pause); {
		pause = n.getTimeouts().election
		if leader := n.findOlderLeader(); leader != nil {
			startedAt := time.Now()
			if err := n.compareWithLeader(leader); err != nil {
				n.logger.Warn("cannot compare the state with the leader's", "leader", leader.name, "error", err)
				pause = n.getTimeouts().query
				continue
			}
			pause = max(n.getTimeouts().query, comparisonPauseRatio*time.Since(startedAt))
		}
		if name := n.agreement.getDifferingLeader(); name != storedName {
			if err := n.store.saveJSON(keyDifferingLeader, name); err != nil {
				n.fail(fmt.Errorf("save the result of the comparison with the leader: %w", err))
			}
			storedName = name
		}
		n.awaitsComparison.Store(false)
	}
}

// isAwaitingComparison reports whether this node has recovered under an older leader, and not yet compared its state.
func (n *Node) isAwaitingComparison() bool {
	return n.awaitsComparison.Load() && n.findOlderLeader() != nil
}

// mayDifferFromOlderLeader reads the three conditions in the order in which they are written.
func (n *Node) mayDifferFromOlderLeader() bool {
	return !isClosed(n.recovery.ready) && n.findOlderLeader() != nil || n.isAwaitingComparison() || n.agreement.getDifferingLeader() != ""
}

// compareWithLeader does not learn the index of the leader's state. That is between this
// node's applied index before the request, and the leader's last index after the answer.
func (n *Node) compareWithLeader(leader *peer) error {
	firstIndex := n.agreement.getNewestDigest().Index
	digest, err := n.config.FetchDigest(n.ctx, leader.name)
	if err != nil {
		return err
	}
	status, err := n.queryPeer(n.ctx, leader, leader.addresses.getActive())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.ctx, n.getTimeouts().rpc)
	defer cancel()
	isApplied := func() bool { return n.applier.appliedIndex.Load() >= status.Last.Index }
	if status.State != StateLeader || !ctxtime.Poll(ctx, n.getTimeouts().retry, isApplied) {
		return fmt.Errorf("index %d was not applied under that leader", status.Last.Index)
	}

	a := n.agreement
	a.mutex.Lock()
	defer a.mutex.Unlock()
	checkpoint, _ := n.store.getCheckpoint()
	var match stateDigest
	for _, own := range a.digests {
		if own.Index >= max(firstIndex, match.Index) && own.Value == digest {
			match = own
		}
	}
	switch {
	case match.Index != 0:
		a.differingLeader = ""
		n.compareDigest(a.peers[leader.name], match)
	case checkpoint.Index > firstIndex || a.newest.Index-firstIndex >= digestCount:
		return errors.New("some digests since the request are unknown")
	default:
		a.differingLeader, a.differingIndex = leader.name, a.newest.Index
	}
	n.updateDivergence()
	return nil
}
