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

const maxTransferAttempts = 3

type transferRequest struct {
	target string
	// pinsTarget keeps leadership there until the next election.
	pinsTarget bool
	result     chan error
}

// runLeadership turns Raft's state changes into leadership periods, until Close.
func (n *Node) runLeadership(instance *raft.Raft) {
	for n.ctx.Err() == nil {
		term := instance.CurrentTerm()
		if n.canLead(instance, term) {
			request := n.runPeriod(instance, term)
			if request != nil {
				request.result <- n.awaitTransfer(instance, term, n.peers[request.target])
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
	return isLeaderOf(instance, term) && term != n.abandonedTerm.Load() && !n.hasDiskFailed.Load() && !n.hasDiverged.Load()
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
// requested. The target of a transfer needs the whole log, so that ends the period too.
func (n *Node) runPeriod(instance *raft.Raft, term uint64) *transferRequest {
	n.election.recordLeader(n.config.Name, term)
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

	barrierDone := n.proposals.enqueue(period, kindBeginPeriod, []byte(rand.Text())).Done()
	for n.canLead(instance, term) {
		select {
		case <-n.ctx.Done():
			return nil
		case request := <-n.transfers:
			if request.pinsTarget {
				n.proposals.enqueue(period, kindBarrier, []byte(pinData))
			}
			// The proposals in flight would otherwise end with an unknown outcome.
			n.proposals.closePeriod()
			n.waitUntil(n.ctx, func() bool { return !n.proposals.hasPending() || !n.canLead(instance, term) })
			return &request
		case <-instance.LeaderCh():
		case <-n.diskChanged:
		case <-barrierDone:
			barrierDone, isAnnounced = nil, true
			n.proposals.openPeriod()
			n.announceLeadership(Leadership{IsLeader: true, Term: term})
		}
	}
	return nil
}

func (n *Node) announceLeadership(leadership Leadership) {
	defer n.calls.beginCall()()
	n.logger.Info("leadership changed", "is_leader", leadership.IsLeader, "term", leadership.Term)
	if n.config.OnLeadership != nil {
		n.config.OnLeadership(leadership)
	}
}

// awaitTransfer asks target to campaign, and waits for the end of term. Raft's own transfer
// rejects all entries until its request returns, and a lost target can block it forever.
func (n *Node) awaitTransfer(instance *raft.Raft, term uint64, target *peer) error {
	if err := n.awaitReplication(n.ctx, target); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(n.ctx)
	defer cancel(nil)
	n.goroutines.Go(func() {
		request := &raft.TimeoutNowRequest{RPCHeader: n.buildRPCHeader()}
		if err := n.transport.TimeoutNow(raft.ServerID(target.name), raft.ServerAddress(target.name), request, new(raft.TimeoutNowResponse)); err != nil {
			cancel(err)
		}
	})
	startedAt := time.Now()
	n.waitUntil(ctx, func() bool { return !isLeaderOf(instance, term) || target.hasFailedSince(startedAt) })
	return context.Cause(ctx)
}

func (n *Node) awaitReplication(ctx context.Context, target *peer) error {
	last, startedAt := n.store.getLastPosition(), time.Now()
	isReplicated := func() bool { return !target.progress.getAcknowledged().isBefore(last) }
	n.waitUntil(ctx, func() bool { return isReplicated() || target.hasFailedSince(startedAt) })
	if !isReplicated() {
		return fmt.Errorf("%q has not replicated index %d", target.name, last.Index)
	}
	return nil
}

// TransferLeadership makes the named peer the leader, or any recovered peer if
// target is empty. It returns once this node knows that peer as the leader. If another
// peer wins the election instead, the error wraps ErrNotLeader: repeat the call there.
func (n *Node) TransferLeadership(ctx context.Context, target string) error {
	return n.transferLeadership(ctx, target, false)
}

// PinLeadership is TransferLeadership for an administrator: until the next election, a shorter path moves nothing.
func (n *Node) PinLeadership(ctx context.Context, target string) error {
	return n.transferLeadership(ctx, target, true)
}

func (n *Node) transferLeadership(ctx context.Context, target string, pinsTarget bool) error {
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	if target == n.config.Name {
		if pinsTarget {
			n.path.pinnedTerm.Store(n.raft.Load().CurrentTerm())
		}
		return nil
	}
	peer, err := n.selectTransferTarget(ctx, target)
	if err != nil {
		return err
	}
	for range maxTransferAttempts {
		// Waiting first keeps the pause of the proposals short.
		if err = n.awaitReplication(ctx, peer); err != nil {
			err = fmt.Errorf("%w: %w", ErrTransferTimeout, err)
		} else if err = n.requestTransfer(ctx, peer.name, pinsTarget); err == nil {
			return nil
		}
		var leader string
		n.waitUntil(ctx, func() bool { leader, _ = n.GetLeader(); return leader != "" })
		_, hasPeerWon := n.peers[leader]
		switch {
		case hasPeerWon && (target == "" || target == leader):
			return nil
		case hasPeerWon:
			return fmt.Errorf("%w: %q has won the election", ErrNotLeader, leader)
		}
		if peer, _ = n.selectTransferTarget(ctx, target); peer == nil {
			break
		}
	}
	return err
}

// requestTransfer ends the leadership period, and waits until target is the leader.
func (n *Node) requestTransfer(ctx context.Context, target string, pinsTarget bool) error {
	request := transferRequest{target: target, pinsTarget: pinsTarget, result: make(chan error, 1)}
	select {
	case n.transfers <- request:
	case <-ctx.Done():
		return ctx.Err()
	case <-n.ctx.Done():
		return ErrNotLeader
	}
	// A request can arrive although its response is lost.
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

// waitUntil polls condition for at most the query timeout, or the longer election timeout of a slow disk.
func (n *Node) waitUntil(ctx context.Context, condition func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, max(n.getTimeouts().query, n.getElectionTimeout()))
	defer cancel()
	return ctxtime.Poll(ctx, n.getTimeouts().retry/10, condition)
}
