package fakecluster

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Reorganize replaces all chunks that end above start by the chunk [start, end).
func (c *Cluster) Reorganize(start, end int64) uint64 {
	rows := FormatRows(c.Snapshot().LastVersion()+1, start, end)
	return c.Publish(c.buildReplacement(start, end, math.MaxInt64, rows))
}

// Compact merges the chunks that tile [start, end).
func (c *Cluster) Compact(start, end int64) uint64 {
	delta := c.buildReplacement(start, end, end, c.ConcatenateChunks(c.Snapshot(), start, end))
	merged := delta.Chunks[len(delta.Chunks)-1]
	for chunk := range c.Snapshot().Chunks(Dataset, start, end) {
		merged.RowsChangedAt = max(merged.RowsChangedAt, chunk.RowsChangedAt())
	}
	return c.Publish(delta)
}

// ConcatenateChunks returns the bytes of the chunks of a snapshot that overlap [from, to).
func (c *Cluster) ConcatenateChunks(published *snapshot.Snapshot, from, to int64) (data []byte) {
	for chunk := range published.Chunks(Dataset, from, to) {
		data = append(data, c.getContent(chunk.Version, chunk.Start, chunk.End).data...)
	}
	return data
}

// ExpireHistory ends the retention of every replaced version.
func (c *Cluster) ExpireHistory() uint64 {
	delta := &pb.SnapshotDelta{HistoryStart: c.Snapshot().Number()}
	for chunk := range c.Snapshot().Versions() {
		if chunk.ReplacedAt != 0 {
			delta.ExpiredVersions = append(delta.ExpiredVersions, chunk.Version)
		}
	}
	return c.Publish(delta)
}

// SetFinalizedKey publishes the dataset's finalized key.
func (c *Cluster) SetFinalizedKey(key int64) uint64 {
	dataset := &pb.Dataset{Name: Dataset, Replicas: 3, KeyField: "key", FinalizedKey: &key}
	return c.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{dataset}})
}
