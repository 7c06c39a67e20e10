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

func (p *Planner) canReduceExtras() bool {
	return p.extraReduction.usedBytes > 0 && p.now >= p.extraReduction.settledAt
}

// reduceExtras sets a limit that lasts until the copies that it retires are dropped.
func (p *Planner) reduceExtras() {
	e, delay := &p.extraReduction, p.settings.HeartbeatInterval+4*p.settings.Cycle
	e.limitBytes, e.settledAt = e.usedBytes/2, p.now+delay
	e.expiresAt = e.settledAt + p.state.Retention() + 2*p.settings.SilenceTimeout() + delay
}

// countExtraBytes estimates what each worker would release without extra replicas. Like
// selectSurplusReplica, it leaves each floor to the emptiest holders of distinct operators.
func (p *Planner) countExtraBytes() map[*node]int64 {
	e := &p.extraReduction
	if e.bytesByNode != nil {
		return e.bytesByNode
	}
	e.bytesByNode = map[*node]int64{}
	getFill := func(holder *node) float64 { return holder.getShare(holder.entry.activeBytes - e.bytesByNode[holder]) }
	for _, tracked := range p.hotspots.tracked.Values() {
		version := tracked.version
		var holders []*node
		for replica := range version.Replicas() {
			if replica.State() == placement.Listed {
				holders = append(holders, p.fleet.getNode(replica.Worker()))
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
func (p *Planner) claimWorkersForChange(change placement.Change) {
	if !p.canReduceExtras() || len(change.Adds()) == 0 || !p.lacksCapacity(change) {
		return
	}
	largest := findLargestAddition(change)
	hasSpace := func(candidate *node) bool {
		return getUnlistedSpace(candidate.worker)+p.countExtraBytes()[candidate] >= candidate.worker.GetCharge(largest)
	}
	if p.getClaimedBytes(change) <= p.hotspots.spaceAboveFloors && p.canSpreadOverOperators(change, p.countExtraBytes()) &&
		p.countOperators(p.fleet.members, change, hasSpace) >= change.Dataset().Replicas() &&
		(p.countOperatorsWithCapacity(p.fleet.members, change) < change.Dataset().Replicas() || !p.canSpreadOverOperators(change, nil)) {
		p.reduceExtras()
	}
}

// claimWorkerForReplica is called if no worker can hold the replica.
func (p *Planner) claimWorkerForReplica(r *request) {
	if r.isExtra || !p.canReduceExtras() {
		return
	}
	// Each further reduction would cost a retention, so this one makes space for all repairs.
	size, missingCount, isBlockedByExtras := max(p.getCharge(r.version), 1), max(2*p.belowFloorCount, 1), false
	fitsAfterDrops := p.containsNode(p.fleet.usable, func(candidate *node) bool {
		if r.allowsWorker(candidate) {
			space, extraBytes := candidate.entry.capacity-candidate.entry.activeBytes, p.countExtraBytes()[candidate]
			missingCount -= max(space/size, 0)
			isBlockedByExtras = isBlockedByExtras || extraBytes > 0 && space+extraBytes >= size
		}
		return missingCount <= 0
	})
	if isBlockedByExtras && !fitsAfterDrops {
		p.reduceExtras()
	}
}
