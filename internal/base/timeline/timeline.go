// Package timeline holds what the cores share about time: the value of a missing
// deadline, and when a process reached each commit number.
package timeline

import (
	"math"
	"sort"
	"time"
)

// Never is the deadline of a timer that is not running.
const Never = time.Duration(math.MaxInt64)

// Timeline maps increasing numbers to times. The zero value is empty.
type Timeline struct{ points []point }

type point struct {
	number uint64
	time   time.Duration
}

// Record ignores a number that is not above the last.
func (t *Timeline) Record(number uint64, now time.Duration) {
	if count := len(t.points); count == 0 || t.points[count-1].number < number {
		t.points = append(t.points, point{number, now})
	}
}

// Trim discards what GetNumberAt does not need for times from oldest on.
func (t *Timeline) Trim(oldest time.Duration) {
	for len(t.points) > 1 && t.points[1].time <= oldest {
		t.points = t.points[1:]
	}
}

// GetNumberAt returns the highest number known to be reached by that time, or zero.
func (t *Timeline) GetNumberAt(at time.Duration) uint64 {
	index := sort.Search(len(t.points), func(i int) bool { return t.points[i].time > at })
	if index == 0 {
		return 0
	}
	return t.points[index-1].number
}

// GetAgeAbove returns how long ago number was first exceeded, as far as is known.
func (t *Timeline) GetAgeAbove(number uint64, now time.Duration) time.Duration {
	index := sort.Search(len(t.points), func(i int) bool { return t.points[i].number > number })
	if index == len(t.points) {
		return 0
	}
	return now - t.points[index].time
}

// ComputeBackoff doubles initial failureCount times, up to limit.
func ComputeBackoff(initial, limit time.Duration, failureCount int) time.Duration {
	if initial > limit>>failureCount {
		return limit
	}
	return initial << failureCount
}
