package chunkstore

import (
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDownloadsOfTheSameBytesShareOneFile(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(20_000)
	putCopy(t, store, 1, data)
	pin, err := store.Pin(1)
	require.NoError(t, err)
	putCopy(t, store, 2, data)
	assert.NoError(t, pin.Verify(t.Context()), "an intact file is not replaced")
	pin.Release()
	assert.Equal(t, []string{"chunks/1", "metadata/1", "metadata/2", "trees/1"}, listFiles(t, store))
	require.NoError(t, store.Delete(t.Context(), 1))
	requireProvable(t, store, 2, data)
	require.NoError(t, store.Delete(t.Context(), 2))
	assert.Empty(t, listFiles(t, store))
}

func TestReplacementOfADamagedSharedFileFailsEarlierReadsOfItsPath(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(20_000)
	putCopy(t, store, 1, data)
	pin, err := store.Pin(1)
	require.NoError(t, err)
	defer pin.Release()
	flipBit(t, pin.Path(), 100)
	putCopy(t, store, 2, data)
	requireCopy(t, store, 2, data)
	assert.ErrorContains(t, pin.Verify(t.Context()), "replaced")
}

func TestDeletionNeverRemovesTheBytesOfAConcurrentCopy(t *testing.T) {
	store, data := openStore(t, t.TempDir()), generateRows(5000)
	var group sync.WaitGroup
	for version := range uint64(3) {
		group.Go(func() {
			for range 30 {
				putCopy(t, store, version, data)
				requireCopy(t, store, version, data)
				assert.NoError(t, store.Delete(t.Context(), version))
			}
		})
	}
	group.Wait()
	assert.Empty(t, listFiles(t, store))
}

func TestCopyChargeCoversTheBlocksOfAllFiles(t *testing.T) {
	for _, size := range []int{0, 100, 4096, 20_000, 700_000, 40_000_000} {
		store, data := openStore(t, t.TempDir()), generateRows(size)
		putCopy(t, store, 1, data)
		blockSize := int64(store.GetBlockSize())
		var occupiedBytes int64
		for _, subdirectory := range []string{chunksDirectory, treesDirectory, metadataDirectory} {
			info, err := os.Stat(findPath(store, subdirectory, 1))
			require.NoError(t, err)
			occupiedBytes += (info.Size() + blockSize - 1) / blockSize * blockSize
		}
		charge := nodeprotocol.GetCopyCharge(&pb.WorkerSpec{BlockSize: store.GetBlockSize()}, int64(len(data)))
		assert.GreaterOrEqual(t, charge, occupiedBytes, size)
		assert.LessOrEqual(t, charge, occupiedBytes+blockSize, size)
	}
}
