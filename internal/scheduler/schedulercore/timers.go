package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file measures silence by one rule: it counts while a leader runs, and adds up
// across leaders, because each periodic barrier commits it. A disturbance of the
// schedulers lengthens a timeout by one grace period, however often it recurs.

// gracePeriod is the time after a disturbance in which silence may be a scheduler's fault.
type gracePeriod struct {
	// A further disturbance renews endsAt, and keeps startedAt.
	startedAt, endsAt time.Duration
	// length is the time that a node needs to notice a lost scheduler and to report through another.
	length time.Duration
	// Until overloadEndsAt, a scheduler may have refused the silent workers.
	overloadEndsAt time.Duration
}

func (l *leader) isInGrace(now time.Duration) bool { return now < l.grace.endsAt }

func (l *leader) extendGrace(now time.Duration) {
	// A gap that is too short for a cycle does not end the period.
	if now > l.grace.endsAt+l.settings.Cycle {
		l.grace = gracePeriod{startedAt: now}
	}
	length := l.settings.SilenceTimeout() + 2*l.settings.HeartbeatInterval
	l.grace.length, l.grace.endsAt = max(l.grace.length, length), max(l.grace.endsAt, now+length)
}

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
	// A running grace period continues at the new length.
	l.grace.length, l.grace.endsAt = 0, min(l.grace.endsAt, now)
	l.extendGrace(now)
	l.grace.overloadEndsAt = min(l.grace.overloadEndsAt, l.grace.endsAt)
}

// renewFormerIntervalNodes restarts the silence of each node that may still use the former interval.
func (l *leader) renewFormerIntervalNodes(now time.Duration) {
	if now >= l.formerInterval.endsAt {
		return
	}
	for _, tracker := range slices.Collect(l.workers.iterateTrackers(placement.Alive)) {
		// A worker that registers later gets the new interval with its first assignment.
		if l.formerInterval.isUsedBy(max(tracker.applied, tracker.worker.Incarnation()), now) {
			tracker.heardAt = now
			tracker.leaveQueue()
			l.workers.setVerdict(tracker, placement.Alive)
		}
	}
	for _, tracker := range l.gateways.listProcesses() {
		if l.formerInterval.isUsedBy(tracker.applied, now) {
			tracker.heardAt = now
		}
	}
}

func (l *leader) observeOverload(now time.Duration) {
	l.extendGrace(now)
	l.grace.overloadEndsAt = l.grace.endsAt
}

// getSilenceLimit returns the latest time at which a silence that has exceeded timeout began.
func (l *leader) getSilenceLimit(timeout, now time.Duration) time.Duration {
	if now < l.grace.overloadEndsAt {
		// Repairs would add to the load.
		timeout = max(timeout, l.settings.RepairDelay)
	}
	if l.isInGrace(now) {
		timeout += l.grace.length
	}
	return now - timeout
}

// areVerdictsCurrent reports whether every worker that had failed before the grace period is suspect.
func (l *leader) areVerdictsCurrent(now time.Duration) bool {
	return !l.isInGrace(now) || l.grace.startedAt <= l.getSilenceLimit(l.settings.SilenceTimeout(), now)
}

// getPauseThreshold is the time between two ticks above which the process was paused.
func (l *leader) getPauseThreshold() time.Duration { return 2 * l.settings.HeartbeatInterval }

// discountPause follows a pause of this process, which has yet to read what the nodes sent.
func (l *leader) discountPause(pause, now time.Duration) {
	for _, tracker := range l.workers.byName {
		tracker.heardAt = min(tracker.heardAt+pause, now)
	}
	for _, tracker := range l.gateways.listProcesses() {
		tracker.heardAt = min(tracker.heardAt+pause, now)
		if tracker.renewalDeadline != 0 {
			tracker.renewalDeadline += pause
		}
	}
	if l.isInGrace(now - pause) {
		l.grace.startedAt, l.grace.endsAt = min(l.grace.startedAt+pause, now), now+l.grace.length
	}
	l.extendGrace(now)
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

	timers := &pb.LeaderTimers{
		WorkerSilenceMilliseconds: map[uint32]int64{}, GatewaySilenceMilliseconds: map[string]int64{},
		Overloaded:          now < l.grace.overloadEndsAt,
		RestoreMilliseconds: l.recovery.encodeTimer(now),
		RollbackClaims:      l.listRollbackClaims(),
	}
	if l.isInGrace(now) {
		timers.GraceMilliseconds = (now - l.grace.startedAt).Milliseconds()
	}
	isSilent := func(heardAt time.Duration) bool {
		return heardAt < now && heardAt <= max(l.startedAt, now-l.settings.OverdueTimeout())
	}
	for tracker := range l.workers.iterateTrackers(placement.Alive) {
		if !isSilent(tracker.heardAt) {
			break
		}
		timers.WorkerSilenceMilliseconds[tracker.worker.ID()] = (now - tracker.heardAt).Milliseconds()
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
