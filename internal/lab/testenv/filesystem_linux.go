package testenv

import "golang.org/x/sys/unix"

// minFreeBytes exceeds the 0.8 GiB of all packages at once, and the 2.1 GiB of the chaos test.
const minFreeBytes = 3 << 30

// canHoldClusters reports whether directory has minFreeBytes, and permits executables.
func canHoldClusters(directory string) bool {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return false
	}
	return status.Flags&unix.ST_NOEXEC == 0 && status.Bavail*uint64(status.Bsize) >= minFreeBytes
}
