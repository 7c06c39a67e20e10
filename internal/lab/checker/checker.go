// Package checker checks a recorded history against the promises P1 to P11, P13 and P14.
//
// It imports no other package of this module, so a bug in the checked code
// cannot hide itself. Every rule uses only bounds that the history proves, such
// as "published after A and before B", so a slow observer can miss a violation
// but cannot cause one. Memory grows with changes, downloads and failed queries,
// not with successful queries.
package checker

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// never is the end of an interval that has not ended.
const never Time = math.MaxInt64 / 2

// Checker checks events as they arrive. It is not safe for concurrent use.
type Checker struct {
	header  Header
	result  Result
	ended   bool
	endTime Time
	workers map[string]*workerState
	catalog
	changeLog
	queryLog
	faultLog

	ruleCounts     map[Rule]int64
	violationTimes []Time
}

// New returns a checker for the history that starts with header.
func New(header Header) (*Checker, error) {
	if header.Cycle <= 0 || header.GraceWindow <= 0 || header.MaxQueryDuration <= 0 {
		return nil, fmt.Errorf("cycle %d, grace_window %d and max_query_duration %d must be positive",
			header.Cycle, header.GraceWindow, header.MaxQueryDuration)
	}
	return &Checker{
		header:     header,
		result:     Result{Violations: map[string]*int64{}, Observations: map[string]int64{}, Examples: []Example{}},
		workers:    map[string]*workerState{},
		catalog:    newCatalog(),
		changeLog:  newChangeLog(),
		queryLog:   newQueryLog(),
		faultLog:   newFaultLog(),
		ruleCounts: map[Rule]int64{},
	}, nil
}

// Add takes the next event, which must not be modified afterwards. An error
// means that the history is malformed, not that a promise is violated.
func (c *Checker) Add(event Event) error {
	now, observations := event.Time, c.result.Observations
	switch {
	case c.ended:
		return errors.New("an event follows the end event")
	case event.Answers != nil:
		return c.addAnswers(event.Answers, now)
	case event.Query != nil:
		c.addQuery(query{*event.Query, now})
	case event.Batch != nil:
		observations["followed_batches"]++
		c.batches = append(c.batches, event)
	case event.Unsent != nil:
		c.unsent = append(c.unsent, event)
	case event.Listing != nil:
		observations["listings"]++
		c.addListing(event.Listing, now)
	case event.Served != nil:
		c.addServed(*event.Served, now)
	case event.Origin != nil:
		observations["origin_requests"]++
		c.addOriginRequest(event.Origin, now)
	case event.Peer != nil:
		observations["peer_transfers"]++
		c.addPeerTransfer(event.Peer, now)
	case event.Disk != nil:
		observations["disk_scans"]++
		c.addDiskScan(event.Disk, now)
	case event.Probe != nil:
		observations["probes"]++
		c.addProbe(event.Probe, now)
	case event.Snapshot != nil:
		observations["snapshots"]++
		return c.addSnapshot(event.Snapshot, now)
	case event.Digest != nil:
		c.addDigest(event.Digest, now)
	case event.Submission != nil:
		return c.addSubmission(event.Submission)
	case event.Ack != nil:
		observations["acks"]++
		return c.addAck(event.Ack, now)
	case event.Outcome != nil:
		return c.addOutcome(event.Outcome, now)
	case event.Worker != nil:
		worker := c.getWorker(event.Worker.Name)
		worker.Worker, worker.joined = *event.Worker, now
	case event.Fault != nil:
		return c.addFault(event.Fault, now)
	case event.WarmupEnd:
		c.warmupEnd, c.result.Queries.Total = now, 0
	case event.End:
		c.ended, c.endTime = true, now
	default:
		return errors.New("the event has no known kind")
	}
	return nil
}

// Finish applies the rules that need the whole history. Call it once.
func (c *Checker) Finish() (*Result, error) {
	if !c.ended {
		return nil, errors.New("the history is truncated: it has no end event")
	}
	c.checkChanges()
	c.checkRemainingAnswers()
	c.checkFollowers()
	c.checkGateways()
	c.classifyFailures()
	c.classifyUnsent()
	c.checkAbsences()
	c.checkBudgets()
	c.checkForgeries()
	c.checkProgress()
	c.countViolations()
	slices.SortStableFunc(c.result.Examples, func(a, b Example) int { return cmp.Compare(a.Seconds, b.Seconds) })
	return &c.result, nil
}

func (c *Checker) countViolations() {
	observations := c.result.Observations
	hasSnapshots := observations["snapshots"] > 0
	checkable := map[string]bool{
		"P1":  hasSnapshots && observations["disk_scans"]+observations["probes"] > 0,
		"P2":  hasSnapshots,
		"P3":  hasSnapshots,
		"P4":  hasSnapshots,
		"P5":  c.result.MaxBudgetUse > 0,
		"P6":  c.result.Queries.Total > 0,
		"P7":  c.result.MaxDiskUse > 0,
		"P8":  observations["acks"] > 0,
		"P9":  c.firstStateLoss != never,
		"P10": observations["forgery_faults"] > 0 && c.result.Queries.Total > 0,
		"P11": c.isProgressCheckable(),
		"P13": hasSnapshots && observations["lease_queries"] > 0,
		"P14": hasSnapshots && observations["followed_batches"] > 0,
	}
	counts := map[string]int64{}
	for _, at := range c.violationTimes {
		if at >= c.firstStateLoss {
			counts["P9"]++
		}
	}
	for rule, count := range c.ruleCounts {
		counts[rule.Promise] += count
	}
	for _, promise := range Promises {
		c.result.Violations[promise] = nil
		count := counts[promise]
		if count > 0 || checkable[promise] {
			c.result.Violations[promise] = &count
		}
	}
}

// report counts one violation of rule.
func (c *Checker) report(rule Rule, at Time, format string, arguments ...any) {
	c.ruleCounts[rule]++
	if rule.Promise != "" {
		c.violationTimes = append(c.violationTimes, at)
	}
	if c.ruleCounts[rule] <= maxExamples {
		c.result.Examples = append(c.result.Examples, Example{rule, at.Duration().Seconds(), fmt.Sprintf(format, arguments...)})
	}
}

// getOrCreate returns the value of key, which it first allocates if there is none.
func getOrCreate[K comparable, V any](values map[K]*V, key K) *V {
	value := values[key]
	if value == nil {
		value = new(V)
		values[key] = value
	}
	return value
}
