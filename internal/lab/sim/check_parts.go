package sim

import (
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
)

// registerPart learns the ID of a part, which the cluster chooses.
func (c *checker) registerPart(id uint64) {
	if c.getVersion(id).content != 0 {
		return
	}
	if part := c.newestState.Version(id); !part.IsZero() && part.IsPart() && !part.Parent().IsZero() {
		parent := c.getVersion(part.Parent().ID())
		c.parts[id] = submittedVersion{size: part.Size(), content: c.s.parts.findPart(objectRange{parent.content, part.Offset(), part.Size()})}
	}
}

// checkFloors checks P3 for every byte of a chunk that has just become visible, or whose parts have just been retired.
func (c *checker) checkFloors(chunk *snapshot.Chunk) {
	floor, parts := c.newestState.Dataset(chunk.Dataset()).Replicas(), c.newest.Parts(chunk)
	if len(parts) == 0 {
		c.checkFloor(chunk, floor)
		return
	}
	object, offset := c.getVersion(chunk.Version).content, int64(0)
	for _, part := range parts {
		c.checkFloor(part, floor)
		if part.Root != computeRoot(c.s.parts.findPart(objectRange{object, offset, part.Size})) {
			c.addViolation("P3", "part %d does not have the bytes of version %d from offset %d", part.Version, chunk.Version, offset)
		}
		offset += part.Size
	}
	if offset != chunk.Size {
		c.addViolation("P3", "the parts of version %d in snapshot %d have %d bytes, expected %d", chunk.Version, c.newest.Number(), offset, chunk.Size)
	}
}
