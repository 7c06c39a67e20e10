package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
)

// An operator takes one copy of a floor, so extra replicas can fill the only workers that a change or
// a repair can use while the fleet has free space. They are then halved until it fits.

type extraReduction struct {
	// usedBytes is the target size of all extra replicas at the last limitExtraSpace.
	usedBytes int64
	// bytesByNode caches countExtraBytes until the next limitExtraSpace.
	bytesByNode map[*fleet.Node]int64
	// limitBytes applies until expiresAt, and is not lowered again before settledAt.
	limitBytes           int64
	settledAt, expiresAt time.Duration
}

func (h *hotReplicas) canReduceExtras() bool {
	return h.extraReduction.usedBytes > 0 && h.Now >= h.extraReduction.settledAt
}

// reduceExtras sets a limit that lasts until the copies that it retires are dropped.
func (h *hotReplicas) reduceExtras() {
	e, delay := &h.extraReduction, h.Settings.HeartbeatInterval+4*h.Settings.Cycle
	e.limitBytes, e.settledAt = e.usedBytes/2, h.Now+delay
	e.expiresAt = e.settledAt + h.State.Retention() + 2*h.Settings.SilenceTimeout() + delay
}

// countExtraBytes estimates what each worker would release without extra replicas. Like
// selectSurplusReplica, it leaves each floor to the emptiest holders of distinct operators.
func (h *hotReplicas) countExtraBytes() map[*fleet.Node]int64 {
	e := &h.extraReduction
	if e.bytesByNode != nil {
		return e.bytesByNode
	}
	e.bytesByNode = map[*fleet.Node]int64{}
	getFill := func(holder *fleet.Node) float64 {
		return holder.GetShare(holder.Entry.ActiveBytes - e.bytesByNode[holder])
	}
	for _, tracked := range h.tracked.Values() {
		version := tracked.version
		var holders []*fleet.Node
		for replica := range version.Replicas() {
			if replica.State() == placement.Listed {
				holders = append(holders, h.fleet.GetNode(replica.Worker()))
			}
		}
		slices.SortStableFunc(holders, func(a, b *fleet.Node) int { return cmp.Compare(getFill(a), getFill(b)) })
		var operators []string
		for _, holder := range holders {
			if len(operators) < version.Floor() && !slices.Contains(operators, holder.Worker.Operator()) {
				operators = append(operators, holder.Worker.Operator())
			} else {
				e.bytesByNode[holder] += holder.Worker.GetCharge(version)
			}
		}
	}
	return e.bytesByNode
}

// claimWorkersForChange is called at each postponement of the change.
func (h *hotReplicas) claimWorkersForChange(change placement.Change) {
	if !h.canReduceExtras() || len(change.Adds()) == 0 || !h.changes.lacksCapacity(change) {
		return
	}
	largest := findLargestAddition(change)
	hasSpace := func(candidate *fleet.Node) bool {
		return getUnlistedSpace(candidate.Worker)+h.countExtraBytes()[candidate] >= candidate.Worker.GetCharge(largest)
	}
	if h.changes.getClaimedBytes(change) <= h.spaceAboveFloors && h.changes.canSpreadOverOperators(change, h.countExtraBytes()) &&
		h.changes.countOperators(h.fleet.Members, change, hasSpace) >= change.Dataset().Replicas() &&
		(h.changes.countOperatorsWithCapacity(h.fleet.Members, change) < change.Dataset().Replicas() || !h.changes.canSpreadOverOperators(change, nil)) {
		h.reduceExtras()
	}
}

// claimWorkerForReplica is called if no worker can hold the replica.
func (h *hotReplicas) claimWorkerForReplica(r *request) {
	if r.isExtra || !h.canReduceExtras() {
		return
	}
	// Each further reduction would cost a retention, so this one makes space for all repairs.
	size, missingCount, isBlockedByExtras := max(h.fleet.GetCharge(r.version), 1), max(2*h.tasks.belowFloorCount, 1), false
	fitsAfterDrops := h.fleet.ContainsNode(h.fleet.Usable, func(candidate *fleet.Node) bool {
		if r.allowsWorker(candidate) {
			space, extraBytes := candidate.Entry.Capacity-candidate.Entry.ActiveBytes, h.countExtraBytes()[candidate]
			missingCount -= max(space/size, 0)
			isBlockedByExtras = isBlockedByExtras || extraBytes > 0 && space+extraBytes >= size
		}
		return missingCount <= 0
	})
	if isBlockedByExtras && !fitsAfterDrops {
		h.reduceExtras()
	}
}
