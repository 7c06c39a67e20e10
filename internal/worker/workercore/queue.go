package workercore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A patch is short if the chunk is at least shortPatchRatio times as large.
const shortPatchRatio = 8

// Links, and then short patches and urgent parts or brief downloads, precede every priority. They delay
// a whole download by a small fraction of the time that they would wait for it; overtaking.go limits their sum.
const (
	classLink = iota
	classShortTransfer
	classOther
)

func (d *download) getClass() int {
	switch {
	case d.method == VerifyLink:
		return classLink
	case d.method == VerifyPatch && d.getTransferSize() <= d.order.Chunk.Size/shortPatchRatio:
		return classShortTransfer
	case (d.order.ObjectSize > 0 || d.isBrief) && nodeprotocol.Precedes(d.order.Reason, pb.Reason_REASON_REPAIR):
		return classShortTransfer
	}
	return classOther
}

// getLengthRank orders the downloads of one priority. A part takes about one cycle, but can be one of many.
func (d *download) getLengthRank() int {
	switch {
	case d.isBrief && nodeprotocol.Precedes(d.order.Reason, pb.Reason_REASON_REPAIR):
		return 0
	case d.order.ObjectSize > 0:
		return 1
	}
	return 2
}

func compareUrgency(a, b *download) int {
	return cmp.Or(
		cmp.Compare(a.getClass(), b.getClass()),
		nodeprotocol.ComparePriority(a.order.Reason, b.order.Reason),
		cmp.Compare(a.getLengthRank(), b.getLengthRank()))
}

func compareDownloads(a, b *download) int {
	return cmp.Or(compareUrgency(a, b), cmp.Compare(a.order.Number, b.order.Number), cmp.Compare(a.version, b.version))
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

// scheduleDownloads gives the free budget to the queue in priority order. A
// download gets only what those before it cannot use, unless they are backing off or have a slow source.
func (c *Core) scheduleDownloads(now time.Duration) {
	c.scheduleAt = timeline.Never
	if len(c.queue) == 0 {
		c.overtakingBytes = 0
	} else if c.session.status.GetReconciled() {
		c.advanceQueue(now)
	}
	c.updateBusyTime(now)
}

func (c *Core) advanceQueue(now time.Duration) {
	c.limitSlowSources(now)
	// reserved is what the downloads so far have yet to request.
	var reserved int64
	oldest := c.findOldestDownload(now)
	if oldest != nil && c.getOverdueBytes() > 0 && c.prepareDownload(oldest, now) {
		c.startCountedRanges(oldest, oldest, 0, now)
		reserved = max(0, min(c.getOverdueBytes(), oldest.countUnrequestedBytes(), c.getPacedAllowance(oldest, now)))
	}
	for index := 0; index < len(c.queue); {
		d := c.queue[index]
		isReady := c.prepareDownload(d, now)
		if !d.queued {
			continue
		}
		index++
		if !isReady {
			c.scheduleAt = min(c.scheduleAt, d.retries.retryAt)
			continue
		}
		c.startCountedRanges(d, oldest, reserved, now)
		if !c.hasSlowSource(d) {
			reserved += d.countUnrequestedBytes()
		}
		if reserved > 0 && d.getClass() != classLink && reserved >= c.getAllowance(now) {
			return
		}
	}
}

// prepareDownload reports whether d is ready for a range. Otherwise d has left
// the queue or waits until its retryAt.
func (c *Core) prepareDownload(d *download, now time.Duration) bool {
	if now < d.retries.retryAt {
		return false
	}
	hasCapacity := c.reserveCapacity(d, now)
	switch {
	case !hasCapacity:
	case d.isTransferComplete():
		c.beginVerify(d, now)
	case d.isOrderedDuringPause && c.settings.PauseDownloads:
		d.lastError, d.retries.retryAt = "downloads are paused, and the worker has no valid local copy", now+c.settings.Cycle
	case c.needsStartJitter(d):
		d.retries.retryAt = now + 1 + time.Duration(c.random.Int64N(int64(c.settings.Cycle)))
	default:
		return true
	}
	return false
}

// needsStartJitter reports whether d must first wait for a random part of a cycle.
// One commit starts the repairs of a departure on hundreds of idle workers. Each
// requests its whole budget once a cycle, so they would all ask the origin at the same
// instant until they finish (journal/fleet-tail.md).
func (c *Core) needsStartJitter(d *download) bool {
	isDeparture := d.order.Reason == pb.Reason_REASON_REPAIR || d.order.Reason == pb.Reason_REASON_DRAIN
	return isDeparture && !c.session.busy && d.getTransferSize() > c.getCycleBudget()
}

// reserveCapacity charges the full size of d, and of its patch, before its first byte is written.
func (c *Core) reserveCapacity(d *download, now time.Duration) bool {
	held := c.replicas[d.version]
	size := d.order.Chunk.Size
	excess := c.usedBytes - c.getSpace(held.charge) + c.getSpace(size) - c.spec.Capacity
	switch {
	case held.file == filePartial && held.charge == size:
		return true
	case c.canLink(d):
		held.file = filePartial
		c.setCharge(&held, size)
		held.fingerprint = c.replicas[d.bases[0]].fingerprint
		c.shareFile(&held)
	case excess > c.transientBytes:
		d.fail(pb.FailureKind_FAILURE_KIND_DISK,
			fmt.Sprintf("a chunk of %d bytes does not fit: %d bytes of capacity %d are in use", size, c.usedBytes-c.getSpace(held.charge), c.spec.Capacity))
	case excess > 0:
		d.lastError, d.retries.retryAt = "waiting for deletions to free capacity", now+c.settings.Cycle
		return false
	default:
		held.file = filePartial
		c.setCharge(&held, size)
		c.reservePatchCapacity(d)
	}
	c.reconcile(d.version, held)
	return d.queued
}

func (c *Core) reservePatchCapacity(d *download) {
	switch {
	case d.method != VerifyPatch:
	case c.usedBytes+d.getTransferSize() > c.spec.Capacity:
		d.abandonMethod()
	default:
		c.setPatchCharge(d, d.getTransferSize())
	}
}

func (c *Core) setPatchCharge(d *download, charge int64) {
	c.usedBytes += charge - d.patchCharge
	c.transientBytes += charge - d.patchCharge
	d.patchCharge = charge
}
