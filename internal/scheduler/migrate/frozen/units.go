package frozen

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

var secondsPerUnit = map[string]float64{"s": 1, "m": 60, "h": 3600}

// ParseSize parses a byte count with an optional SI or IEC unit, such as 500MB
// or 1MiB.
func ParseSize(text string) (int64, error) {
	// ParseBytes computes in floating point, and makes 4.1GB one byte too small.
	size, err := humanize.ParseBigBytes(strings.TrimSpace(text))
	// A comma is a decimal separator in some locales, so "1,5GB" is ambiguous.
	if err != nil || !size.IsInt64() || strings.Contains(text, ",") {
		return 0, fmt.Errorf("invalid size %q: expected a number and a unit, such as 500MB or 1.5GiB", text)
	}
	return size.Int64(), nil
}

// FormatSize formats a byte count for display, with an SI unit.
func FormatSize(size int64) string {
	return humanize.Bytes(uint64(max(size, 0)))
}

// ParseByteRate parses a rate such as 50GB/h and returns bytes per second.
func ParseByteRate(text string) (float64, error) {
	amount, seconds := splitRate(text)
	size, err := ParseSize(amount)
	if err != nil || seconds == 0 {
		return 0, fmt.Errorf("invalid rate %q: expected a size per s, m or h, such as 50GB/h", text)
	}
	return float64(size) / seconds, nil
}

// FormatExactByteRate formats bytes per second as whole bytes per hour, in the
// largest SI unit that loses no digit, such as 50GB/h. ParseByteRate reads the result.
func FormatExactByteRate(rate float64) string {
	amount, unit := strconv.FormatFloat(rate*3600, 'f', 0, 64), "B"
	for _, largerUnit := range []string{"kB", "MB", "GB", "TB", "PB"} {
		quotient, isDivisible := strings.CutSuffix(amount, "000")
		if !isDivisible {
			break
		}
		amount, unit = quotient, largerUnit
	}
	return amount + unit + "/h"
}

// ParseEventRate parses a rate such as 500/h and returns events per second.
func ParseEventRate(text string) (float64, error) {
	amount, seconds := splitRate(text)
	count, err := strconv.ParseFloat(amount, 64)
	if err != nil || seconds == 0 || count < 0 || math.IsInf(count, 0) || math.IsNaN(count) {
		return 0, fmt.Errorf("invalid rate %q: expected a number per s, m or h, such as 500/h", text)
	}
	return count / seconds, nil
}

// splitRate returns the amount and the length of the time unit in seconds, which
// is zero if the unit is missing or unknown. A plain "0" needs no unit.
func splitRate(text string) (amount string, seconds float64) {
	amount, unit, hasUnit := strings.Cut(text, "/")
	amount = strings.TrimSpace(amount)
	if !hasUnit && amount == "0" {
		return amount, 1
	}
	return amount, secondsPerUnit[strings.ToLower(strings.TrimSpace(unit))]
}
