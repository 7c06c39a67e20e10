package core

import (
	"slices"
	"time"
)

// This file divides a download into ranges (journal/ranges-in-flight.md).

const (
	// maxOutstandingBytes limits the ranges in flight when the budget is larger. It
	// bounds the delay of a preemption, and keeps large chunks from sharing the link.
	maxOutstandingBytes = 64 << 20
	maxFetchCount       = 64
	// rangesPerCycle sets the shortest range, other than the last of a chunk. A range waits
	// until its whole length is free, so in each cycle the budget idles for as long as the
	// link takes to deliver one.
	rangesPerCycle = 16
	// TCP spreads a range over about half a round trip. So the ranges are half as long
	// for a source whose delay exceeds cycle/distantDelayDivisor. An unknown source counts
	// as distant, so that all of its connections go through slow start at the same time.
	distantDelayDivisor = 8
	// Free budget is never split below efficientRangeSize, and a cycle has at most
	// shortRangesPerCycle ranges below it. So a low budget needs few requests and connections.
	efficientRangeSize  = 256 << 10
	shortRangesPerCycle = 8
	// A range is short enough to arrive within cycle/windowsPerCycle at one
	// Config.ConnectionWindow per round trip.
	windowsPerCycle = 32

	// A proof has one hash of 32 bytes for each group of 16 KiB. At each end it also has a
	// partial leaf of under 1 KiB, and a path of at most 40 hashes.
	bytesPerProofByte = 512
	fixedProofSize    = 2 * (1024 + 40*32)
	// minProvenBudget is the smallest cycle budget of which half is twice fixedProofSize.
	minProvenBudget = 4 * fixedProofSize
	// minProvenCharge keeps fixedProofSize to a small share of a range.
	minProvenCharge = 16 * fixedProofSize
)

func getMaxProofSize(length int64) int64 { return length/bytesPerProofByte + fixedProofSize }

func (c *Core) isProven(d *download) bool {
	return d.isFromPeer() && d.order.Chunk.Root != "" && c.getCycleBudget() >= minProvenBudget
}

// getMinCharge returns how much budget must be free for a range of d.
func (c *Core) getMinCharge(d *download) int64 {
	budget, delay := min(c.getCycleBudget(), maxOutstandingBytes), c.getDelays(d).lowestResponse
	charge := budget / rangesPerCycle
	if delay == 0 || delay > c.settings.Cycle/distantDelayDivisor {
		charge /= 2
	}
	if c.isProven(d) {
		charge = max(charge, min(minProvenCharge, budget/2))
	}
	return max(1, charge, min(efficientRangeSize, budget/shortRangesPerCycle))
}

// getMaxCharge returns the most budget that one range of d takes. It is a multiple of
// minCharge, so that no unusable remainder is left.
func (c *Core) getMaxCharge(d *download, minCharge int64) int64 {
	charge, delay := c.connectionWindow, c.getDelays(d).lowestResponse
	switch {
	case d.source.needsProbe:
		return minCharge
	case c.needsDelaySamples(d):
		charge = efficientRangeSize
	case c.connectionWindow == 0:
		return maxOutstandingBytes
	case delay > 0:
		charge *= max(1, int64(c.settings.Cycle/windowsPerCycle/delay))
	}
	return (charge + minCharge - 1) / minCharge * minCharge
}

// getOpenWindow returns how many more bytes may be in flight, whatever the budget.
func (c *Core) getOpenWindow() int64 {
	if len(c.fetches) >= maxFetchCount {
		return 0
	}
	return maxOutstandingBytes - c.budget.downloads.outstanding
}

// getAllowance returns the bytes that may be requested now, if none arrives within lead.
func (c *Core) getAllowance(lead, now time.Duration) int64 {
	return min(c.getFreeDownloadBudget(lead, now), c.getOpenWindow())
}

func (c *Core) canStartRange(d *download) bool {
	isProbing := d.source.needsProbe && len(d.fetches) > 0
	return d.countUnrequestedBytes() > 0 && !isProbing && !slices.ContainsFunc(d.fetches, (*fetch).isCancelled)
}

// startRanges requests as much of d as the allowance has beyond reserved.
func (c *Core) startRanges(d *download, reserved int64, now time.Duration) {
	lead := c.getLead(d)
	minCharge := c.getMinCharge(d)
	maxCharge := c.getMaxCharge(d, minCharge)
	for c.canStartRange(d) {
		next := d.getNextExtent()
		available := min(c.getAllowance(lead, now)-reserved, maxCharge)
		length, overhead := next.end-next.start, int64(0)
		if c.isProven(d) {
			overhead = getMaxProofSize(min(length, max(available, minCharge)))
		}
		needed := min(length+overhead, minCharge)
		if available < needed {
			c.scheduleAt = min(c.scheduleAt, c.findDownloadBudget(reserved+needed, lead, now))
			return
		}
		c.beginFetch(d, min(length, available-overhead), overhead, lead, now)
	}
}
