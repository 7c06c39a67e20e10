package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/timeline"
	"github.com/fathom-archive/chunksched/internal/lab/report"
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// checker follows the published commits and checks the promises. This file has
// the history of snapshots, and the parts of P2 and P4 that concern it.
type checker struct {
	s              *simulation
	violationCount int
	// isP9Active is set by the first clock step or replaced disk.
	isP9Active bool

	commitTimes timeline.Timeline
	newestState *placement.State
	newest      *snapshot.Snapshot
	// abandonedNumber is the last that an abandonedBranch has committed.
	abandonedNumber uint64
	// transferred is the last snapshot that findSnapshot has built.
	transferred *snapshot.Snapshot
	// publications is indexed by commit number.
	publications map[uint64]*publication
	// retained holds the publications that have their snapshot, oldest first.
	retained []*publication
	// retainedUntil is the latest end of a query on any superseded snapshot, by
	// that snapshot's own settings.
	retainedUntil time.Duration
	workersByID   []*workerHost
	// gappedDataset names a dataset whose changes the publisher does not make.
	gappedDataset string

	changeTracker
	// decisionSequences has the catalog sequence of each decided change, by ID.
	decisionSequences map[uint64]uint64
	unfinishedWork    []workProgress
	// pipelineBase is the least base of a pipelined cycle. Only cycles of pipelineTerm have taken a number since.
	pipelineTerm, pipelineBase uint64
	// movedBytes is the total that workers have received.
	movedBytes int64
}

type publication struct {
	// coveredUntil is one grace window after the next commit, or never.
	coveredUntil time.Duration
	checksum     uint64
	hasChange    bool
	// isRestoring means that its replica lists are incomplete.
	isRestoring bool
	// snapshot is kept for the grace window, for lagging gateways.
	snapshot *snapshot.Snapshot
}

func newChecker(s *simulation) *checker {
	empty := snapshot.Empty()
	return &checker{
		s: s, newestState: placement.New(), newest: empty,
		publications:  map[uint64]*publication{0: {coveredUntil: timeline.Never, checksum: empty.Checksum()}},
		changeTracker: newChangeTracker(), decisionSequences: map[uint64]uint64{},
	}
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	c.violationCount++
	message := c.s.describeTime() + ": " + fmt.Sprintf(format, arguments...)
	c.s.recorder.AddViolation(promise, "%s", message)
	if c.isP9Active {
		c.s.recorder.AddViolation("P9", "%s was violated after a clock step or a replaced disk", promise)
	}
}

// checkCommit is called once for each log entry, after its first application to source.
func (c *checker) checkCommit(entry *logEntry, commit *schedulercore.Commit, source replica) {
	c.newestState = source.state
	if commit.SettingsChanged || entry.recovered != nil {
		c.s.settings = source.state.Settings()
	}
	if entry.recovered != nil {
		c.observeRecovery(source)
	}
	c.checkSubmissions(entry.submitted, commit.Effects)
	c.s.publisher.wakeWriters()
	c.checkDecisionsAreArchived(commit.Records)
	delta := commit.Delta
	if delta == nil {
		return
	}
	previous := c.newest
	c.checkCycleFence(entry, previous.Number(), delta.Number)
	if delta.Base != previous.Number() || !isNextNumber(delta.Base, delta.Number) {
		c.addViolation("P4", "commit %d with base %d follows published commit %d", delta.Number, delta.Base, previous.Number())
		c.s.abort(errFinished)
		return
	}
	if commit.ReplacesRouting {
		c.addPublication(receiveSnapshot(source.machine.NewFullSnapshot()))
	} else if next, err := previous.Apply(delta); err == nil {
		c.addPublication(next)
	} else {
		c.addViolation("P4", "commit %d cannot be applied to the published snapshot: %v", delta.Number, err)
		c.s.abort(errFinished)
		return
	}
	c.publications[delta.Number].hasChange = c.newest.LastChange() > previous.LastChange()
	c.observeDelta(delta)
	for _, changed := range commit.Assignments {
		c.checkRecords(c.s.workersByName[changed.Worker.Name()], changed.Assignment)
	}
	if commit.ReplacesRouting {
		for page := range source.state.RoutingPages() {
			c.observeDelta(page)
			c.checkListings(previous, page)
		}
	} else {
		c.checkListings(previous, delta)
	}
	c.checkVisibility(previous, delta)
}

// checkCycleFence checks P4 for an entry that has taken number after previousNumber. A cycle must have the entry's
// term. Its base is previousNumber, unless it is pipelined behind cycles of that term, none of which had a later base.
func (c *checker) checkCycleFence(entry *logEntry, previousNumber, number uint64) {
	if entry.term != c.pipelineTerm {
		c.pipelineTerm, c.pipelineBase = entry.term, previousNumber
	}
	cycle := entry.command.GetCycle()
	if cycle == nil {
		c.pipelineBase = number
		return
	}
	followsOwnCycles := cycle.IsPipelined && c.pipelineBase <= cycle.Base && cycle.Base < previousNumber
	if cycle.Term != entry.term || cycle.Base != previousNumber && !followsOwnCycles {
		c.addViolation("P4", "a cycle of term %d on number %d was published in term %d on number %d",
			cycle.Term, cycle.Base, entry.term, previousNumber)
	}
	c.pipelineBase = cycle.Base
}

