//go:build !linux

package client

import "time"

func readBootClock() (bootID string, getUptime func() time.Duration) { return "", nil }
