package snapshot_test

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newChunk returns a version that covers [10*index, 10*index+10) from snapshot 1 on.
func newChunk(index int) *pb.RoutingChunk {
	start := int64(10 * index)
	return &pb.RoutingChunk{Version: uint64(index + 1), Dataset: "events", Start: start, End: start + 10, Size: 100, Replicas: []uint32{1, 2, 3}, VisibleFrom: 1}
}

// buildSnapshot returns snapshot 1, with workers 1 to 3 and adjacent chunks.
func buildSnapshot(t require.TestingT, chunkCount int) *snapshot.Snapshot {
	delta := &pb.SnapshotDelta{
		Number: 1, Settings: settings.Default().ToProto(), RevokedNodes: []string{"z", "a"}, LastVersion: uint64(chunkCount),
		Datasets: []*pb.Dataset{{Name: "events", Replicas: 3, KeyField: "key"}},
	}
	for id := uint32(1); id <= 3; id++ {
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: id, Name: fmt.Sprint("worker-", id), Liveness: pb.Liveness_LIVENESS_ALIVE})
	}
	for index := range chunkCount {
		delta.Chunks = append(delta.Chunks, newChunk(index))
	}
	built, err := snapshot.Empty().Advance(delta)
	require.NoError(t, err)
	return built
}

func applyPages(t require.TestingT, pages iter.Seq[*pb.SnapshotDelta]) *snapshot.Snapshot {
	built := snapshot.Empty()
	for page := range pages {
		var err error
		built, err = built.Apply(page)
		require.NoError(t, err)
	}
	require.False(t, built.IsPartial())
	return built
}

func collectVersions(chunks iter.Seq[*snapshot.Chunk]) (versions []uint64) {
	for chunk := range chunks {
		versions = append(versions, chunk.Version)
	}
	return versions
}

func TestPagesStayBelowMessageLimit(t *testing.T) {
	original := buildSnapshot(t, 30000)
	pages := slices.Collect(original.Pages())
	require.Greater(t, len(pages), 2)
	for _, page := range pages {
		assert.Less(t, proto.Size(page), 1<<20)
	}
	rebuilt := applyPages(t, slices.Values(pages))
	assert.Equal(t, 30000, rebuilt.Dataset("events").ChunkCount())
	assert.True(t, rebuilt.IsRevoked("a"))
	assert.False(t, rebuilt.IsRevoked("b"))

	partial, err := snapshot.Empty().Apply(pages[0])
	require.NoError(t, err)
	_, err = partial.Apply(pages[len(pages)-1])
	require.ErrorIs(t, err, snapshot.ErrChecksum, "a lost page must be detected")
	_, err = partial.Apply(&pb.SnapshotDelta{Base: 1, Number: 2})
	require.ErrorContains(t, err, "expected the next page")
}

func TestMalformedDeltaIsRefused(t *testing.T) {
	cases := map[string]func(*pb.SnapshotDelta, *pb.RoutingChunk){
		"visible keys [0, 20)": func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.Start = 19 },
		"[40, 50) from version 5 on overlaps": func(d *pb.SnapshotDelta, _ *pb.RoutingChunk) {
			d.Chunks = []*pb.RoutingChunk{newChunk(4), newChunk(2), newChunk(3)}
			d.Chunks[2].End++
		},
		`unknown dataset "other"`:   func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.Dataset = "other" },
		"unknown worker 9":          func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.Replicas = []uint32{1, 9} },
		"not ascending":             func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.Replicas = []uint32{2, 2} },
		"is empty":                  func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.End = c.Start },
		"is negative":               func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.Size = -1 },
		"above the snapshot number": func(_ *pb.SnapshotDelta, c *pb.RoutingChunk) { c.VisibleFrom = 3 },
		"is repeated":               func(d *pb.SnapshotDelta, c *pb.RoutingChunk) { d.Chunks = append(d.Chunks, c) },
		"is zero":                   func(d *pb.SnapshotDelta, _ *pb.RoutingChunk) { d.Chunks[0] = nil },
		"is still a replica":        func(d *pb.SnapshotDelta, _ *pb.RoutingChunk) { d.RemovedWorkers = []uint32{2} },
		"is visible":                func(d *pb.SnapshotDelta, _ *pb.RoutingChunk) { d.ExpiredVersions = []uint64{1} },
		"has base 0":                func(d *pb.SnapshotDelta, _ *pb.RoutingChunk) { d.Base = 0 },
		"not above its base":        func(d *pb.SnapshotDelta, _ *pb.RoutingChunk) { d.Number = 1 },
		"checksum mismatch":         func(*pb.SnapshotDelta, *pb.RoutingChunk) {},
	}
	base := buildSnapshot(t, 2)
	for expected, modify := range cases {
		delta := &pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{newChunk(2)}}
		modify(delta, delta.Chunks[0])
		_, err := base.Apply(delta)
		assert.ErrorContains(t, err, expected)
	}
	assert.Equal(t, base.Checksum(), applyPages(t, base.Pages()).Checksum(), "a refused delta must not modify its base")
}

