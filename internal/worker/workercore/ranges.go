package workercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
)

// This file divides a download into ranges (journal/ranges-in-flight.md).

const (
	// maxOutstandingBytes limits the ranges in flight when the budget is larger. It
	// bounds the delay of a preemption, and keeps large chunks from sharing the link.
	maxOutstandingBytes = 64 << 20
	maxFetchCount       = 64
	// connectionsPerDownload limits the ranges in flight of one download, which together can
	// hold the whole budget. So the first cycle takes every connection through slow start.
	connectionsPerDownload = 16
	// A range waits until its whole length is free, and holds it until its bytes arrive. From a
	// source whose delay exceeds cycle/distantDelayDivisor, later ranges are therefore up to
	// distantRangeDivisor times shorter. TCP paces them by the longest that it has delivered.
	distantDelayDivisor = 8
	distantRangeDivisor = 4
	// Free budget is never split below efficientRangeSize, and a cycle has at most
	// shortRangesPerCycle ranges below it. So a low budget needs few requests and connections.
	efficientRangeSize  = 128 << 10
	shortRangesPerCycle = 8
	// A range may be as long as arrives within cycle/windowsPerCycle at one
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
	return d.isFromPeer() && d.getPeerCopy().Root != "" && c.getCycleBudget() >= minProvenBudget
}

func (c *Core) getMaxOutstandingBytes() int64 { return min(c.getCycleBudget(), maxOutstandingBytes) }

// getConnectionShare spreads a short transfer over every connection too, which shortens its slow start.
func (c *Core) getConnectionShare(d *download) int64 {
	return min(c.getMaxOutstandingBytes(), d.getTransferSize()+connectionsPerDownload-1) / connectionsPerDownload
}

// getMinCharge returns how much budget must be free for a range of d.
func (c *Core) getMinCharge(d *download, now time.Duration) int64 {
	budget := c.getMaxOutstandingBytes()
	charge := c.getConnectionShare(d)
	if c.getDelays(d).lowestResponse > c.settings.Cycle/distantDelayDivisor {
		charge /= distantRangeDivisor
	}
	if c.isProven(d) {
		charge = max(charge, min(minProvenCharge, budget/2))
	}
	return max(1, charge, min(efficientRangeSize, budget/shortRangesPerCycle), c.getThrottledCharge(d, now))
}

// getMaxCharge returns the most budget that one range of d takes. It is a multiple of
// minCharge, so that no unusable remainder is left, or else one connection's share.
func (c *Core) getMaxCharge(d *download, minCharge int64) int64 {
	charge, delay := c.connectionWindow, c.getDelays(d).lowestResponse
	switch {
	case d.needsProbe():
		return minCharge
	case c.connectionWindow == 0:
		return maxOutstandingBytes
	case delay > 0:
		charge *= max(1, int64(c.settings.Cycle/windowsPerCycle/delay))
	}
	return max((charge+minCharge-1)/minCharge*minCharge, c.getConnectionShare(d))
}

// getOpenWindow returns how many more bytes may be in flight, whatever the budget.
func (c *Core) getOpenWindow() int64 {
	if len(c.fetches) >= maxFetchCount {
		return 0
	}
	return maxOutstandingBytes - c.budget.downloads.outstanding
}

// getAllowance returns the bytes that may be requested now.
func (c *Core) getAllowance(now time.Duration) int64 {
	return min(c.getFreeDownloadBudget(now), c.getOpenWindow())
}

func (c *Core) canStartRange(d *download) bool {
	isProbing := d.needsProbe() && len(d.fetches) > 0
	hasConnection := len(d.fetches) < connectionsPerDownload && !isProbing
	return d.countUnrequestedBytes() > 0 && hasConnection && !slices.ContainsFunc(d.fetches, (*fetch).isCancelled)
}

// startRanges requests as much of d as the allowance has beyond reserved.
func (c *Core) startRanges(d *download, reserved int64, now time.Duration) {
	for c.canStartRange(d) {
		if requestAt := c.getNextRequestTime(d, now); now < requestAt {
			c.scheduleAt = min(c.scheduleAt, requestAt)
			return
		}
		minCharge := c.getMinCharge(d, now)
		maxCharge := c.getMaxCharge(d, minCharge)
		next := d.getNextExtent()
		if part := d.findNextPart(); part != nil {
			next.end = min(next.end, part.Offset+part.Size)
		}
		freeShare, fetchCount := c.getFreeShare(d.getSourceKey(), now)
		if freeShare < minCharge && fetchCount > 0 {
			c.scheduleAt = min(c.scheduleAt, now+c.settings.Cycle)
			return
		}
		errorCharge := c.getErrorCharge(d)
		if c.getAllowance(now)-reserved < errorCharge && errorCharge > 0 {
			c.scheduleAt = min(c.scheduleAt, c.findDownloadBudget(reserved+errorCharge, now))
			return
		}
		available := min(c.getAllowance(now)-reserved, maxCharge, max(freeShare, minCharge))
		length, overhead := next.end-next.start, c.getProofSize(d, next.start, min(next.end-next.start, max(available, minCharge)))
		needed := min(length+overhead, minCharge)
		if available < needed {
			c.scheduleAt = min(c.scheduleAt, c.findDownloadBudget(reserved+needed, now))
			return
		}
		if available = min(available, c.getJoinWindow(d)); available < needed {
			return
		}
		if available = min(available, c.getPacedAllowance(d, now)); available < needed {
			c.scheduleAt = min(c.scheduleAt, c.slot.endsAt)
			return
		}
		if length+overhead > available {
			length = min(length, c.fitRange(d, next.start, available))
			overhead = c.getProofSize(d, next.start, length)
		}
		c.recordPacedRange(d, length+overhead, now)
		c.beginFetch(d, length, overhead, max(errorCharge-length-overhead, 0), now)
	}
}

// getProofSize is exact for a short range, where getMaxProofSize would waste much of a low budget.
func (c *Core) getProofSize(d *download, offset, length int64) int64 {
	switch {
	case !c.isProven(d):
		return 0
	case length > efficientRangeSize:
		return getMaxProofSize(length)
	}
	source := d.getPeerCopy()
	return proof.GetEncodedSize(source.Size, offset-source.Offset, offset-source.Offset+length) - length
}

// fitRange returns the length of a range at offset that takes at most charge. A proof has whole leaves, so it ends with one.
func (c *Core) fitRange(d *download, offset, charge int64) int64 {
	if !c.isProven(d) {
		return charge
	}
	length := charge - getMaxProofSize(charge)
	return length - (offset-d.getPeerCopy().Offset+length)%proof.LeafSize
}
