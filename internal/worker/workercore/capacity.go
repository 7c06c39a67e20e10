package workercore

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// SetCapacity changes the spec's capacity. Unlike SetSpec, it keeps the session.
func (c *Core) SetCapacity(capacity int64, now time.Duration) {
	if capacity == c.spec.Capacity {
		return
	}
	// Sent reports refer to the spec.
	c.spec = proto.CloneOf(c.spec)
	c.spec.Capacity, c.reporter.changed = capacity, true
	c.sendDueReport(now)
}

// GetStoredBytes returns the used capacity without the bytes that downloads have yet to write.
func (c *Core) GetStoredBytes() int64 {
	storedBytes := c.usedBytes
	for version, d := range c.downloads {
		writtenBytes := d.written
		if d.method == VerifyDownload {
			writtenBytes = d.received
		}
		if held := c.replicas[version]; held.file == filePartial && !held.isShared {
			storedBytes -= max(c.getSpace(held.charge)-writtenBytes, 0)
		}
		storedBytes -= max(d.patchCharge-d.received, 0)
	}
	return storedBytes
}
