// Package directio writes large files past the page cache. Filling the cache evicts what
// readers need, and on virtual machines can be slower than the disk (journal/patch-build.md).
package directio

import (
	"errors"
	"os"
	"syscall"
)

// alignment is a multiple of the logical block size of common disks.
const alignment = 4096

// WriteAt is file.WriteAt, but bypasses the page cache where the system and the alignment
// of data and offset allow. The bytes still need an fsync. No other read or write of file
// may run concurrently.
func WriteAt(file *os.File, data []byte, offset int64) (int, error) {
	if len(data)%alignment != 0 || offset%alignment != 0 {
		return file.WriteAt(data, offset)
	}
	if err := setDirect(file, true); err != nil {
		return file.WriteAt(data, offset)
	}
	count, writeErr := file.WriteAt(data, offset)
	if err := setDirect(file, false); err != nil {
		return count, err
	}
	if errors.Is(writeErr, syscall.EINVAL) {
		// The disk needs a larger alignment, or another address of data.
		return file.WriteAt(data, offset)
	}
	return count, writeErr
}