func TestChecksumCoversEveryChunkField(t *testing.T) {
	base := buildSnapshot(t, 1)
	checksums := map[uint64]bool{base.Checksum(): true}
	modifications := []func(*pb.RoutingChunk){
		func(c *pb.RoutingChunk) { c.Start++ }, func(c *pb.RoutingChunk) { c.End++ }, func(c *pb.RoutingChunk) { c.Size++ },
		func(c *pb.RoutingChunk) { c.VisibleFrom++ }, func(c *pb.RoutingChunk) { c.ReplacedAt = 2 },
		func(c *pb.RoutingChunk) { c.Replicas = c.Replicas[1:] },
	}
	for _, modify := range modifications {
		chunk := newChunk(0)
		modify(chunk)
		next, err := base.Advance(&pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{chunk}})
		require.NoError(t, err)
		checksums[next.Checksum()] = true
	}
	assert.Len(t, checksums, len(modifications)+1)
}

func TestLookupAllocatesOnlyItsResult(t *testing.T) {
	built := buildSnapshot(t, 5000)
	assert.EqualValues(t, 1, testing.AllocsPerRun(100, func() { built.Lookup("events", 12345) }))
	assert.Equal(t, uint64(1235), built.Lookup("events", 12345).Version)
	assert.Len(t, collectVersions(built.Chunks("events", math.MinInt64, math.MaxInt64)), 5000)
}

func TestConcurrentDeltasShareOneBase(t *testing.T) {
	base := buildSnapshot(t, 1000)
	var group sync.WaitGroup
	for index := range 4 {
		group.Go(func() {
			chunk := newChunk(index)
			chunk.ReplacedAt = 2
			next, err := base.Advance(&pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{chunk}})
			if assert.NoError(t, err) {
				assert.Len(t, collectVersions(next.Chunks("events", 0, 10000)), 999)
			}
			assert.Len(t, collectVersions(base.Chunks("events", 0, 10000)), 1000)
		})
	}
	group.Wait()
}

// FuzzAdvance checks that any accepted delta gives a snapshot that can be paged and rebuilt.
func FuzzAdvance(f *testing.F) {
	base := buildSnapshot(f, 4)
	replaced := newChunk(1)
	replaced.ReplacedAt = 2
	for _, seed := range append(slices.Collect(base.Pages()),
		&pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{replaced, newChunk(7)}, ExpiredVersions: []uint64{2, 99}, RemovedWorkers: []uint32{8}},
	) {
		encoded, err := proto.Marshal(seed)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		delta := new(pb.SnapshotDelta)
		if proto.Unmarshal(encoded, delta) != nil {
			return
		}
		if next, err := base.Advance(delta); err == nil {
			require.Equal(t, next.Checksum(), applyPages(t, next.Pages()).Checksum())
		}
	})
}
