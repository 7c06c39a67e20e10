package markdir

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetUptime returns the time since the boot, with that of a suspension.
func GetUptime() time.Duration {
	var now unix.Timespec
	// It fails only for an unknown clock.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	return time.Duration(now.Nano())
}
