package fakecluster

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// MovePart lists workerIDs as the holders of the part of version at index.
func (c *Cluster) MovePart(version uint64, index int, workerIDs ...uint32) {
	current := c.Snapshot()
	whole := current.Version(version)
	part := encodeChunk(current.Parts(whole)[index], 0)
	part.Parent, part.Offset, part.Replicas = version, (part.Start-whole.Start)*RowSize, workerIDs
	c.Publish(&pb.SnapshotDelta{LastVersion: current.LastVersion(), Chunks: []*pb.RoutingChunk{part}})
}
