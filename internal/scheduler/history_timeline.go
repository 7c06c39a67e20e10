package scheduler

import (
	"math"
	"sort"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// maxTimelineSamples covers about two days at 500 puts an hour.
const maxTimelineSamples = 1 << 16

// historyTimeline maps this scheduler's monotonic clock to positions in the history. It dates
// a put that began before its first call arrived.
type historyTimeline struct {
	// samples are in ascending order. Each time is that of a command, and each position the one after it.
	samples []timelineSample
}

type timelineSample struct {
	position state.HistoryPosition
	// sequenceSince is the time of the first sample with the same position.Sequence.
	time, sequenceSince time.Time
}

// resetSamples follows the replacement of the state.
func (t *historyTimeline) resetSamples(current *state.State, now time.Time) {
	t.samples = []timelineSample{{current.GetHistoryPosition(), now, now}}
}

// recordCommand follows the application of a command that a leader stamped with unixMilliseconds.
func (t *historyTimeline) recordCommand(current *state.State, unixMilliseconds int64, now time.Time) {
	last, position := t.samples[len(t.samples)-1], current.GetHistoryPosition()
	// Of the commands without a time, only the changes of command version 1 count. They get the last sample's time.
	if unixMilliseconds == 0 && position.Change == last.position.Change || position == last.position {
		return
	}
	// A replayed command is older than now. One from a clock that is ahead is not newer.
	age := min(max(now.Sub(time.UnixMilli(unixMilliseconds)), 0), now.Sub(last.time))
	sample := timelineSample{position, now.Add(-age), last.sequenceSince}
	if position.Sequence != last.position.Sequence {
		sample.sequenceSince = sample.time
	}
	t.samples = append(t.samples[max(len(t.samples)+1-maxTimelineSamples, 0):], sample)
}

// findPosition returns the position at start.
func (t *historyTimeline) findPosition(current *state.State, start time.Time) state.HistoryPosition {
	// The commands that a restart has replayed all have the first time.
	firstTime := t.samples[0].time
	count := sort.Search(len(t.samples), func(index int) bool {
		return t.samples[index].time.After(start) && t.samples[index].time.After(firstTime)
	})
	sample := t.samples[count-1]
	sample.position.UnixMicroseconds = start.UnixMicro()
	if start.Before(firstTime) {
		return current.RewindPosition(sample.position, start)
	}
	return sample.position.AddDelay(start.Sub(sample.sequenceSince))
}

func (d *driver) findHistoryPosition(start time.Time) state.HistoryPosition {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.timeline.findPosition(d.machine.State(), start)
}

// computeStartTime is too late by the request's time in transit, and never too early.
func computeStartTime(elapsedMicroseconds int64) (time.Time, error) {
	const maxMicroseconds = math.MaxInt64 / int64(time.Microsecond)
	if elapsedMicroseconds < 0 || elapsedMicroseconds > maxMicroseconds {
		return time.Time{}, state.Errorf(state.Invalid, "elapsed_microseconds is %d, expected 0 to %d", elapsedMicroseconds, maxMicroseconds)
	}
	return time.Now().Add(-time.Duration(elapsedMicroseconds) * time.Microsecond), nil
}
