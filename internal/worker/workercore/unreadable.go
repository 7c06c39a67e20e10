package workercore

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// An unreadable copy is reported absent, and keeps its file and its share of the capacity
// until CopyRecovered, CopyCorrupted or an order to drop it. A new download of its version runs
// beside it, and the Verify that succeeds replaces it.

// shadowedCopy is an unreadable copy while replica.file describes the download that replaces it.
type shadowedCopy struct {
	charge int64
	// file is fileNone without such a copy, fileComplete once it has recovered, and fileDeleting once it is given up.
	file fileState
}

// reconcileShadowedCopy moves an unreadable copy to held.shadowed for a download, and back after it.
func (c *Core) reconcileShadowedCopy(version uint64, held *replica) {
	isAssigned, shadowed := held.state == stateAssigned, held.shadowed
	if held.file == fileUnreadable && isAssigned {
		held.shadowed, held.file, held.charge = shadowedCopy{held.charge, fileUnreadable}, fileNone, 0
		return
	}
	if held.file != fileNone || shadowed.file == fileNone || isAssigned && shadowed.file == fileUnreadable {
		return
	}
	held.shadowed, held.file, held.charge = shadowedCopy{}, shadowed.file, shadowed.charge
	if held.file == fileComplete {
		c.contents.insert(held.fingerprint, version)
		c.shareFile(held)
	}
	if held.file == fileDeleting {
		c.beginDelete(version, held, DeleteCorrupt)
	}
}

// abortReplacement discards the download, after which the shadowed copy has the state next.
func (c *Core) abortReplacement(version uint64, held *replica, next fileState) {
	held.shadowed.file, c.downloads[version].restarting = next, true
}

func (c *Core) setShadowedCharge(held *replica, charge int64) {
	c.usedBytes += c.getSpace(charge) - c.getSpace(held.shadowed.charge)
	held.shadowed.charge = charge
}

// CopyUnreadable returns false if the Core has no complete copy of version.
func (c *Core) CopyUnreadable(version uint64, now time.Duration) bool {
	held := c.replicas[version]
	if held.file != fileComplete {
		return false
	}
	c.contents.remove(held.fingerprint, version)
	c.unshareFile(&held)
	held.file = fileUnreadable
	c.reconcile(version, held)
	c.finishEvent(now)
	return true
}

// CopyRecovered says that a copy has passed a verification. It has no effect unless the copy was unreadable.
func (c *Core) CopyRecovered(recovered Copy, now time.Duration) {
	held := c.replicas[recovered.Version]
	fingerprint := nodeprotocol.ComputeFingerprint(recovered.SHA256)
	switch {
	case held.shadowed.file == fileUnreadable:
		c.setShadowedCharge(&held, recovered.Size)
		c.abortReplacement(recovered.Version, &held, fileComplete)
		held.fingerprint = fingerprint
	case held.file == fileUnreadable:
		held.file = fileComplete
		c.setCharge(&held, recovered.Size)
		c.contents.insert(fingerprint, recovered.Version)
		held.fingerprint = fingerprint
		c.shareFile(&held)
	default:
		return
	}
	c.reconcile(recovered.Version, held)
	c.finishEvent(now)
}

// ReleaseUnreadableCharge says that the unreadable copy of version, if any, occupies no space.
func (c *Core) ReleaseUnreadableCharge(version uint64, now time.Duration) {
	held := c.replicas[version]
	switch {
	case held.shadowed.file == fileUnreadable && held.shadowed.charge > 0:
		c.setShadowedCharge(&held, 0)
	case held.file == fileUnreadable && held.charge > 0:
		c.setCharge(&held, 0)
	default:
		return
	}
	c.reconcile(version, held)
	c.finishEvent(now)
}
