package origin

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestObjectIsHiddenUntilItsNameIsDurable(t *testing.T) {
	store, err := openObjectStore(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(store.close)
	digest, err := computeDigest(strings.NewReader("x"))
	require.NoError(t, err)
	key := "blocks/" + digest
	isServed := func() bool {
		file, err := store.open(key)
		if err != nil {
			require.ErrorIs(t, err, fs.ErrNotExist)
			return false
		}
		return file.Close() == nil
	}
	wasDurable := false
	for index, syncErr := range []error{syscall.EIO, nil, syscall.EIO} {
		store.syncDirectory = func(*os.Root, string) error {
			assert.Equal(t, wasDurable, isServed(), "during put %d", index)
			return syncErr
		}
		_, err := store.put(key, digest, strings.NewReader("x"))
		require.ErrorIs(t, err, syncErr)
		wasDurable = wasDurable || syncErr == nil
		assert.Equal(t, wasDurable, isServed(), "after put %d", index)
	}
}

func TestStartRemovesOnlyItsOwnUnfinishedUploads(t *testing.T) {
	directory := t.TempDir()
	uploads := filepath.Join(directory, uploadsDirectory)
	require.NoError(t, os.MkdirAll(filepath.Join(uploads, "2026"), 0o700))
	for _, name := range []string{"blocks.jsonl", "2026/blocks.jsonl", uploadFilePrefix + "A"} {
		require.NoError(t, os.WriteFile(filepath.Join(uploads, name), nil, 0o600))
	}
	store, err := openObjectStore(directory)
	require.NoError(t, err)
	store.close()
	assert.FileExists(t, filepath.Join(uploads, "blocks.jsonl"))
	assert.FileExists(t, filepath.Join(uploads, "2026/blocks.jsonl"))
	assert.NoFileExists(t, filepath.Join(uploads, uploadFilePrefix+"A"))
}
