//go:build !linux

package markdir

import "time"

// GetUptime has no caller where ReadBootID fails.
func GetUptime() time.Duration { return 0 }
