package consensus

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

type transferRequest struct {
	target string
	result chan error
}

// runLeadership turns Raft's state changes into leadership periods, until Close.
func (n *Node) runLeadership(instance *raft.Raft) {
	for n.ctx.Err() == nil {
		term := instance.CurrentTerm()
		if n.canLead(instance, term) {
			request := n.runPeriod(instance, term)
			if request != nil {
				request.result <- n.awaitTransfer(instance, request.target)
			}
			continue
		}
		select {
		case <-n.ctx.Done():
		case <-instance.LeaderCh():
		case <-n.diskChanged:
		case request := <-n.transfers:
			request.result <- ErrNotLeader
		}
	}
}

func isLeaderOf(instance *raft.Raft, term uint64) bool {
	return instance.State() == raft.Leader && instance.CurrentTerm() == term
}

// canLead does not rely on Raft's role alone, which cannot change while its main goroutine waits for the disk.
func (n *Node) canLead(instance *raft.Raft, term uint64) bool {
	return isLeaderOf(instance, term) && !n.hasDiskFailed.Load() && !n.hasDiverged.Load()
}

// submitProposals passes the period's entries to Raft until ctx ends. It blocks while the disk does.
func (n *Node) submitProposals(ctx context.Context, instance *raft.Raft, period *leadershipPeriod) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.proposals.hasEntries:
		}
		for _, entry := range n.proposals.takeEntries(period) {
			instance.ApplyLog(entry, 0)
		}
	}
}

// runPeriod hands proposals to Raft until leadership ends or a transfer is
// requested. Raft rejects entries during a transfer, so that ends the period too.
func (n *Node) runPeriod(instance *raft.Raft, term uint64) *transferRequest {
	period := n.proposals.beginPeriod(term)
	ctx, cancel := context.WithCancel(n.ctx)
	var submitter sync.WaitGroup
	submitter.Go(func() { n.submitProposals(ctx, instance, period) })
	// The loss is announced first. No later period may begin before the last entry of this one is submitted.
	defer submitter.Wait()
	isAnnounced := false
	defer func() {
		cancel()
		n.proposals.endPeriod()
		if isAnnounced {
			n.announceLeadership(Leadership{Term: term})
		}
	}()

	// Raft can still reject entries just after a failed transfer, so the first barrier is repeated.
	barrierDone := n.proposals.enqueue(period, kindBeginPeriod, []byte(rand.Text())).Done()
	barrierRetry := time.After(n.timeouts.election)
	var retriedBarrierDone <-chan struct{}
	announce := func() {
		barrierDone, retriedBarrierDone, barrierRetry, isAnnounced = nil, nil, nil, true
		n.proposals.openPeriod()
		n.announceLeadership(Leadership{IsLeader: true, Term: term})
	}
	for n.canLead(instance, term) {
		select {
		case <-n.ctx.Done():
			return nil
		case request := <-n.transfers:
			return &request
		case <-instance.LeaderCh():
		case <-n.diskChanged:
		case <-barrierRetry:
			retriedBarrierDone = n.proposals.enqueue(period, kindBeginPeriod, []byte(rand.Text())).Done()
		case <-barrierDone:
			announce()
		case <-retriedBarrierDone:
			announce()
		}
	}
	return nil
}

func (n *Node) announceLeadership(leadership Leadership) {
	n.logger.Info("leadership changed", "is_leader", leadership.IsLeader, "term", leadership.Term)
	if n.config.OnLeadership != nil {
		n.config.OnLeadership(leadership)
	}
}

// awaitTransfer gives up at Close, after which Raft may never complete its future.
func (n *Node) awaitTransfer(instance *raft.Raft, target string) error {
	future := instance.LeadershipTransferToServer(raft.ServerID(target), raft.ServerAddress(target))
	result := make(chan error, 1)
	go func() { result <- future.Error() }()
	select {
	case err := <-result:
		return err
	case <-n.ctx.Done():
		return ErrLeadershipLost
	}
}

// TransferLeadership makes the named peer the leader, or any recovered peer if
// target is empty. It returns once this node knows that peer as the leader.
func (n *Node) TransferLeadership(ctx context.Context, target string) error {
	if err := n.Barrier(ctx); err != nil || target == n.config.Name {
		return err
	}
	peer, err := n.selectTransferTarget(ctx, target)
	if err != nil {
		return err
	}
	// Raft's transfer blocks all proposals while it waits for replication to the target.
	last := n.store.getLastPosition()
	isReplicated := n.waitUntil(ctx, func() bool { return peer.progress.hasAcknowledged(last) })
	if !isReplicated {
		return fmt.Errorf("%w: %q has not replicated index %d", ErrTransferTimeout, peer.name, last.Index)
	}
	return n.requestTransfer(ctx, peer.name)
}

// requestTransfer ends the leadership period, and waits until target is the leader.
func (n *Node) requestTransfer(ctx context.Context, target string) error {
	request := transferRequest{target: target, result: make(chan error, 1)}
	select {
	case n.transfers <- request:
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return ErrNotLeader
	}
	// Raft reports a failure after one election timeout, but its request can still
	// arrive: a new connection or a retransmission takes that long between regions.
	err := <-request.result
	isElected := n.waitUntil(ctx, func() bool {
		leader, _ := n.GetLeader()
		return leader == target
	})
	if !isElected {
		return fmt.Errorf("%w: %q is not the leader: %w", ErrTransferTimeout, target, cmp.Or(err, errors.New("it did not win the election")))
	}
	return nil
}

func (n *Node) selectTransferTarget(ctx context.Context, target string) (*peer, error) {
	if _, isMember := n.peers[target]; !isMember && target != "" {
		return nil, fmt.Errorf("unknown scheduler %q: expected one of %v", target, n.members)
	}
	for _, member := range n.ListMembers(ctx) {
		if member.State == StateFollower && member.Name != n.config.Name && (target == "" || target == member.Name) {
			return n.peers[member.Name], nil
		}
		if member.Name == target {
			return nil, fmt.Errorf("cannot transfer leadership to %q: its state is %s, expected %s", target, member.State, StateFollower)
		}
	}
	return nil, errors.New("cannot transfer leadership: no other scheduler is a recovered follower")
}

// waitUntil polls condition for at most the query timeout.
func (n *Node) waitUntil(ctx context.Context, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, n.timeouts.query)
	defer cancel()
	return ctxtime.Poll(ctx, n.timeouts.retry/10, condition)
}
