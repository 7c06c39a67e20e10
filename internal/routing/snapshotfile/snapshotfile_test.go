package snapshotfile

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// appendChunks writes one delta with chunkCount chunks after the last.
func appendChunks(t *testing.T, file *File, base *snapshot.Snapshot, chunkCount int) *snapshot.Snapshot {
	delta := &pb.SnapshotDelta{Base: base.Number(), Number: base.Number() + 1, Datasets: []*pb.Dataset{{Name: "events"}}}
	for index := range chunkCount {
		key := int64(base.VersionCount() + index)
		delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{Version: uint64(key + 1), Dataset: "events", Start: key, End: key + 1})
	}
	next, err := base.Advance(delta)
	require.NoError(t, err)
	file.RecordUpdate(base, next, delta)
	require.NoError(t, file.writeUpdates())
	return next
}

func TestDamagedFileGivesAnEarlierSnapshotOrNone(t *testing.T) {
	directory := t.TempDir()
	file, stored := Open(directory)
	require.Nil(t, stored)
	history := []*snapshot.Snapshot{snapshot.Empty()}
	for index := range 3 {
		history = append(history, appendChunks(t, file, history[index], 2))
	}
	intact, err := os.ReadFile(file.path)
	require.NoError(t, err)
	isLoaded := map[uint64]bool{}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x40
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			require.NoError(t, os.WriteFile(file.path, damaged, 0o600))
			if file, stored = Open(directory); stored == nil {
				continue
			}
			isLoaded[stored.Number()] = true
			require.Equal(t, history[stored.Number()].CombinedChecksum(), stored.CombinedChecksum())
			expected := appendChunks(t, file, stored, 1)
			_, stored = Open(directory)
			require.Equal(t, expected.CombinedChecksum(), stored.CombinedChecksum())
		}
	}
	require.Equal(t, map[uint64]bool{1: true, 2: true}, isLoaded)
}

func TestFileIsRewrittenAfterManyDeltasOrAGap(t *testing.T) {
	directory := t.TempDir()
	file, _ := Open(directory)
	first := appendChunks(t, file, snapshot.Empty(), 1)
	current := appendChunks(t, file, first, 30_000)
	require.Less(t, file.pageBytes, file.size)
	appendChunks(t, file, current, 30_000)
	require.Equal(t, file.pageBytes, file.size)
	_, stored := Open(directory)
	require.Equal(t, 60_001, stored.VersionCount())

	appendChunks(t, file, first, 1)
	_, stored = Open(directory)
	require.Equal(t, 2, stored.VersionCount())
}
