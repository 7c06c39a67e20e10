package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxOutstandingBytes limits the ranges in flight when the budget is larger. It
	// bounds the delay of a preemption, and keeps large chunks from sharing the link.
	maxOutstandingBytes = 64 << 20
	maxFetchCount       = 64
	// rangesPerCycle sets the smallest range, other than the last of a chunk.
	rangesPerCycle = 8
)

func compareDownloads(a, b *download) int {
	return cmp.Or(
		nodeprotocol.ComparePriority(a.order.Reason, b.order.Reason),
		cmp.Compare(a.order.Number, b.order.Number),
		cmp.Compare(a.version, b.version))
}

func (c *Core) setQueued(d *download, queued bool) {
	if d.queued == queued {
		return
	}
	d.queued = queued
	index, _ := slices.BinarySearchFunc(c.queue, d, compareDownloads)
	if queued {
		c.queue = slices.Insert(c.queue, index, d)
	} else {
		c.queue = slices.Delete(c.queue, index, index+1)
	}
}

func removeDownload(downloads []*download, d *download) []*download {
	return slices.DeleteFunc(downloads, func(other *download) bool { return other == d })
}

// scheduleDownloads gives the free budget to the queue in priority order. A
// download gets only what those before it cannot use, unless they are backing off.
func (c *Core) scheduleDownloads(now time.Duration) {
	c.scheduleAt = timeline.Never
	if len(c.queue) > 0 && c.session.status.GetReconciled() {
		c.startRanges(now)
	}
	c.updateBusyTime(now)
}

func (c *Core) startRanges(now time.Duration) {
	free := c.getFreeDownloadBudget(now)
	window := maxOutstandingBytes - c.budget.downloads.outstanding
	minLength := max(1, min(c.getCycleBudget(), maxOutstandingBytes)/rangesPerCycle)
	for index := 0; index < len(c.queue) && len(c.fetching) < maxFetchCount; index++ {
		d := c.queue[index]
		if !d.fetch.active && !c.prepareDownload(d, now) {
			if d.queued {
				c.scheduleAt = min(c.scheduleAt, d.retryAt)
			} else {
				index--
			}
			continue
		}
		unrequested := d.order.Chunk.Size - d.received - d.fetch.length
		if !d.fetch.active {
			if d.fromPeer {
				// Two workers that each had their whole budget outstanding at the other
				// could not answer each other.
				window = min(window, (c.getCycleBudget()+1)/2-c.budget.downloads.outstanding)
			}
			needed := min(unrequested, minLength)
			if free < needed {
				c.scheduleAt = min(c.scheduleAt, c.findDownloadBudget(needed-free, now))
			}
			if min(free, window) < needed {
				return
			}
			c.beginFetch(d, min(unrequested, free, window), now)
		}
		free -= unrequested
		window -= unrequested
		if window <= 0 {
			return
		}
	}
}

// prepareDownload reports whether d is ready for a range. Otherwise d has left
// the queue or waits until d.retryAt.
func (c *Core) prepareDownload(d *download, now time.Duration) bool {
	if now < d.retryAt || !c.reserveCapacity(d, now) {
		return false
	}
	switch {
	case d.received == d.order.Chunk.Size:
		c.beginVerify(d, false)
	case d.received == 0 && !d.triedLocalFile && c.hasLocalFile != nil && c.hasLocalFile(d.order.Chunk):
		c.beginVerify(d, true)
	case c.needsStartJitter(d):
		d.retryAt = now + 1 + time.Duration(c.random.Int64N(int64(c.settings.Cycle)))
	default:
		return true
	}
	return false
}

// needsStartJitter reports whether d must first wait for a random part of a cycle.
// One commit starts the repairs of a departure on hundreds of idle workers. Each
// requests its whole budget once a cycle, so they would all do so at the same
// instant until they finish (journal/fleet-tail.md).
func (c *Core) needsStartJitter(d *download) bool {
	isDeparture := d.order.Reason == pb.Reason_REASON_REPAIR || d.order.Reason == pb.Reason_REASON_DRAIN
	return isDeparture && !c.session.busy && d.order.Chunk.Size > c.getCycleBudget()
}

// reserveCapacity charges the full size of d before its first byte is written.
func (c *Core) reserveCapacity(d *download, now time.Duration) bool {
	held := c.replicas[d.version]
	size := d.order.Chunk.Size
	excess := c.usedBytes - held.charge + size - c.spec.Capacity
	switch {
	case held.file == filePartial && held.charge == size:
	case excess <= 0:
		held.file = filePartial
		c.setCharge(&held, size)
		c.replicas[d.version] = held
	case excess <= c.deletingBytes:
		d.lastError, d.retryAt = "waiting for deletions to free capacity", now+c.settings.Cycle
		return false
	default:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK,
			fmt.Sprintf("a chunk of %d bytes does not fit: %d bytes of capacity %d are in use", size, c.usedBytes-held.charge, c.spec.Capacity))
		c.reconcile(d.version, held)
		return false
	}
	return true
}
