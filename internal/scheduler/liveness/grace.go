package liveness

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Grace is the time after a disturbance in which silence may be a scheduler's fault.
type Grace struct {
	settings *settings.Settings
	// A further disturbance renews endsAt, and keeps startedAt.
	startedAt, endsAt time.Duration
	// length is the time that a node needs to notice a lost scheduler and to report through another.
	length time.Duration
	// Until overloadEndsAt, a scheduler may have refused the silent workers.
	overloadEndsAt time.Duration
}

// resumeGrace treats the election as a disturbance.
func resumeGrace(current *settings.Settings, timers *pb.LeaderTimers, now time.Duration) Grace {
	g := Grace{settings: current}
	g.ExtendGrace(now)
	g.startedAt = now - time.Duration(timers.GetGraceMilliseconds())*time.Millisecond
	if timers.GetOverloaded() {
		// An overload that continues is reported again within this time.
		g.overloadEndsAt = now + current.HeartbeatInterval
	}
	return g
}

// SaveGrace adds what the next leader's NewTable needs to timers.
func (g *Grace) SaveGrace(timers *pb.LeaderTimers, now time.Duration) {
	if timers.Overloaded = g.isOverloaded(now); g.IsInGrace(now) {
		timers.GraceMilliseconds = (now - g.startedAt).Milliseconds()
	}
}

// IsInGrace reports whether the period is running.
func (g *Grace) IsInGrace(now time.Duration) bool { return now < g.endsAt }

func (g *Grace) isOverloaded(now time.Duration) bool { return now < g.overloadEndsAt }

// EndGrace forgets all disturbances.
func (g *Grace) EndGrace() { *g = Grace{settings: g.settings} }

// ExtendGrace follows a disturbance.
func (g *Grace) ExtendGrace(now time.Duration) {
	// A gap that is too short for a cycle does not end the period.
	if now > g.endsAt+g.settings.Cycle {
		*g = Grace{settings: g.settings, startedAt: now}
	}
	length := g.settings.SilenceTimeout() + 2*g.settings.HeartbeatInterval
	g.length, g.endsAt = max(g.length, length), max(g.endsAt, now+length)
}

// ShortenGrace follows a lower heartbeat_interval. A running period continues at the new length.
func (g *Grace) ShortenGrace(now time.Duration) {
	g.length, g.endsAt = 0, min(g.endsAt, now)
	g.ExtendGrace(now)
	g.overloadEndsAt = min(g.overloadEndsAt, g.endsAt)
}

// ObserveOverload follows a scheduler's refusal of nodes.
func (g *Grace) ObserveOverload(now time.Duration) {
	g.ExtendGrace(now)
	g.overloadEndsAt = g.endsAt
}

// GetSilenceLimit returns the latest time at which a silence that has exceeded timeout began.
func (g *Grace) GetSilenceLimit(timeout, now time.Duration) time.Duration {
	if g.isOverloaded(now) {
		// Repairs would add to the load.
		timeout = max(timeout, g.settings.RepairDelay)
	}
	if g.IsInGrace(now) {
		timeout += g.length
	}
	return now - timeout
}

// AreVerdictsCurrent reports whether every worker that had failed before the grace period is suspect.
func (g *Grace) AreVerdictsCurrent(now time.Duration) bool {
	return !g.IsInGrace(now) || g.startedAt <= g.GetSilenceLimit(g.settings.SilenceTimeout(), now)
}
