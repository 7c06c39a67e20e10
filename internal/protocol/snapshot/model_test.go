package snapshot_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const keyLimit = 40

// catalogModel is a naive catalog that generates valid deltas.
type catalogModel struct {
	number, lastVersion uint64
	chunks              map[uint64]*pb.RoutingChunk
}

func (m *catalogModel) drawDelta(t *rapid.T) *pb.SnapshotDelta {
	m.number++
	delta := &pb.SnapshotDelta{Base: m.number - 1, Number: m.number}
	start := rapid.Int64Range(-keyLimit, keyLimit).Draw(t, "start")
	end := start + rapid.Int64Range(1, 8).Draw(t, "length")
	drawReplicas := func() []uint32 {
		return slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.Uint32Range(1, 3), rapid.ID).Draw(t, "replicas")))
	}
	action := rapid.SampledFrom([]string{"put", "put", "put", "delete", "move", "expire"}).Draw(t, "action")
	for _, version := range slices.Sorted(maps.Keys(m.chunks)) {
		chunk := proto.CloneOf(m.chunks[version])
		switch {
		case chunk.End <= start || chunk.Start >= end:
			continue
		case action == "move":
			chunk.Replicas = drawReplicas()
		case action == "expire" && chunk.ReplacedAt != 0:
			delete(m.chunks, version)
			delta.ExpiredVersions = append(delta.ExpiredVersions, version)
			continue
		case action != "expire" && chunk.ReplacedAt == 0:
			chunk.ReplacedAt = m.number
		}
		delta.Chunks = append(delta.Chunks, chunk)
	}
	if action == "put" {
		m.lastVersion++
		delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{
			Version: m.lastVersion, Dataset: "events", Start: start, End: end, Size: 10, Replicas: drawReplicas(), VisibleFrom: m.number,
		})
	}
	for _, chunk := range delta.Chunks {
		m.chunks[chunk.Version] = chunk
	}
	delta.Chunks, delta.LastVersion = rapid.Permutation(delta.Chunks).Draw(t, "order"), m.lastVersion
	return delta
}

func (m *catalogModel) listVisible() (visible []*pb.RoutingChunk) {
	for _, chunk := range m.chunks {
		if chunk.ReplacedAt == 0 {
			visible = append(visible, chunk)
		}
	}
	slices.SortFunc(visible, func(a, b *pb.RoutingChunk) int { return cmp.Compare(a.Start, b.Start) })
	return visible
}

func (m *catalogModel) listChangedRanges(number uint64) []snapshot.KeyRange {
	isChanged, ranges := map[int64]bool{}, []snapshot.KeyRange{}
	for _, chunk := range m.chunks {
		for key := chunk.Start; key < chunk.End && max(chunk.VisibleFrom, chunk.ReplacedAt) > number; key++ {
			isChanged[key] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(isChanged)) {
		if !isChanged[key-1] {
			ranges = append(ranges, snapshot.KeyRange{Start: key})
		}
		ranges[len(ranges)-1].End = key + 1
	}
	return ranges
}

func filterVersions(chunks []*pb.RoutingChunk, from, to int64) (versions []uint64) {
	for _, chunk := range chunks {
		if from < to && chunk.Start < to && from < chunk.End {
			versions = append(versions, chunk.Version)
		}
	}
	return versions
}

func TestSnapshotsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current := buildSnapshot(t, 0)
		model := catalogModel{number: 1, chunks: map[uint64]*pb.RoutingChunk{}}
		snapshots, visibleLists := []*snapshot.Snapshot{current}, [][]*pb.RoutingChunk{nil}
		for range rapid.IntRange(1, 60).Draw(t, "deltaCount") {
			delta := model.drawDelta(t)
			_, err := current.Advance(delta)
			require.NoError(t, err)
			current, err = current.Apply(delta)
			require.NoError(t, err)
			snapshots, visibleLists = append(snapshots, current), append(visibleLists, model.listVisible())
		}
		rebuilt := applyPages(t, applyPages(t, current.Pages()).Pages())
		require.Equal(t, current.Checksum(), rebuilt.Checksum())
		for version := uint64(1); version <= model.lastVersion; version++ {
			expected := model.chunks[version]
			require.Equal(t, expected == nil, rebuilt.IsExpired(version))
			if expected != nil {
				require.ElementsMatch(t, expected.Replicas, rebuilt.Version(version).Replicas)
			}
		}
		require.False(t, rebuilt.IsExpired(model.lastVersion+1))

		for index, old := range snapshots {
			from, to := rapid.Int64Range(-50, 50).Draw(t, "from"), rapid.Int64Range(-50, 50).Draw(t, "to")
			expected := filterVersions(visibleLists[index], from, to)
			require.Equal(t, expected, collectVersions(old.Chunks("events", from, to)), "later deltas must not modify a snapshot")
			require.Equal(t, int64(10*len(visibleLists[index])), old.Dataset("events").Size())

			chunks, ok := rebuilt.ChunksAsOf(old.Number(), "events", from, to)
			require.Equal(t, old.Number() >= current.HistoryStart(), ok)
			if ok {
				require.Equal(t, expected, collectVersions(chunks))
				for _, newest := range []*snapshot.Dataset{current.Dataset("events"), rebuilt.Dataset("events")} {
					require.Equal(t, old.Dataset("events").ComputeFingerprint(old.Number()), newest.ComputeFingerprint(old.Number()))
					require.Equal(t, model.listChangedRanges(old.Number()), newest.ListChangedRanges(old.Number()))
				}
			}

			var expectedBounds, bounds []int64
			for _, chunk := range visibleLists[index] {
				if last := len(expectedBounds) - 1; last > 0 && expectedBounds[last] == chunk.Start {
					expectedBounds[last] = chunk.End
				} else {
					expectedBounds = append(expectedBounds, chunk.Start, chunk.End)
				}
			}
			for start, end := range old.Dataset("events").Ranges() {
				bounds = append(bounds, start, end)
			}
			require.Equal(t, expectedBounds, bounds)

			firstUncovered := from
			for firstUncovered < to && filterVersions(visibleLists[index], firstUncovered, firstUncovered+1) != nil {
				require.NotNil(t, old.Lookup("events", firstUncovered))
				firstUncovered++
			}
			gapStart, gapEnd, found := old.FindGap("events", from, to)
			require.Equal(t, firstUncovered < to, found)
			if found {
				require.Equal(t, firstUncovered, gapStart)
				require.Nil(t, old.Lookup("events", gapEnd-1))
				require.True(t, gapEnd == to || old.Lookup("events", gapEnd) != nil)
			}
		}
	})
}
