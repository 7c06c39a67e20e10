package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/keyqueue"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Collector orders the deletion of retired copies and the expiry of replaced
// versions once their retention has ended, and the joins that cannot reach their floor. It is independent
// of the placement policy, and is called like a Planner.
type Collector struct {
	state *placement.State
	// retired and replaced are keyed by the commit from which the retention counts.
	retired  keyqueue.Queue[uint64, retiredCopy]
	replaced keyqueue.Queue[uint64, placement.Version]
	// retries and expiryRetries hold what was due, until it is seen to be done.
	retries                         keyqueue.Timers[retiredCopy]
	expiryRetries                   []placement.Version
	expired                         expiredCopies
	inUse                           []copyInUse
	nextJoinScanAt, nextDrainScanAt time.Duration
	// partReadLimits maps the ID of a part that has served a replaced chunk to the ReplacedAt of that chunk.
	partReadLimits map[uint64]uint64
	// lostJoins has the IDs of the chunks whose retired parts may be a gateway's only route. The records
	// of a replaced chunk do not tell that, so a new leader assumes it of each.
	lostJoins map[uint64]bool
}

type retiredCopy struct {
	version placement.Version
	worker  placement.Worker
	since   uint64
}

// findReplica returns the zero value once the record has changed.
func (r retiredCopy) findReplica() placement.Replica {
	if replica := r.version.FindReplica(r.worker); !replica.IsZero() && replica.State() == placement.Retired && replica.Since() == r.since {
		return replica
	}
	return placement.Replica{}
}

// NewCollector scans the irregular versions.
func NewCollector(current *placement.State) *Collector {
	c := &Collector{
		state: current, expired: expiredCopies{forgotten: map[forgottenCopy]bool{}},
		partReadLimits: map[uint64]uint64{}, lostJoins: map[uint64]bool{},
	}
	for version := range current.IrregularVersions() {
		c.trackVersion(version, 0)
		c.trackExpiredCopies(version, 0)
		if whole := version.Parent(); !whole.IsZero() {
			c.trackLostJoin(whole)
		}
		if version.IsPart() && version.Phase() == catalog.Expired && version.ReplacedAt() != 0 {
			// The earlier leader's limit is unknown. No expired chunk was replaced after the start of the history.
			c.partReadLimits[version.ID()] = current.HistoryStart()
		}
	}
	return c
}

// ObserveCommit tracks the copies that a command retired.
func (c *Collector) ObserveCommit(result *placement.Result) {
	first := c.state.Number()
	if result.Delta != nil {
		first = result.Delta.GetBase() + 1
	}
	for _, version := range result.Versions {
		c.trackExpiredCopies(version, first)
		if version.Phase() == catalog.Visible {
			c.trackLostJoin(version)
		}
		if result.Delta != nil {
			c.trackVersion(version, first)
		}
	}
}

// trackVersion tracks what was retired or replaced by commit first or later.
func (c *Collector) trackVersion(version placement.Version, first uint64) {
	for replica := range version.Replicas() {
		if replica.State() == placement.Retired && replica.Since() >= first {
			c.retired.Push(replica.Since(), retiredCopy{version, replica.Worker(), replica.Since()})
		}
	}
	if version.Phase() == catalog.Replaced && version.ReplacedAt() >= first {
		c.replaced.Push(version.ReplacedAt(), version)
	}
}

// Plan adds the operations that are due to step.
func (c *Collector) Plan(step *Step) {
	if hold := c.state.Catalog().RetentionHold(); hold != 0 && hold <= step.ExpiredNumber {
		step.Add(&pb.Operation{Kind: placement.OpEndRetentionHold})
	}
	c.expireVersions(step)
	c.joinBelowFloor(step)
	if current := c.state.Settings(); current.AreDeletionsPaused() {
		if !current.PauseDeletions {
			c.collectDrainedCopies(step)
		}
		return
	}
	c.dropUnusedCopies(step)
	if step.IsFull() {
		return
	}
	for entry := range c.retries.PopDue(step.Now) {
		c.dropUnlessInUse(step, entry)
		if step.IsFull() {
			return
		}
	}
	if c.state.IsFormerHistoryRetained(step.ExpiredNumber) {
		return
	}
	for entry := range c.retired.PopDue(min(step.ExpiredNumber, c.state.Watermark())) {
		c.dropUnlessInUse(step, entry)
		if step.IsFull() {
			return
		}
	}
}

// joinBelowFloor scans the joins, because the loss of an operator need not touch any of their replicas.
func (c *Collector) joinBelowFloor(step *Step) {
	if step.Now < c.nextJoinScanAt {
		return
	}
	c.nextJoinScanAt = step.Now + c.state.Settings().SilenceTimeout()
	for version := range c.state.SplitVersions() {
		if !step.IsFull() && c.state.CanJoinBelowFloor(version, step.ExpiredNumber) {
			step.Add(&pb.Operation{Kind: placement.OpJoinParts, Version: version.ID()})
		}
	}
}

