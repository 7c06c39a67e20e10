package planner

import (
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// request describes one replica to place.
type request struct {
	version           placement.Version
	reason            pb.Reason
	excludedWorkers   []placement.Worker
	excludedOperators []string
	// needsOtherOperator means that a replica at one of excludedOperators would be useless.
	needsOtherOperator bool
	// Preferences, which hold while some worker meets them: the replica goes to
	// requiredOperator, and if isHot, to a worker with query capacity left. Unless
	// acceptsFailing, it goes to none of failedOn, and to no worker that has a penalty
	// or has lost a copy of the version.
	requiredOperator      string
	failedOn              []placement.Worker
	isHot, acceptsFailing bool
	// acceptsDraining lets a draining holder build the replica locally.
	acceptsDraining bool
	// isExtra means that the floor is met without this replica.
	// isSpare means that it is a spare; see spares.go.
	isExtra, isSpare bool
	// hasFloorWithDraining means that a pending version has draining holders, and meets its floor with them.
	hasFloorWithDraining bool
	// minOperatorFreeBytes, if not zero, means that started changes may need the space of an operator with less.
	minOperatorFreeBytes int64
	// needsIdleWorker excludes the workers that have a download of this reason.
	needsIdleWorker bool
	// inheritsOriginShare means that it replaces a download that releases its share of origin_budget.
	inheritsOriginShare bool
	// spread describes the sites of the version's other replicas.
	spread siteSpread
	// joiners holds the workers of those replicas whose cohort counts as a site.
	joiners []placement.Worker
	// commonRelays carry all of those replicas.
	commonRelays []*pb.Relay
	// freeSeconds of a transfer cost nothing, because the rest of its queue takes longer.
	// So slow workers take part in a large job, but not in its end.
	freeSeconds float64
	// age is deducted from the price of a worker's fill; see getAge.
	age float64
}

func (p *Planner) newRequest(task *task, c *replicaSummary, reason pb.Reason) request {
	version := task.version
	r := request{
		version: version, reason: reason, excludedWorkers: task.planned, failedOn: task.failedOn, isHot: p.isHot(task),
		spread: p.getSiteSpread(version, c.holders, c.incoming), age: p.getAge(task),
	}
	operators := listOperators(c.holders, c.incoming)
	r.isExtra = len(operators) >= version.Floor() && !isEmergency(reason)
	r.joiners, r.commonRelays = p.listJoiners(&r, c), listCommonRelays(version, c.holders, c.incoming)
	r.isSpare = p.needsOnlySpare(task, c)
	if !r.isExtra || r.isSpare {
		r.excludedOperators = operators
	}
	r.hasFloorWithDraining = len(c.drainingHolders) > 0 && len(listOperators(c.holders, c.drainingHolders, c.incoming)) >= version.Floor()
	if r.hasFloorWithDraining {
		r.minOperatorFreeBytes = p.getMinOperatorFreeBytes(p.getCharge(version))
	}
	if version.Phase() == catalog.Pending && !r.isExtra {
		r.requiredOperator = p.findRequiredOperator(&r)
	}
	return r
}

// getAge returns the seconds that a visible version has waited for a copy: for a peer,
// for an emptier worker, or on a straggler.
func (p *Planner) getAge(task *task) float64 {
	if task.firstQueuedAt == 0 {
		return 0
	}
	return (p.now - task.firstQueuedAt).Seconds()
}

// allows checks the rules of placement.
func (r *request) allows(candidate *node) bool {
	return candidate.getFreeBytes() >= candidate.worker.GetCharge(r.version) && r.allowsWorker(candidate)
}

// allowsWorker checks all of them but the disk space.
func (r *request) allowsWorker(candidate *node) bool {
	worker := candidate.worker
	if r.version.IsPart() && !worker.SupportsParts() {
		return false
	}
	// A flapping worker's copy counts only until its change is visible.
	if slices.Contains(r.excludedOperators, worker.Operator()) || candidate.connection.isFlapping && r.version.Phase() != catalog.Pending {
		return false
	}
	isFailing := candidate.health.penalty > 0 || candidate.connection.isFlapping || slices.Contains(r.failedOn, worker) || candidate.hasLost(r.version)
	return r.version.FindReplica(worker).IsZero() && !slices.Contains(r.excludedWorkers, worker) && (r.acceptsFailing || !isFailing)
}

// canHold checks the rules and preferences that waiting for a download slot does not lift.
func (p *Planner) canHold(r *request, candidate *node) bool {
	p.visitsLeft--
	if r.requiredOperator != "" && r.requiredOperator != candidate.worker.Operator() {
		return false
	}
	return r.allows(candidate) && (!r.isHot || p.hasQueryHeadroom(candidate)) && p.canOperatorSpareSpace(r, candidate.worker.Operator())
}

// relaxUntilFeasible drops preferences until some usable worker, busy or not, can
// hold the replica, and reports whether one can.
func (p *Planner) relaxUntilFeasible(r *request) bool {
	if r.isExtra && (r.reason == hot || r.isSpare) && p.getSpareBytes(r.isSpare) < p.getCharge(r.version) {
		return false
	}
	if r.hasFloorWithDraining && !p.fitsBesideMissingReplicas(p.getCharge(r.version)) {
		// Its change does not need this replica, but may need the reserved space.
		return false
	}
	if r.isSpare {
		return p.isFeasible(r)
	}
	original := *r
	if p.relaxPlacement(r) {
		return true
	}
	*r = original
	r.acceptsFailing = true
	return p.relaxPlacement(r)
}

func (p *Planner) relaxPlacement(r *request) bool {
	for !p.isFeasible(r) {
		switch {
		case r.requiredOperator != "":
			r.requiredOperator = ""
		case r.isHot:
			r.isHot = false
		case len(r.excludedOperators) > 0 && !r.needsOtherOperator && p.canRepeatOperator(r):
			r.excludedOperators = nil
		default:
			return false
		}
	}
	return true
}

func (p *Planner) canRepeatOperator(r *request) bool {
	if r.version.Phase() == catalog.Pending {
		// Its publication needs distinct operators, so that copy would release no draining holder.
		return false
	}
	if r.reason == drain || p.state.IsRestoring() {
		return !p.canAwaitOperator(r)
	}
	return isEmergency(r.reason) || r.reason == repair
}

// canAwaitOperator reports whether a drain or a restore waits for a worker of another operator that is
// silent, lagging or starting, or has yet to drop retired copies. A lagging worker never becomes
// lost, so it counts only for the first repair_delay.
func (p *Planner) canAwaitOperator(r *request) bool {
	age, repairDelay := p.getDrainAge(r), p.settings.RepairDelay.Seconds()
	return age < stalledRepairDelays*repairDelay && p.containsNode(p.fleet.members, func(candidate *node) bool {
		if candidate.isLagging && age >= repairDelay {
			return false
		}
		return r.allowsAfterDrops(candidate) && !candidate.isLost() && !candidate.health.hasDiskFault() && !slices.Contains(r.failedOn, candidate.worker)
	})
}

// getDrainAge extends request.age to the committed start of the drain, which survives a change of the leader.
func (p *Planner) getDrainAge(r *request) float64 {
	age := r.age
	for replica := range r.version.Replicas() {
		if replica.State() == placement.Listed && replica.Worker().IsDraining() {
			age = max(age, (p.state.Elapsed() - replica.Worker().DrainStartedAt()).Seconds())
		}
	}
	return age
}

// allowsAfterDrops reports whether the candidate could take the replica once its retired copies are dropped.
func (r *request) allowsAfterDrops(candidate *node) bool {
	worker := candidate.worker
	return getUnlistedSpace(worker) >= worker.GetCharge(r.version) && !slices.Contains(r.excludedOperators, worker.Operator())
}

func getUnlistedSpace(worker placement.Worker) int64 {
	return worker.Spec().GetCapacity() - worker.Usage().Charges[placement.Listed]
}

func (p *Planner) containsNode(index nodeIndex, matches func(*node) bool) (isFound bool) {
	index.Scan(func(item indexItem) bool {
		p.visitsLeft--
		isFound = matches(item.node)
		return !isFound
	})
	return isFound
}

func (p *Planner) isFeasible(r *request) (isFeasible bool) {
	p.fleet.usable.Reverse(func(item indexItem) bool {
		isFeasible = p.canHold(r, item.node)
		return !isFeasible && item.key >= float64(r.version.Size())
	})
	return isFeasible || slices.ContainsFunc(p.listUsableContentHolders(r.version), func(worker placement.Worker) bool {
		return p.canBuildLocally(r, placement.LocalSource{Worker: worker})
	})
}

// findCheapestOffer compares the best worker of each pool, and those that can build the
// version locally. The offer has no node if no destination can take the replica.
func (p *Planner) findCheapestOffer(r *request) offer {
	model := &p.fleet.model
	cheapest := offer{cost: math.Inf(1)}
	considerOffer := func(candidate offer) {
		candidate.cost = p.getCost(r, &candidate)
		if candidate.cost < cheapest.cost {
			cheapest = candidate
		}
	}
	for _, source := range p.state.FindLocalSources(r.version) {
		if p.canBuildLocally(r, source) {
			considerOffer(model.quoteLocalBuild(r.reason, p.fleet.getNode(source.Worker), r.version.Size(), source.TransferSize))
		}
	}
	if cheapest.node != nil {
		r.freeSeconds = 0
	}
	// An urgent download does not wait for origin_budget. It preempts one that has a share.
	needsOriginShare := isUrgent(r.reason) && !r.inheritsOriginShare && !isJoining(r.version)
	matches := func(candidate *node) bool {
		if r.needsIdleWorker && candidate.loads[r.reason].ownCount > 0 {
			return false
		}
		return p.canHold(r, candidate) && p.fleet.canPreempt(candidate, r.reason) && (!needsOriginShare || p.isWithinOriginBudget(candidate, r.version.Size()))
	}
	matchesOutsideDomain := func(candidate *node) bool { return matches(candidate) && !p.repeatsDomain(r, candidate) }
	considerDownload := func(candidate *node) {
		if candidate != nil {
			considerOffer(model.quoteRequest(r, candidate))
		}
	}
	orders := []pb.Reason{r.reason}
	if r.version.IsPart() {
		orders[0] = partOrder
	} else if r.age > 0 {
		// The order of large changes ignores the band, as an old request does.
		orders = append(orders, largeChange)
	}
	for _, current := range p.fleet.pools {
		for _, order := range orders {
			candidate := current.byCost[order].findFirst(matches)
			considerDownload(candidate)
			if candidate != nil && p.repeatsDomain(r, candidate) {
				considerDownload(current.byCost[order].findFirst(matchesOutsideDomain))
			}
		}
	}
	return cheapest
}

// canBuildLocally accepts a lagging holder, whose delay is part of its cost. Without
// acceptsDraining it refuses a draining one, because each new copy would prolong the drain by a retention.
func (p *Planner) canBuildLocally(r *request, source placement.LocalSource) bool {
	worker, holder := source.Worker, p.fleet.getNode(source.Worker)
	// The worker stores the patch until it has built the copy.
	hasSpace := holder.getFreeBytes() >= worker.GetCharge(r.version)+source.TransferSize && p.canOperatorSpareSpace(r, worker.Operator()) ||
		slices.Contains(p.state.ListContentHolders(r.version), worker)
	isWorking := worker.IsEligible() && holder.isHeard && !p.fleet.overdue[worker] && !holder.health.hasDiskFault()
	return isWorking && (!worker.IsDraining() || r.acceptsDraining) && hasSpace && r.allowsWorker(holder)
}
