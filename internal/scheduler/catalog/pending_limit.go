package catalog

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// This file limits the pending changes. Only resolution checks the limits, so
// the batches that are being committed can exceed them.

const (
	maxPendingChanges = 1_000_000
	// maxQueuedChanges admits an import of 8 million chunks, in changes of 256.
	maxQueuedChanges = 1 << 15
)

// changeQueue names the changes that share maxQueuedChanges. A backfill thus blocks none of its author's corrections.
type changeQueue struct {
	author   string
	priority pb.ChangePriority
}

// queueLengths has no zero values.
type queueLengths map[changeQueue]int

func (l queueLengths) addChanges(change Change, count int) {
	queue := changeQueue{change.author, change.priority}
	if l[queue] += count; l[queue] == 0 {
		delete(l, queue)
	}
}

// CheckPendingLimits refuses one further change with that author and priority.
func (c *Catalog) CheckPendingLimits(author string, priority pb.ChangePriority) error {
	if length := c.queueLengths[changeQueue{author, priority}]; length >= maxQueuedChanges {
		return Errorf(Unavailable, "%q has %d pending changes of this priority, and the limit is %d: retry once some have ended, or cancel some",
			author, length, maxQueuedChanges)
	}
	if c.pendingChanges.Len() >= maxPendingChanges {
		return Errorf(Unavailable, "the cluster has its limit of %d pending changes: retry once some have ended", maxPendingChanges)
	}
	return nil
}
