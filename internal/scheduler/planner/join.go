package planner

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A version that is visible through its parts is joining: it gets its whole copies from the
// parts' holders, by the rules of a pending version.

// getJoinReason returns the priority of a join. Unless it yields, it precedes repairs, because parts multiply the
// risk of an outage.
func (t *taskTable) getJoinReason(version placement.Version) pb.Reason {
	if t.getRemainingYieldTime(version) > 0 {
		return priority.LargeChange
	}
	return priority.SmallChange
}

// getRemainingYieldTime returns for how long a join still yields to corrections and repairs. It does in a small fleet,
// of which its downloads and uploads would occupy a large share, for maxRepairDelays after its publication. Without
// that limit, they would preempt it for as long as they continue. It never yields in a fleet with an engine, where
// queries and the next correction wait for it. See journal/price-of-parts.md.
func (t *taskTable) getRemainingYieldTime(version placement.Version) time.Duration {
	const maxFleetShare, maxRepairDelays = 1.0 / 8, 2
	if t.State.HasEngines() || float64(2*version.Floor()) <= maxFleetShare*float64(len(t.fleet.Nodes)) {
		return 0
	}
	// GetCommitAge does not exceed one retention.
	limit := min(maxRepairDelays*t.Settings.RepairDelay, t.State.Retention())
	return max(limit-t.State.GetCommitAge(version.VisibleFrom()), 0)
}

// scheduleJoinPromotion sets a timer for the review that raises the priority of a yielding join.
func (t *taskTable) scheduleJoinPromotion(task *task) {
	if remaining := t.getRemainingYieldTime(task.version); remaining > 0 && t.Now >= task.promotionAt {
		// The committed time advances about once in a heartbeat_interval.
		task.promotionAt = t.Now + max(remaining, t.Settings.HeartbeatInterval)
		t.timers.Push(task.promotionAt, task)
	}
}

// shouldJoinFromOrigin applies the rule of mass repairs: while they use every budget, the uploads of the parts' holders
// would delay them, and halve the join's speed. Any doubt about the origin, or a limit on it, selects the parts.
func (s *selector) shouldJoinFromOrigin(task *task) bool {
	isOriginUsable := s.Settings.OriginBudget == 0 && len(task.failedOn) == 0 && !s.fleet.IsOriginFailing() && !s.tasks.isObjectSuspect(task.version) && !s.fleet.IsHostStalled(task.version)
	return isOriginUsable && (s.queues.arePeersSaturated(priority.Repair) || s.queues.arePeersSaturated(priority.LastCopy))
}

// reserveWholeCopies continues the reservation of a published change. A join that
// cannot fit reserves nothing, so that it blocks no change.
func (t *changeTracker) reserveWholeCopies(task *task) {
	missingCount := 0
	if version := task.version; fleet.IsJoining(version) && !task.lacksJoinCapacity {
		missingCount = max(version.Floor()-version.CountEligible(placement.Assigned)-version.CountEligible(placement.Confirmed), 0)
	}
	t.reserveReplicas(task, missingCount)
}

// allowsJoinAfterDrops counts confirmed copies as lasting, because those of another join that cannot fit are never dropped.
func (r *request) allowsJoinAfterDrops(candidate *fleet.Node) bool {
	worker := candidate.Worker
	return r.allowsAfterDrops(candidate) && getUnlistedSpace(worker)-worker.Usage().Charges[placement.Confirmed] >= worker.GetCharge(r.version)
}

// isAwaitedJoin reports whether engine queries of the version may be waiting for its whole copies.
func (t *taskTable) isAwaitedJoin(version placement.Version) bool {
	return t.State.HasEngines() && t.IsBuiltFromParts(version)
}

// getJoinTarget omits the extra replicas while engine queries wait for copies at two operators. All joining workers
// share the uploads of the parts' holders, so the first copies would take as long as the last.
func (t *taskTable) getJoinTarget(version placement.Version, c *replicaSummary) int {
	if t.isAwaitedJoin(version) && len(listOperators(c.holders, c.drainingHolders)) < min(2, version.Floor()) {
		return version.Floor()
	}
	return getTarget(version)
}

// findDrainingJoinOffer serves an awaited join that no usable worker can take, while its whole copies lack the two operators
// of an engine query. It selects a draining worker with an unretired part, whose drain already waits for this chunk.
func (s *selector) findDrainingJoinOffer(r *request, c *replicaSummary) (selected fleet.Offer) {
	operators := listOperators(c.holders, c.drainingHolders, c.incoming)
	if len(operators) >= min(2, r.version.Floor()) {
		return selected
	}
	getScore := func(offer *fleet.Offer) []float64 {
		return []float64{float64(slices.Index(r.failedOn, offer.Node.Worker)), offer.GetFinishTime()}
	}
	for _, part := range r.version.Parts() {
		for replica := range part.Replicas() {
			worker, candidate := replica.Worker(), s.fleet.GetNode(replica.Worker())
			isServing := replica.State() == placement.Confirmed || replica.State() == placement.Listed
			if !isServing || !worker.IsDraining() || !s.isWorking(candidate) || candidate.IsLagging || slices.Contains(operators, worker.Operator()) || !r.allows(candidate) {
				continue
			}
			if offer := s.fleet.Model.QuoteVersion(r.reason, candidate, r.version); selected.Node == nil || slices.Compare(getScore(&offer), getScore(&selected)) < 0 {
				selected = offer
			}
		}
	}
	return selected
}

