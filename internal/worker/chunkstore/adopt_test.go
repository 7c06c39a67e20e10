package chunkstore

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestAdoptLeavesOriginalIntact(t *testing.T) {
	directory, data := t.TempDir(), generateRows(20_000)
	store := openStore(t, filepath.Join(directory, "store"))
	original := filepath.Join(directory, "old", "b.jsonl")
	require.NoError(t, os.Mkdir(filepath.Dir(original), directoryMode))
	require.NoError(t, os.WriteFile(original, data, 0o444))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a-same-size"), bytes.ToUpper(data), 0o444))
	own := generateRows(100)
	putCopy(t, store, 9, own)
	adopter, err := store.NewAdopter(directory)
	require.NoError(t, err)

	for _, absent := range [][]byte{make([]byte, len(data)), own} {
		adopted, err := adopter.Adopt(t.Context(), 1, newOrder(describeChunk(absent)))
		require.NoError(t, err)
		assert.False(t, adopted)
	}
	_, err = adopter.Adopt(t.Context(), 1, &pb.DownloadOrder{Chunk: describeChunk(data), KeyField: "id"})
	assert.ErrorIs(t, err, ErrInvalidObject)
	for _, version := range []uint64{1, 2} {
		adopted, err := adopter.Adopt(t.Context(), version, newOrder(describeChunk(data)))
		require.NoError(t, err)
		require.True(t, adopted)
	}

	store = reopenStore(t, store)
	requireCopy(t, store, 1, data)
	require.NoError(t, store.Delete(t.Context(), 1))
	putCopy(t, store, 1, own)
	actual, err := os.ReadFile(original)
	require.NoError(t, err)
	assert.Equal(t, data, actual)

	require.NoError(t, os.Remove(original))
	assert.True(t, reopenStore(t, store).IsUnreadable(2), "the original may be on a disk that is mounted later")
}

func TestAdoptUsesADuplicateOfAChangedFile(t *testing.T) {
	directory, data := t.TempDir(), generateRows(100)
	for _, name := range []string{"a", "b"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
	store := openStore(t, t.TempDir())
	adopter, err := store.NewAdopter(directory)
	require.NoError(t, err)
	adopter.HashFiles(t.Context(), func(string) {})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), bytes.ToUpper(data), 0o600))

	adopted, err := adopter.Adopt(t.Context(), 1, newOrder(describeChunk(data)))
	require.NoError(t, err)
	require.True(t, adopted)
	requireCopy(t, store, 1, data)
}

func TestNewAdopterRefusesInvalidDirectory(t *testing.T) {
	store := openStore(t, t.TempDir())
	_, err := store.NewAdopter(filepath.Join(store.directory, chunksDirectory))
	assert.ErrorContains(t, err, "inside the data directory")
	_, err = store.NewAdopter(filepath.Join(t.TempDir(), "missing"))
	assert.ErrorIs(t, err, os.ErrNotExist)
}
