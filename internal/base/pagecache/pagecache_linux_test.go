package pagecache_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fathom-archive/chunksched/internal/base/pagecache"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

var content = bytes.Repeat([]byte("0123456789"), 10000)

// createFile returns a file of size bytes that starts with content.
func createFile(t *testing.T, size int64) *os.File {
	testenv.RequireCachedReads(t)
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(size))
	t.Cleanup(func() { file.Close() })
	return file
}

func TestOnlyWholeRangesOfTheFileAreRead(t *testing.T) {
	const size = 64 << 20
	file := createFile(t, size)
	data := make([]byte, 9000)
	_, err := pagecache.ReadAt(file, data, 4095)
	require.NoError(t, err)
	assert.Equal(t, content[4095:][:len(data)], data)
	for _, offset := range []int64{-1, size - 1, size + 1} {
		_, err = pagecache.ReadAt(file, data, offset)
		assert.ErrorIs(t, err, pagecache.ErrNotCached, "offset %d", offset)
	}
}

func TestTruncationDuringAReadIsAnError(t *testing.T) {
	file := createFile(t, int64(len(content)))
	for range 100 {
		_, err := file.WriteAt(content, 0)
		require.NoError(t, err)
		var truncation sync.WaitGroup
		truncation.Go(func() { assert.NoError(t, file.Truncate(0)) })
		for data := make([]byte, len(content)); err == nil; {
			_, err = pagecache.ReadAt(file, data, 0)
		}
		truncation.Wait()
		require.ErrorIs(t, err, pagecache.ErrNotCached)
	}
}

func TestEvictedBytesAreNotAwaited(t *testing.T) {
	file := createFile(t, int64(len(content)))
	require.NoError(t, file.Sync())
	// A miss starts a read, which a fast disk can finish before the call returns.
	require.Eventually(t, func() bool {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_, err := pagecache.ReadAt(file, make([]byte, len(content)), 0)
		return errors.Is(err, pagecache.ErrNotCached)
	}, time.Minute, time.Millisecond)
}