func (c *Collector) expireVersions(step *Step) {
	for _, version := range c.expiryRetries {
		if version.Phase() == catalog.Replaced {
			c.replaced.Push(version.ReplacedAt(), version)
		} else if c.state.IsFormerHistoryRetained(step.ExpiredNumber) {
			// The recovery has given its copies new records, which would not be due before the next one.
			for replica := range version.Replicas() {
				c.retries.Push(step.Now, retiredCopy{version, replica.Worker(), replica.Since()})
			}
		}
	}
	c.expiryRetries = nil
	maps.DeleteFunc(c.partReadLimits, func(id, _ uint64) bool { return c.state.Version(id).IsZero() })
	maps.DeleteFunc(c.lostJoins, func(id uint64, _ bool) bool {
		whole := c.state.Version(id)
		return whole.IsZero() || whole.GetJoinNumber() == 0
	})
	for version := range c.replaced.PopDue(c.state.GetExpiryLimit(step.ExpiredNumber)) {
		if !c.isNeededPart(version, step.ExpiredNumber) {
			step.Add(&pb.Operation{Kind: placement.OpExpireVersion, Version: version.ID()})
		} else if whole := version.Parent(); whole.Phase() == catalog.Replaced {
			c.partReadLimits[version.ID()] = whole.ReplacedAt()
		}
		c.expiryRetries = append(c.expiryRetries, version)
		if step.IsFull() {
			return
		}
	}
}

// copyInUse is a copy whose retention has ended, and which is kept at most until deadline.
type copyInUse struct {
	retiredCopy
	deadline time.Duration
}

// isInUse reports whether a query that began before the version's expiry may still read it.
func (c *Collector) isInUse(version placement.Version, step *Step) bool {
	isExpiring := version.Phase() == catalog.Expired || version.ReplacedAt() <= step.ExpiredNumber
	return isExpiring && step.OldestReadable != 0 && step.OldestReadable < c.getReadLimit(version)
}

// getReadLimit returns the first snapshot whose queries cannot read version.
func (c *Collector) getReadLimit(version placement.Version) uint64 {
	if version.Phase() == catalog.Expired {
		return max(version.ReplacedAt(), c.partReadLimits[version.ID()])
	}
	return version.ReplacedAt()
}

func (c *Collector) dropUnusedCopies(step *Step) {
	c.inUse = slices.DeleteFunc(c.inUse, func(entry copyInUse) bool {
		if step.IsFull() || step.Now < entry.deadline && c.isInUse(entry.version, step) {
			return false
		}
		c.dropCopy(step, entry.retiredCopy)
		return true
	})
}

func (c *Collector) dropUnlessInUse(step *Step, entry retiredCopy) {
	if c.isInUse(entry.version, step) {
		c.inUse = append(c.inUse, copyInUse{entry, step.Now + c.state.Retention()})
	} else {
		c.dropCopy(step, entry)
	}
}

func (c *Collector) dropCopy(step *Step, entry retiredCopy) {
	if replica := entry.findReplica(); !replica.IsZero() {
		c.retries.Push(step.Now+c.state.Settings().SilenceTimeout(), entry)
		c.collectCopy(step, entry.version, replica)
	}
}

// collectCopy takes a retired copy whose retention has ended.
func (c *Collector) collectCopy(step *Step, version placement.Version, replica placement.Replica) {
	worker := replica.Worker()
	operation := &pb.Operation{Version: version.ID(), Worker: worker.ID(), Incarnation: worker.Incarnation()}
	switch {
	case worker.Liveness() == placement.Dead && isRetained(version, replica):
		operation.Kind = placement.OpForget
		c.rememberExpiredCopy(retiredCopy{version, worker, replica.Since()}, step.Now)
	case isNeededRoute(version, replica, step.ExpiredNumber):
		return
	case c.isNeededPart(version, step.ExpiredNumber) && c.findYieldingHolder(version.Parent()) != worker:
		return
	case c.state.CanDrop(version, replica, step.ExpiredNumber):
		operation.Kind = placement.OpDrop
	case version.Phase() == catalog.Visible && !fleet.IsJoining(version) && worker.IsEligible() && needsRelisting(version, worker):
		operation.Kind = placement.OpList
	default:
		return
	}
	step.Add(operation)
}

// needsRelisting reports whether the worker's retired copy returns to a version below its floor. That restarts
// its retention, so a draining worker's copy waits if silent holders and downloads would meet the floor.
func needsRelisting(version placement.Version, worker placement.Worker) bool {
	expectedCount := 0
	for replica := range version.Replicas() {
		isActive := replica.State() == placement.Assigned || replica.State() == placement.Confirmed || replica.State() == placement.Listed
		if isActive && replica.Worker().IsMember() {
			expectedCount++
		}
	}
	return version.CountEligible(placement.Listed) < version.Floor() && (!worker.IsDraining() || expectedCount < version.Floor())
}
