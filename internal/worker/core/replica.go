package core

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
)

// replica is the entry and the file of one version. It has no pointers, so the
// garbage collector does not scan the map.
type replica struct {
	// charge is the file's share of the capacity: the full size once its download
	// has started.
	charge int64
	// fingerprint identifies the SHA-256 of a complete copy.
	fingerprint uint64
	state       pb.ReplicaState
	file        fileState
	// replaced outlives the entry, so that stale gateways are refused between sessions.
	replaced bool
	// difference is the report list that holds the version.
	difference difference
}

func (r replica) matches(chunk *pb.ChunkSpec) bool {
	return r.charge == chunk.Size && r.fingerprint == nodeprotocol.ComputeFingerprint(chunk.Sha256)
}

func (c *Core) setCharge(held *replica, charge int64) {
	c.usedBytes += charge - held.charge
	held.charge = charge
}

// reconcile stores held as the version's replica, and derives everything that
// depends on it: deletions, the queue and the report. Every change of a replica
// or a download ends here.
func (c *Core) reconcile(version uint64, held replica) {
	d := c.downloads[version]
	assigned := held.state == stateAssigned
	busy := d != nil && (d.fetch.active || d.verifying)
	switch {
	case busy:
		if !assigned {
			c.cancelFetch(d)
		}
	case c.session.incarnation == 0:
		// Without an assignment, a missing entry means nothing.
	case held.file == fileComplete && held.state == stateDropping:
		c.beginDelete(version, &held, DeleteDropped)
	case held.file == fileComplete && assigned && !held.matches(d.order.Chunk):
		c.beginDelete(version, &held, DeleteCorrupt)
	case held.file == filePartial && (!assigned || d.failure != nil || d.received > d.order.Chunk.Size):
		c.beginDelete(version, &held, DeletePartial)
	}
	if d != nil {
		if !assigned {
			d.failure = nil
		}
		c.setQueued(d, assigned && d.failure == nil && !d.verifying && (held.file == fileNone || held.file == filePartial))
		c.reporter.setFailed(version, d.failure != nil)
		if !assigned && !busy && held.file != filePartial {
			delete(c.downloads, version)
		}
	}
	c.reporter.setDifference(version, &held)
	if held.state == stateNone && held.file == fileNone {
		delete(c.replicas, version)
	} else {
		c.replicas[version] = held
	}
}

func (c *Core) beginDelete(version uint64, held *replica, cause DeleteCause) {
	held.file = fileDeleting
	c.deletingBytes += held.charge
	if d := c.downloads[version]; d != nil {
		d.received, d.untrusted = 0, false
	}
	c.output.Delete(version, cause)
}

// DeleteFinished answers Output.Delete.
func (c *Core) DeleteFinished(version uint64, now time.Duration) {
	held := c.replicas[version]
	if held.file != fileDeleting {
		return
	}
	c.deletingBytes -= held.charge
	c.setCharge(&held, 0)
	held.file = fileNone
	c.reconcile(version, held)
	c.finishEvent(now)
}

// CopyCorrupted tells the Core that a complete copy has failed a checksum or has
// disappeared. The Core reports it absent and deletes what is left of it. The
// result is false if the Core has no complete copy of version.
func (c *Core) CopyCorrupted(version uint64, now time.Duration) bool {
	held := c.replicas[version]
	if held.file != fileComplete {
		return false
	}
	c.beginDelete(version, &held, DeleteCorrupt)
	c.reconcile(version, held)
	c.finishEvent(now)
	return true
}

// AdoptLocalFile makes a file of the adopt directory a copy of version, without
// an entry. It returns false if the version has a file or an entry already, or
// if the copy does not fit.
func (c *Core) AdoptLocalFile(version uint64, order *pb.DownloadOrder, now time.Duration) bool {
	_, known := c.replicas[version]
	if known || c.session.incarnation == 0 || order.Chunk.Size > c.spec.Capacity-c.usedBytes {
		return false
	}
	held := replica{file: filePartial}
	c.setCharge(&held, order.Chunk.Size)
	c.replicas[version] = held
	d := &download{version: version, order: order}
	c.downloads[version] = d
	c.beginVerify(d, true)
	c.finishEvent(now)
	return true
}
