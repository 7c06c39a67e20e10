package diskspace

import (
	"cmp"
	"syscall"
)

// GetFragmentSize returns the unit of the block counts.
func GetFragmentSize(status *syscall.Statfs_t) int64 {
	return int64(cmp.Or(status.Frsize, status.Bsize)) //nolint:unconvert // The type depends on the architecture.
}
