package chunkstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/lab/workerfiles"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func generateRows(size int) []byte {
	var data []byte
	for key := 0; len(data) < size; key++ {
		data = fmt.Appendf(data, "{\"key\":%d,\"text\":\"%080d\"}\n", key, key)
	}
	return data
}

func describeChunk(data []byte) *pb.ChunkSpec {
	return &pb.ChunkSpec{End: 1 << 40, Size: int64(len(data)), Sha256: fmt.Sprintf("%x", sha256.Sum256(data))}
}

func newOrder(chunk *pb.ChunkSpec) *pb.DownloadOrder { return &pb.DownloadOrder{Chunk: chunk} }

func openStore(t testing.TB, directory string) *Store {
	store, err := Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func reopenStore(t *testing.T, store *Store) *Store {
	require.NoError(t, store.Close())
	return openStore(t, store.directory)
}

func writePartial(t require.TestingT, store *Store, version uint64, chunk *pb.ChunkSpec, data []byte) *Partial {
	partial, err := store.OpenDownload(version, &pb.DownloadOrder{Chunk: chunk})
	require.NoError(t, err)
	_, err = partial.WriteAt(data[partial.Offset():], partial.Offset())
	require.NoError(t, err)
	return partial
}

func putCopy(t require.TestingT, store *Store, version uint64, data []byte) {
	require.NoError(t, writePartial(t, store, version, describeChunk(data), data).Commit())
}

func readCopy(store *Store, version uint64) ([]byte, error) {
	pin, err := store.Pin(version)
	if err != nil {
		return nil, err
	}
	defer pin.Release()
	var output bytes.Buffer
	err = pin.WriteRange(&output, 0, pin.Size())
	return output.Bytes(), err
}

func requireCopy(t require.TestingT, store *Store, version uint64, expected []byte) {
	actual, err := readCopy(store, version)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "contents of version %d", version)
}

func findPath(store *Store, subdirectory string, version uint64) string {
	return workerfiles.FindPath(store.directory, subdirectory, version)
}

// listFiles replaces each copy's hash by the lowest version that has it.
func listFiles(t *testing.T, store *Store) []string {
	paths, err := filepath.Glob(filepath.Join(store.directory, "*", "*"))
	require.NoError(t, err)
	replacements := []string{store.directory + "/", ""}
	for _, held := range store.ListCopies() {
		sha256 := store.GetSHA256(held.Version)
		replacements = append(replacements, "."+sha256, "", sha256, fmt.Sprint(held.Version))
	}
	for index := range paths {
		paths[index] = strings.NewReplacer(replacements...).Replace(paths[index])
	}
	slices.Sort(paths)
	return paths
}

// generateDistinctRows differs for each version, so that no two copies share a file.
func generateDistinctRows(size int, version uint64) []byte {
	return generateRows(size + 200*int(version))
}

func TestDirectoryGuards(t *testing.T) {
	store := openStore(t, t.TempDir())
	_, err := Open(store.directory)
	require.ErrorIs(t, err, ErrLocked)

	require.NoError(t, store.SetClusterID("first"))
	putCopy(t, store, 1, generateRows(100))
	store = reopenStore(t, store)
	assert.Equal(t, "first", store.ClusterID())
	assert.NoError(t, store.SetClusterID("first"))
	assert.ErrorIs(t, store.SetClusterID("second"), ErrOtherCluster)
	require.NoError(t, store.Close())

	manifestPath := filepath.Join(store.directory, manifestName)
	require.NoError(t, os.WriteFile(manifestPath, []byte(`{"format":3}`), fileMode))
	_, err = Open(store.directory)
	assert.ErrorContains(t, err, "format 3")
	require.NoError(t, os.Remove(manifestPath))
	_, err = Open(store.directory)
	assert.ErrorContains(t, err, "store.json is missing")
	assert.Equal(t, []string{"chunks/1", "metadata/1", "trees/1"}, listFiles(t, store))
}

