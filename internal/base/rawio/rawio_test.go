package rawio_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/rawio"
)

// Package socket tests WrapConn.
func TestReadCachedNeverReportsPartialRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte("0123456789"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	data := make([]byte, 4)
	if rawio.ReadCached(file, data, 3) {
		assert.Equal(t, "3456", string(data))
	}
	assert.False(t, rawio.ReadCached(file, data, 8), "the range ends after the file")
	require.NoError(t, file.Close())
	assert.False(t, rawio.ReadCached(file, data, 0), "the file is closed")
}
