package workercore

import "time"

// Copies that are hard links to one file form a link group, which is charged once.

// joinLinkGroup adds held, which is charged in full, to the group of baseVersion.
func (c *Core) joinLinkGroup(held *replica, baseVersion uint64) {
	base := c.replicas[baseVersion]
	if base.linkGroup == 0 {
		c.lastLinkGroup++
		base.linkGroup = c.lastLinkGroup
		c.replicas[baseVersion], c.linkCounts[base.linkGroup] = base, 1
	}
	held.linkGroup = base.linkGroup
	c.linkCounts[held.linkGroup]++
	c.usedBytes -= held.charge
}

// leaveLinkGroup charges held in full again.
func (c *Core) leaveLinkGroup(held *replica) {
	if c.linkCounts[held.linkGroup] > 1 {
		c.linkCounts[held.linkGroup]--
		c.usedBytes += held.charge
	} else {
		delete(c.linkCounts, held.linkGroup)
	}
	held.linkGroup = 0
}

// canLink reports whether d is a link whose base still has its bytes.
func (c *Core) canLink(d *download) bool {
	if d.method != VerifyLink {
		return false
	}
	base := c.replicas[d.bases[0]]
	return base.file == fileComplete && base.matches(d.order.Chunk)
}

// loadLinkGroups finds the links among the copies of Config.
func (c *Core) loadLinkGroups(copies []Copy) {
	type fileKey struct{ inode, fingerprint uint64 }
	bases := map[fileKey]uint64{}
	for _, loaded := range copies {
		held := c.replicas[loaded.Version]
		key := fileKey{loaded.SharedInode, held.fingerprint}
		if base, found := bases[key]; found {
			c.joinLinkGroup(&held, base)
			c.replicas[loaded.Version] = held
		} else if key.inode != 0 && held.file == fileComplete {
			bases[key] = loaded.Version
		}
	}
}

// CopyRelinked says that the file of version has become a hard link to that of baseVersion.
func (c *Core) CopyRelinked(version, baseVersion uint64, now time.Duration) {
	held := c.replicas[version]
	if held.file != fileComplete || c.replicas[baseVersion].file != fileComplete {
		return
	}
	c.leaveLinkGroup(&held)
	c.joinLinkGroup(&held, baseVersion)
	c.reconcile(version, held)
	c.finishEvent(now)
}
