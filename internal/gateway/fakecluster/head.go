package fakecluster

import (
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// replaceChunks publishes one change that replaces the chunks that overlap [from, to) by one chunk with rows.
func (c *Cluster) replaceChunks(from, to int64, added snapshot.KeyRange, rows []byte, rowsChangedAt uint64) uint64 {
	current := c.Snapshot()
	delta := &pb.SnapshotDelta{LastVersion: current.LastVersion()}
	for old := range current.Chunks(Dataset, from, to) {
		delta.Chunks = append(delta.Chunks, encodeChunk(old, current.Number()+1))
	}
	c.contents.Store(delta.LastVersion+1, newContent(rows))
	chunk := c.addVersion(delta, added.Start, added.End, 0)
	chunk.RowsChangedAt, delta.Chunks = rowsChangedAt, append(delta.Chunks, chunk)
	return c.Publish(delta)
}

// PutRows publishes the chunk [start, end) with the given JSON Lines.
func (c *Cluster) PutRows(start, end int64, rows []byte) uint64 {
	return c.replaceChunks(start, end, snapshot.KeyRange{Start: start, End: end}, rows, 0)
}

// Reorganize replaces all chunks that end above start by the chunk [start, end).
func (c *Cluster) Reorganize(start, end int64) uint64 {
	rows := FormatRows(c.Snapshot().LastVersion()+1, start, end)
	_, datasetEnd, _ := c.Snapshot().Dataset(Dataset).Bounds()
	return c.replaceChunks(start, datasetEnd, snapshot.KeyRange{Start: start, End: end}, rows, 0)
}

// Compact merges the chunks that tile [start, end).
func (c *Cluster) Compact(start, end int64) uint64 {
	var rowsChangedAt uint64
	for chunk := range c.Snapshot().Chunks(Dataset, start, end) {
		rowsChangedAt = max(rowsChangedAt, chunk.RowsChangedAt())
	}
	rows := c.ConcatenateChunks(c.Snapshot(), start, end)
	return c.replaceChunks(start, end, snapshot.KeyRange{Start: start, End: end}, rows, rowsChangedAt)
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
