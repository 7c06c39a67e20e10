package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// maxChangeDuration is the bound of P11: above an outage of the origin followed by one of the schedulers.
	maxChangeDuration = 60 * time.Second
	// recoveryDuration is the time that a node gets after the end of its fault.
	recoveryDuration = 8 * time.Second
	// clockTolerance is the difference between two machines' clocks at the start.
	clockTolerance = 200 * time.Millisecond
)

type checker struct {
	*plan
	// violations holds the messages of each check.
	violations map[string][]string
	counters   map[string]int
	faults     []fault
	// changes holds each dataset's visible changes, in order.
	changes map[string][]event
	// files holds the events of each file, by node and name.
	files map[[2]string][]event
	// objectNames holds the names of the origin's objects, by SHA-256.
	objectNames  map[string][]string
	forgedCopies map[forgedCopy]bool
	final        *finalEvent

	chunkBytes    map[string][]byte
	chunkHashes   map[string]string
	lastSnapshots map[int]uint64
	lastListings  map[string]*readEvent
}

func checkDirectory(p *plan, directory string) error {
	var events []event
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".events") {
			return err
		}
		data, err := os.ReadFile(path)
		for line := range bytes.Lines(data) {
			events = append(events, event{})
			err = cmp.Or(err, json.Unmarshal(line, &events[len(events)-1]))
		}
		return err
	})
	if err != nil {
		return err
	}
	c := checkEvents(p, events)
	for _, name := range slices.Sorted(maps.Keys(c.counters)) {
		fmt.Printf("%s: %d\n", name, c.counters[name])
	}
	for name, messages := range c.violations {
		fmt.Printf("VIOLATED %s, %d times:\n  %s\n", name, len(messages), strings.Join(messages[:min(len(messages), 6)], "\n  "))
	}
	if len(c.violations) > 0 {
		return fmt.Errorf("%d checks failed", len(c.violations))
	}
	return nil
}

func checkEvents(p *plan, events []event) *checker {
	c := &checker{
		plan: p, violations: map[string][]string{}, counters: map[string]int{}, changes: map[string][]event{}, files: map[[2]string][]event{},
		chunkBytes: map[string][]byte{}, chunkHashes: map[string]string{}, lastSnapshots: map[int]uint64{}, lastListings: map[string]*readEvent{},
		objectNames: map[string][]string{}, forgedCopies: map[forgedCopy]bool{},
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.At, b.At) })
	usage := map[string][]event{}
	var changes []event
	for _, e := range events {
		for name, count := range e.Counters {
			c.counters[name] += count
		}
		switch {
		case e.Fault != nil:
			c.faults = append(c.faults, *e.Fault)
		case e.Change != nil:
			changes = append(changes, e)
		case e.File != nil:
			key := [2]string{e.File.Node, e.File.Name}
			c.files[key] = append(c.files[key], e)
			if e.File.Node == "origin-1" {
				c.objectNames[e.File.SHA256] = append(c.objectNames[e.File.SHA256], e.File.Name)
			}
		case e.Usage != nil:
			usage[e.Usage.Node] = append(usage[e.Usage.Node], e)
		case e.Forged != nil:
			c.forgedCopies[*e.Forged] = true
		case e.Final != nil:
			c.final = e.Final
		}
		c.require("no unexplained failure", e.Failure == "", e)
	}
	if !c.require("complete record", c.final != nil, "no final status") {
		return c
	}
	c.checkChanges(changes)
	for _, e := range events {
		if e.Read != nil {
			c.checkRead(e)
		}
	}
	for _, samples := range usage {
		c.checkUsage(samples)
	}
	c.checkFinalState()
	return c
}

// require records evidence against the named check unless it holds, and returns holds.
func (c *checker) require(name string, holds bool, evidence ...any) bool {
	if !holds {
		message, _ := json.Marshal(evidence)
		c.violations[name] = append(c.violations[name], fmt.Sprintf("%.900s", message))
	}
	return holds
}

func (c *checker) recordMaximum(name string, value int) {
	c.counters[name] = max(c.counters[name], value)
}

// hasFault reports whether a fault of one of kinds, or of any kind, affected the node in [from, to].
func (c *checker) hasFault(node string, from, to time.Duration, kinds ...string) bool {
	return slices.ContainsFunc(c.faults, func(f fault) bool {
		overlaps := f.At <= to+clockTolerance && from <= f.At+f.Duration+recoveryDuration
		return f.Node == node && overlaps && (len(kinds) == 0 || slices.Contains(kinds, f.Kind))
	})
}

