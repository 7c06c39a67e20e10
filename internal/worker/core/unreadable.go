package core

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// An unreadable copy is reported absent, and keeps its file and its share of the capacity
// until CopyRecovered, CopyCorrupted or an order to drop it.

// CopyUnreadable returns false if the Core has no complete copy of version.
func (c *Core) CopyUnreadable(version uint64, now time.Duration) bool {
	held := c.replicas[version]
	if held.file != fileComplete {
		return false
	}
	c.contents.remove(held.fingerprint, version)
	held.file = fileUnreadable
	c.reconcile(version, held)
	c.finishEvent(now)
	return true
}

// CopyRecovered says that a copy has passed a verification. It has no effect unless the copy was unreadable.
func (c *Core) CopyRecovered(recovered Copy, now time.Duration) {
	held := c.replicas[recovered.Version]
	if held.file != fileUnreadable {
		return
	}
	held.file, held.fingerprint = fileComplete, nodeprotocol.ComputeFingerprint(recovered.SHA256)
	c.setCharge(&held, recovered.Size)
	c.contents.insert(held.fingerprint, recovered.Version)
	c.reconcile(recovered.Version, held)
	c.finishEvent(now)
}

// IsAssigned reports whether the worker has an order to download version.
func (c *Core) IsAssigned(version uint64) bool { return c.replicas[version].state == stateAssigned }

// FailObstructedDownload fails the download, if any, that waits for the deletion of an unreadable copy.
func (c *Core) FailObstructedDownload(version uint64, message string, now time.Duration) {
	if held := c.replicas[version]; held.file == fileUnreadable && held.state == stateAssigned {
		c.downloads[version].fail(pb.FailureKind_FAILURE_KIND_DISK, message)
		c.reconcile(version, held)
		c.finishEvent(now)
	}
}
