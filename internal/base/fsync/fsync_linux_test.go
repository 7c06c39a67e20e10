package fsync_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

// procfs has no fsync, so the kernel answers as for a directory of some network file systems.
func TestUnsupportedSyncIsAnErrorOnlyForAFile(t *testing.T) {
	const directoryPath, filePath = "/proc/self", "/proc/self/stat"
	directory, err := os.Open(directoryPath)
	require.NoError(t, err)
	defer directory.Close()
	require.ErrorIs(t, directory.Sync(), syscall.EINVAL)

	assert.NoError(t, fsync.SyncPath(directoryPath))
	assert.ErrorIs(t, fsync.SyncPath(filePath), syscall.EINVAL)
	assert.ErrorIs(t, fsync.SyncPath(filepath.Join(t.TempDir(), "missing")), os.ErrNotExist)
}