func (c *checker) addPublication(published *snapshot.Snapshot) {
	if former := c.newest.Settings(); c.newest.Number() > 0 {
		c.publications[c.newest.Number()].coveredUntil = c.s.now + former.GraceWindow
		c.retainedUntil = max(c.retainedUntil, c.s.now+former.Retention())
	}
	c.commitTimes.Record(published.Number(), c.s.now)
	added := &publication{coveredUntil: timeline.Never, checksum: published.Checksum(), isRestoring: c.newestState.IsRestoring(), snapshot: published}
	c.publications[published.Number()], c.retained, c.newest = added, append(c.retained, added), published
	for len(c.retained) > 1 && !c.isAwaited(c.retained[0]) {
		c.retained[0].snapshot = nil
		c.retained = c.retained[1:]
	}
}

// isAwaited reports whether a gateway that lags by less than the grace window has yet to reach the snapshot.
func (c *checker) isAwaited(known *publication) bool {
	return known.coveredUntil >= c.s.now && slices.ContainsFunc(c.s.gateways, func(host *gatewayHost) bool { return host.servedNumber < known.snapshot.Number() })
}

func (c *checker) observeDelta(delta *pb.SnapshotDelta) {
	for _, worker := range delta.Workers {
		for len(c.workersByID) <= int(worker.Id) {
			c.workersByID = append(c.workersByID, nil)
		}
		c.workersByID[worker.Id] = c.s.workersByName[worker.Name]
	}
	c.s.recorder.ObserveDelta(delta, c.s.now)
}

// isCovered reports whether the snapshot was the newest within the grace window.
func (c *checker) isCovered(number uint64) bool {
	known := c.publications[number]
	return known == nil || known.coveredUntil >= c.s.now
}

// hasChange reports whether a change became visible in the commit.
func (c *checker) hasChange(number uint64) bool {
	known := c.publications[number]
	return known != nil && known.hasChange
}

// applyDelta is Snapshot.Apply, which it skips when the result is already known, so
// that all gateways share one snapshot. Each scheduler with its own state builds its
// own delta, so the checksum identifies a delta, and its address does not.
func (c *checker) applyDelta(base *snapshot.Snapshot, delta *pb.SnapshotDelta) (*snapshot.Snapshot, error) {
	known := c.publications[delta.Number]
	isKnown := known != nil && known.snapshot != nil && known.checksum == delta.Checksum
	continuesBase := !delta.Full && !base.IsPartial() && base.Number() == delta.Base
	if isKnown && continuesBase {
		return known.snapshot, nil
	}
	return base.Apply(delta)
}

// findSnapshot returns the result of a transfer, which the gateways of a large simulation share.
func (c *checker) findSnapshot(full *schedulercore.FullSnapshot) *snapshot.Snapshot {
	if known := c.publications[full.Number()]; known != nil && known.snapshot != nil {
		return known.snapshot
	}
	if c.transferred == nil || c.transferred.Number() != full.Number() {
		c.transferred = receiveSnapshot(full)
	}
	return c.transferred
}

func receiveSnapshot(full *schedulercore.FullSnapshot) *snapshot.Snapshot {
	received, err := snapshot.ApplyPages(full.Pages(new(sync.Mutex), true))
	if err != nil {
		panic(fmt.Sprintf("the pages of snapshot %d are invalid: %v", full.Number(), err))
	}
	return received
}

// checkReplica checks that a follower's application of an entry repeats the leader's.
func (c *checker) checkReplica(name string, entry *logEntry, follower replica) {
	if outcome := follower.getOutcome(); outcome != entry.outcome {
		c.addViolation("P4", "%s reached number %d with checksum %x, but number %d with checksum %x was published",
			name, outcome.number, outcome.checksum, entry.outcome.number, entry.outcome.checksum)
	}
}

func (c *checker) checkAssignment(name string, assignment *pb.Assignment) {
	if assignment.Number > max(c.newest.Number(), c.abandonedNumber) {
		c.addViolation("P4", "%s received assignment %d, but the newest commit is %d", name, assignment.Number, c.newest.Number())
	}
}

func (c *checker) checkServedSnapshot(gateway *gatewayHost, served *snapshot.Snapshot) {
	number := served.Number()
	if number < gateway.servedNumber {
		c.addViolation("P2", "%s serves snapshot %d after snapshot %d", gateway.name, number, gateway.servedNumber)
	}
	if known := c.publications[number]; known == nil || known.isRestoring || served.Checksum() != known.checksum {
		c.addViolation("P4", "%s serves a snapshot %d that was never published", gateway.name, number)
	}
}

func (c *checker) measureGauges() report.Gauges {
	gauges := report.Gauges{WatermarkAgeSeconds: c.commitTimes.GetAgeAbove(c.newestState.Watermark(), c.s.now).Seconds()}
	for dataset := range c.newestState.Datasets() {
		gauges.VisibleChunks += dataset.VisibleChunks()
	}
	for _, host := range c.s.workers {
		if !host.hasLeft {
			gauges.RetiredBytes += host.audit.retiredBytes
			gauges.PartBytes += host.disk.partBytes
			gauges.FreeBytes += host.Class.Capacity - host.disk.usedBytes
		}
	}
	return gauges
}

// isNextNumber reports whether number is the next step after base, or the first of a later generation.
func isNextNumber(base, number uint64) bool {
	if generation.GetGeneration(number) == generation.GetGeneration(base) {
		return number == base+1
	}
	return number > base && number == generation.GetFirstNumber(generation.GetGeneration(number))
}
