package chunkstore

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newBuild describes version 2 as a patch of version 1.
func newBuild(t testing.TB, base, target []byte) (Build, []byte) {
	var encoded bytes.Buffer
	require.NoError(t, patch.Encode(t.Context(), &encoded, bytes.NewReader(target), []patch.File{bytes.NewReader(base)}))
	order := newOrder(describeChunk(target))
	order.Chunk.Patch = &pb.Patch{BaseSha256: []string{describeChunk(base).Sha256}, Size: int64(encoded.Len())}
	return Build{Version: 2, Order: order, Patch: bytes.NewReader(encoded.Bytes()), Bases: []uint64{1}, OnProgress: func(int64) {}}, encoded.Bytes()
}

func TestBuildFromPatch(t *testing.T) {
	base := []byte(formattest.BuildRandomRows(0, 100_000, 1))
	for name, target := range map[string][]byte{
		"one row":   bytes.Replace(base, []byte("}"), []byte(`,"fixed":true}`), 1),
		"every row": bytes.ReplaceAll(base, []byte("}"), []byte(`,"fixed":true}`)),
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, t.TempDir())
			putCopy(t, store, 1, base)
			build, _ := newBuild(t, base, target)
			// A delete of the base waits for the build's pin.
			build.OnProgress = func(int64) { store.beginDelete(1) }
			require.NoError(t, store.BuildCopy(t.Context(), build))
			require.NoError(t, store.Delete(t.Context(), 1))
			requireProvable(t, reopenStore(t, store), 2, target)
			assert.Equal(t, []string{"chunks/2", "metadata/2", "trees/2"}, listFiles(t, store))
		})
	}
}

func TestFailedBuildLeavesNothing(t *testing.T) {
	base, target := generateRows(200_000), generateRows(300_000)
	for name, damage := range map[string]func(store *Store, build *Build, encoded []byte){
		"truncated patch": func(_ *Store, build *Build, _ []byte) { build.Order.Chunk.Patch.Size /= 2 },
		"damaged patch":   func(_ *Store, _ *Build, encoded []byte) { encoded[len(encoded)/2] ^= 0xff },
		"another output":  func(_ *Store, build *Build, _ []byte) { build.Order.Chunk.Sha256 = describeChunk(base).Sha256 },
		"another base":    func(_ *Store, build *Build, _ []byte) { build.Order.Chunk.Patch.BaseSha256[0] = "00" },
		"damaged base":    func(store *Store, _ *Build, _ []byte) { flipBit(t, findPath(store, chunksDirectory, 1), 100_000) },
	} {
		store := openStore(t, t.TempDir())
		putCopy(t, store, 1, base)
		build, encoded := newBuild(t, base, target)
		damage(store, &build, encoded)
		assert.Error(t, store.BuildCopy(t.Context(), build), name)
		assert.Equal(t, []string{"chunks/1", "metadata/1", "trees/1"}, listFiles(t, store), name)
		assert.Equal(t, name == "damaged base", store.IsCorrupt(1), name)
	}
}

func TestBuildEndsWithItsContext(t *testing.T) {
	store, base := openStore(t, t.TempDir()), generateRows(24<<20)
	putCopy(t, store, 1, base)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	build, _ := newBuild(t, base, append(base, '\n'))
	build.OnProgress = func(int64) { cancel() }
	assert.ErrorIs(t, store.BuildCopy(ctx, build), context.Canceled)
	assert.Equal(t, []string{"chunks/1", "metadata/1", "trees/1"}, listFiles(t, store))
}

// newLink describes version 2 as a link to version 1.
func newLink(order *pb.DownloadOrder) Build {
	return Build{Version: 2, Order: order, Bases: []uint64{1}, OnProgress: func(int64) {}}
}

