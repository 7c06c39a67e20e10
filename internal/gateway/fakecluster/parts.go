package fakecluster

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// PutChunkInParts publishes one chunk, which must overlap no other, with a part between
// each pair of adjacent bounds and no whole copy. The parts have the next version IDs.
func (c *Cluster) PutChunkInParts(bounds ...int64) (version uint64) {
	delta := &pb.SnapshotDelta{LastVersion: c.Snapshot().LastVersion()}
	whole := c.addVersion(delta, bounds[0], bounds[len(bounds)-1], delta.LastVersion+1)
	whole.Replicas = nil
	delta.Chunks = []*pb.RoutingChunk{whole}
	for index, end := range bounds[1:] {
		part := c.addVersion(delta, bounds[index], end, whole.Version)
		part.Parent, part.Offset = whole.Version, (part.Start-whole.Start)*RowSize
		delta.Chunks = append(delta.Chunks, part)
	}
	c.Publish(delta)
	return whole.Version
}

// JoinParts lists the whole copies of a version, and retires its parts.
func (c *Cluster) JoinParts(version uint64) {
	current := c.Snapshot()
	whole := encodeChunk(current.Version(version), 0)
	whole.Replicas = c.Replicas
	delta := &pb.SnapshotDelta{LastVersion: current.LastVersion(), Chunks: []*pb.RoutingChunk{whole}}
	delta.Chunks = append(delta.Chunks, c.encodeReplacedParts(version)...)
	c.Publish(delta)
}

// SetRoot publishes another root for a visible version.
func (c *Cluster) SetRoot(version uint64, root [32]byte) {
	current := c.Snapshot()
	chunk := encodeChunk(current.Version(version), 0)
	chunk.Root = root[:]
	c.Publish(&pb.SnapshotDelta{LastVersion: current.LastVersion(), Chunks: []*pb.RoutingChunk{chunk}})
}

// AnnounceJoin tells the connected gateways that workerIDs are building whole copies of version.
func (c *Cluster) AnnounceJoin(version uint64, workerIDs ...uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for stream := range c.streams {
		stream <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Joins{Joins: &pb.JoinList{Joins: []*pb.Join{{Version: version, Workers: workerIDs}}}}}
	}
}

// ReplaceJoiningChunk is PutChunks for the range of a version in parts, whose confirmed whole copies are on workerIDs.
func (c *Cluster) ReplaceJoiningChunk(version uint64, workerIDs ...uint32) {
	current := c.Snapshot()
	replaced := encodeChunk(current.Version(version), current.Number()+1)
	replaced.Replicas = workerIDs
	delta := &pb.SnapshotDelta{LastVersion: current.LastVersion()}
	delta.Chunks = []*pb.RoutingChunk{replaced, c.addVersion(delta, replaced.Start, replaced.End, delta.LastVersion+1)}
	delta.Chunks = append(delta.Chunks, c.encodeReplacedParts(version)...)
	c.Publish(delta)
}

// AddRetiredCopy publishes a further replica of a replaced version.
func (c *Cluster) AddRetiredCopy(version uint64, workerID uint32) {
	current := c.Snapshot()
	replaced := encodeChunk(current.Version(version), current.Version(version).ReplacedAt)
	replaced.Replicas = append(slices.Clone(replaced.Replicas), workerID)
	c.Publish(&pb.SnapshotDelta{LastVersion: current.LastVersion(), Chunks: []*pb.RoutingChunk{replaced}})
}

// encodeReplacedParts returns the parts of version as the next snapshot replaces them.
func (c *Cluster) encodeReplacedParts(version uint64) (parts []*pb.RoutingChunk) {
	current := c.Snapshot()
	whole := current.Version(version)
	for _, part := range current.Parts(whole) {
		replaced := encodeChunk(part, current.Number()+1)
		replaced.Parent, replaced.Offset = version, (part.Start-whole.Start)*RowSize
		parts = append(parts, replaced)
	}
	return parts
}
