package fakecluster

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// PutObject publishes data as the chunk [start, end), and replaces the chunks that it overlaps.
// Workers serve rows only if data is a result of FormatRows.
func (c *Cluster) PutObject(start, end int64, chunkFormat pb.ChunkFormat, data []byte) uint64 {
	delta := c.buildReplacement(start, end, end, data)
	delta.Chunks[len(delta.Chunks)-1].Format = chunkFormat
	return c.Publish(delta)
}

// buildReplacement removes the chunks that overlap [start, removedEnd). Its last chunk is [start, end), with data.
func (c *Cluster) buildReplacement(start, end, removedEnd int64, data []byte) *pb.SnapshotDelta {
	current := c.Snapshot()
	delta := &pb.SnapshotDelta{LastVersion: current.LastVersion()}
	for old := range current.Chunks(Dataset, start, removedEnd) {
		delta.Chunks = append(delta.Chunks, encodeChunk(old, current.Number()+1))
	}
	c.contents.Store(delta.LastVersion+1, newContent(data))
	added := c.addVersion(delta, start, start, 0)
	added.End, delta.Chunks = end, append(delta.Chunks, added)
	return delta
}

// PutTables is PutObject for a chunk in the format zip, given the contents of its files by name.
func (c *Cluster) PutTables(start, end int64, files map[string]string) uint64 {
	var archive bytes.Buffer
	require.NoError(c.t, format.PackTables(&archive, formattest.BuildDirectory(files)))
	return c.PutObject(start, end, format.Zip, archive.Bytes())
}

// DeleteChunks publishes one change that removes the chunks that overlap [start, end).
func (c *Cluster) DeleteChunks(start, end int64) uint64 {
	current := c.Snapshot()
	delta := &pb.SnapshotDelta{LastVersion: current.LastVersion()}
	for old := range current.Chunks(Dataset, start, end) {
		delta.Chunks = append(delta.Chunks, encodeChunk(old, current.Number()+1))
	}
	return c.Publish(delta)
}

// PutRowsOf publishes the rows [start, end) of rowVersion under a new version, as a revert does.
func (c *Cluster) PutRowsOf(rowVersion uint64, start, end int64) uint64 {
	return c.PutObject(start, end, format.JSONLines, FormatRows(rowVersion, start, end))
}
