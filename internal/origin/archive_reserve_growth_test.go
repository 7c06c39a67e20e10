package origin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// fillableStore shares capacityBytes with its reserve, once that is set.
type fillableStore struct {
	ArchiveStore
	directory     string
	capacityBytes int64
}

func (s *fillableStore) Create(ctx context.Context, key string, content []byte) error {
	if s.capacityBytes > 0 && measureDirectory(s.directory)+int64(len(content)) > s.capacityBytes {
		return syscall.ENOSPC
	}
	return s.ArchiveStore.Create(ctx, key, content)
}

func TestFullFileOriginHoldsTheCheckpointsOfTwoRecoveries(t *testing.T) {
	const partCount = 6
	directory := t.TempDir()
	root := filepath.Join(directory, objectsDirectory)
	disk := &fillableStore{ArchiveStore: NewDirectoryStore(root), directory: directory}
	store := &reservedStore{ArchiveStore: disk, root: root, reservePath: filepath.Join(directory, reserveFileName)}
	require.NoError(t, store.fillReserve())
	getKey := func(index int) string { return fmt.Sprintf("prefix/%s/name/checkpoints/%d", ArchiveDirectory, index) }
	for index := range 3 * partCount {
		if index == partCount {
			disk.capacityBytes = measureDirectory(directory)
		}
		require.NoError(t, store.Create(t.Context(), getKey(index), make([]byte, 1<<20)))
	}
	for index := range reserveCheckBytes / blockBytes {
		require.NoError(t, store.Delete(t.Context(), getKey(index)))
	}
	info, err := os.Stat(store.reservePath)
	require.NoError(t, err)
	require.EqualValues(t, reserveBytes, info.Size())
}
