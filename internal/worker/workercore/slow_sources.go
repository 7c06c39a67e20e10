package workercore

import (
	"maps"
	"slices"
	"time"
)

// A range holds its budget until its bytes arrive. This file keeps a slow or silent source
// from holding what other sources and uploads could use (journal/bugs/slow-origin-stops-repairs.md).

const (
	// While there is other demand, the ranges of one slow source hold 1/slowShareDivisor of the budget.
	slowShareDivisor = 4
	// A source stays slow for slowPeriodTimeouts times getSlowTimeout, unless it delivers a range in time.
	slowPeriodTimeouts = 8
)

// sourceKey identifies an origin, or all peers.
type sourceKey struct {
	origin string
	isPeer bool
}

func (d *download) getSourceKey() sourceKey {
	if d.isFromPeer() {
		return sourceKey{isPeer: true}
	}
	return sourceKey{origin: d.getOrigin()}
}

// getSlowTimeout returns the duration of a range that makes its source slow. The ranges in
// flight hold one cycle's budget, so with default settings a source must supply a quarter
// of this worker's rate. A peer can wait two cycles for its own budget.
func (c *Core) getSlowTimeout() time.Duration {
	return 2*c.settings.Cycle + c.settings.HeartbeatInterval
}

func (c *Core) isOverdue(f *fetch, now time.Duration) bool {
	return now >= f.requestedAt+c.getSlowTimeout()
}

func (c *Core) hasSlowSource(d *download) bool {
	return len(c.slowUntil) > 0 && c.slowUntil[d.getSourceKey()] != 0
}

func (c *Core) markSlowSources(now time.Duration) {
	maps.DeleteFunc(c.slowUntil, func(_ sourceKey, until time.Duration) bool { return now >= until })
	for _, f := range c.fetches {
		switch {
		case f.isCancelled():
		case c.isOverdue(f, now):
			c.slowUntil[f.sourceKey] = now + slowPeriodTimeouts*c.getSlowTimeout()
		default:
			c.scheduleAt = min(c.scheduleAt, f.requestedAt+c.getSlowTimeout())
		}
	}
}

// getFreeShare returns how many more bytes may be in flight from a source. It is negative above its share.
func (c *Core) getFreeShare(key sourceKey, now time.Duration) (byteCount int64, fetchCount int) {
	hasOtherSource := func(d *download) bool { return d.getSourceKey() != key }
	if c.slowUntil[key] == 0 || now >= c.budget.uploadDemandUntil && !slices.ContainsFunc(c.queue, hasOtherSource) {
		return maxOutstandingBytes, 0
	}
	byteCount = c.getMaxOutstandingBytes() / slowShareDivisor
	for _, f := range c.fetches {
		if f.sourceKey == key && !f.isCancelled() {
			byteCount -= f.length - f.received + f.overhead
			fetchCount++
		}
	}
	return byteCount, fetchCount
}

// limitSlowSources cancels overdue ranges, from the lowest priority up, until each source is within its share.
func (c *Core) limitSlowSources(now time.Duration) {
	c.markSlowSources(now)
	if len(c.slowUntil) == 0 {
		return
	}
	for _, d := range c.queue {
		c.leaveSlowOrigin(d, now)
		c.leaveSlowPeer(d, now)
	}
	for _, d := range slices.Backward(c.queue) {
		index := slices.IndexFunc(d.fetches, func(f *fetch) bool { return c.isOverdue(f, now) })
		if index < 0 {
			continue
		}
		f := d.fetches[index]
		freeBytes, fetchCount := c.getFreeShare(f.sourceKey, now)
		// The shortest range can exceed the share of a very low budget.
		isMinimal := fetchCount == 1 && f.length+f.overhead <= c.getMinCharge(d, now)
		// Until its timeout, a silent range may be in transit, so a cancellation would free nothing.
		mayBeInTransit := f.received == 0 && now < f.requestedAt+c.getSilenceTimeout()
		if freeBytes < 0 && !isMinimal && !mayBeInTransit {
			c.cancelFetches(d)
		}
	}
}

// leaveSlowOrigin tries the holders of a published version. The interval doubles, because there may be none.
func (c *Core) leaveSlowOrigin(d *download, now time.Duration) {
	const maxDoublings = 5
	// After a failed verification, only the origin's bytes alone can show which source is wrong.
	if !d.order.Published || d.hasFailedVerification || d.method != VerifyDownload || d.isFromPeer() || !c.hasSlowSource(d) {
		return
	}
	if now < d.retries.peersAllowedAt {
		c.scheduleAt = min(c.scheduleAt, d.retries.peersAllowedAt)
		return
	}
	d.retries.peersAllowedAt = now + c.getSilenceTimeout()<<min(d.retries.slowOriginCount, maxDoublings)
	d.retries.slowOriginCount++
	c.cancelFetches(d)
	c.switchSource(d, FetchResult{Fault: FaultTransient, Message: "the origin is slow"}, now)
}

// leaveSlowPeer tries the origin, and then the next holder, if a range without a fixed deadline takes too
// long. Received bytes are kept and the interval doubles, so the only source may be arbitrarily slow.
func (c *Core) leaveSlowPeer(d *download, now time.Duration) {
	const maxDoublings = 3
	for _, f := range d.fetches {
		if !f.isFromPeer || f.hasFixedDeadline || f.isCancelled() || f.received == 0 || f.attempt != d.source.attempt {
			continue
		}
		if leaveAt := f.requestedAt + c.getSilenceTimeout()<<min(d.retries.slowPeerCount, maxDoublings); now < leaveAt {
			c.scheduleAt = min(c.scheduleAt, leaveAt)
			continue
		}
		// It is no failure of the round, which could end the download.
		d.retries.slowPeerCount++
		c.cancelFetches(d)
		d.selectOrigin()
		return
	}
}
