package core

import (
	"cmp"
	"slices"
	"time"
)

// This file finds the time within which a source cannot answer. That is the network's round
// trip only, because a server's own delay can vanish at any time (journal/download-budget.md).

const (
	// The estimate is the lowest sample, minus spreadFactor times the spread of the
	// delaySampleCount lowest. For the sum of two uniform jitters, that exceeds the true
	// minimum with a probability of 2e-7. Slow outliers have no effect.
	delaySampleCount = 16
	spreadFactor     = 4
	// A path without jitter may still become faster by 1/delayMarginDivisor.
	delayMarginDivisor = 32
	// A delay below cycle/negligibleDelayDivisor costs under 1% of the budget without a lead.
	negligibleDelayDivisor = 100
)

// sourceDelays holds the measurements of one source.
type sourceDelays struct {
	// lowestResponse is zero if it is unknown.
	lowestResponse time.Duration
	roundTrips     delaySamples
}

func (s sourceDelays) addResult(result FetchResult) sourceDelays {
	s.lowestResponse = min(cmp.Or(s.lowestResponse, result.ResponseDelay), result.ResponseDelay)
	if result.RoundTrip > 0 {
		s.roundTrips = s.roundTrips.addSample(result.RoundTrip)
	}
	return s
}

// delaySamples holds the lowest round trips to a source, in ascending order.
type delaySamples []time.Duration

func (s delaySamples) addSample(delay time.Duration) delaySamples {
	index, _ := slices.BinarySearch(s, delay)
	return slices.Insert(s, index, delay)[:min(len(s)+1, delaySampleCount)]
}

// getLowest returns zero if there is no sample.
func (s delaySamples) getLowest() time.Duration {
	if len(s) == 0 {
		return 0
	}
	return s[0]
}

func (s delaySamples) estimateLowerBound() time.Duration {
	if len(s) < delaySampleCount {
		return 0
	}
	lowest, spread := s[0], s[len(s)-1]-s[0]
	return max(0, lowest-lowest/delayMarginDivisor-spreadFactor*spread)
}

func (c *Core) getDelays(d *download) sourceDelays {
	if d.isFromPeer() {
		return d.source.peerDelays
	}
	return c.originDelays[d.getOrigin()]
}

// getLead returns how long before the budget is free a range of d may be requested. The
// limit of half a cycle keeps the wire within two budgets even if the route changes.
func (c *Core) getLead(d *download) time.Duration {
	return min(c.getDelays(d).roundTrips.estimateLowerBound(), c.settings.Cycle/2)
}

// needsDelaySamples reports whether d's source is far enough for a lead to matter, and has none yet.
func (c *Core) needsDelaySamples(d *download) bool {
	delays := c.getDelays(d).roundTrips
	return len(delays) < delaySampleCount && delays.getLowest() > c.settings.Cycle/negligibleDelayDivisor
}

// recordDelay ignores unplanned peers, because the driver may select another for each range.
func (c *Core) recordDelay(d *download, result FetchResult) {
	switch {
	case result.ResponseDelay <= 0:
	case !d.isFromPeer():
		c.originDelays[d.getOrigin()] = c.getDelays(d).addResult(result)
	case d.source.plannedPeer != nil:
		d.source.peerDelays = d.source.peerDelays.addResult(result)
	}
}

// forgetDelays follows the loss of a connection, because the next one may reach a nearer server.
func (c *Core) forgetDelays(d *download) {
	if !d.isFromPeer() {
		delete(c.originDelays, d.getOrigin())
	}
}
