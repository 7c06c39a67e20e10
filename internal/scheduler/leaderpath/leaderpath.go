// Package leaderpath decides when leadership moves to the scheduler on which a change is fastest. It has no I/O or clock.
package leaderpath

import "time"

const (
	// A change waits for this many commits and requests to the store, in series.
	commitCount, storeRequestCount = 3, 4
	// A follower's path must be shorter by minGain, and by one part in minGainDivisor.
	minGain        = 150 * time.Millisecond
	minGainDivisor = 5
	// The delay doubles with each transfer, up to maxDelay, and is reset after resetPeriod without one.
	firstDelay  = 20 * time.Second
	maxDelay    = time.Hour
	resetPeriod = 4 * maxDelay
)

// ComputeLatency returns the part of a change's latency that depends on which scheduler leads.
func ComputeLatency(commitLatency, storeLatency time.Duration) time.Duration {
	return commitCount*commitLatency + storeRequestCount*storeLatency
}

// Selector belongs to one scheduler. The zero value has made no transfer.
type Selector struct {
	// candidate has had the shortest path in each call since candidateSince.
	candidate      string
	candidateSince time.Duration
	transferCount  int
	transferredAt  time.Duration
}

// SelectSuccessor returns the follower to which the caller must transfer leadership now, or "". It is called
// periodically. A latency of zero is unknown, and a scheduler that does not lead, or must keep leading, passes no followers.
//
// The successor may lose leadership again for a fault that its latency does not show, so each transfer delays the next.
func (s *Selector) SelectSuccessor(ownLatency time.Duration, followerLatencies map[string]time.Duration, now time.Duration) string {
	limit, best := ownLatency-max(minGain, ownLatency/minGainDivisor), ""
	isShorter := func(name string) bool { return followerLatencies[name] > 0 && followerLatencies[name] <= limit }
	for name, latency := range followerLatencies {
		if isShorter(name) && (best == "" || latency < followerLatencies[best] || latency == followerLatencies[best] && name < best) {
			best = name
		}
	}
	if !isShorter(s.candidate) {
		s.candidate, s.candidateSince = best, now
	}
	if now-s.transferredAt > resetPeriod {
		s.transferCount = 0
	}
	if best == "" || now-s.candidateSince < min(firstDelay<<s.transferCount, maxDelay) {
		return ""
	}
	if firstDelay<<s.transferCount < maxDelay {
		s.transferCount++
	}
	s.candidate, s.transferredAt = "", now
	return best
}