func TestUnorderedWritesAndRangedReads(t *testing.T) {
	store := openStore(t, t.TempDir())
	var version uint64
	rapid.Check(t, func(t *rapid.T) {
		version++
		data := generateRows(rapid.IntRange(1, 300_000).Draw(t, "size"))
		partial, err := store.OpenDownload(version, &pb.DownloadOrder{Chunk: describeChunk(data)})
		require.NoError(t, err)
		cuts := append(rapid.SliceOfN(rapid.IntRange(0, len(data)), 0, 8).Draw(t, "cuts"), 0, len(data))
		slices.Sort(cuts)
		var extents []extent
		for index, start := range cuts[:len(cuts)-1] {
			overlap := rapid.IntRange(0, 100).Draw(t, "overlap")
			extents = append(extents, extent{int64(start), int64(min(len(data), cuts[index+1]+overlap))})
		}
		for _, extent := range rapid.Permutation(extents).Draw(t, "order") {
			_, err := partial.WriteAt(data[extent.start:extent.end], extent.start)
			require.NoError(t, err)
		}
		require.NoError(t, partial.Commit())

		pin, err := store.Pin(version)
		require.NoError(t, err)
		defer pin.Release()
		offset, size := rapid.IntRange(0, len(data)).Draw(t, "offset"), rapid.IntRange(1, len(data)).Draw(t, "readSize")
		actual, err := io.ReadAll(io.NewSectionReader(pin, int64(offset), int64(size)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[offset:min(len(data), offset+size)], actual))
	})
}

func TestCommitRefusesInvalidObject(t *testing.T) {
	store := openStore(t, t.TempDir())
	valid, unsorted := []byte("{\"key\":1}\n{\"key\":2}\n"), []byte("{\"key\":2}\n{\"key\":1}\n")
	for expected, test := range map[string]struct{ declared, received []byte }{
		"its SHA-256 is":              {valid, unsorted},
		"line 2: key 1 follows key 2": {unsorted, unsorted},
		"received 10 bytes":           {valid, valid[:10]},
	} {
		err := writePartial(t, store, 1, describeChunk(test.declared), test.received).Commit()
		assert.ErrorIs(t, err, ErrInvalidObject)
		assert.ErrorContains(t, err, expected)
		assert.Empty(t, listFiles(t, store))
		assert.Empty(t, store.ListCopies())
	}
	partial := writePartial(t, store, 1, describeChunk(valid), valid)
	_, err := partial.WriteAt([]byte("x"), int64(len(valid)))
	assert.ErrorIs(t, err, ErrInvalidObject)
	require.NoError(t, partial.Commit())
	_, err = store.OpenDownload(1, &pb.DownloadOrder{Chunk: describeChunk(valid)})
	assert.ErrorIs(t, err, ErrAlreadyHeld)
}

func TestResumeAfterCrashDropsUnsyncedBytes(t *testing.T) {
	store := openStore(t, t.TempDir())
	data := bytes.Repeat([]byte("0123456"), checkpointInterval/6)
	chunk := describeChunk(data)
	partial := writePartial(t, store, 1, chunk, data[:checkpointInterval+5])
	// Bytes after the checkpoint can have any contents after a power loss.
	_, err := partial.WriteAt(make([]byte, 1000), partial.Offset())
	require.NoError(t, err)
	require.NoError(t, partial.closeFile())

	store = reopenStore(t, store)
	partials, err := store.ListPartials()
	require.NoError(t, err)
	require.Equal(t, []PartialFile{{1, checkpointInterval + 5}}, partials)
	require.NoError(t, writePartial(t, store, 1, chunk, data).Commit())
	requireCopy(t, store, 1, data)
	assert.Equal(t, []string{"chunks/1", "metadata/1", "trees/1"}, listFiles(t, store))
}

func TestResumeOffset(t *testing.T) {
	data := generateRows(20_000)
	for name, test := range map[string]struct {
		damage   func(store *Store, chunk *pb.ChunkSpec) error
		expected int64
	}{
		"intact":         {func(*Store, *pb.ChunkSpec) error { return nil }, 5000},
		"torn record":    {func(s *Store, _ *pb.ChunkSpec) error { return os.Truncate(s.getPath(resumeDirectory, 1), 20) }, 0},
		"truncated file": {func(s *Store, _ *pb.ChunkSpec) error { return os.Truncate(s.getPath(partialDirectory, 1), 4999) }, 0},
		"another object": {func(_ *Store, chunk *pb.ChunkSpec) error { chunk.Sha256 = strings.Repeat("0", 64); return nil }, 0},
	} {
		store, chunk := openStore(t, t.TempDir()), describeChunk(data)
		require.NoError(t, writePartial(t, store, 1, chunk, data[:5000]).Close())
		require.NoError(t, test.damage(store, chunk))
		partial, err := store.OpenDownload(1, &pb.DownloadOrder{Chunk: chunk})
		require.NoError(t, err)
		assert.Equal(t, test.expected, partial.Offset(), name)
		require.NoError(t, partial.Discard())
		assert.Empty(t, listFiles(t, store))
	}
}

