package chunkstore

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func flipBit(t *testing.T, path string, offset int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, fileMode))
}

func TestDamagedCopyReturnsNoBadByte(t *testing.T) {
	data := generateRows(400_000)
	for name, damage := range map[string]func(path string){
		"first byte": func(path string) { flipBit(t, path, 0) },
		"middle":     func(path string) { flipBit(t, path, 200_000) },
		"last byte":  func(path string) { flipBit(t, path, len(data)-1) },
		"truncation": func(path string) { require.NoError(t, os.Truncate(path, 2*int64(len(readBuffer{})))) },
	} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, t.TempDir())
			putCopy(t, store, 1, data)
			requireCopy(t, store, 1, data)

			damage(findPath(store, chunksDirectory, 1))
			prefix, err := readCopy(store, 1)
			require.ErrorIs(t, err, ErrCorrupt)
			assert.NotErrorIs(t, err, io.EOF)
			assert.True(t, bytes.HasPrefix(data, prefix))
			_, err = store.Pin(1)
			assert.ErrorIs(t, err, ErrCorrupt)

			require.NoError(t, store.Delete(t.Context(), 1))
			putCopy(t, store, 1, data)
			requireCopy(t, store, 1, data)
		})
	}
}

func TestEveryDamageToMetadataIsDetected(t *testing.T) {
	data := generateRows(20_000)
	digest := newDigest(newOrder(describeChunk(data)))
	digest.consumeBytes(data)
	expected, _, err := digest.finish(1, bytes.NewReader(data))
	require.NoError(t, err)
	encoded := expected.encode()
	actual, err := decodeMetadata(encoded, 1)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := decodeMetadata(damaged, 1)
		require.Error(t, err, "bit %d", bit)
		_, err = decodeMetadata(encoded[:bit/8], 1)
		require.Error(t, err, "size %d", bit/8)
	}
	_, err = decodeMetadata(encoded, 2)
	assert.Error(t, err, "another version's metadata")
	expected.Version = 2
	_, err = decodeMetadata(append(expected.encode()[:headerSize], encoded[headerSize:]...), 2)
	assert.Error(t, err, "another version's body")
}

func TestInventoryDiscardsOnlyCorruptCopies(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(20_000)
	for version := range uint64(5) {
		putCopy(t, store, version, generateDistinctRows(20_000, version))
	}
	require.NoError(t, os.Truncate(findPath(store, chunksDirectory, 1), 100))
	require.NoError(t, os.Remove(findPath(store, metadataDirectory, 2)))
	flipBit(t, findPath(store, metadataDirectory, 3), 16)
	flipBit(t, findPath(store, metadataDirectory, 4), headerSize)
	require.NoError(t, os.WriteFile(filepath.Join(store.directory, chunksDirectory, "notes"), nil, fileMode))

	store = reopenStore(t, store)
	assert.Len(t, store.ListDiscarded(), 2, "without its metadata, version 2 is a leftover")
	assert.Equal(t, []string{"chunks/0", "chunks/4", "chunks/notes", "metadata/0", "metadata/4", "trees/0", "trees/4"}, listFiles(t, store))
	requireCopy(t, store, 0, data)
	_, err := store.Pin(4)
	assert.ErrorIs(t, err, ErrCorrupt)
	assert.NotErrorIs(t, classifyReadError(1, syscall.EMFILE), ErrCorrupt)
}

func TestScrubFindsDamageBehindOpenFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := openStore(t, t.TempDir()), generateRows(400_000)
		for version := range uint64(4) {
			putCopy(t, store, version, generateDistinctRows(400_000, version))
			requireCopy(t, store, version, generateDistinctRows(400_000, version))
		}
		flipBit(t, findPath(store, chunksDirectory, 1), len(data)-1)
		flipBit(t, findPath(store, metadataDirectory, 2), headerSize)
		require.NoError(t, os.Remove(findPath(store, chunksDirectory, 3)))
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Minute)
		defer cancel()
		var found []uint64
		start := time.Now()
		store.Scrub(ctx, 1000, time.Hour, func(version uint64, _ error) {
			found = append(found, version)
			if version == 1 {
				assert.Greater(t, time.Since(start), time.Hour+4*time.Minute, "the rate limit applies")
			}
		})
		// A missing file needs a second observation.
		for _, verdict := range store.ReviewCopies(t.Context()) {
			assert.ErrorIs(t, verdict.Err, ErrCorrupt)
			found = append(found, verdict.Version)
		}
		assert.ElementsMatch(t, []uint64{1, 2, 3}, found)
		requireCopy(t, store, 0, data)
	})
}

func TestVerifyFindsDamageThatLeavesNoTraceInTheInode(t *testing.T) {
	store := openStore(t, t.TempDir())
	putCopy(t, store, 1, generateRows(20_000))
	pin, err := store.Pin(1)
	require.NoError(t, err)
	defer pin.Release()
	require.NoError(t, os.Chtimes(pin.Path(), time.Unix(1, 0), time.Unix(1, 0)))
	require.NoError(t, pin.Verify(t.Context()))
	flipBit(t, pin.Path(), 19_000)
	require.NoError(t, os.Chtimes(pin.Path(), time.Unix(1, 0), time.Unix(1, 0)))
	assert.ErrorIs(t, pin.Verify(t.Context()), ErrCorrupt)
}

// BenchmarkVerify measures one pass over a file in the page cache.
func BenchmarkVerify(b *testing.B) {
	store, data := openStore(b, b.TempDir()), generateRows(100_000_000)
	putCopy(b, store, 1, data)
	pin, err := store.Pin(1)
	require.NoError(b, err)
	defer pin.Release()
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		require.NoError(b, pin.Verify(b.Context()))
	}
}

// FuzzDecodeMetadata adds valid checksums, to reach the code behind them.
func FuzzDecodeMetadata(f *testing.F) {
	f.Add(int64(5000), uint32(minBlockSize), uint32(1), true, make([]byte, 40))
	f.Add(int64(1<<63-1), uint32(maxBlockSize), uint32(1<<32-1), true, []byte{})
	f.Fuzz(func(t *testing.T, size int64, blockSize, entryCount uint32, hasRows bool, body []byte) {
		_, _ = decodeMetadata(body, 1)
		head := header{Magic: metadataMagic, BlockSize: blockSize, Version: 1, Size: size, HasRows: hasRows, EntryCount: entryCount}
		decoded, err := decodeMetadata(appendChecksum(append(encodeRecord(head), body...)), 1)
		if err != nil {
			return
		}
		require.GreaterOrEqual(t, int64(len(decoded.checksums)/checksumSize)*decoded.blockSize, size)
		again, err := decodeMetadata(decoded.encode(), 1)
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
