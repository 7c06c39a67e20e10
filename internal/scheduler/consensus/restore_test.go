package consensus

import (
	"context"
	"fmt"
	"io"
)

const restorePartSize = 256 << 10

// Restore writes the entries by which earlier releases replaced the state, and which their logs can hold.
func (n *Node) Restore(ctx context.Context, reader io.Reader) error {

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
