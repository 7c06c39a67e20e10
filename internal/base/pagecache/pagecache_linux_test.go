package pagecache_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/pagecache"
)

var content = bytes.Repeat([]byte("0123456789"), 10000)

// mapFile returns a file that starts with content. The rest, up to size, is a hole that was never read.
func mapFile(t *testing.T, size int64) (*os.File, *pagecache.Mapping) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(size))
	mapping := pagecache.Map(file)
	t.Cleanup(func() { mapping.Close(); file.Close() })
	return file, mapping
}

func TestOnlyResidentBytesOfTheFileAreRead(t *testing.T) {
	const size = 64 << 20
	_, mapping := mapFile(t, size)
	data := make([]byte, 9000)
	_, err := mapping.ReadAt(data, 4095)
	require.NoError(t, err)
	assert.Equal(t, content[4095:][:len(data)], data)
	for _, offset := range []int64{-1, size / 2, size - 1, size + 1} {
		_, err = mapping.ReadAt(data, offset)
		assert.ErrorIs(t, err, pagecache.ErrNotCached, "offset %d", offset)
	}
}

func TestTruncationDuringAReadIsAnError(t *testing.T) {
	file, mapping := mapFile(t, int64(len(content)))
	for range 100 {
		_, err := file.WriteAt(content, 0)
		require.NoError(t, err)
		var truncation sync.WaitGroup
		truncation.Go(func() { assert.NoError(t, file.Truncate(0)) })
		for data := make([]byte, len(content)); err == nil; {
			_, err = mapping.ReadAt(data, 0)
		}
		truncation.Wait()
		require.ErrorIs(t, err, pagecache.ErrNotCached)
	}
}
