package workercore

import "github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"

// This file keeps Core.usedBytes. Copies with the same bytes share one file, which is charged once.

type sharedFile struct {
	fingerprint uint64
	size        int64
}

// getSpace returns the share of the capacity that a file with this replica.charge occupies.
func (c *Core) getSpace(charge int64) int64 {
	if charge == 0 {
		return 0
	}
	return nodeprotocol.GetCopyCharge(c.spec, charge)
}

func (c *Core) setCharge(held *replica, charge int64) {
	c.unshareFile(held)
	c.usedBytes += c.getSpace(charge) - c.getSpace(held.charge)
	held.charge = charge
}

// shareFile takes a replica that is charged in full, or already shared.
func (c *Core) shareFile(held *replica) {
	if held.isShared {
		return
	}
	file := sharedFile{held.fingerprint, held.charge}
	held.isShared = true
	if c.referenceCounts[file]++; c.referenceCounts[file] > 1 {
		c.usedBytes -= c.getSpace(held.charge)
		c.sharedMetadataBytes += nodeprotocol.GetMetadataCharge(c.spec, held.charge)
	}
}

// unshareFile charges held in full again.
func (c *Core) unshareFile(held *replica) {
	if !held.isShared {
		return
	}
	file := sharedFile{held.fingerprint, held.charge}
	held.isShared = false
	if c.referenceCounts[file]--; c.referenceCounts[file] > 0 {
		c.usedBytes += c.getSpace(held.charge)
		c.sharedMetadataBytes -= nodeprotocol.GetMetadataCharge(c.spec, held.charge)
	} else {
		delete(c.referenceCounts, file)
	}
}

// canLink reports whether d is a link whose base still has its bytes.
func (c *Core) canLink(d *download) bool {
	if d.method != VerifyLink {
		return false
	}
	base := c.replicas[d.bases[0]]
	return base.file == fileComplete && base.matches(d.order.Chunk)
}
