package snapshot_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReplicaUpdateEqualsTheWholeChunk(t *testing.T) {
	base := buildSnapshot(t, 100)
	chunk := newChunk(70)
	chunk.Replicas = []uint32{1, 3}
	whole := &pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{chunk}}
	_, err := base.Advance(whole)
	require.NoError(t, err)
	next, err := base.Apply(&pb.SnapshotDelta{
		Base: 1, Number: 2, Checksum: whole.Checksum, ExtendedChecksum: whole.ExtendedChecksum,
		ReplicaUpdates: []*pb.ReplicaUpdate{{Version: chunk.Version, Replicas: chunk.Replicas}},
	})
	require.NoError(t, err)
	assert.Equal(t, chunk.Replicas, next.Lookup("events", chunk.Start).Replicas)
	assert.Equal(t, []uint32{1, 2, 3}, base.Lookup("events", chunk.Start).Replicas)
}

func TestInvalidReplicaUpdateIsRefused(t *testing.T) {
	replaced := newChunk(1)
	replaced.ReplacedAt = 2
	base, err := buildSnapshot(t, 3).Advance(&pb.SnapshotDelta{Base: 1, Number: 2, Chunks: []*pb.RoutingChunk{replaced}})
	require.NoError(t, err)
	for expected, update := range map[string]*pb.ReplicaUpdate{
		"unknown version":  {Version: 9, Replicas: []uint32{1}},
		"replaced version": {Version: replaced.Version, Replicas: []uint32{1}},
		"not ascending":    {Version: 1, Replicas: []uint32{2, 1}},
		"unknown worker":   {Version: 1, Replicas: []uint32{4}},
	} {
		_, err := base.Advance(&pb.SnapshotDelta{Base: 2, Number: 3, ReplicaUpdates: []*pb.ReplicaUpdate{update}})
		assert.ErrorContains(t, err, expected)
	}
}
