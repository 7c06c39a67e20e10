package snapshot_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// addLevel1Fields returns snapshot 2, which differs from base only in fields of feature level 1.
func addLevel1Fields(t *testing.T, base *snapshot.Snapshot) *snapshot.Snapshot {
	chunk := newChunk(0)
	chunk.Sha256, chunk.Root, chunk.Format = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), pb.ChunkFormat_CHUNK_FORMAT_PARQUET
	extended, err := base.Advance(&pb.SnapshotDelta{
		Base: 1, Number: 2, ProofsRequired: true, Chunks: []*pb.RoutingChunk{chunk},
		Datasets: []*pb.Dataset{{Name: "events", Replicas: 3, KeyField: "key", Format: chunk.Format, Deleted: true}},
		Workers: []*pb.RoutingWorker{
			{Id: 1, Name: "worker-1", Liveness: pb.Liveness_LIVENESS_ALIVE, Operator: "acme", Site: "eu", Quarantined: true, FeatureLevel: 1},
		},
	})
	require.NoError(t, err)
	return extended
}

func TestLevel1FieldsSurviveAFullTransfer(t *testing.T) {
	rebuilt := applyPages(t, addLevel1Fields(t, buildSnapshot(t, 2)).Pages())
	assert.True(t, rebuilt.AreProofsRequired())
	assert.Equal(t, bytes.Repeat([]byte{1}, 32), rebuilt.Version(1).SHA256[:])
	assert.Equal(t, bytes.Repeat([]byte{2}, 32), rebuilt.Version(1).Root[:])
	assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_PARQUET, rebuilt.Version(1).Format)
	assert.False(t, rebuilt.Version(2).HasRoot())
	assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_PARQUET, rebuilt.Dataset("events").Format)
	assert.True(t, rebuilt.Dataset("events").Deleted)
	assert.Equal(t, &snapshot.Worker{
		ID: 1, Name: "worker-1", Liveness: pb.Liveness_LIVENESS_ALIVE, Operator: "acme", Site: "eu", Quarantined: true, FeatureLevel: 1,
	}, rebuilt.Worker(1))
}

func TestSnapshotOfLevel0IsRefusedAsTheBaseOfALevel1Delta(t *testing.T) {
	base := buildSnapshot(t, 2)
	extended := addLevel1Fields(t, base)
	plain, err := base.Apply(&pb.SnapshotDelta{Base: 1, Number: 2, Checksum: extended.Checksum()})
	require.NoError(t, err, "nodes of both levels must compute the same checksum")

	delta := &pb.SnapshotDelta{Base: 2, Number: 3, ProofsRequired: true}
	_, err = extended.Advance(delta)
	require.NoError(t, err)
	_, err = plain.Apply(delta)
	require.ErrorIs(t, err, snapshot.ErrChecksum)
}
