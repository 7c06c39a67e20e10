package fakecluster

import pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"

// PutSeparateChunks publishes count chunks of one key, with gaps between them, in one snapshot. They must overlap no other.
func (c *Cluster) PutSeparateChunks(start, count int64) {
	delta := &pb.SnapshotDelta{LastVersion: c.Snapshot().LastVersion()}
	for index := range count {
		delta.Chunks = append(delta.Chunks, c.addVersion(delta, start+2*index, start+2*index+1, delta.LastVersion+1))
	}
	c.Publish(delta)
}
