package client

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// This file keeps a beginning valid when the wall clock is set back. The wall clock's time
// of the boot, which is the wall clock minus the uptime, changes by exactly such a step.

// minClockStep exceeds the usual interval between the two readings of time.Now.
const minClockStep = time.Millisecond

// correctClockStep returns the time that the current wall clock would have shown at startedAt, if that is earlier.
func correctClockStep(startedAt time.Time) time.Time {
	now := time.Now()
	if corrected := now.Round(0).Add(-now.Sub(startedAt)); startedAt.Sub(corrected) >= minClockStep {
		return corrected
	}
	return startedAt.Round(0)
}

// formatMarkerTime returns the first line of a marker: startedAt and, if known, the boot's ID and its time in Unix nanoseconds.
func formatMarkerTime(startedAt time.Time) string {
	text := correctClockStep(startedAt).UTC().Format(time.RFC3339Nano)
	bootID, getUptime := readBootClock()
	if bootID == "" {
		return text
	}
	// This order of the readings gives a lower bound, and parseMarkerTime takes an upper one, so a delay is never taken for a step.
	now := time.Now()
	return fmt.Sprintf("%s %s %d", text, bootID, now.Add(-getUptime()).UnixNano())
}

// parseMarkerTime subtracts a backward step of the clock within one boot. It replaces a future time with
// unknownStart even then, because the uptime of a paused virtual machine may understate the step.
func parseMarkerTime(line string) (time.Time, error) {
	text, boot, _ := strings.Cut(line, " ")
	startedAt, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || startedAt.After(time.Now()) {
		return unknownStart, err
	}
	storedID, bootText, _ := strings.Cut(boot, " ")
	bootNanoseconds, err := strconv.ParseInt(bootText, 10, 64)
	if bootID, getUptime := readBootClock(); err == nil && bootID != "" && bootID == storedID {
		uptime := getUptime()
		step := time.Now().Add(-uptime).Sub(time.Unix(0, bootNanoseconds))
		startedAt = startedAt.Add(min(step, 0))
	}
	return startedAt, nil
}
