package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file hands the leader's timers to its successor, and adjusts them to a pause or to a new heartbeat_interval.

// formerInterval describes a heartbeat_interval that the commit number has lowered. A node
// that has not applied it is not silent before endsAt.
type formerInterval struct {
	number uint64
	endsAt time.Duration
}

func (f formerInterval) isUsedBy(applied uint64, now time.Duration) bool {
	return now < f.endsAt && applied < f.number
}

func (l *leader) observeLoweredInterval(formerTimeout, now time.Duration) {
	l.formerInterval = formerInterval{l.state.Number(), max(l.formerInterval.endsAt, now+formerTimeout)}
	l.liveness.ShortenGrace(now)
}

// renewFormerIntervalNodes restarts the silence of each node that may still use the former interval.
func (l *leader) renewFormerIntervalNodes(now time.Duration) {
	if now >= l.formerInterval.endsAt {
		return
	}
	for _, tracker := range slices.Collect(l.liveness.IterateTrackers(placement.Alive)) {
		// A worker that registers later gets the new interval with its first assignment.
		if worker := tracker.Worker(); l.formerInterval.isUsedBy(max(l.workers.byName[worker.Name()].applied,
			worker.Incarnation()), now) {
			l.liveness.RestartSilence(tracker, now)
		}
	}
	for _, tracker := range l.gateways.listProcesses() {
		if l.formerInterval.isUsedBy(tracker.applied, now) {
			tracker.heardAt = now
		}
	}
}

// getPauseThreshold is the time between two ticks above which the process was paused.
func (l *leader) getPauseThreshold() time.Duration { return 2 * l.settings.HeartbeatInterval }

// discountPause follows a pause of this process, which has yet to read what the nodes sent.
func (l *leader) discountPause(pause, now time.Duration) {
	l.liveness.DiscountPause(pause, now)
	for _, tracker := range l.gateways.listProcesses() {
		tracker.heardAt = min(tracker.heardAt+pause, now)
		if tracker.renewalDeadline != 0 {
			tracker.renewalDeadline += pause
		}
	}
}

// resumeTimer returns the start of a timer that has already run for milliseconds.
func resumeTimer(milliseconds int64, now time.Duration) time.Duration {
	return now - time.Duration(milliseconds)*time.Millisecond
}

// getBarrierPeriod doubles from the start of a term up to heartbeat_interval. The time
// after a term's last periodic barrier is lost, so a short term would otherwise count nothing.
func (l *leader) getBarrierPeriod() time.Duration {
	return min(max(l.nextBarrierAt-l.startedAt, l.settings.HeartbeatInterval/8), l.settings.HeartbeatInterval)
}

// commitTimers adds the time since the last periodic barrier, and the running timers, to barrier.
func (l *leader) commitTimers(barrier *pb.Barrier, now time.Duration) {
	barrier.ElapsedNanoseconds, barrier.ElapsedSince = int64(min(now-l.intervalStartedAt, l.getPauseThreshold())), l.intervalNumber
	l.intervalStartedAt, l.intervalNumber = now, l.state.Number()
	l.proposedElapsed += time.Duration(barrier.ElapsedNanoseconds)

	timers := &pb.LeaderTimers{
		WorkerSilenceMilliseconds: map[uint32]int64{}, GatewaySilenceMilliseconds: map[string]int64{},
		RestoreMilliseconds: l.recovery.encodeTimer(now),
	}
	l.liveness.SaveGrace(timers, now)
	isSilent := func(heardAt time.Duration) bool {
		return heardAt < now && heardAt <= max(l.startedAt, now-l.settings.OverdueTimeout())
	}
	for tracker := range l.liveness.IterateTrackers(placement.Alive) {
		if !isSilent(tracker.HeardAt()) {
			break
		}
		timers.WorkerSilenceMilliseconds[tracker.Worker().ID()] = (now - tracker.HeardAt()).Milliseconds()
	}
	for name, processes := range l.gateways.byName.Scan {
		for index, tracker := range slices.SortedFunc(slices.Values(processes), compareHeardAt) {
			if isSilent(tracker.heardAt) {
				timers.GatewaySilenceMilliseconds[formatTimerKey(name, len(processes)-1-index)] = (now - tracker.heardAt).Milliseconds()
			}
		}
	}
	l.saveGatewayReads(timers, now)
	l.planner.SaveTimers(timers, now)
	barrier.Timers = timers
}

// getExpiredNumber returns the highest number that is older than the retention. The
// committed time survives a restart, and this process's own also covers elections.
func (c *Core) getExpiredNumber(now time.Duration) uint64 {
	return max(c.state.GetExpiredNumber(), c.commitTimes.GetNumberAt(now-c.state.Retention()))
}
