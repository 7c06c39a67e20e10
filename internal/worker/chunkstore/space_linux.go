package chunkstore

import (
	"cmp"
	"syscall"
)

// getFragmentSize returns the unit of the block counts.
func getFragmentSize(status *syscall.Statfs_t) int64 {
	return int64(cmp.Or(status.Frsize, status.Bsize)) //nolint:unconvert // The type depends on the architecture.
}
