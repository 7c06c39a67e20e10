package chunkstore

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropCapabilities makes file modes apply to the calling goroutine, even as root.
// The thread stays locked, so it ends with the goroutine.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
}

func TestNewAdopterReportsUnreadableFiles(t *testing.T) {
	for name, testCase := range map[string]struct {
		files, unreadablePaths         []string
		isRefused                      bool
		readableCount, unreadableCount int
	}{
		"every file":         {files: []string{"a", "b"}, unreadablePaths: []string{"a", "b"}, isRefused: true},
		"every subdirectory": {files: []string{"a/1", "b/1"}, unreadablePaths: []string{"a", "b"}, isRefused: true},
		"some":               {files: []string{"a", "b/1", "c"}, unreadablePaths: []string{"a", "b"}, readableCount: 1, unreadableCount: 2},
		"only lost+found":    {files: []string{"lost+found/1"}, unreadablePaths: []string{"lost+found"}},
		"empty directory":    {},
	} {
		t.Run(name, func(t *testing.T) {
			store, directory := openStore(t, t.TempDir()), t.TempDir()
			for _, file := range testCase.files {
				path := filepath.Join(directory, file)
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
			}
			for _, relativePath := range testCase.unreadablePaths {
				path := filepath.Join(directory, relativePath)
				require.NoError(t, os.Chmod(path, 0))
				t.Cleanup(func() { assert.NoError(t, os.Chmod(path, 0o700)) })
			}
			dropCapabilities(t)

			adopter, err := store.NewAdopter(directory)
			if testCase.isRefused {
				require.ErrorIs(t, err, fs.ErrPermission)
				assert.ErrorContains(t, err, filepath.Join(directory, "a"))
				return
			}
			require.NoError(t, err)
			listing := adopter.GetListing()
			assert.Equal(t, testCase.readableCount, listing.ReadableFileCount)
			assert.Equal(t, testCase.unreadableCount, listing.UnreadableCount)
			assert.Equal(t, testCase.unreadableCount > 0, listing.FirstError != nil)
		})
	}
}
