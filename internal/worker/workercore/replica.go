package workercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

type fileState uint8

const (
	fileNone fileState = iota
	filePartial
	fileComplete
	fileDeleting
	fileUnreadable
)

// replica is the entry and the file of one version. It has no pointers, so the
// garbage collector does not scan the map.
type replica struct {
	// charge is the size for which the file counts against the capacity: the full size once its
	// download has started.
	charge int64
	// fingerprint identifies the SHA-256 of a complete copy.
	fingerprint uint64
	shadowed    shadowedCopy
	state       pb.ReplicaState
	file        fileState
	replaced    bool
	// isShared means that Core.referenceCounts includes the replica.
	isShared bool
	// difference is the report list that holds the version.
	difference difference
}

func (r replica) matches(chunk *pb.ChunkSpec) bool {
	return r.charge == chunk.Size && r.fingerprint == nodeprotocol.ComputeFingerprint(chunk.Sha256)
}

func (r replica) awaitsDelete() bool { return r.state == stateDropping || r.state == stateCancelling }

// reconcile stores held as the version's replica, and derives everything that
// depends on it: deletions, the queue and the report. Every change of a replica
// or a download ends here.
func (c *Core) reconcile(version uint64, held replica) {
	c.reconcileShadowedCopy(version, &held)
	d := c.downloads[version]
	assigned := held.state == stateAssigned
	if assigned && c.diskError != "" && d.failure == nil {
		d.fail(pb.FailureKind_FAILURE_KIND_DISK, c.diskError)
	}
	isPartialNeeded := assigned && d.failure == nil && !d.restarting
	switch {
	case d.hasActionInFlight():
		if !isPartialNeeded {
			c.cancelFetches(d)
			c.cancelEarlyBuild(d)
		}
	case c.session.incarnation == 0:
		// Without an assignment, a missing entry means nothing.
	case (held.file == fileComplete || held.file == fileUnreadable) && held.state == stateDropping:
		c.beginDelete(version, &held, DeleteDropped)
	case held.file == fileComplete && assigned && !held.matches(d.order.Chunk):
		c.beginDelete(version, &held, DeleteCorrupt)
	case held.file == filePartial && (!isPartialNeeded || d.received > d.order.Chunk.Size):
		c.beginDelete(version, &held, DeletePartial)
	}
	if d != nil {
		c.reconcileDownload(d, held)
	}
	c.reporter.setDifference(version, &held)
	if held.state == stateNone && held.file == fileNone {
		delete(c.replicas, version)
	} else {
		c.replicas[version] = held
	}
}

func (d *download) hasActionInFlight() bool { return d != nil && (len(d.fetches) > 0 || d.verifying) }

func (c *Core) reconcileDownload(d *download, held replica) {
	assigned := held.state == stateAssigned
	if !assigned || held.file == fileComplete {
		d.failure = nil
	}
	if assigned && held.file == fileNone {
		d.restarting = false
		c.updateMethod(d)
	}
	isWritable := held.file == fileNone || held.file == filePartial
	isStopped := d.failure != nil || d.verifying && !d.awaitsPatch || d.restarting
	c.setQueued(d, assigned && isWritable && !isStopped)
	c.reporter.setFailed(d.version, d.failure != nil)
	hasFile := held.file == filePartial || held.file == fileDeleting
	if !assigned && !d.hasActionInFlight() && !hasFile {
		delete(c.downloads, d.version)
	}
}

func (c *Core) beginDelete(version uint64, held *replica, cause DeleteCause) {
	if held.file == fileComplete {
		c.contents.remove(held.fingerprint, version)
	}
	held.file = fileDeleting
	c.transientBytes += c.getSpace(held.charge)
	if d := c.downloads[version]; d != nil {
		d.resetProgress()
	}
	c.output.Delete(version, cause)
}

// DeleteFinished answers Output.Delete.
func (c *Core) DeleteFinished(version uint64, now time.Duration) {
	held := c.replicas[version]
	if held.file != fileDeleting {
		return
	}
	if d := c.downloads[version]; d != nil {
		c.setPatchCharge(d, 0)
	}
	c.transientBytes -= c.getSpace(held.charge)
	c.setCharge(&held, 0)
	held.file = fileNone
	c.reconcile(version, held)
	c.finishEvent(now)
}

// CopyCorrupted tells the Core that a complete copy has failed a checksum or has
// disappeared, or that an unreadable one is given up. The Core reports it absent and deletes
// what is left of it. The result is false if the Core has no such copy of version.
func (c *Core) CopyCorrupted(version uint64, now time.Duration) bool {
	held := c.replicas[version]
	switch {
	case held.shadowed.file == fileComplete || held.shadowed.file == fileUnreadable:
		c.abortReplacement(version, &held, fileDeleting)
	case held.file == fileComplete || held.file == fileUnreadable:
		c.beginDelete(version, &held, DeleteCorrupt)
	default:
		return false
	}
	c.reconcile(version, held)
	c.finishEvent(now)
	return true
}

// AdoptLocalFile makes a file of the adopt directory a copy of version. It returns
// false if the version has a file already or an order to download or delete it, or
// if the copy exceeds the offered capacity: it needs no free space. A second link to the same bytes occupies no space, and always fits.
func (c *Core) AdoptLocalFile(version uint64, order *pb.DownloadOrder, now time.Duration) bool {
	held := c.replicas[version]
	known := held.file != fileNone || held.state == stateAssigned || held.awaitsDelete()
	_, hasSameBytes := c.findCopy(order.Chunk.Sha256)
	if known || c.session.incarnation == 0 || !hasSameBytes && order.Chunk.Size > max(c.spec.Capacity, c.spec.OfferedCapacity)-c.usedBytes {
		return false
	}
	held.file = filePartial
	c.setCharge(&held, order.Chunk.Size)
	c.replicas[version] = held
	d := &download{version: version, order: order, method: VerifyAdopted}
	c.downloads[version] = d
	c.beginVerify(d, now)
	c.finishEvent(now)
	return true
}
