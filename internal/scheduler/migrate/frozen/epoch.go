package frozen

import "time"

// A commit number, version ID or change ID has the restore epoch above a counter. A
// restore starts the counter from the wall clock, which advances faster than any cluster
// counts. So of two restores that share no node, the later has the higher counters.

// epochShift is the bit position of the restore epoch in commit numbers and IDs.
const epochShift = 40

const (
	// clockOrigin is the start of 2020 in Unix milliseconds. With clockTick, the counter lasts until 2085.
	clockOrigin = 1_577_836_800_000
	clockTick   = 2 * time.Millisecond
	// No history that started at zero reaches minClockCounter, or passes the end of its epoch from maxClockCounter.
	minClockCounter = 1 << 36
	maxClockCounter = 1<<epochShift - minClockCounter
	// maxClockError is in ticks. Each of two clocks may be a day off.
	maxClockError = uint64(48 * time.Hour / clockTick)
	// counterMargin covers the commits that followed a known number, if the clock is behind that
	// number and so cannot: ten in each second of maxClockError.
	counterMargin = uint64(time.Hour / clockTick)
)

// GetEpoch returns the restore epoch of a commit number, version ID or change ID.
func GetEpoch(number uint64) uint64 { return number >> epochShift }

func getCounter(number uint64) uint64 { return number & (1<<epochShift - 1) }

// ComputeRestoredCounter returns the first counter of a restore at the given wall time.
// Whatever the clock, it is above the counters of knownNumbers.
func ComputeRestoredCounter(unixMilliseconds int64, knownNumbers ...uint64) uint64 {
	counter := uint64(max((unixMilliseconds-clockOrigin)/clockTick.Milliseconds(), minClockCounter))
	for _, number := range knownNumbers {
		if getCounter(number) >= counter {
			counter = getCounter(number) + counterMargin
		}
	}
	return min(counter, maxClockCounter)
}

// ComputeRaisedCounter returns the first counter of the epoch that the history of number
// enters to exceed a node's reported number. A false report gains at most maxClockError and counterMargin.
func ComputeRaisedCounter(number, reported uint64) uint64 {
	counter := getCounter(number)
	if other := getCounter(reported); other >= counter && other < counter+maxClockError {
		return max(counter, min(other+counterMargin, maxClockCounter))
	}
	return counter
}

// IsAbandoned reports whether number is above current only because its history had more
// restores, all of them before the restore that began the history of current.
func IsAbandoned(number, current uint64) bool {
	return number > current && getCounter(number) >= minClockCounter && getCounter(number) < getCounter(current)
}
