package origin

import (
	"fmt"
	"io"
	"io/fs"
	"math"
	"syscall"

	"github.com/fathom-archive/chunksched/internal/base/diskspace"
)

// This file keeps uploads out of the end of a file origin's disk. Imports from other origins need no
// upload, so the archive still grows there, and their records precede that of any later `origin gc`.

const (
	// maxHeadroomBytes holds the largest record, a full backlog and a checkpoint. A smaller disk keeps 1/headroomDivisor.
	maxHeadroomBytes = 512 << 20
	headroomDivisor  = 4
	// headroomCheckBytes is what one upload receives between two measurements.
	headroomCheckBytes = 4 << 20
)

// measureHeadroom returns the headroom and the free bytes of the disk of directory. A disk of unknown size has no limit.
func measureHeadroom(directory string) (headroom, freeBytes float64) {
	var status syscall.Statfs_t
	if syscall.Statfs(directory, &status) != nil || status.Blocks == 0 {
		return maxHeadroomBytes, math.Inf(1)
	}
	blockSize := float64(diskspace.GetFragmentSize(&status))
	return min(float64(status.Blocks)*blockSize/headroomDivisor, maxHeadroomBytes), float64(status.Bavail) * blockSize
}

// checkHeadroom returns ENOSPC unless size more bytes leave the headroom.
func checkHeadroom(directory string, size int64) error {
	headroom, freeBytes := measureHeadroom(directory)
	if freeBytes-float64(size) >= headroom {
		return nil
	}
	return fmt.Errorf("the disk is full but for %.0f MiB that the archive may need, so run `chunksched origin gc` or enlarge it: %w",
		headroom/(1<<20), &fs.PathError{Op: "write", Path: uploadsDirectory, Err: syscall.ENOSPC})
}

// headroomReader repeats checkHeadroom during an upload, because concurrent ones share the space.
type headroomReader struct {
	content   io.Reader
	directory string
	// remainingBytes starts at the size of content. A measurement is due once uncheckedBytes is used up.
	remainingBytes, uncheckedBytes int64
}

func (r *headroomReader) Read(buffer []byte) (int, error) {
	if r.uncheckedBytes <= 0 && r.remainingBytes > 0 {
		if err := checkHeadroom(r.directory, r.remainingBytes); err != nil {
			return 0, err
		}
		r.uncheckedBytes = headroomCheckBytes
	}
	count, err := r.content.Read(buffer)
	r.remainingBytes, r.uncheckedBytes = r.remainingBytes-int64(count), r.uncheckedBytes-int64(count)
	return count, err
}
