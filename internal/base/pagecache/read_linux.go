package pagecache

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// ReadAt fills destination, or fails with ErrNotCached. It always fails on a file system
// without RWF_NOWAIT. It must not be concurrent with the file's Close.
func ReadAt(file *os.File, destination []byte, offset int64) (int, error) {
	// An offset of -1 would select the file's position.
	if offset < 0 {
		return 0, ErrNotCached
	}
	count, err := unix.Preadv2(int(file.Fd()), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	runtime.KeepAlive(file)
	if err != nil || count < len(destination) {
		return 0, ErrNotCached
	}
	return count, nil
}
