package client

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// readBootClock returns the kernel's boot ID, or "" if it is unknown, and the time since the boot, including suspensions.
func readBootClock() (bootID string, getUptime func() time.Duration) {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // An error leaves the ID unknown.
	var uptime unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return "", nil
	}
	return strings.TrimSpace(string(content)), func() time.Duration {
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // The first call has succeeded.
		return time.Duration(uptime.Nano())
	}
}