// enqueueJoins lets the commit that publishes a change also assign the whole copies that engine
// queries then wait for. Otherwise an outage of the schedulers before their next commit would hold those queries.
func (t *changeTracker) enqueueJoins(change placement.Change) {
	for _, version := range change.Adds() {
		if task := t.tasks.byVersion[version]; task != nil && version.HasParts() && t.State.HasEngines() {
			t.PublishedSplits = append(t.PublishedSplits, version)
			t.queues.enqueue(task, t.tasks.getJoinReason(version))
		}
	}
}

// servePublishedJoins overtakes the demands that wait for a download slot, which these joins do not.
func (d *dispatcher) servePublishedJoins() {
	for _, version := range d.PublishedSplits {
		if task := d.tasks.byVersion[version]; task != nil && task.queuedAs == priority.SmallChange && d.CanContinue() && d.serveDemand(task, task.queuedAs, 0) == demandEnded {
			task.queuedAs = priority.None
		}
	}
}

// getResumedJoinDeficit applies to a replaced version in parts. Its successor has cancelled its join,
// but an engine query that has sent bytes cannot restart, and reports the version if its whole copies fail.
func (t *taskTable) getResumedJoinDeficit(version placement.Version, c *replicaSummary, incoming []placement.Worker) pb.Reason {
	_, isUnserved := t.reads.unservedAt[version.ID()]
	// A download, which an earlier leader may have ordered, outlasts the report.
	isNeeded := isUnserved || version.CountEligible(placement.Assigned) > 0
	holders := slices.DeleteFunc(slices.Clone(c.holders), func(worker placement.Worker) bool { return !worker.IsEligible() })
	if isNeeded && len(listOperators(holders, incoming)) < version.Floor() {
		return t.getJoinReason(version)
	}
	return priority.None
}

// wouldCancelAwaitedJoin reports whether the change must wait for the whole copies of what it removes. Otherwise, under
// repeated corrections, no version would get any, and a running query would have no spare. A join delays nothing once
// a download has failed, or during a pause, which earlier releases' workers obey. After repair_delay it must progress,
// and delays no deletion, which starts no further join.
func (t *changeTracker) wouldCancelAwaitedJoin(change placement.Change) bool {
	return t.State.HasEngines() && !t.Settings.PauseDownloads && slices.ContainsFunc(change.Removes(), func(version placement.Version) bool {
		task := t.tasks.byVersion[version]
		isRunning := fleet.IsJoining(version) && version.CountEligible(placement.Assigned) > 0 && task != nil && len(task.failedOn) == 0 && task.failedRoundCount == 0
		return isRunning && (t.State.GetCommitAge(version.VisibleFrom()) < t.Settings.RepairDelay || len(change.Adds()) > 0 && t.hasRecentProgress(version))
	})
}

// hasRecentProgress reports whether a download of the version has received bytes within repair_delay.
func (t *changeTracker) hasRecentProgress(version placement.Version) bool {
	return version.HasReplica(func(replica placement.Replica) bool {
		entry := t.fleet.FindDownload(version, replica.Worker())
		return entry != nil && entry.ProgressedAt != 0 && t.Now-entry.ProgressedAt < t.Settings.RepairDelay
	})
}

// joinParts switches to the whole copies at their floor, and once the extra replicas under way can take the load too.
func (v *reviewer) joinParts(task *task, c *replicaSummary) {
	awaitsExtras := v.tasks.isBusy(task.version) && len(c.holders) < getTarget(task.version) && len(c.incoming) > 0
	if !awaitsExtras && len(listOperators(c.holders, c.drainingHolders)) >= task.version.Floor() {
		v.tasks.emitOnVersion(task, placement.OpJoinParts)
	} else {
		v.retireDrainingCopies(task, c)
	}
}

// CountServingReplicas counts the listed replicas on eligible workers. One replica of a joining version is one copy of each part.
func CountServingReplicas(version placement.Version) int {
	return CountServingReplicasFunc(version, func(counted placement.Version) int { return counted.CountEligible(placement.Listed) })
}

// CountServingReplicasFunc is CountServingReplicas, with countReplicas for the copies of one version or part.
func CountServingReplicasFunc(version placement.Version, countReplicas func(placement.Version) int) int {
	count := countReplicas(version)
	for index, part := range version.Parts() {
		if partCount := countReplicas(part); index == 0 || partCount < count {
			count = partCount
		}
	}
	return count
}

// mustJoinRepeatOperator reports whether a join has fewer copies than its floor, although operators includes
// that of every worker that the join awaits. State.CanJoinBelowFloor waits for the missing copies.
func (s *selector) mustJoinRepeatOperator(version placement.Version, c *replicaSummary, operators []string) bool {
	if !fleet.IsJoining(version) || len(c.holders)+len(c.incoming) >= version.Floor() {
		return false
	}
	operators = append(listOperators(c.drainingHolders), operators...)
	for worker := range s.State.Workers() {
		if version.IsJoinAwaiting(worker) && !slices.Contains(operators, worker.Operator()) {
			return false
		}
	}
	return true
}
