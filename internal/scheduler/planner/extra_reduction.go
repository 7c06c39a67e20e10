package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// An operator takes one copy of a floor, so extra replicas can fill the only workers that a change or
// a repair can use while the fleet has free space. They are then halved until it fits.

type extraReduction struct {
	// usedBytes is the target size of all extra replicas at the last limitExtraSpace.
	usedBytes int64
	// bytesByNode caches countExtraBytes until the next limitExtraSpace.
	bytesByNode map[*node]int64
	// limitBytes applies until expiresAt, and is not lowered again before settledAt.
	limitBytes           int64
	settledAt, expiresAt time.Duration
}

func (h *hotReplicas) canReduceExtras() bool {
	return h.extraReduction.usedBytes > 0 && h.now >= h.extraReduction.settledAt
}

// reduceExtras sets a limit that lasts until the copies that it retires are dropped.
func (h *hotReplicas) reduceExtras() {
	e, delay := &h.extraReduction, h.settings.HeartbeatInterval+4*h.settings.Cycle
	e.limitBytes, e.settledAt = e.usedBytes/2, h.now+delay
	e.expiresAt = e.settledAt + h.state.Retention() + 2*h.settings.SilenceTimeout() + delay
}

// countExtraBytes estimates what each worker would release without extra replicas. Like
// selectSurplusReplica, it leaves each floor to the emptiest holders of distinct operators.
func (h *hotReplicas) countExtraBytes() map[*node]int64 {
	e := &h.extraReduction
	if e.bytesByNode != nil {
		return e.bytesByNode
	}
	e.bytesByNode = map[*node]int64{}
	getFill := func(holder *node) float64 { return holder.getShare(holder.entry.activeBytes - e.bytesByNode[holder]) }
	for _, tracked := range h.tracked.Values() {
		version := tracked.version
		var holders []*node
		for replica := range version.Replicas() {
			if replica.State() == placement.Listed {
				holders = append(holders, h.fleet.getNode(replica.Worker()))
			}
		}
		slices.SortStableFunc(holders, func(a, b *node) int { return cmp.Compare(getFill(a), getFill(b)) })
		var operators []string
		for _, holder := range holders {
			if len(operators) < version.Floor() && !slices.Contains(operators, holder.worker.Operator()) {
				operators = append(operators, holder.worker.Operator())
			} else {
				e.bytesByNode[holder] += holder.worker.GetCharge(version)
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
	hasSpace := func(candidate *node) bool {
		return getUnlistedSpace(candidate.worker)+h.countExtraBytes()[candidate] >= candidate.worker.GetCharge(largest)
	}
	if h.changes.getClaimedBytes(change) <= h.spaceAboveFloors && h.changes.canSpreadOverOperators(change, h.countExtraBytes()) &&
		h.changes.countOperators(h.fleet.members, change, hasSpace) >= change.Dataset().Replicas() &&
		(h.changes.countOperatorsWithCapacity(h.fleet.members, change) < change.Dataset().Replicas() || !h.changes.canSpreadOverOperators(change, nil)) {
		h.reduceExtras()
	}
}

// claimWorkerForReplica is called if no worker can hold the replica.
func (h *hotReplicas) claimWorkerForReplica(r *request) {
	if r.isExtra || !h.canReduceExtras() {
		return
	}
	// Each further reduction would cost a retention, so this one makes space for all repairs.
	size, missingCount, isBlockedByExtras := max(h.fleet.getCharge(r.version), 1), max(2*h.tasks.belowFloorCount, 1), false
	fitsAfterDrops := h.fleet.containsNode(h.fleet.usable, func(candidate *node) bool {
		if r.allowsWorker(candidate) {
			space, extraBytes := candidate.entry.capacity-candidate.entry.activeBytes, h.countExtraBytes()[candidate]
			missingCount -= max(space/size, 0)
			isBlockedByExtras = isBlockedByExtras || extraBytes > 0 && space+extraBytes >= size
		}
		return missingCount <= 0
	})
	if isBlockedByExtras && !fitsAfterDrops {
		h.reduceExtras()
	}
}
