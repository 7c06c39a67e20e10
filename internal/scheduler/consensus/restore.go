package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
)

const restorePartSize = 256 << 10

var errRestoreInProgress = errors.New("a restore is in progress")

// Restore replaces the state of every node with the content of reader, which is
// in the format of Snapshot.Persist. It returns once this node's
// StateMachine.Restore has run, with that call's error.
//
// The content travels through the log and one entry activates it, so a restore
// is atomic. raft.Restore is not: it changes the leader's state before any
// follower has it, and the replicas diverge if that leader is then deposed.
func (n *Node) Restore(ctx context.Context, reader io.Reader) error {
	if !n.restoreMutex.TryLock() {
		return errRestoreInProgress
	}
	defer n.restoreMutex.Unlock()

	// A leadership period that ends in the middle fails the rest of the entries.
	period := n.proposals.getPeriod()
	if period == nil {
		return ErrNotLeader
	}
	propose := func(kind entryKind, data []byte) error {
		_, err := n.proposals.enqueue(period, kind, data).Wait(ctx)
		return err
	}
	defer n.proposals.enqueue(period, kindRestoreAbort, nil)
	for {
		part, err := io.ReadAll(io.LimitReader(reader, restorePartSize))
		if err != nil {
			return fmt.Errorf("read the state to restore: %w", err)
		}
		if len(part) == 0 {
			return propose(kindRestoreCommit, nil)
		}
		if err := propose(kindRestorePart, part); err != nil {
			return err
		}
	}
}
