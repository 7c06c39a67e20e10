package disk

import (
	"errors"

	"golang.org/x/sys/unix"
)

// SetFull makes every write of a process to a regular file fail, or ends that. It
// lowers RLIMIT_FSIZE, which needs no privilege; the writes fail with EFBIG, not
// ENOSPC. A process that has exited is ignored.
func SetFull(pid int, isFull bool) error {
	var limit unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit)
	if err == nil {
		limit.Cur = limit.Max
		if isFull {
			limit.Cur = 0
		}
		err = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
	}
	if errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}
