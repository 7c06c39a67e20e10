package origin

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// fullDiskStore has only the space that its reserve has released.
type fullDiskStore struct {
	ArchiveStore
	reservePath string
	usedBytes   int64
}

func (s *fullDiskStore) Create(_ context.Context, _ string, content []byte) error {
	info, err := os.Stat(s.reservePath)
	if err != nil {
		return err
	} else if s.usedBytes+int64(len(content)) > reserveBytes-info.Size() {
		return syscall.ENOSPC
	}
	s.usedBytes += int64(len(content))
	return nil
}

// The record of `origin gc` follows those of every committed change, so it needs their segments first.
func TestFullFileOriginArchivesALargeImportBeforeACollection(t *testing.T) {
	testenv.ExpectFailure(t, "no space left on device")
	reservePath := filepath.Join(t.TempDir(), reserveFileName)
	store := &reservedStore{ArchiveStore: &fullDiskStore{reservePath: reservePath}, reservePath: reservePath}
	require.NoError(t, store.fillReserve())
	for range 8 {
		require.NoError(t, store.Create(t.Context(), "log/import", make([]byte, 1<<20)))
	}
	require.NoError(t, store.Create(t.Context(), "log/collection", make([]byte, 1000)))
}