func TestDamagedBaseIsNotLinked(t *testing.T) {
	data := generateRows(directReadSize + 100_000)
	for name, damage := range map[string]func(path string){
		"first block": func(path string) { flipBit(t, path, 0) },
		"second read": func(path string) { flipBit(t, path, directReadSize+50_000) },
		"truncated":   func(path string) { require.NoError(t, os.Truncate(path, directReadSize)) },
		"replaced": func(path string) {
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.WriteFile(path, make([]byte, len(data)), fileMode))
		},
	} {
		store := openStore(t, t.TempDir())
		putCopy(t, store, 1, data)
		// This leaves the base's files open.
		requireProvable(t, store, 1, data)
		damage(findPath(store, chunksDirectory, 1))
		assert.ErrorIs(t, store.ShareCopy(t.Context(), newLink(newOrder(describeChunk(data)))), ErrCorrupt, name)
		assert.True(t, store.IsCorrupt(1), name)
		assert.Equal(t, []string{"chunks/1", "metadata/1", "trees/1"}, listFiles(t, store), name)
	}
}

func TestLinkSharesFileAndOutlivesBase(t *testing.T) {
	for declared, data := range map[pb.ChunkFormat][]byte{
		format.JSONLines: generateRows(100_000), format.Parquet: []byte(formattest.BuildParquet(t, 0, 500)),
		format.Opaque: []byte("bytes"), format.Unspecified: []byte("other bytes"),
	} {
		store, order := openStore(t, t.TempDir()), newOrder(describeChunk(data))
		order.Chunk.Format = declared
		putCopy(t, store, 1, data)
		require.NoError(t, store.ShareCopy(t.Context(), newLink(order)))
		base, err := os.Stat(findPath(store, chunksDirectory, 1))
		require.NoError(t, err)
		linked, err := os.Stat(findPath(store, chunksDirectory, 2))
		require.NoError(t, err)
		assert.True(t, os.SameFile(base, linked))
		require.NoError(t, store.Delete(t.Context(), 1))
		requireProvable(t, reopenStore(t, store), 2, data)
	}
}

func TestLinkIsCheckedAgainstItsOwnOrder(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(20_000)
	putCopy(t, store, 1, data)
	for name, edit := range map[string]func(order *pb.DownloadOrder){
		"start":     func(order *pb.DownloadOrder) { order.Chunk.Start = 1 },
		"end":       func(order *pb.DownloadOrder) { order.Chunk.End = int64(bytes.Count(data, []byte("\n"))) - 1 },
		"key field": func(order *pb.DownloadOrder) { order.KeyField = "id" },
		"format":    func(order *pb.DownloadOrder) { order.Chunk.Format = format.Parquet },
		"size":      func(order *pb.DownloadOrder) { order.Chunk.Size++ },
		"root":      func(order *pb.DownloadOrder) { order.Chunk.Root = order.Chunk.Sha256 },
	} {
		order := newOrder(describeChunk(data))
		edit(order)
		assert.ErrorIs(t, store.ShareCopy(t.Context(), newLink(order)), ErrInvalidObject, name)
	}
}

func TestChunkWithoutRowsIsInvalidIfOrderNeedsRows(t *testing.T) {
	for _, data := range [][]byte{[]byte("\n"), []byte(formattest.BuildParquet(t, 0, 0))} {
		store, directory := openStore(t, t.TempDir()), t.TempDir()
		putCopy(t, store, 1, data)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), data, fileMode))
		adopter, err := store.NewAdopter(directory)
		require.NoError(t, err)
		build, _ := newBuild(t, data, data)
		build.Order.NeedsRows = true
		_, adoptErr := adopter.Adopt(t.Context(), build.Version, build.Order)
		for _, err := range []error{adoptErr, store.BuildCopy(t.Context(), build), store.ShareCopy(t.Context(), build)} {
			assert.ErrorIs(t, err, ErrInvalidObject)
			assert.ErrorContains(t, err, "--allow-empty")
		}
	}
}

func TestWritebackReturnsFailedFlush(t *testing.T) {
	flusher := writeback{flush: func(int64) error { return io.ErrShortWrite }}
	require.NoError(t, flusher.advance(checkpointInterval))
	assert.ErrorIs(t, flusher.advance(checkpointInterval+maxUnflushedBytes), io.ErrShortWrite)
}
