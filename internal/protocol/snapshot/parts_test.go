package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPartsAreRoutedAndNeverListed(t *testing.T) {
	parent, first, second := newChunk(1), newChunk(1), newChunk(1)
	parent.Replicas, parent.VisibleFrom = nil, 2
	first.Version, first.Size, first.End = 3, 60, 15
	second.Version, second.Size, second.Start = 4, 40, 15
	first.Parent, second.Parent, second.Offset = 2, 2, 60
	delta := &pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{second, parent}}
	incomplete, err := buildSnapshot(t, 1).Advance(delta)
	require.NoError(t, err)
	require.Nil(t, incomplete.Parts(incomplete.Version(2)))
	delta.Chunks = append(delta.Chunks, first)
	split, err := buildSnapshot(t, 1).Advance(delta)
	require.NoError(t, err)
	split = applyPages(t, split.Pages())
	parts := split.Parts(split.Lookup("events", 12))
	require.Len(t, parts, 2)
	assert.Equal(t, split.Version(3), parts[0])
	assert.True(t, parts[0].IsPart())
	assert.Nil(t, split.Parts(split.Version(1)))
	assert.Equal(t, []uint64{1, 2}, collectVersions(split.Chunks("events", 0, 100)))

	parent.Replicas, first.ReplacedAt, second.ReplacedAt = []uint32{1}, 3, 3
	delta.Base, delta.Number = 2, 3
	joined, err := split.Advance(delta)
	require.NoError(t, err)
	assert.Nil(t, joined.Parts(joined.Version(2)))
	assert.NotEmpty(t, joined.Version(4).Replicas)
	assert.Empty(t, joined.Dataset("events").ListChangedRanges(2))

	expired, err := joined.Advance(&pb.SnapshotDelta{Base: 3, Number: 4, ExpiredVersions: []uint64{3, 4}})
	require.NoError(t, err)
	assert.Nil(t, applyPages(t, expired.Pages()).Version(4))
}
