package consensus

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/raft"
)

// Future is the outcome of a proposal.
type Future struct {
	done   chan struct{}
	result any
	err    error
}

func newFuture() *Future { return &Future{done: make(chan struct{})} }

func (f *Future) complete(result any, err error) *Future {
	f.result, f.err = result, err
	close(f.done)
	return f
}

// Done is closed when Wait would no longer block.
func (f *Future) Done() <-chan struct{} { return f.done }

// Wait returns the result of StateMachine.Apply on this node. Cancelling ctx does not withdraw the proposal.
func (f *Future) Wait(ctx context.Context) (any, error) {
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Propose appends a command to the log. It never blocks, and keeps data.
// Commands are applied in the order of the calls, and of those proposed between
// a gain and a loss of leadership, a prefix commits. The Future fails with
// ErrNotLeader or ErrLeadershipLost, or at once if data exceeds MaxCommandSize.
func (n *Node) Propose(data []byte) *Future {
	if len(data) > MaxCommandSize {
		return newFuture().complete(nil, fmt.Errorf("command has %d bytes, expected at most %d", len(data), MaxCommandSize))
	}
	return n.proposals.enqueue(n.proposals.getPeriod(), kindCommand, data)
}

// Barrier commits an empty entry and waits until it is applied. A read of the
// state machine after it is linearizable. It fails on any node but the leader.
func (n *Node) Barrier(ctx context.Context) error {
	_, err := n.proposeBarrier().Wait(ctx)
	return err
}

func (n *Node) proposeBarrier() *Future {
	return n.proposals.enqueue(n.proposals.getPeriod(), kindBarrier, nil)
}

// leadershipPeriod lasts from one gain of leadership to the next loss.
type leadershipPeriod struct {
	term    uint64
	queue   []raft.Log
	futures map[uint64]*Future
}

// proposalQueue connects proposers with the applier. Raft's own futures are
// unused: they never complete if Raft shuts down between commit and apply.
type proposalQueue struct {
	hasEntries signal

	mutex        sync.Mutex
	lastSequence uint64
	period       *leadershipPeriod
	// isOpen is false until the period's first barrier is applied.
	isOpen bool
}

func (q *proposalQueue) beginPeriod(term uint64) *leadershipPeriod {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.period = &leadershipPeriod{term: term, futures: map[uint64]*Future{}}
	return q.period
}

func (q *proposalQueue) openPeriod() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen = true
}

// closePeriod refuses further proposals.
func (q *proposalQueue) closePeriod() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isOpen = false
}

func (q *proposalQueue) hasPending() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.period != nil && len(q.period.futures) > 0
}

func (q *proposalQueue) endPeriod() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, future := range q.period.futures {
		future.complete(nil, ErrLeadershipLost)
	}
	q.period, q.isOpen = nil, false
}

// getPeriod returns nil unless this node accepts proposals.
func (q *proposalQueue) getPeriod() *leadershipPeriod {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isOpen {
		return nil
	}
	return q.period
}

func (q *proposalQueue) enqueue(period *leadershipPeriod, kind entryKind, data []byte) *Future {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	future := newFuture()
	if period == nil || period != q.period {
		return future.complete(nil, ErrNotLeader)
	}
	q.lastSequence++
	period.futures[q.lastSequence] = future
	period.queue = append(period.queue, encodeEntry(entryHeader{kind: kind, term: period.term, sequence: q.lastSequence}, data))
	q.hasEntries.notify()
	return future
}

func (q *proposalQueue) takeEntries(period *leadershipPeriod) []raft.Log {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entries := period.queue
	period.queue = nil
	return entries
}

// resolve completes the Future of an applied entry. A term has one leader
// process, so term and sequence cannot match another process's entry.
func (q *proposalQueue) resolve(header entryHeader, result any, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.period == nil || q.period.term != header.term {
		return
	}
	if future, isPending := q.period.futures[header.sequence]; isPending {
		delete(q.period.futures, header.sequence)
		future.complete(result, err)
	}
}
