package checker

import (
	"maps"
	"slices"
)

// servedInterval summarizes one gateway's responses that named one snapshot.
type servedInterval struct {
	// The gateway had the snapshot at some time before firstReceived, and at some
	// time after lastSent.
	firstReceived, lastSent Time
	// lastSentFresh is lastSent of the responses without the stale mark.
	lastSentFresh Time
	// lastSentLeased is lastSent of those with IsLeaseRequired.
	lastSentLeased Time
}

type gatewayState struct {
	served map[uint64]*servedInterval
	// numbers holds the keys of served in order, once the history has ended.
	numbers []uint64
}

func (c *Checker) addServed(served Served, now Time) {
	gateway := getOrCreate(c.gateways, served.Gateway)
	interval := gateway.served[served.Snapshot]
	if interval == nil {
		if gateway.served == nil {
			gateway.served = map[uint64]*servedInterval{}
		}
		interval = &servedInterval{firstReceived: now}
		gateway.served[served.Snapshot] = interval
	}
	interval.firstReceived = min(interval.firstReceived, now)
	interval.lastSent = max(interval.lastSent, served.Sent)
	if served.IsLeaseRequired {
		c.result.Observations["lease_queries"]++
		interval.lastSentLeased = max(interval.lastSentLeased, served.Sent)
	} else if !served.Stale {
		interval.lastSentFresh = max(interval.lastSentFresh, served.Sent)
	}
}

func (c *Checker) checkGateways() {
	for _, name := range slices.Sorted(maps.Keys(c.gateways)) {
		gateway := c.gateways[name]
		gateway.numbers = slices.Sorted(maps.Keys(gateway.served))
		higherNumber, higherReceived := uint64(0), never
		for _, number := range slices.Backward(gateway.numbers) {
			interval := gateway.served[number]
			if interval.lastSent > higherReceived {
				c.report(ruleRegression, interval.lastSent, "%s served snapshot %d after snapshot %d", name, number, higherNumber)
			}
			if interval.firstReceived < higherReceived {
				higherNumber, higherReceived = number, interval.firstReceived
			}
			if number > c.getNewestNumber() {
				c.report(ruleUnpublishedSnapshot, interval.firstReceived, "%s served snapshot %d, and the schedulers ended at %d", name, number, c.getNewestNumber())
			}
			if !c.isInGraceWindow(number, interval.lastSentLeased) {
				c.report(ruleExpiredLease, interval.lastSentLeased, "%s answered a query without allow_stale from snapshot %d after its grace window", name, number)
			}
			if !c.isInGraceWindow(number, interval.lastSentFresh) {
				c.report(ruleStaleNotMarked, interval.lastSentFresh, "%s served snapshot %d without the stale mark after its grace window", name, number)
			}
		}
	}
}

// isInGraceWindow is false if a higher snapshot was observed more than the grace window before at.
func (c *Checker) isInGraceWindow(number uint64, at Time) bool {
	return at <= c.findPublication(number+1).before+c.header.GraceWindow
}

// findServedBefore returns the highest snapshot that the gateway is known to
// have served before at, or zero.
func (g *gatewayState) findServedBefore(at Time) uint64 {
	for _, number := range slices.Backward(g.numbers) {
		if g.served[number].firstReceived <= at {
			return number
		}
	}
	return 0
}
