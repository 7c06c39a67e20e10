package workercore

import (
	"math"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// An object store limits the requests of the whole fleet, and of the archive if that shares the prefix. This file
// keeps the fleet just below that limit without a message: a worker halves its request rate when the store throttles
// it, and asks for longer ranges, which carry the same bytes (journal/request-limits.md).

const (
	// A rate limit doubles in cyclesPerDoubling, so a worker is throttled about once in that time.
	cyclesPerDoubling = 30
	// maxDoublingCount doublings without throttling end a limit.
	maxDoublingCount = 10
	// Long ranges spend the budget with 1/longRangeDivisor of the limit. So ranges reach their
	// greatest length, which costs little, two halvings before the limit delays them.
	longRangeDivisor = 4
	// minRequestsPerCycle is the lowest limit. At 5,500 requests/s, it admits 22,000 workers.
	minRequestsPerCycle = 0.25
)

// requestRate is this worker's load on one origin.
type requestRate struct {
	// recentCount is the number of requests, each weighted by e^(-age/cycle) at lastRequestAt.
	recentCount   float64
	lastRequestAt time.Duration
	// initialLimit is in requests per cycle at throttledAt. Zero is unlimited.
	initialLimit float64
	throttledAt  time.Duration
}

func (r requestRate) getRecentCount(cycle, now time.Duration) float64 {
	return r.recentCount * math.Exp(-float64(now-r.lastRequestAt)/float64(cycle))
}

// getLimit returns the permitted requests per cycle, or +Inf.
func (r requestRate) getLimit(cycle, now time.Duration) float64 {
	doublingCount := float64(now-r.throttledAt) / float64(cyclesPerDoubling*cycle)
	if r.initialLimit == 0 || doublingCount > maxDoublingCount {
		return math.Inf(1)
	}
	return r.initialLimit * math.Exp2(doublingCount)
}

func (c *Core) recordRequest(key sourceKey, now time.Duration) {
	rate := c.requestRates[key]
	rate.recentCount, rate.lastRequestAt = rate.getRecentCount(c.settings.Cycle, now)+1, now
	c.requestRates[key] = rate
}

// recordThrottling counts once for the ranges that were in flight together.
func (c *Core) recordThrottling(f *fetch, now time.Duration) {
	rate, cycle := c.requestRates[f.sourceKey], c.settings.Cycle
	if f.isFromPeer || f.requestedAt < rate.throttledAt {
		return
	}
	// A worker that was idle has no meaningful count, but would soon send a request on each connection.
	current := min(rate.getLimit(cycle, now), max(rate.getRecentCount(cycle, now), connectionsPerDownload))
	rate.initialLimit, rate.throttledAt = max(current/2, minRequestsPerCycle), now
	c.requestRates[f.sourceKey] = rate
}

// getThrottledCharge returns the range length that spends the budget within the limit of d's source, or zero
// without a limit. It is at most half of the budget, because uploads can hold the other half.
func (c *Core) getThrottledCharge(d *download, now time.Duration) int64 {
	limit := c.requestRates[d.getSourceKey()].getLimit(c.settings.Cycle, now)
	return int64(float64(c.getMaxOutstandingBytes()) / max(2, math.Floor(limit/longRangeDivisor)))
}

// getNextRequestTime returns when the limit admits a range of d. A change or an unavailable chunk never waits.
func (c *Core) getNextRequestTime(d *download, now time.Duration) time.Duration {
	if !nodeprotocol.Precedes(pb.Reason_REASON_CHANGE, d.order.Reason) {
		return now
	}
	rate := c.requestRates[d.getSourceKey()]
	return rate.lastRequestAt + time.Duration(float64(c.settings.Cycle)/rate.getLimit(c.settings.Cycle, now))
}
