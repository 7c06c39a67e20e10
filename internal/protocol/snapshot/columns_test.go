package snapshot_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPagesRebuildExtremeValues(t *testing.T) {
	const chunkCount = 80_000
	original, err := buildSnapshot(t, chunkCount).Advance(&pb.SnapshotDelta{
		Base: 1, Number: 2, Datasets: []*pb.Dataset{{Name: "wide"}},
		Chunks: []*pb.RoutingChunk{
			{Version: 1 << 52, Dataset: "wide", Start: math.MinInt64, End: math.MaxInt64 - 1, Replicas: []uint32{3}, VisibleFrom: 2},
			{Version: chunkCount + 1, Dataset: "wide", Start: math.MaxInt64 - 1, End: math.MaxInt64, Size: 1 << 40, VisibleFrom: 1},
			{Version: chunkCount + 2, Dataset: "wide", Start: -5, End: 5, Replicas: []uint32{1, 3}, VisibleFrom: 1, ReplacedAt: 2},
		},
	})
	require.NoError(t, err)
	pages := slices.Collect(original.Pages())
	require.Greater(t, len(pages), 2)
	for _, page := range pages {
		assert.Empty(t, page.Chunks)
		assert.Less(t, proto.Size(page), 1<<20)
	}
	rebuilt := applyPages(t, slices.Values(pages))
	assert.Equal(t, original.Checksum(), rebuilt.Checksum())
	assert.Equal(t, original.Version(1<<52), rebuilt.Version(1<<52))
}

func TestMalformedColumnsAreRefused(t *testing.T) {
	for expected, modify := range map[string]func(*pb.SnapshotDelta, *pb.ChunkColumns){
		"has 1 elements, expected 2": func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Gaps = c.Gaps[:1] },
		"the column has 3 left":      func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.ReplicaCounts[1] = math.MaxUint32 },
		"1 replicas of no chunk":     func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Replicas = append(c.Replicas, 1) },
		"overlaps":                   func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Gaps[1] = -1 },
		"is repeated":                func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.VersionDifferences[1] = 0 },
		"unknown worker 9":           func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Replicas[5] = 9 },
		"checksum mismatch":          func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Sizes[0]++ },
		"127 bytes of digests":       func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Digests = c.Digests[1:] },
		"extended checksum":          func(_ *pb.SnapshotDelta, c *pb.ChunkColumns) { c.Digests[40]++ },
		"without full":               func(d *pb.SnapshotDelta, _ *pb.ChunkColumns) { d.Full = false },
	} {
		page := slices.Collect(buildSnapshot(t, 2).Pages())[0]
		modify(page, page.ChunkColumns[0])
		_, err := snapshot.Empty().Apply(page)
		assert.ErrorContains(t, err, expected)
	}
}
