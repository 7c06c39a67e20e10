package checker

import (
	"fmt"
	"slices"
)

// faultInterval is the time during which a fault may have been in effect.
type faultInterval struct {
	*Fault
	start, end Time
}

func (f *faultInterval) overlaps(from, to Time) bool { return f.start <= to && f.end >= from }

// faultLog holds the injected faults.
type faultLog struct {
	faultsByID   map[int]*faultInterval
	faultsByNode map[string][]*faultInterval
	// firstStateLoss is the start of the first fault that P9 names.
	firstStateLoss Time
}

func newFaultLog() faultLog {
	return faultLog{faultsByID: map[int]*faultInterval{}, faultsByNode: map[string][]*faultInterval{}, firstStateLoss: never}
}

func (c *Checker) addFault(fault *Fault, now Time) error {
	if fault.Ended {
		interval := c.faultsByID[fault.ID]
		if interval == nil {
			return fmt.Errorf("fault %d ends and has not started", fault.ID)
		}
		interval.end = now
		return nil
	}
	switch fault.Effect {
	case EffectDown, EffectDegraded, EffectDrain:
	case EffectForgery:
		c.result.Observations["forgery_faults"]++
	case EffectDiskLoss, EffectClockStep:
		c.firstStateLoss = min(c.firstStateLoss, now)
	case EffectCorruption:
		c.getWorker(fault.Node).damageCopy(fault.Version, now)
	default:
		return fmt.Errorf("fault %d has the unknown effect %q", fault.ID, fault.Effect)
	}
	c.result.Observations["faults"]++
	interval := &faultInterval{fault, now, never}
	c.faultsByID[fault.ID] = interval
	c.faultsByNode[fault.Node] = append(c.faultsByNode[fault.Node], interval)
	return nil
}

// hasFault tells whether a fault with the effect overlaps [from, to] on the node.
func (l *faultLog) hasFault(node, effect string, from, to Time) bool {
	return slices.ContainsFunc(l.faultsByNode[node], func(fault *faultInterval) bool {
		return fault.Effect == effect && fault.overlaps(from, to)
	})
}

// isCopyUsable tells whether no fault affected a worker's copy in [from, to].
func (c *Checker) isCopyUsable(worker string, version uint64, from, to Time) bool {
	state := c.getWorker(worker)
	// Without scans, any copy may have been on a lost disk.
	mayBeLost := !state.isScanned && c.hasFault(worker, EffectDiskLoss, 0, to)
	isServing := !c.hasFault(worker, EffectDown, from, to) && !c.hasFault(worker, EffectForgery, from, to)
	return isServing && !mayBeLost && !state.isCopyDamaged(version, from, to)
}

func (c *Checker) classifyFailures() {
	counts := &c.result.Queries
	for _, q := range c.failures {
		if q.Sent < c.warmupEnd {
			continue
		}
		counts.Failed++
		isAvoidable, isLimited := c.inspectFailure(&q)
		switch {
		case !isAvoidable:
		case q.Overloaded && isLimited:
			counts.FailedOverload++
		default:
			counts.FailedAvoidable++
			c.reportIfForgerListed(ruleFailureByForger, &q)
			c.report(ruleAvoidableFailure, q.finished, "%s, after %s: %s", q.describe(), (q.finished - q.Sent).Duration(), q.Error)
		}
	}
}

func (c *Checker) classifyUnsent() {
	counts := &c.result.Queries
	for _, event := range c.unsent {
		unsent := event.Unsent
		if unsent.Since < c.warmupEnd {
			continue
		}
		counts.Total += unsent.Count
		if c.hasFault(unsent.Gateway, EffectDown, unsent.Since, event.Time) {
			counts.Failed += unsent.Count
		} else {
			counts.Unsent += unsent.Count
			c.report(ruleUnsentQueries, event.Time, "%d queries waited too long for a connection to %s: it or the machine is overloaded", unsent.Count, unsent.Gateway)
		}
	}
}

// findSnapshotOf returns the snapshot that a query named, or else its gateway's newest.
func (c *Checker) findSnapshotOf(q *query) uint64 {
	if q.Snapshot != 0 {
		return q.Snapshot
	}
	return getOrCreate(c.gateways, q.Gateway).findServedBefore(q.finished)
}

// inspectFailure tells whether the gateway was up with a covered snapshot and
// each chunk had a usable listed copy, and whether for some chunk all of those
// copies were on workers with a query capacity.
func (c *Checker) inspectFailure(q *query) (isAvoidable, isLimited bool) {
	if q.Paced >= c.header.MaxQueryDuration || c.hasFault(q.Gateway, EffectDown, q.Sent, q.finished) {
		return false, false
	}
	number := c.findSnapshotOf(q)
	if !c.isInGraceWindow(number, q.Sent) {
		return false, false
	}
	// Queries name only ranges that were visible, so a gap excuses nothing.
	chunks := c.findChunks(q.Dataset, q.From, q.To, number)
	version := c.versions[q.Version]
	if version != nil && !version.isVisibleIn(number) && version.ReplacedAt != 0 {
		// A stale listing can name a URL that expired before the gateway caught up.
		if q.Sent > c.findPublication(version.ReplacedAt).before+c.header.GraceWindow+c.header.MaxQueryDuration {
			return false, false
		}
		chunks, number = []*versionState{version}, version.ReplacedAt-1
	}
	for _, chunk := range expandParts(chunks, q.From, q.To, c.findPublication(number).number) {
		// The replicas of an unobserved snapshot are taken from the next observed one.
		usable := slices.DeleteFunc(chunk.getReplicasIn(c.findPublication(number).number), func(worker string) bool {
			return !c.isCopyUsable(worker, chunk.Version, q.Sent, q.finished)
		})
		if len(usable) == 0 {
			return false, false
		}
		isLimited = isLimited || !slices.ContainsFunc(usable, func(worker string) bool { return c.getWorker(worker).QueryCapacity == 0 })
	}
	return true, isLimited
}
