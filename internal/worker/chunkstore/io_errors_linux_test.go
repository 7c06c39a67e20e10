package chunkstore

import (
	"io"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
)

func TestCopyIsKeptAfterOneReadError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data := openStore(t, t.TempDir()), generateRows(20_000)
		putCopy(t, store, 1, data)
		requireCopy(t, store, 1, data)
		// A read of the unmapped address 0 gives EIO.
		memory, err := os.Open("/proc/self/mem")
		require.NoError(t, err)
		store.entries[1].reader.file.file = memory
		_, err = readCopy(store, 1)
		require.ErrorContains(t, err, syscall.EIO.Error())
		require.False(t, store.IsCorrupt(1))

		time.Sleep(minReviewDelay)
		verdicts := store.ReviewCopies(t.Context())
		require.Len(t, verdicts, 1)
		assert.NoError(t, verdicts[0].Err)
		requireCopy(t, store, 1, data)
	})
}

func TestDeleteFailsWhileItsDirectoryIsMissing(t *testing.T) {
	store := openStore(t, t.TempDir()+"/store")
	putCopy(t, store, 1, generateRows(100))
	require.NoError(t, os.Rename(store.directory, store.directory+".unmounted"))
	require.Error(t, store.Delete(t.Context(), 1))
	require.Error(t, store.DeletePartial(2))
	require.NoError(t, os.Rename(store.directory+".unmounted", store.directory))
	require.NoError(t, store.Delete(t.Context(), 1))
	assert.Empty(t, listFiles(t, store))
}

func TestUnreadableTreeCountsAsDamaged(t *testing.T) {
	store := openStore(t, t.TempDir())
	putCopy(t, store, 1, generateRows(20<<20))
	pin, err := store.Pin(1)
	require.NoError(t, err)
	defer pin.Release()
	encodeProof := func() error {
		nodes, err := pin.OpenTree(t.Context())
		require.NoError(t, err)
		return proof.Encode(io.Discard, pin, nodes, pin.Size(), 0, 1)
	}
	require.NoError(t, encodeProof())
	require.NoError(t, pin.tree.file.Close())
	require.ErrorIs(t, encodeProof(), proof.ErrCorruptTree)
	pin.DiscardTree()
	assert.NoError(t, encodeProof())
}

func TestIdleFilesStayWithinTheDescriptorLimit(t *testing.T) {
	const descriptorCount = 128
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorCount, Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, t.TempDir())
		for version := range uint64(descriptorCount / 2) {
			putCopy(t, store, version, generateDistinctRows(100, version))
			requireProvable(t, store, version, generateDistinctRows(100, version))
			synctest.Wait()
		}
	})
}
