package fsync_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/fsync"
)

func TestOnlyTheFirstSectorOfAnExistingFileIsOverwritten(t *testing.T) {
	path, padding := filepath.Join(t.TempDir(), "file"), strings.Repeat(" ", 511)
	previous, expected := []byte("a"+padding+"a"), []byte("b"+padding+"a")
	assert.False(t, fsync.TryOverwrite(path, previous, expected))
	require.NoError(t, fsync.WriteFile(path, previous, 0o600))
	assert.False(t, fsync.TryOverwrite(path, previous, []byte("a"+padding+"b")))
	assert.False(t, fsync.TryOverwrite(path, previous, []byte("a")))
	assert.True(t, fsync.TryOverwrite(path, previous, expected))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}