func (c *checker) checkChanges(changes []event) {
	finalEpoch, unacknowledged := c.final.Snapshot>>epochShift, map[uint64]changeStatus{}
	for _, status := range c.final.Changes {
		if status.ID>>epochShift == finalEpoch {
			unacknowledged[status.ID] = status
		}
	}
	for _, e := range changes {
		change, earlier := e.Change, c.changes[e.Change.Dataset]
		c.counters["changes"]++
		c.counters["changes of kind "+change.Kind]++
		c.recordMaximum("longest change, ms", int((e.At - change.StartedAt).Milliseconds()))
		c.require("P11 change ends", e.At-change.StartedAt <= maxChangeDuration, e)
		if change.ID != 0 && change.ID>>epochShift == finalEpoch {
			status := unacknowledged[change.ID]
			hasSucceeded := status.State == "visible"
			c.require("P4 P8 change survives", hasSucceeded && status.Snapshot == change.Snapshot, status, e)
			delete(unacknowledged, change.ID)
		}
		if change.Snapshot != 0 {
			c.require("P2 submission order", len(earlier) == 0 || earlier[len(earlier)-1].Change.Snapshot <= change.Snapshot, e)
			c.changes[change.Dataset] = append(c.changes[change.Dataset], e)
		}
	}
	c.require("P8 applied once", len(unacknowledged) == 0, unacknowledged)
}

// checkUsage tests single cycles, and windows of about five seconds. The tolerance covers TLS and HTTP framing.
func (c *checker) checkUsage(samples []event) {
	const windowSampleCount, tolerance = 25, 1.02
	for index, e := range samples {
		window := samples[max(0, index-windowSampleCount) : index+1]
		var budgetBytes, responseBytes int64
		for _, sample := range window {
			budgetBytes += sample.Usage.BudgetBytes
			responseBytes += sample.Usage.ResponseBytes
		}
		seconds := (e.At - window[0].Usage.StartedAt + cycle).Seconds()
		share, uploadShare := float64(budgetBytes)/(downloadBudget*seconds), float64(responseBytes)/(uploadLimit*seconds)
		cycleShare := float64(e.Usage.PeakCycleBytes) / (downloadBudget * cycle.Seconds())
		c.recordMaximum("highest budget use in a cycle, percent", int(100*cycleShare))
		c.recordMaximum("highest use of an upload limit, percent", int(100*uploadShare))
		c.require("P5 budget of one cycle", cycleShare <= tolerance, cycleShare, e)
		c.require("upload limit", uploadShare <= 1, uploadShare, e)
		c.recordMaximum("highest budget use, percent", int(100*share))
		c.recordMaximum("highest disk use, percent", int(100*e.Usage.DiskBytes/workerCapacity))
		c.require("P5 budget", share <= tolerance, share, e)
		c.require("P7 capacity", e.Usage.DiskBytes <= workerCapacity, e)
	}
}

func (c *checker) checkFinalState() {
	remainingCount := c.final.PendingChanges + c.final.ChunksBelowFloor + c.final.VersionsWithoutRoot + len(c.final.WrongObjects)
	c.require("P11 cluster settles", remainingCount == 0, c.final)
	c.require("complete record", len(c.lastListings) == len(c.changes), "a dataset has no listing")
	c.counters["faulty workers at the end"] = len(c.final.FaultyWorkers)
	c.counters["collected objects"] = len(c.objectNames[""])
	isVisible := map[string]bool{}
	for _, listing := range c.lastListings {
		for _, chunk := range listing.Chunks {
			digest := c.getChunkHash(listing.Dataset, chunk)
			isVisible[fmt.Sprint(chunk.Version)] = true
			c.checkObject(digest, chunk, math.MaxInt64)
			isHeld := func(_ string, history []event) bool {
				return len(history) > 0 && history[len(history)-1].File.SHA256 == digest
			}
			c.require("P11 repair ends", c.countOperators(chunk.Version, isHeld) >= replicaFloor, chunk)
		}
	}
	for key, history := range c.files {
		last := history[len(history)-1]
		isObsolete := key[0] != "origin-1" && last.File.SHA256 != "" && !isVisible[key[1]]
		// The watcher does not see a removal just before a power loss.
		isObserved := !c.hasFault(key[0], last.At, c.Duration, "power-loss")
		c.require("P11 deletion ends", !isObsolete || !isObserved, last)
	}
}

// checkObject requires an object with digest that was not removed before until.
func (c *checker) checkObject(digest string, chunk listedChunk, until time.Duration) {
	isKept := slices.ContainsFunc(c.objectNames[digest], func(name string) bool {
		history := c.files[[2]string{"origin-1", name}]
		last := history[len(history)-1]
		return history[0].At-watchDelay <= until && (last.File.SHA256 == digest || last.At > until)
	})
	c.require("origin keeps visible objects", isKept, chunk, until)
}

// countOperators counts the operators with a worker whose file of version has a matching history.
func (c *checker) countOperators(version uint64, matches func(worker string, history []event) bool) int {
	operators := map[string]bool{}
	for _, n := range c.Nodes {
		history := c.files[[2]string{n.Name, fmt.Sprint(version)}]
		if matches(n.Name, history) {
			operators[n.Operator] = true
		}
	}
	return len(operators)
}
