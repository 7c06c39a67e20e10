package schedulercore

import (
	"sort"
	"time"
)

// timeline maps increasing numbers to the times at which they were reached.
type timeline struct{ points []timelinePoint }

type timelinePoint struct {
	number uint64
	time   time.Duration
}

func (t *timeline) record(number uint64, now time.Duration) {
	if count := len(t.points); count == 0 || t.points[count-1].number < number {
		t.points = append(t.points, timelinePoint{number, now})
	}
}

// trim discards what getNumberAt does not need for times from oldest on.
func (t *timeline) trim(oldest time.Duration) {
	for len(t.points) > 1 && t.points[1].time <= oldest {
		t.points = t.points[1:]
	}
}

// getNumberAt returns the highest number known to be reached by that time, or zero.
func (t *timeline) getNumberAt(at time.Duration) uint64 {
	index := sort.Search(len(t.points), func(i int) bool { return t.points[i].time > at })
	if index == 0 {
		return 0
	}
	return t.points[index-1].number
}

// getAgeAbove returns how long ago number was first exceeded, as far as is known.
func (t *timeline) getAgeAbove(number uint64, now time.Duration) time.Duration {
	index := sort.Search(len(t.points), func(i int) bool { return t.points[i].number > number })
	if index == len(t.points) {
		return 0
	}
	return now - t.points[index].time
}
