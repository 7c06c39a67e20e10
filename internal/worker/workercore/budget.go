package workercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The time resolution of a ledger is one bucket for each bytesPerBucket of the budget, within
// these limits. The budget idles for up to one bucket in each cycle, but a range that spans
// several buckets can return as several requests.
const (
	bytesPerBucket                         = 32 << 10
	minBucketsPerCycle, maxBucketsPerCycle = 16, 256
)

// ledger counts the bytes of one direction that are outstanding, or were
// transferred in the last cycle.
type ledger struct {
	outstanding int64
	// recent is the sum of buckets, which are in time order.
	recent  int64
	buckets []bucket
}

// bucket holds the bytes transferred in [firstAt, lastAt]. They all expire with
// the last one, which errs on the side of the budget and merges fragments.
type bucket struct {
	firstAt, lastAt time.Duration
	byteCount       int64
}

// settle turns byteCount outstanding bytes into ones transferred at the given
// time, which is in the future for bytes that are still in flight.
func (l *ledger) settle(byteCount int64, bucketWidth, at time.Duration) {
	if byteCount == 0 {
		return
	}
	l.outstanding -= byteCount
	l.recent += byteCount
	index := len(l.buckets)
	for index > 0 && l.buckets[index-1].firstAt > at {
		index--
	}
	if index > 0 && at-l.buckets[index-1].firstAt <= bucketWidth {
		previous := &l.buckets[index-1]
		previous.lastAt = max(previous.lastAt, at)
		previous.byteCount += byteCount
		return
	}
	l.buckets = slices.Insert(l.buckets, index, bucket{firstAt: at, lastAt: at, byteCount: byteCount})
}

func (b bucket) getExpiry(cycle time.Duration) time.Duration { return b.lastAt + cycle + 1 }

func (l *ledger) expire(cycle, now time.Duration) {
	expiredCount := 0
	for expiredCount < len(l.buckets) && l.buckets[expiredCount].getExpiry(cycle) <= now {
		l.recent -= l.buckets[expiredCount].byteCount
		expiredCount++
	}
	l.buckets = l.buckets[:copy(l.buckets, l.buckets[expiredCount:])]
}

// findExpiry returns when byteCount bytes will have expired besides those that have at
// the time after, or Never.
func (l *ledger) findExpiry(byteCount int64, cycle, after time.Duration) time.Duration {
	for _, b := range l.buckets {
		if b.getExpiry(cycle) <= after {
			continue
		}
		byteCount -= b.byteCount
		if byteCount <= 0 {
			return b.getExpiry(cycle)
		}
	}
	return timeline.Never
}

// budget keeps the bytes that arrive or leave in any one cycle within rate x cycle.
// A transfer may start if it fits beside the outstanding bytes, and those transferred in
// the last cycle.
// While both directions have demand, each is entitled to half.
type budget struct {
	downloads, uploads ledger
	// No transfer starts for one cycle after startedAt, because an earlier process
	// may have used that cycle's budget.
	startedAt time.Duration
	// uploadDemandUntil is when the last peer request stops counting as demand.
	uploadDemandUntil time.Duration
	// uploadsPreemptedAt is when an urgent download first met the current demand, or zero.
	uploadsPreemptedAt time.Duration
}

// getCycleBudget returns rate x cycle. It is at least one byte, so that every
// download ends.
func (c *Core) getCycleBudget() int64 {
	const ceiling = 1 << 60
	return int64(max(1, min(c.spec.DownloadBudget*c.settings.Cycle.Seconds(), ceiling)))
}

func (c *Core) getBucketWidth() time.Duration {
	bucketCount := min(max(c.getCycleBudget()/bytesPerBucket, minBucketsPerCycle), maxBucketsPerCycle)
	return c.settings.Cycle / time.Duration(bucketCount)
}

func (c *Core) getBudgetStart() time.Duration { return c.budget.startedAt + c.settings.Cycle + 1 }

// getUsedBudget returns the bytes of each direction that count against a new transfer.
func (c *Core) getUsedBudget(now time.Duration) (downloaded, uploaded int64) {
	getUsed := func(l *ledger) int64 {
		l.expire(c.settings.Cycle, now)
		return l.outstanding + l.recent
	}
	return getUsed(&c.budget.downloads), getUsed(&c.budget.uploads)
}

// HasExcessInFlight reports whether more than one cycle's budget can still arrive or leave,
// which happens only just after the budget or the cycle was lowered.
func (c *Core) HasExcessInFlight(now time.Duration) bool {
	byteCount := c.budget.downloads.outstanding + c.budget.uploads.outstanding
	for _, b := range c.budget.downloads.buckets {
		if b.lastAt > now {
			byteCount += b.byteCount
		}
	}
	return byteCount > c.getCycleBudget()
}

