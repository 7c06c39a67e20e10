package workercore

import (
	"cmp"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// This file limits how far short transfers delay the download that is first by priority and age. Each
// download becomes the first in turn, because the planner ages the lower priorities.

// maxOvertakingCycles is how many cycles of the budget may overtake it. It then gets half of the budget.
const maxOvertakingCycles = 4

// findOldestDownload returns the first download by priority and age that can use budget, or nil.
func (c *Core) findOldestDownload(now time.Duration) (oldest *download) {
	for _, d := range c.queue {
		precedes := oldest == nil || cmp.Or(nodeprotocol.ComparePriority(d.order.Reason, oldest.order.Reason), cmp.Compare(d.order.Number, oldest.order.Number)) < 0
		if precedes && now >= d.retries.retryAt && d.countUnrequestedBytes() > 0 && !c.hasSlowSource(d) {
			oldest = d
			// In a mass repair, the rest of a long queue differs only in being younger.
			if compareUrgency(d, c.queue[len(c.queue)-1]) == 0 {
				break
			}
		}
	}
	return oldest
}

// getOverdueBytes returns how many bytes the oldest download may request ahead of the queue.
func (c *Core) getOverdueBytes() int64 {
	return c.overtakingBytes - maxOvertakingCycles*c.getCycleBudget()
}

// startCountedRanges is startRanges, and updates overtakingBytes.
func (c *Core) startCountedRanges(d, oldest *download, reserved int64, now time.Duration) {
	byteCount := d.countUnrequestedBytes()
	c.startRanges(d, reserved, now)
	byteCount -= d.countUnrequestedBytes()
	// A byte occupies the budget from its request until a cycle after its arrival, so that of a distant source counts more.
	byteCount += int64(float64(byteCount) * float64(c.getDelays(d).lowestResponse) / float64(c.settings.Cycle))
	if d == oldest {
		c.overtakingBytes = max(c.overtakingBytes-byteCount, 0)
	} else if oldest != nil && compareDownloads(d, oldest) < 0 {
		c.overtakingBytes += byteCount
	}
}