// TestCrashPointsOfCommit opens an image of the directory after each step.
func TestCrashPointsOfCommit(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(20_000)
	openImage := func() *Store {
		image := t.TempDir()
		require.NoError(t, os.CopyFS(image, os.DirFS(store.directory)))
		return openStore(t, image)
	}
	partial := writePartial(t, store, 1, describeChunk(data), data)
	require.NoError(t, partial.writeCheckpoint(partial.Offset()))
	metadata, tree, err := partial.digest.finish(1, partial.file)
	require.NoError(t, err)
	var image *Store
	require.NoError(t, store.publishCopy(metadata, tree, store.getPath(partialDirectory, 1), func() error {
		assert.Empty(t, store.ListCopies())
		image = openImage()
		return nil
	}))
	assert.Equal(t, []string{"partial/1", "resume/1"}, listFiles(t, image), "nothing is renamed before the bytes are durable")
	putCopy(t, image, 1, data)

	image = openImage()
	requireCopy(t, image, 1, data)
	assert.Equal(t, []string{"chunks/1", "metadata/1", "trees/1"}, listFiles(t, image))
	require.NoError(t, partial.closeFile())

	// A crash between the two renames of a commit, or between the unlinks of a delete.
	require.NoError(t, os.Remove(findPath(store, metadataDirectory, 1)))
	assert.Empty(t, listFiles(t, openImage()))
}

func TestFailedSyncPublishesNothing(t *testing.T) {
	store := openStore(t, t.TempDir())
	err := store.publishCopy(&metadata{Copy: Copy{Version: 1}, blockSize: minBlockSize}, nil, store.getPath(partialDirectory, 1),
		func() error { return &os.PathError{Op: "sync", Err: syscall.ENOSPC} })
	assert.ErrorIs(t, err, ErrNoSpace)
	assert.Empty(t, listFiles(t, store))
	assert.Empty(t, store.ListCopies())
}

func TestDeleteWaitsForPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := openStore(t, t.TempDir()), generateRows(20_000)
		putCopy(t, store, 1, data)
		pin, err := store.Pin(1)
		require.NoError(t, err)
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, store.Delete(cancelled, 1), context.Canceled)
		results := make(chan error, 2)
		for range cap(results) {
			go func() { results <- store.Delete(t.Context(), 1) }()
		}
		synctest.Wait()
		assert.Empty(t, results)
		assert.FileExists(t, findPath(store, chunksDirectory, 1))
		assert.True(t, store.HasCopy(1))
		assert.NoError(t, pin.WriteRange(io.Discard, 0, pin.Size()))
		_, err = store.Pin(1)
		assert.ErrorIs(t, err, ErrNotHeld)

		pin.Release()
		pin.Release()
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		assert.Empty(t, listFiles(t, store))
		assert.False(t, store.HasCopy(1))
	})
}

func TestReadsRaceWithDeletes(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(20_000)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				if actual, err := readCopy(store, 1); err != nil {
					assert.ErrorIs(t, err, ErrNotHeld)
				} else {
					assert.True(t, bytes.Equal(data, actual))
				}
			}
		})
	}
	for range 30 {
		putCopy(t, store, 1, data)
		require.NoError(t, store.Delete(ctx, 1))
	}
}

func TestOpenFilesAreBounded(t *testing.T) {
	store := openStore(t, t.TempDir())
	for version := range uint64(maxIdleFiles + 10) {
		empty := metadata{Copy: Copy{Version: version}, blockSize: minBlockSize, sha256: sha256.Sum256(fmt.Append(nil, version))}
		require.NoError(t, os.WriteFile(store.getPath(metadataDirectory, version), empty.encode(), fileMode))
		require.NoError(t, os.WriteFile(store.getPath(chunksDirectory, version), nil, fileMode))
	}
	store = reopenStore(t, store)
	for _, held := range store.ListCopies() {
		requireCopy(t, store, held.Version, nil)
	}
	openCount := 0
	for _, entry := range store.entries {
		if entry.reader != nil {
			openCount++
		}
	}
	assert.Equal(t, maxIdleFiles, openCount)
	requireCopy(t, store, 0, nil)
}

func BenchmarkDownload500MB(b *testing.B) {
	store, data := openStore(b, b.TempDir()), generateRows(500e6)
	chunk := describeChunk(data)
	b.SetBytes(chunk.Size)
	for b.Loop() {
		partial, err := store.OpenDownload(1, &pb.DownloadOrder{Chunk: chunk})
		require.NoError(b, err)
		for part := range slices.Chunk(data, 256<<10) {
			_, err := partial.WriteAt(part, partial.Offset())
			require.NoError(b, err)
		}
		start := b.Elapsed()
		require.NoError(b, partial.Commit())
		b.ReportMetric((b.Elapsed()-start).Seconds()*1000, "commit-ms")
		require.NoError(b, store.Delete(b.Context(), 1))
	}
}
