package describe

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

// DefaultUsagePeriod is the period of `usage`, `worker status` and the dashboard.
const DefaultUsagePeriod = 30 * 24 * time.Hour

// FormatBytes takes a sum that can exceed 63 bits.
func FormatBytes(byteCount float64) string {
	value, prefix := humanize.ComputeSI(math.Floor(byteCount))
	return fmt.Sprintf("%.3g %sB", math.Min(value, 999), prefix)
}

// FormatByteHours formats the product of a size and a time.
func FormatByteHours(byteHours float64) string { return FormatBytes(byteHours) + "-hours" }

// FormatUptime uses hours from one on.
func FormatUptime(seconds float64) string {
	if seconds < time.Hour.Seconds() {
		return FormatSeconds(seconds)
	}
	return fmt.Sprintf("%.1fh", seconds/time.Hour.Seconds())
}

// FormatUsageStart says from when a response counts.
func FormatUsageStart(unixMilliseconds int64) string {
	if unixMilliseconds == 0 {
		return "of all time"
	}
	return "since " + time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}
