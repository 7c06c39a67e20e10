package consensus

import (
	"cmp"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// A compaction keeps this fraction of its threshold, so that a follower that lags a little needs no checkpoint.
const trailingDivisor = 4

// compactor bounds the log in entries and in bytes; Raft's own trigger counts only entries.
type compactor struct {
	store         *store
	maxEntryCount int64
	maxByteCount  int64
	isDue         signal
	// entryCount and byteCount measure what was applied since the last compaction.
	entryCount, byteCount atomic.Int64
	// discardCount is the number of calls of DiscardAppliedEntries that no compaction has followed.
	discardCount atomic.Int64
}

func newCompactor(store *store, config *Config) *compactor {
	return &compactor{
		store:         store,
		maxEntryCount: int64(cmp.Or(config.CheckpointEntryCount, defaultCheckpointEntryCount)),
		maxByteCount:  cmp.Or(config.CheckpointByteCount, defaultCheckpointByteCount),
		isDue:         newSignal(),
	}
}

func (c *compactor) getMaxByteCount() int64 {
	_, checkpointSize := c.store.getCheckpoint()
	return max(c.maxByteCount, checkpointSize)
}

func (c *compactor) exceedsThreshold() bool {
	return c.entryCount.Load() >= c.maxEntryCount || c.byteCount.Load() >= c.getMaxByteCount()
}

func (c *compactor) recordEntry(size int) {
	c.entryCount.Add(1)
	c.byteCount.Add(int64(size))
	if c.exceedsThreshold() {
		c.isDue.notify()
	}
}

// DiscardAppliedEntries starts a compaction without trailing entries, so that no member
// replays an entry that this node has applied. The StateMachine may call it.
func (n *Node) DiscardAppliedEntries() {
	n.compactor.discardCount.Add(1)
	n.compactor.isDue.notify()
}

func (n *Node) compactLog(instance *raft.Raft) error {
	c := n.compactor
	entryCount, byteCount := c.entryCount.Load(), c.byteCount.Load()
	meanEntrySize := byteCount/max(entryCount, 1) + 1
	trailingCount := uint64(min(c.maxEntryCount, c.getMaxByteCount()/meanEntrySize) / trailingDivisor)
	discardCount := c.discardCount.Load()
	if discardCount > 0 {
		trailingCount = 0
	}
	err := n.updateRaftConfig(instance, func(config *raft.ReloadableConfig) { config.TrailingLogs = trailingCount })
	if err != nil {
		return err
	}
	if err := instance.Snapshot().Error(); err != nil {
		return err
	}
	c.entryCount.Add(-entryCount)
	c.byteCount.Add(-byteCount)
	c.discardCount.Add(-discardCount)
	return nil
}

func (n *Node) runCompaction(instance *raft.Raft) {
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-n.compactor.isDue:
		case <-n.store.checkpointDamaged:
		}
		// Raft logs the cause of a failure.
		for n.compactor.exceedsThreshold() || n.compactor.discardCount.Load() > 0 || n.store.needsNewCheckpoint() {
			err := n.compactLog(instance)
			if err != nil && n.store.needsNewCheckpoint() {
				// A follower waits for a checkpoint, which another leader may have. A failure is repeated.
				_ = n.TransferLeadership(n.ctx, "")
			}
			if err != nil && !ctxtime.Sleep(n.ctx, n.getTimeouts().query) {
				return
			}
		}
	}
}
