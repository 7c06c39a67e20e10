package checkpoint_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func encodeCheckpoint(t require.TestingT, view *placement.Checkpoint) []byte {
	defer view.Release()
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.Encode(&buffer, view, &sync.Mutex{}))
	return buffer.Bytes()
}

func encodeBackup(t require.TestingT, current *placement.State) []byte {
	view := current.BeginCheckpoint()
	defer view.Release()
	var buffer bytes.Buffer
	require.NoError(t, checkpoint.EncodeCatalog(&buffer, view, &sync.Mutex{}))
	return buffer.Bytes()
}

func newPopulatedFixture(t require.TestingT) *placementtest.Fixture {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	f.AddVisible(0, 10, 10, workers...)
	f.AddVisible(0, 10, 10, workers...)
	_, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, 10, 10)}, IdempotencyKey: "job", BasedOn: new(f.Number())})
	require.NoError(t, err)
	return f
}

func TestDamagedBackupIsRefused(t *testing.T) {
	f := newPopulatedFixture(t)
	backup := encodeBackup(t, f.State)
	for length := range backup {
		_, err := checkpoint.DecodeCatalog(bytes.NewReader(backup[:length]))
		require.Error(t, err, "truncated to %d bytes", length)
	}
	_, err := checkpoint.DecodeCatalog(bytes.NewReader(bytes.Replace(backup, []byte("backup 4"), []byte("backup 5"), 1)))
	require.ErrorContains(t, err, "format version 5")
	_, err = checkpoint.DecodeCatalog(bytes.NewReader(encodeCheckpoint(t, f.BeginCheckpoint())))
	require.ErrorContains(t, err, "not a chunksched backup")
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeCheckpoint(f, newPopulatedFixture(f).BeginCheckpoint()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := checkpoint.Decode(bytes.NewReader(data)); err == nil {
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

func TestNoFlippedBitAltersABackup(t *testing.T) {
	backup := encodeBackup(t, newPopulatedFixture(t).State)
	for index := range backup {
		for _, bit := range []byte{1, 0x80} {
			damaged := bytes.Clone(backup)
			damaged[index] ^= bit
			// Two compressed forms can have the same content.
			if decoded, err := checkpoint.DecodeCatalog(bytes.NewReader(damaged)); err == nil {
				require.Equal(t, backup, encodeBackup(t, placement.NewFromCatalog(decoded)), "byte %d", index)
			}
		}
	}
}
