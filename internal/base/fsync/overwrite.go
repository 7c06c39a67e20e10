package fsync

import (
	"bytes"
	"errors"
	"os"
	"syscall"
)

// SectorSize bytes are written atomically by a disk.
const SectorSize = 512

// TryOverwrite durably and atomically changes a file from previous to data in place, if they have the same
// length and differ only in the first sector. If it returns false, the caller must replace the file.
func TryOverwrite(path string, previous, data []byte) bool {
	size := min(len(data), SectorSize)
	if len(previous) != len(data) || !bytes.Equal(previous[size:], data[size:]) {
		return false
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DSYNC, 0)
	if err != nil {
		return false
	}
	_, err = file.Write(data[:size])
	return errors.Join(err, file.Close()) == nil
}
