package planner

import (
	"math"
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// selector finds the destination and the source of one replica. It adds no operation.
type selector struct {
	*planning.Context
	fleet   *fleet.Fleet
	tasks   *taskTable
	queues  *demandQueues
	changes *changeTracker

	// drawCount seeds the pseudorandom choice of workers.
	drawCount uint32
}

// request describes one replica to place.
type request struct {
	version           placement.Version
	reason            pb.Reason
	excludedWorkers   []placement.Worker
	excludedOperators []string
	// needsOtherOperator means that a replica at one of excludedOperators would be useless.
	needsOtherOperator bool
	// Preferences, which hold while some worker meets them: the replica goes to requiredOperator.
	// Unless acceptsFailing, it goes to none of failedOn, and to no worker that has a penalty
	// or has lost a copy of the version.
	requiredOperator string
	failedOn         []placement.Worker
	acceptsFailing   bool
	// acceptsDraining lets a draining holder build the replica locally.
	acceptsDraining bool
	// isExtra means that the floor is met without this replica.
	// isSpare means that it is a spare; see spares.go.
	isExtra, isSpare bool
	// hasFloorWithDraining means that a pending version has draining holders, and meets its floor with them.
	hasFloorWithDraining bool
	// minOperatorFreeBytes, if not zero, means that started changes may need the space of an operator with less.
	minOperatorFreeBytes int64
	// reserve is the space that the replica leaves for corrections.
	reserve diskReserve
	// needsIdleWorker excludes the workers that have a download of this reason.
	needsIdleWorker bool
	// ignoresSlots lets the download wait in a busy worker's queue, where it needs no further commit.
	ignoresSlots bool
	// inheritsOriginShare means that it replaces a download that releases its share of origin_budget.
	inheritsOriginShare bool
	// spread describes the sites of the version's other replicas.
	spread fleet.SiteSpread
	// joiners holds the workers of those replicas whose cohort counts as a site.
	joiners []placement.Worker
	// commonRelays carry all of those replicas.
	commonRelays []*pb.Relay
	// commonProvider, unless empty, has all of them.
	commonProvider string
	// freeSeconds of a transfer cost nothing, because the rest of its queue takes longer.
	// So slow workers take part in a large job, but not in its end.
	freeSeconds float64
	// age is deducted from the price of a worker's fill; see getAge.
	age float64
}

func (s *selector) newRequest(task *task, c *replicaSummary, reason pb.Reason) request {
	version := task.version
	r := request{
		version: version, reason: reason, excludedWorkers: task.planned, failedOn: task.failedOn,
		spread: s.fleet.GetSiteSpread(version, c.holders, c.incoming), age: s.tasks.getAge(task), ignoresSlots: slices.Contains(s.PublishedSplits, version),
	}
	r.reserve = s.changes.getDiskReserve(task, reason)
	operators := listOperators(c.holders, c.incoming)
	r.isExtra = len(operators) >= version.Floor() && !priority.IsEmergency(reason)
	r.joiners, r.commonRelays = s.listJoiners(&r, c), listCommonRelays(version, c.holders, c.incoming)
	r.commonProvider = s.fleet.FindCommonProvider(version, c.holders, c.incoming)
	r.isSpare = s.tasks.needsOnlySpare(task, c)
	if (!r.isExtra || r.isSpare) && !s.mustJoinRepeatOperator(version, c, operators) {
		r.excludedOperators = operators
	}
	r.hasFloorWithDraining = len(c.drainingHolders) > 0 && len(listOperators(c.holders, c.drainingHolders, c.incoming)) >= version.Floor()
	if r.hasFloorWithDraining {
		r.minOperatorFreeBytes = s.getMinOperatorFreeBytes(s.fleet.GetCharge(version))
	}
	if version.Phase() == catalog.Pending && !r.isExtra {
		r.requiredOperator = s.findRequiredOperator(&r)
	}
	return r
}

// allows checks the rules of placement.
func (r *request) allows(candidate *fleet.Node) bool {
	return candidate.GetFreeBytes()-r.reserve.getBytes(candidate) >= candidate.Worker.GetCharge(r.version) && r.allowsWorker(candidate)
}

// allowsWorker checks all of them but the disk space.
func (r *request) allowsWorker(candidate *fleet.Node) bool {
	worker := candidate.Worker
	// A flapping worker's copy counts only until its change is visible.
	if slices.Contains(r.excludedOperators, worker.Operator()) || candidate.Connection.IsFlapping && r.version.Phase() != catalog.Pending {
		return false
	}
	isFailing := candidate.Health.Penalty > 0 || candidate.Connection.IsFlapping || slices.Contains(r.failedOn, worker) || candidate.HasLost(r.version)
	return r.version.FindReplica(worker).IsZero() && !slices.Contains(r.excludedWorkers, worker) && (r.acceptsFailing || !isFailing)
}

// canHold checks the rules and preferences that waiting for a download slot does not lift.
func (s *selector) canHold(r *request, candidate *fleet.Node) bool {
	s.VisitsLeft--
	if r.requiredOperator != "" && r.requiredOperator != candidate.Worker.Operator() {
		return false
	}
	return r.allows(candidate) && s.canOperatorSpareSpace(r, candidate.Worker.Operator())
}

// relaxUntilFeasible drops preferences until some usable worker, busy or not, can
// hold the replica, and reports whether one can.
func (s *selector) relaxUntilFeasible(r *request) bool {
	if r.isExtra && (r.reason == priority.Hot || r.isSpare) && s.changes.getSpareBytes(r.isSpare) < s.fleet.GetCharge(r.version) {
		return false
	}
	if r.isSpare {
		return s.isFeasible(r)
	}
	original := *r
	if s.relaxPlacement(r) {
		return true
	}
	*r = original
	r.acceptsFailing = true
	return s.relaxPlacement(r)
}

func (s *selector) relaxPlacement(r *request) bool {
	for !s.isFeasible(r) {
		switch {
		case r.requiredOperator != "":
			r.requiredOperator = ""
		case r.reserve != diskReserve{} && !r.isExtra && (r.version.Phase() == catalog.Pending || priority.IsEmergency(r.reason)):
			// The start of a change has left the reserve in the fleet, although not on each disk.
			r.reserve = diskReserve{}
		case len(r.excludedOperators) > 0 && !r.needsOtherOperator && s.canRepeatOperator(r):
			r.excludedOperators = nil
		default:
			return false
		}
	}
	return true
}

func (s *selector) canRepeatOperator(r *request) bool {
	if r.version.Phase() == catalog.Pending {
		// Its publication needs distinct operators, so that copy would release no draining holder.
		return false
	}
	if r.reason == priority.Drain || s.State.IsRestoring() {
		return !s.canAwaitOperator(r)
	}
	return priority.IsEmergency(r.reason) || r.reason == priority.Repair
}

// canAwaitOperator reports whether a drain or a restore waits for a worker of another operator that is
// silent, lagging or starting, or has yet to drop retired copies. A lagging worker never becomes
// lost, so it counts only for the first repair_delay.
func (s *selector) canAwaitOperator(r *request) bool {
	age, repairDelay := s.getDrainAge(r), s.Settings.RepairDelay.Seconds()
	return age < stalledRepairDelays*repairDelay && s.fleet.ContainsNode(s.fleet.Members, func(candidate *fleet.Node) bool {
		if candidate.IsLagging && age >= repairDelay {
			return false
		}
		return r.allowsAfterDrops(candidate) && !candidate.IsLost() && !candidate.Health.HasDiskFault() && !slices.Contains(r.failedOn, candidate.Worker)
	})
}

// getDrainAge extends request.age to the committed start of the drain, which survives a change of the leader.
func (s *selector) getDrainAge(r *request) float64 {
	age := r.age
	for replica := range r.version.Replicas() {
		if replica.State() == placement.Listed && replica.Worker().IsDraining() {
			age = max(age, (s.State.Elapsed() - replica.Worker().DrainStartedAt()).Seconds())
		}
	}
	return age
}

// allowsAfterDrops reports whether the candidate could take the replica once its retired copies are dropped.
func (r *request) allowsAfterDrops(candidate *fleet.Node) bool {
	worker := candidate.Worker
	return getUnlistedSpace(worker) >= worker.GetCharge(r.version) && !slices.Contains(r.excludedOperators, worker.Operator())
}

func getUnlistedSpace(worker placement.Worker) int64 {
	return worker.Spec().GetCapacity() - worker.GetListedBytes()
}

func (s *selector) isFeasible(r *request) (isFeasible bool) {
	s.fleet.Usable.Reverse(func(item fleet.IndexItem) bool {
		isFeasible = s.canHold(r, item.Node)
		return !isFeasible && item.Key >= float64(r.version.Size())
	})
	return isFeasible || slices.ContainsFunc(s.fleet.ListUsableContentHolders(r.version), func(worker placement.Worker) bool {
		return s.canBuildLocally(r, placement.LocalSource{Worker: worker})
	})
}

// findCheapestOffer compares the best worker of each pool, and those that can build the
// version locally. The offer has no node if no destination can take the replica.
func (s *selector) findCheapestOffer(r *request) fleet.Offer {
	model := &s.fleet.Model
	cheapest := fleet.Offer{Cost: math.Inf(1)}
	considerOffer := func(candidate fleet.Offer) {
		candidate.Cost = s.getCost(r, &candidate)
		if candidate.Cost < cheapest.Cost {
			cheapest = candidate
		}
	}
	for _, source := range s.State.FindLocalSources(r.version) {
		if s.canBuildLocally(r, source) {
			considerOffer(model.QuoteLocalBuild(r.reason, s.fleet.GetNode(source.Worker), r.version.Size(), source.TransferSize))
		}
	}
	if cheapest.Node != nil {
		r.freeSeconds = 0
	}
	// An urgent download does not wait for origin_budget. It preempts one that has a share.
	needsOriginShare := priority.IsUrgent(r.reason) && !r.inheritsOriginShare && !s.IsBuiltFromParts(r.version)
	matches := func(candidate *fleet.Node) bool {
		if r.needsIdleWorker && candidate.Loads[r.reason].OwnCount > 0 {
			return false
		}
		return s.canHold(r, candidate) && (r.ignoresSlots || s.fleet.CanPreempt(candidate, r.reason)) && (!needsOriginShare || s.fleet.IsWithinOriginBudget(candidate, r.version.Size()))
	}
	matchesOutsideDomain := func(candidate *fleet.Node) bool { return matches(candidate) && !s.repeatsDomain(r, candidate) }
	considerDownload := func(candidate *fleet.Node) {
		if candidate != nil {
			considerOffer(model.QuoteVersion(r.reason, candidate, r.version))
		}
	}
	orders := []pb.Reason{r.reason}
	if r.version.IsPart() {
		orders[0] = fleet.PartOrder
	} else if r.age > 0 {
		// The order of large changes ignores the band, as an old request does.
		orders = append(orders, priority.LargeChange)
	}
	for _, current := range s.fleet.Pools {
		for _, order := range orders {
			candidate := current.ByCost[order].FindFirst(matches)
			considerDownload(candidate)
			if candidate != nil && s.repeatsDomain(r, candidate) {
				considerDownload(current.ByCost[order].FindFirst(matchesOutsideDomain))
			}
		}
	}
	return cheapest
}

// canBuildLocally accepts a lagging holder, whose delay is part of its cost. Without
// acceptsDraining it refuses a draining one, because each new copy would prolong the drain by a retention.
func (s *selector) canBuildLocally(r *request, source placement.LocalSource) bool {
	worker, holder := source.Worker, s.fleet.GetNode(source.Worker)
	// The worker stores the patch until it has built the copy.
	hasSpace := holder.GetFreeBytes() >= worker.GetCharge(r.version)+source.TransferSize && s.canOperatorSpareSpace(r, worker.Operator()) ||
		slices.Contains(s.State.ListContentHolders(r.version), worker)
	return s.isWorking(holder) && (!worker.IsDraining() || r.acceptsDraining) && hasSpace && r.allowsWorker(holder)
}

// isWorking reports whether the worker can complete a copy, even if it is draining or lagging.
func (s *selector) isWorking(candidate *fleet.Node) bool {
	return candidate.Worker.IsEligible() && candidate.IsHeard && !s.fleet.Overdue[candidate.Worker] && !candidate.Health.HasDiskFault()
}

// drawOffer returns the offer of a pseudorandom destination whose operator has not
// reported a failure, if there is one.
func (s *selector) drawOffer(r *request) (drawn fleet.Offer) {
	f := s.fleet
	failedOperators := listOperators(r.failedOn)
	considerNode := func(item fleet.IndexItem) bool {
		candidate := item.Node
		isWitness := candidate.Health.Penalty == 0 && !slices.Contains(failedOperators, candidate.Worker.Operator())
		if candidate.Entry.IsDestination && isWitness && s.canHold(r, candidate) {
			drawn = f.Model.QuoteVersion(r.reason, candidate, r.version)
		}
		return drawn.Node == nil
	}
	s.drawCount++
	first, _ := f.Usable.GetAt(int(fleet.GetRank(uint32(r.version.ID())^fleet.GetRank(s.drawCount)) % uint32(max(f.Usable.Len(), 1))))
	f.Usable.Ascend(first, considerNode)
	if drawn.Node == nil {
		f.Usable.Scan(considerNode)
	}
	return drawn
}

// findRequiredOperator returns an operator that must take this replica for the pending
// changes to fit, or "". An operator takes one copy of a chunk, so its free space beyond
// one copy of the unplaced bytes is of no use to them. If fast workers ran far ahead
// of a slow operator, the last chunks would find space at too few operators.
func (s *selector) findRequiredOperator(r *request) string {
	t, floor := &s.fleet.Operators, r.version.Floor()
	unplacedBytes := s.changes.getUnplacedBytes()
	copyBytes := unplacedBytes / int64(floor)
	var required string
	var unusableBytes int64
	count := 0
	t.BySpace.Reverse(func(operator fleet.OperatorSpace) bool {
		if operator.FreeBytes < copyBytes {
			return false
		}
		if required == "" && !slices.Contains(r.excludedOperators, operator.Name) {
			required = operator.Name
		}
		unusableBytes += operator.FreeBytes - copyBytes
		count++
		return count < floor
	})
	finalFreeBytes := t.TotalFree - unplacedBytes
	// The end of each disk may be too small for a chunk.
	fragmentedBytes := int64(s.fleet.Usable.Len()) * s.fleet.GetCharge(r.version)
	margin := min(copyBytes+fragmentedBytes, finalFreeBytes/2)
	if count == floor || finalFreeBytes-unusableBytes >= margin {
		return ""
	}
	return required
}