func (c *Core) hasBudgetStarted(now time.Duration) bool {
	return c.hasCommittedSettings && now >= c.getBudgetStart()
}

// areUploadsPreempted reports whether an urgent download takes the whole budget. A peer
// that waits for longer than maxPreemptionCycles has no other source, and gets its half.
func (c *Core) areUploadsPreempted(now time.Duration) bool {
	const maxPreemptionCycles = 10
	preemptedAt := c.budget.uploadsPreemptedAt
	return c.hasUrgentDownload() && (preemptedAt == 0 || now-preemptedAt < maxPreemptionCycles*c.settings.Cycle)
}

// hasUrgentDownload ignores one from a peer, because two workers could then wait for each other.
func (c *Core) hasUrgentDownload() bool {
	if len(c.queue) == 0 {
		return false
	}
	d := c.queue[0]
	isUrgent := !nodeprotocol.Precedes(pb.Reason_REASON_CHANGE, d.order.Reason)
	return isUrgent && !d.isFromPeer() && d.lastError == "" && !c.hasSlowSource(d)
}

func (c *Core) getFreeDownloadBudget(now time.Duration) int64 {
	if !c.hasBudgetStarted(now) {
		return 0
	}
	downloaded, uploaded := c.getUsedBudget(now)
	if now < c.budget.uploadDemandUntil && !c.areUploadsPreempted(now) {
		uploaded = max(uploaded, c.getCycleBudget()/2)
	}
	return c.getCycleBudget() - downloaded - uploaded
}

// findDownloadBudget returns the first time at which the free download budget can have
// grown to byteCount without another event, or Never.
func (c *Core) findDownloadBudget(byteCount int64, now time.Duration) time.Duration {
	if now < c.getBudgetStart() {
		return c.getBudgetStart()
	}
	shortfall := byteCount - c.getFreeDownloadBudget(now)
	if shortfall <= 0 {
		return timeline.Never
	}
	deadline := c.findExpiry(shortfall, now)
	if now < c.budget.uploadDemandUntil {
		deadline = min(deadline, c.budget.uploadDemandUntil)
	}
	return deadline
}

// findExpiry is ledger.findExpiry for both directions. With uploads, its result can be early.
func (c *Core) findExpiry(byteCount int64, after time.Duration) time.Duration {
	if len(c.budget.uploads.buckets) > 0 {
		byteCount = 1
	}
	cycle := c.settings.Cycle
	return min(c.budget.downloads.findExpiry(byteCount, cycle, after), c.budget.uploads.findExpiry(byteCount, cycle, after))
}

// ChargeUpload returns how many of byteCount bytes the worker may now send to a peer, and
// counts them as outstanding until FinishUpload. If that is not all, the driver asks again at retryAt.
func (c *Core) ChargeUpload(byteCount int64, now time.Duration) (granted int64, retryAt time.Duration) {
	cycle := c.settings.Cycle
	if now >= c.budget.uploadDemandUntil {
		c.budget.uploadsPreemptedAt = 0
	}
	c.budget.uploadDemandUntil = now + 2*cycle
	if c.hasBudgetStarted(now) && !c.areUploadsPreempted(now) {
		downloaded, uploaded := c.getUsedBudget(now)
		if len(c.queue) > 0 {
			downloaded = max(downloaded, c.getCycleBudget()/2)
		}
		granted = max(0, min(byteCount, c.getCycleBudget()-downloaded-uploaded))
	}
	if c.hasUrgentDownload() {
		c.budget.uploadsPreemptedAt = cmp.Or(c.budget.uploadsPreemptedAt, now)
	} else if granted > 0 {
		c.budget.uploadsPreemptedAt = 0
	}
	c.budget.uploads.outstanding += granted
	c.scheduleDownloads(now)
	retryAt = min(c.findExpiry(1, now), now+cycle+1)
	if now < c.getBudgetStart() {
		retryAt = c.getBudgetStart()
	}
	return granted, retryAt
}

// FinishUpload records that byteCount bytes of ChargeUpload have reached the peer, or never will.
func (c *Core) FinishUpload(byteCount int64, now time.Duration) {
	c.budget.uploads.settle(byteCount, c.getBucketWidth(), now)
	c.scheduleDownloads(now)
}

// ChargeLateBytes counts the bytes of interrupted ranges again, because they may be arriving only now.
func (c *Core) ChargeLateBytes(byteCount int64, now time.Duration) {
	c.budget.downloads.outstanding += byteCount
	c.budget.downloads.settle(byteCount, c.getBucketWidth(), now)
	c.scheduleDownloads(now)
}
