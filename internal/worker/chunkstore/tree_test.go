package chunkstore

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func requireProvable(t *testing.T, store *Store, version uint64, expected []byte) {
	pin, err := store.Pin(version)
	require.NoError(t, err)
	defer pin.Release()
	tree, err := pin.OpenTree(t.Context())
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, proof.Encode(&encoded, pin, tree, pin.Size(), 0, pin.Size()))
	actual, err := io.ReadAll(proof.NewVerifier(&encoded, blake3.Sum256(expected), pin.Size(), 0, pin.Size()))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestUnusableTreeIsBuiltAgain(t *testing.T) {
	data := generateRows(200_000)
	for name, damage := range map[string]func(store *Store, path string) error{
		"missing":   func(_ *Store, path string) error { return os.Remove(path) },
		"truncated": func(_ *Store, path string) error { return os.Truncate(path, treeHeaderSize+1) },
		"of other bytes": func(store *Store, path string) error {
			putCopy(t, store, 2, make([]byte, len(data)))
			return os.Rename(findPath(store, treesDirectory, 2), path)
		},
		"unwritable": func(_ *Store, path string) error {
			require.NoError(t, os.Remove(path))
			return os.MkdirAll(path+"/child", directoryMode)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, t.TempDir())
			putCopy(t, store, 1, data)
			require.NoError(t, damage(store, findPath(store, treesDirectory, 1)))
			requireProvable(t, store, 1, data)
		})
	}
}

func TestTreeLargerThanItsCacheIsProvable(t *testing.T) {
	store, data := openStore(t, t.TempDir()), make([]byte, 17<<20)
	require.Greater(t, proof.GetTreeSize(int64(len(data))), int64(maxCachedTreeSize))
	putCopy(t, store, 1, data)
	requireProvable(t, store, 1, data)
}

func TestDiscardedTreeIsBuiltAgain(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(200_000)
	putCopy(t, store, 1, data)
	flipBit(t, findPath(store, treesDirectory, 1), int(treeHeaderSize)+40)
	pin, err := store.Pin(1)
	require.NoError(t, err)
	tree, err := pin.OpenTree(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, proof.Encode(io.Discard, pin, tree, pin.Size(), 0, pin.Size()), proof.ErrCorruptTree)
	pin.DiscardTree()
	pin.Release()
	requireProvable(t, store, 1, data)
	requireProvable(t, reopenStore(t, store), 1, data)
}

func TestRootAndFormatOfCopyWithoutTree(t *testing.T) {
	for _, data := range map[pb.ChunkFormat][]byte{
		format.JSONLines: generateRows(100_000), format.Parquet: []byte(formattest.BuildParquet(t, 0, 500)), format.Opaque: []byte("bytes"),
	} {
		store := openStore(t, t.TempDir())
		putCopy(t, store, 1, data)
		require.NoError(t, os.Remove(findPath(store, treesDirectory, 1)))
		require.NoError(t, store.BuildMissingTree(t.Context(), 1))
		require.FileExists(t, findPath(store, treesDirectory, 1))
		requireProvable(t, store, 1, data)
	}
}

func TestInvalidParquetIsRefusedUnlessPublished(t *testing.T) {
	data := []byte(formattest.BuildParquet(t, -10, 10))
	for isPublished, expected := range map[bool]error{false: ErrInvalidObject, true: nil} {
		partial, err := openStore(t, t.TempDir()).OpenDownload(1, &pb.DownloadOrder{Chunk: describeChunk(data), Published: isPublished})
		require.NoError(t, err)
		_, err = partial.WriteAt(data, 0)
		require.NoError(t, err)
		assert.ErrorIs(t, partial.Commit(), expected)
	}
}
