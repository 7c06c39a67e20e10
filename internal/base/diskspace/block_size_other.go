//go:build !linux

package diskspace

import "syscall"

// GetFragmentSize returns the unit of the block counts.
func GetFragmentSize(status *syscall.Statfs_t) int64 { return int64(status.Bsize) }
