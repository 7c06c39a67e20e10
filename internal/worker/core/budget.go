package core

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
)

// bucketsPerCycle is the time resolution of a ledger.
const bucketsPerCycle = 64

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

func (l *ledger) getUsed() int64 { return l.outstanding + l.recent }

// settle turns byteCount outstanding bytes into ones transferred at the given
// time, which is in the future for bytes that are still in flight.
func (l *ledger) settle(byteCount int64, cycle, at time.Duration) {
	if byteCount == 0 {
		return
	}
	l.outstanding -= byteCount
	l.recent += byteCount
	index := len(l.buckets)
	for index > 0 && l.buckets[index-1].firstAt > at {
		index--
	}
	if index > 0 && at-l.buckets[index-1].firstAt <= cycle/bucketsPerCycle {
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

// findExpiry returns when byteCount bytes will have expired, or Never.
func (l *ledger) findExpiry(byteCount int64, cycle time.Duration) time.Duration {
	for _, b := range l.buckets {
		if byteCount -= b.byteCount; byteCount <= 0 {
			return b.getExpiry(cycle)
		}
	}
	return timeline.Never
}

// budget enforces that downloads.getUsed() + uploads.getUsed() never grows past
// rate x cycle. While both directions have demand, each is entitled to half.
type budget struct {
	downloads, uploads ledger
	// No transfer starts for one cycle after startedAt, because an earlier process
	// may have used that cycle's budget.
	startedAt time.Duration
	// uploadDemandUntil is when the last peer request stops counting as demand.
	uploadDemandUntil time.Duration
	// originDelays has each origin's last time from a request to its first byte.
	originDelays map[string]time.Duration
}

func (b *budget) recordOriginDelay(origin string, delay time.Duration) {
	if b.originDelays == nil {
		b.originDelays = map[string]time.Duration{}
	}
	b.originDelays[origin] = delay
}

// getCycleBudget returns rate x cycle. It is at least one byte, so that every
// download ends.
func (c *Core) getCycleBudget() int64 {
	const ceiling = 1 << 60
	return int64(max(1, min(c.spec.DownloadBudget*c.settings.Cycle.Seconds(), ceiling)))
}

func (c *Core) getBudgetStart() time.Duration { return c.budget.startedAt + c.settings.Cycle + 1 }

// getFreeBudget returns the bytes that a new transfer may request.
func (c *Core) getFreeBudget(now time.Duration) int64 {
	if !c.hasCommittedSettings || now < c.getBudgetStart() {
		return 0
	}
	c.budget.downloads.expire(c.settings.Cycle, now)
	c.budget.uploads.expire(c.settings.Cycle, now)
	return c.getCycleBudget() - c.budget.downloads.getUsed() - c.budget.uploads.getUsed()
}

func (c *Core) getFreeDownloadBudget(now time.Duration) int64 {
	free := c.getFreeBudget(now)
	if now < c.budget.uploadDemandUntil {
		free -= max(0, c.getCycleBudget()/2-c.budget.uploads.getUsed())
	}
	return free
}

// findDownloadBudget returns the first time at which the free download budget can
// have grown by shortfall bytes without another event, or Never.
func (c *Core) findDownloadBudget(shortfall int64, now time.Duration) time.Duration {
	if now < c.getBudgetStart() {
		return c.getBudgetStart()
	}
	if len(c.budget.uploads.buckets) > 0 {
		shortfall = 1
	}
	deadline := min(c.budget.downloads.findExpiry(shortfall, c.settings.Cycle), c.budget.uploads.findExpiry(1, c.settings.Cycle))
	if now < c.budget.uploadDemandUntil {
		deadline = min(deadline, c.budget.uploadDemandUntil)
	}
	return deadline
}

// BeginUpload returns how many of byteCount bytes the worker may now send to a
// peer. If that is zero, the driver asks again within a cycle or refuses the peer.
// Otherwise it calls FinishUpload with the same number once they are sent or lost.
func (c *Core) BeginUpload(byteCount int64, now time.Duration) int64 {
	c.budget.uploadDemandUntil = now + 2*c.settings.Cycle
	free := c.getFreeBudget(now)
	if len(c.queue) > 0 {
		free -= max(0, c.getCycleBudget()/2-c.budget.downloads.getUsed())
	}
	granted := max(0, min(byteCount, free))
	c.budget.uploads.outstanding += granted
	return granted
}

// FinishUpload ends the upload of byteCount bytes that BeginUpload granted.
func (c *Core) FinishUpload(byteCount int64, now time.Duration) {
	c.budget.uploads.settle(byteCount, c.settings.Cycle, now)
	c.scheduleDownloads(now)
}
