//go:build !linux

package chunkstore

import "syscall"

// getFragmentSize returns the unit of the block counts.
func getFragmentSize(status *syscall.Statfs_t) int64 { return int64(status.Bsize) }
