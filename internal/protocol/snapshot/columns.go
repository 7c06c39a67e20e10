package snapshot

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// columnWriter appends chunks to the last pb.ChunkColumns of a page.
type columnWriter struct {
	previous Chunk
	// spare, if not nil, has arrays that the next columns may overwrite.
	spare *pb.ChunkColumns
}

func (w *columnWriter) newColumns(dataset string) *pb.ChunkColumns {
	c := w.spare
	w.spare = nil
	return &pb.ChunkColumns{
		Dataset: dataset, VersionDifferences: c.GetVersionDifferences()[:0], Gaps: c.GetGaps()[:0], LengthDifferences: c.GetLengthDifferences()[:0],
		Sizes: c.GetSizes()[:0], VisibleFromDifferences: c.GetVisibleFromDifferences()[:0], ReplacedAt: c.GetReplacedAt()[:0],
		ReplicaCounts: c.GetReplicaCounts()[:0], Replicas: c.GetReplicas()[:0], Digests: c.GetDigests()[:0], Formats: c.GetFormats()[:0],
	}
}

func (w *columnWriter) appendChunk(page *pb.SnapshotDelta, chunk *Chunk) {
	if len(page.ChunkColumns) == 0 || w.previous.dataset != chunk.dataset {
		page.ChunkColumns, w.previous = append(page.ChunkColumns, w.newColumns(chunk.Dataset())), Chunk{}
	}
	c, previous := page.ChunkColumns[len(page.ChunkColumns)-1], &w.previous
	c.VersionDifferences = append(c.VersionDifferences, int64(chunk.Version-previous.Version))
	c.Gaps = append(c.Gaps, chunk.Start-previous.End)
	c.LengthDifferences = append(c.LengthDifferences, (chunk.End-chunk.Start)-(previous.End-previous.Start))
	c.Sizes = append(c.Sizes, chunk.Size)
	c.VisibleFromDifferences = append(c.VisibleFromDifferences, int64(chunk.VisibleFrom-previous.VisibleFrom))
	c.ReplacedAt = append(c.ReplacedAt, chunk.ReplacedAt)
	c.ReplicaCounts = append(c.ReplicaCounts, uint32(len(chunk.Replicas)))
	c.Replicas = append(c.Replicas, chunk.Replicas...)
	c.Digests = append(append(c.Digests, chunk.SHA256[:]...), chunk.Root[:]...)
	c.Formats = append(c.Formats, chunk.Format)
	if chunk.rowsChangedAt != 0 {
		c.RowsAges = append(c.RowsAges, make([]uint64, len(c.Sizes)-1-len(c.RowsAges))...)
		c.RowsAges = append(c.RowsAges, chunk.VisibleFrom-chunk.rowsChangedAt)
	}
	w.previous = *chunk
}

// ListChunks returns the chunks of a delta or a page, those in columns included.
func ListChunks(delta *pb.SnapshotDelta) ([]*pb.RoutingChunk, error) {
	chunks := slices.Clip(delta.GetChunks())
	for _, columns := range delta.GetChunkColumns() {
		err := readColumns(columns, func(chunk *pb.RoutingChunk) error {
			chunks = append(chunks, proto.CloneOf(chunk))
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return chunks, nil
}

// IterateReplicaLists yields the ID and the replicas of each version in the delta's chunks and replica updates.
func IterateReplicaLists(delta *pb.SnapshotDelta) iter.Seq2[uint64, []uint32] {
	return func(yield func(uint64, []uint32) bool) {
		for _, update := range delta.GetReplicaUpdates() {
			if !yield(update.GetVersion(), update.GetReplicas()) {
				return
			}
		}
		for _, chunk := range delta.GetChunks() {
			if !yield(chunk.GetVersion(), chunk.GetReplicas()) {
				return
			}
		}
	}
}

// readColumns passes each chunk to insert, which must not keep the message.
func readColumns(c *pb.ChunkColumns, insert func(*pb.RoutingChunk) error) error {
	chunkCount, replicas := len(c.GetSizes()), c.GetReplicas()
	for _, length := range []int{
		len(c.GetVersionDifferences()), len(c.GetGaps()), len(c.GetLengthDifferences()),
		len(c.GetVisibleFromDifferences()), len(c.GetReplacedAt()), len(c.GetReplicaCounts()),
	} {
		if length != chunkCount {
			return fmt.Errorf("a column of dataset %q has %d elements, expected %d", c.GetDataset(), length, chunkCount)
		}
	}
	digests := c.GetDigests()
	hasDigests := len(digests)+len(c.GetFormats()) > 0
	if hasDigests && (len(digests) != 2*digestSize*chunkCount || len(c.Formats) != chunkCount) {
		return fmt.Errorf("dataset %q has %d bytes of digests and %d formats for %d chunks", c.GetDataset(), len(digests), len(c.Formats), chunkCount)
	}
	chunk := &pb.RoutingChunk{Dataset: c.GetDataset()}
	for index := range chunkCount {
		length, replicaCount := chunk.End-chunk.Start+c.LengthDifferences[index], c.ReplicaCounts[index]
		chunk.Version += uint64(c.VersionDifferences[index])
		chunk.Start = chunk.End + c.Gaps[index]
		chunk.End, chunk.Size, chunk.ReplacedAt = chunk.Start+length, c.Sizes[index], c.ReplacedAt[index]
		chunk.VisibleFrom += uint64(c.VisibleFromDifferences[index])
		if chunk.RowsChangedAt = 0; index < len(c.RowsAges) && c.RowsAges[index] != 0 {
			chunk.RowsChangedAt = chunk.VisibleFrom - c.RowsAges[index]
		}
		if uint64(replicaCount) > uint64(len(replicas)) {
			return fmt.Errorf("version %d has %d replicas, but the column has %d left", chunk.Version, replicaCount, len(replicas))
		}
		chunk.Replicas, replicas = replicas[:replicaCount], replicas[replicaCount:]
		if hasDigests {
			chunk.Sha256, chunk.Root, chunk.Format = digests[:digestSize], digests[digestSize:2*digestSize], c.Formats[index]
			digests = digests[2*digestSize:]
		}
		if err := insert(chunk); err != nil {
			return fmt.Errorf("version %d: %w", chunk.Version, err)
		}
	}
	if len(replicas) > 0 {
		return fmt.Errorf("the columns of dataset %q have %d replicas of no chunk", c.GetDataset(), len(replicas))
	}
	return nil
}
