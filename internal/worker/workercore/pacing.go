package workercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file spreads the ranges of long downloads over the cycle. Budget returns one cycle after
// its use, so a download that took it all at once would make a correction wait for up to that
// cycle (journal/download-pacing.md).

const (
	slotsPerCycle = 4
	// minSlotSize keeps pacing from multiplying the requests of a low budget.
	minSlotSize = 2 * efficientRangeSize
)

// pacingSlot starts with its first range.
type pacingSlot struct {
	endsAt    time.Duration
	byteCount int64
}

// isPaced is false if a correction or an unavailable chunk waits for d.
func (c *Core) isPaced(d *download) bool {
	isAwaited := !nodeprotocol.Precedes(pb.Reason_REASON_CHANGE, d.order.Reason) && len(d.order.Parts) == 0
	return !isAwaited && d.getClass() == classOther && c.getCycleBudget()/slotsPerCycle >= minSlotSize
}

// getPacedAllowance returns how many bytes d may request now, whatever the free budget.
func (c *Core) getPacedAllowance(d *download, now time.Duration) int64 {
	if !c.isPaced(d) {
		return maxOutstandingBytes
	}
	allowance := max(c.getCycleBudget()/slotsPerCycle, c.getThrottledCharge(d, now))
	if now < c.slot.endsAt {
		allowance -= c.slot.byteCount
	}
	return allowance
}

func (c *Core) recordPacedRange(d *download, charge int64, now time.Duration) {
	if !c.isPaced(d) {
		return
	}
	if now >= c.slot.endsAt {
		c.slot = pacingSlot{endsAt: now + c.settings.Cycle/slotsPerCycle}
	}
	c.slot.byteCount += charge
}
