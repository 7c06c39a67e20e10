package workercore

import (
	"slices"
	"time"
)

// This file overlaps a build with the transfer of its patch (journal/early-builds.md). Such a build
// starts only on an idle disk, and delays no other, because it can wait for the network indefinitely.

// getPrefixSize returns the number of leading bytes whose ranges have all finished.
func (d *download) getPrefixSize() int64 {
	size := d.getNextExtent().start
	for _, f := range d.fetches {
		size = min(size, f.offset)
	}
	return size
}

func (d *download) countMissingBytes() int64 { return d.getTransferSize() - d.getPrefixSize() }

func (c *Core) canBuildEarly(d *download) bool {
	return d.method == VerifyPatch && d.getPrefixSize() > 0 && len(c.builds.running) == 0
}

// supplyPatch follows each finished range of an early build.
func (c *Core) supplyPatch(d *download, now time.Duration) {
	if d.awaitsPatch = !d.isTransferComplete(); !d.awaitsPatch {
		c.builds.running[c.builds.findRunning(d.version)].suppliedAt = now
		c.setQueued(d, false)
		c.verifying = append(c.verifying, d)
	}
	c.output.SupplyPatch(d.version, d.countMissingBytes())
}

// cancelEarlyBuild ends a build whose patch will not arrive. That is no failure of the method.
func (c *Core) cancelEarlyBuild(d *download) {
	if d.awaitsPatch {
		d.awaitsPatch, d.restarting = false, true
		c.output.CancelBuild(d.version)
	}
}

func (q *buildQueue) findRunning(version uint64) int {
	return slices.IndexFunc(q.running, func(running *build) bool { return running.request.Version == version })
}
