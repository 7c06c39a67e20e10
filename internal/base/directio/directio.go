// Package directio reads and writes large files past the page cache. Filling it evicts what
// queries need, and on virtual machines can be slower than the disk (journal/patch-build.md).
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
	return transferBytes((*os.File).WriteAt, file, data, offset)
}

// ReadAt is the counterpart of WriteAt, with the same conditions.
func ReadAt(file *os.File, data []byte, offset int64) (int, error) {
	return transferBytes((*os.File).ReadAt, file, data, offset)
}

func transferBytes(transfer func(*os.File, []byte, int64) (int, error), file *os.File, data []byte, offset int64) (int, error) {
	if len(data)%alignment != 0 || offset%alignment != 0 {
		return transfer(file, data, offset)
	}
	if err := setDirect(file, true); err != nil {
		return transfer(file, data, offset)
	}
	count, transferErr := transfer(file, data, offset)
	if err := setDirect(file, false); err != nil {
		return count, err
	}
	if errors.Is(transferErr, syscall.EINVAL) {
		// The disk needs a larger alignment, or another address of data.
		return transfer(file, data, offset)
	}
	return count, transferErr
}
