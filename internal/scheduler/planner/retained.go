package planner

import (
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Gateways read a replaced version until its retention ends. It has no floor, and gets
// one new copy whenever it is read while none of its holders is alive.

// isRetained reports whether a dead worker keeps the record until the Collector finds its
// retention ended: it is a route, or the end of a drain waits for it. Gateways can still
// reach a worker that has lost only the schedulers.
func isRetained(version placement.Version, replica placement.Replica) bool {
	return replica.State() == placement.Retired && (version.Phase() == catalog.Replaced || version.Phase() == catalog.Visible && replica.Worker().IsDraining())
}

// isRepairable reports whether the version is a replaced one that can get a copy. If it is read through its parts, only engines need one.
func (t *taskTable) isRepairable(version placement.Version) bool {
	return version.Phase() == catalog.Replaced && version.GetWhole().Object() != catalog.ObjectWrong && (!version.HasParts() || t.State.HasEngines())
}

// getReplacedDeficit leaves an unread version without a copy, because that copy would
// occupy, for a retention, disk space that a visible version may need.
func (t *taskTable) getReplacedDeficit(version placement.Version, copyCount int) pb.Reason {
	// A download, which an earlier leader may have ordered, outlasts the reads that caused it.
	isAssigned := version.HasReplica(func(replica placement.Replica) bool { return replica.State() == placement.Assigned })
	switch {
	case copyCount > 0 || !isAssigned && !t.reads.readReplacedIDs[version.ID()]:
		return priority.None
	case t.State.IsRestoring():
		// No step of a restore serves this queue: the visible versions need the disk space first.
		return priority.BulkChange
	}
	return priority.Unavailable
}

func (h *hotReplicas) reviewReadReplacedVersions() {
	for _, id := range h.reads.updateReplacedIDs() {
		_, isUnserved := h.reads.unservedAt[id]
		if version := h.State.Version(id); version.CountEligible(placement.Retired) == 0 || isUnserved && version.HasParts() {
			h.tasks.MarkVersion(version)
		}
	}
}

// isRetainedVersion reports whether the version is replaced, and its retention has not ended.
func isRetainedVersion(version placement.Version, expiredNumber uint64) bool {
	return version.Phase() == catalog.Replaced && version.ReplacedAt() > expiredNumber
}

// isNeededRoute reports whether the copy, although its own retention has ended, serves a replaced
// version that has no eligible holder with a running retention.
func isNeededRoute(version placement.Version, replica placement.Replica, expiredNumber uint64) bool {
	isServing := func(other placement.Replica) bool {
		return other.State() == placement.Retired && other.Since() > expiredNumber && other.Worker().IsEligible()
	}
	return isRetainedVersion(version, expiredNumber) && replica.Worker().IsEligible() && !version.HasReplica(isServing)
}

// isNeededPart reports whether version is a retired part of an unexpired chunk whose whole copies lack their floor. It then
// outlasts its retention, unless a whole copy serves the chunk and the repair lacks space, which the parts may occupy.
// Parts that look incomplete are needed too, because a dead worker's copies have no records. All parts are needed
// until a whole copy has been listed since the join or for a retention, because a gateway's snapshot may lack the later ones.
func (c *Collector) isNeededPart(version placement.Version, expiredNumber uint64) bool {
	whole := version.Parent()
	if version.Phase() != catalog.Replaced || whole.IsZero() || whole.HasParts() {
		return false
	}
	if whole.Phase() == catalog.Replaced {
		return c.lostJoins[whole.ID()] || whole.CountEligible(placement.Retired) < whole.Floor()
	}
	if !hasCopyListedBy(whole, max(expiredNumber, version.ReplacedAt())) {
		return true
	}
	if whole.CountEligible(placement.Listed) >= whole.Floor() {
		return false
	}
	if whole.CountEligible(placement.Assigned)+whole.CountEligible(placement.Confirmed) > 0 {
		return true
	}
	for worker := range c.state.Workers() {
		hasSpace := worker.Spec().GetCapacity()-worker.GetOccupiedBytes() >= worker.GetCharge(whole)
		if hasSpace && worker.IsEligible() && !worker.IsDraining() && whole.FindReplica(worker).IsZero() {
			return true
		}
	}
	return false
}

// findYieldingHolder returns the worker that drops its retired parts of a visible chunk without any whole copy, because
// the repair has no other space. Each of those parts keeps a copy, and two unless the floor is lower, so no byte and no
// route is lost. It returns the zero value if no worker has to, or none may.
func (c *Collector) findYieldingHolder(whole placement.Version) (yielding placement.Worker) {
	wholeCount := whole.CountEligible(placement.Listed) + whole.CountEligible(placement.Assigned) +
		whole.CountEligible(placement.Confirmed)
	if whole.Phase() != catalog.Visible || wholeCount > 0 {
		return placement.Worker{}
	}
	keptCount := min(max(whole.Floor()-1, 1), 2)
	for worker := range c.state.Workers() {
		if !worker.IsEligible() || worker.IsDraining() || !whole.FindReplica(worker).IsZero() {
			continue
		}
		missingBytes := worker.GetCharge(whole) + worker.GetOccupiedBytes() -
			worker.Usage().Charges[placement.Dropping] - worker.Spec().GetCapacity()
		if missingBytes <= 0 {
			return placement.Worker{}
		}
		if yielding.IsZero() && sumRedundantParts(whole, worker, keptCount) >= missingBytes {
			yielding = worker
		}
	}
	return yielding
}

// sumRedundantParts returns the charge of the worker's retired parts of whole, or zero if one of them has fewer than
// keptCount other copies.
func sumRedundantParts(whole placement.Version, worker placement.Worker, keptCount int) (charge int64) {
	for _, part := range whole.ListRetiredParts() {
		if replica := part.FindReplica(worker); replica.IsZero() || replica.State() != placement.Retired {
			continue
		}
		if part.CountEligible(placement.Retired) <= keptCount {
			return 0
		}
		charge += worker.GetCharge(part)
	}
	return charge
}

// hasCopyListedBy reports whether an eligible copy of version has been listed since commit number or earlier.
func hasCopyListedBy(version placement.Version, number uint64) bool {
	return version.HasReplica(func(replica placement.Replica) bool {
		return replica.State() == placement.Listed && replica.Worker().IsEligible() && replica.Since() <= number
	})
}

// trackLostJoin records a chunk with retired parts that lists no whole copy of its join.
func (c *Collector) trackLostJoin(whole placement.Version) {
	if number := whole.GetJoinNumber(); number != 0 && !hasCopyListedBy(whole, number) {
		c.lostJoins[whole.ID()] = true
	}
}
