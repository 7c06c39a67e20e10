package scheduler

import (
	"cmp"
	"hash/crc32"
	"math"
	"sort"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxTimelineSamples covers about two days at 500 puts an hour.
const maxTimelineSamples = 1 << 16

// minReplayAge is the age above which a command is either replayed, or dated by a wrong clock.
const minReplayAge = time.Second

// clusterClock relates the local wall clock to those of the other schedulers. See pki.Credentials.
type clusterClock interface {
	ConvertToMedianClock(localTime time.Time) time.Time
	GetMaxClockLead() time.Duration
	HasClockSample() bool
	HasMedianClock() bool
}

// historyTimeline maps this scheduler's monotonic clock to positions in the history. It dates
// a put that began before its first call arrived.
type historyTimeline struct {
	clock clusterClock
	// samples are in ascending order. Each time is that of a command, and each position the one after it.
	samples []timelineSample
	// wallClockUntil is the time before which only wall clocks can date a beginning: that of the last
	// reset, or the last application of a command whose age only the local clock showed.
	wallClockUntil time.Time
	// storedCommands has the checksums of the commands that the log had at the scheduler's start, below command version 2.
	storedCommands map[uint32]bool
}

func (s *server) addStoredCommand(term uint64, data []byte) {
	s.storedLog.AddCommand(term, data)
	if s.timeline.storedCommands == nil {
		s.timeline.storedCommands = map[uint32]bool{}
	}
	s.timeline.storedCommands[crc32.ChecksumIEEE(data)] = true
}

// getLatestCommandTime bounds the time of a command that was applied at appliedAt. A command of
// command version 1 has no time of its own, but a stored one precedes the scheduler's start.
func (s *server) getLatestCommandTime(data []byte, appliedAt time.Time) time.Time {
	if s.machine.State().HasVersion2() {
		s.timeline.storedCommands = nil
	} else if s.timeline.storedCommands[crc32.ChecksumIEEE(data)] {
		return s.startTime
	}
	return appliedAt
}

type timelineSample struct {
	position placement.HistoryPosition
	// sequenceSince is the time of the first sample with the same position.Sequence.
	time, sequenceSince time.Time
	// isProvisional marks a raised epoch, which advances the IDs without a change or a time. It is
	// dated by its application, which may be a replay, so a later command with an earlier time replaces it.
	isProvisional bool
}

// resetSamples follows the replacement of the state.
func (t *historyTimeline) resetSamples(current *placement.State, now time.Time) {
	t.samples, t.wallClockUntil = []timelineSample{{current.GetHistoryPosition(), now, now, false}}, now
}

// getCommandUnixMilliseconds returns the leader's time of command, or zero.
func getCommandUnixMilliseconds(command *pb.Command) int64 {
	return cmp.Or(command.GetUnixMilliseconds(), command.GetBarrier().GetSkipUnixMilliseconds())
}

// recordCommand follows the application of a command that a leader stamped with unixMilliseconds.
func (t *historyTimeline) recordCommand(current *placement.State, unixMilliseconds int64, now time.Time) {
	last, position := t.samples[len(t.samples)-1], current.GetHistoryPosition()
	// Of the commands without a time, only the changes of command version 1 count.
	if unixMilliseconds == 0 && position.Change == last.position.Change || position == last.position {
		return
	}
	isProvisional := false
	if unixMilliseconds == 0 {
		_, err := current.GetChange(position.Change)
		unixMilliseconds, isProvisional = now.UnixMilli()+1, err != nil
	}
	// A replayed command is older than now. One from a clock that is ahead is not newer.
	// The slowest clock gives the age, because too high an age would date a correction before a rerun's beginning.
	age := max(now.Add(-t.clock.GetMaxClockLead()).Sub(time.UnixMilli(unixMilliseconds)), 0)
	if age > minReplayAge && !t.clock.HasClockSample() {
		t.wallClockUntil = now
	}
	for len(t.samples) > 1 && last.isProvisional && age > now.Sub(last.time) {
		t.samples = t.samples[:len(t.samples)-1]
		last = t.samples[len(t.samples)-1]
	}
	sample := timelineSample{position, now.Add(-min(age, now.Sub(last.time))), last.sequenceSince, isProvisional}
	if position.Sequence != last.position.Sequence {
		sample.sequenceSince = sample.time
	}
	t.samples = append(t.samples[max(len(t.samples)+1-maxTimelineSamples, 0):], sample)
}

// findPosition returns the position at start.
func (t *historyTimeline) findPosition(current *placement.State, start time.Time) placement.HistoryPosition {
	// The commands that a restart has replayed all have the first time.
	firstTime := t.samples[0].time
	count := sort.Search(len(t.samples), func(index int) bool {
		return t.samples[index].time.After(start) && t.samples[index].time.After(firstTime)
	})
	sample := t.samples[count-1]
	medianStart := t.clock.ConvertToMedianClock(start)
	sample.position.UnixMicroseconds = medianStart.UnixMicro()
	if start.Before(firstTime) || start.Before(t.wallClockUntil) {
		return current.RewindPosition(sample.position, medianStart)
	}
	return sample.position.AddDelay(start.Sub(sample.sequenceSince))
}

// findBeginning is findPosition, unless that would depend on a wall clock that may be wrong.
func (t *historyTimeline) findBeginning(current *placement.State, start time.Time) (placement.HistoryPosition, error) {
	if start.Before(t.wallClockUntil) && !t.clock.HasMedianClock() {
		return placement.HistoryPosition{}, catalog.Errorf(catalog.Unavailable, "the command or its first run began before this scheduler had started, "+
			"and no other scheduler has confirmed its wall clock: correct the clocks, or start the third scheduler")
	}
	return t.findPosition(current, start), nil
}

// findHistoryPosition returns the earlier of the position at start and limit, which may be nil.
func (d *driver) findHistoryPosition(start time.Time, limit *pb.HistoryPosition) (placement.HistoryPosition, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	position, err := d.timeline.findBeginning(d.machine.State(), start)
	return position.LimitTo(limit), err
}

// computeStartTime is too late by the request's time in transit, and never too early.
func computeStartTime(elapsedMicroseconds int64) (time.Time, error) {
	const maxMicroseconds = math.MaxInt64 / int64(time.Microsecond)
	if elapsedMicroseconds < 0 || elapsedMicroseconds > maxMicroseconds {
		return time.Time{}, catalog.Errorf(catalog.Invalid, "elapsed_microseconds is %d, expected 0 to %d", elapsedMicroseconds, maxMicroseconds)
	}
	return time.Now().Add(-time.Duration(elapsedMicroseconds) * time.Microsecond), nil
}
