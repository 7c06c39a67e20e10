package placement_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func encodeCheckpoint(t require.TestingT, checkpoint *placement.Checkpoint) []byte {
	defer checkpoint.Release()
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.Encode(&buffer, &sync.Mutex{}))
	return buffer.Bytes()
}

func encodeBackup(t require.TestingT, current *placement.State) []byte {
	checkpoint := current.BeginCheckpoint()
	defer checkpoint.Release()
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.EncodeBackup(&buffer, &sync.Mutex{}))
	return buffer.Bytes()
}

func newPopulatedFixture(t require.TestingT) *placementtest.Fixture {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	f.AddVisible(0, 10, 10, workers...)
	f.AddVisible(0, 10, 10, workers...)
	_, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 10)}, IdempotencyKey: "job"})
	require.NoError(t, err)
	return f
}

func TestRestoreTakesAHigherEpochAndPausesDeletions(t *testing.T) {
	f := newPopulatedFixture(t)
	backup := encodeBackup(t, f.State)
	restored, err := placement.DecodeBackup(bytes.NewReader(backup), placement.New())
	require.NoError(t, err)
	require.NoError(t, restored.CheckInvariants())
	assert.EqualValues(t, 1, nodeprotocol.GetEpoch(restored.Number()))
	assert.True(t, restored.IsRestoring())
	assert.True(t, restored.Settings().PauseDeletions)
	assert.Zero(t, restored.Totals().UsedBytes)
	assert.EqualValues(t, 1, restored.Dataset(placementtest.DatasetName).VisibleChunks)
	assert.Equal(t, 1, restored.PendingChangeCount())

	f.State, err = placement.DecodeBackup(bytes.NewReader(backup), restored)
	require.NoError(t, err)
	assert.EqualValues(t, 2, nodeprotocol.GetEpoch(f.Number()))
	f.RunCycle(&pb.Operation{Kind: placement.OpRaiseEpoch, Applied: 5<<40 + 9})
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	assert.EqualValues(t, 6, nodeprotocol.GetEpoch(f.Put(f.NewChunk(10, 20, 1)).Adds[0].ID))
}

func TestDamagedBackupIsRefused(t *testing.T) {
	f := newPopulatedFixture(t)
	backup := encodeBackup(t, f.State)
	for length := range backup {
		_, err := placement.DecodeBackup(bytes.NewReader(backup[:length]), placement.New())
		require.Error(t, err, "truncated to %d bytes", length)
	}
	_, err := placement.DecodeBackup(bytes.NewReader(bytes.Replace(backup, []byte("backup 3"), []byte("backup 4"), 1)), placement.New())
	require.ErrorContains(t, err, "format version 4")
	_, err = placement.DecodeBackup(bytes.NewReader(encodeCheckpoint(t, f.BeginCheckpoint())), placement.New())
	require.ErrorContains(t, err, "not a chunksched backup")
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeCheckpoint(f, newPopulatedFixture(f).BeginCheckpoint()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := placement.Decode(bytes.NewReader(data)); err == nil {
			require.NoError(t, decoded.CheckInvariants())
		}
	})
}

func TestEncodingAllocatesNothingForEachVersion(t *testing.T) {
	const versionCount = 5000
	f := placementtest.New(t, nil)
	chunks := make([]*pb.ChunkSpec, versionCount)
	for index := range chunks {
		chunks[index] = f.NewChunk(int64(index), int64(index+1), 1)
	}
	f.Put(chunks...)
	assert.Less(t, testing.AllocsPerRun(1, func() { encodeCheckpoint(t, f.BeginCheckpoint()) }), versionCount/5.0)
}
