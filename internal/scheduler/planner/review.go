package planner

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/planning"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reviewer compares the replicas of each marked version with its target.
type reviewer struct {
	*planning.Context
	fleet       *fleet.Fleet
	tasks       *taskTable
	queues      *demandQueues
	changes     *changeTracker
	selector    *selector
	splitter    *splitter
	balancer    *balancer
	domainMover *domainMover
}

// review emits every operation that a version needs and that takes no download,
// and queues the version if it needs downloads.
func (v *reviewer) review(task *task) {
	if v.tasks.byVersion[task.version] != task {
		return
	}
	if task.reviewedIn == v.StepCount || v.IsUnapplied(task.proposedIn) {
		// The state does not yet show what has been planned.
		v.Step.AwaitsCommit = v.Step.AwaitsCommit || v.IsUnapplied(task.proposedIn) && task.change != nil
		v.tasks.markDirty(task)
		return
	}
	task.reviewedIn, task.planned = v.StepCount, nil
	version := task.version
	v.releaseUselessRecords(task)
	v.tasks.updateAvailability(task)
	task.change = v.changes.findStarted(version.Change(), task)
	if task.change == nil {
		v.changes.reserveWholeCopies(task)
	}
	if version.Phase() != catalog.Visible && task.change == nil && !v.tasks.isRepairable(version) {
		v.finishTask(task)
		return
	}
	if v.splitter.splitIfHeld(task) {
		task.queuedAs = priority.None
		return
	}
	if task.abandonsParts && awaitsParts(version) && !version.Change().IsDecided() {
		v.tasks.emitOnVersion(task, placement.OpDiscardParts)
	}

	c := v.tasks.classifyReplicas(task)
	switch {
	case fleet.IsJoining(version):
		v.tasks.scheduleJoinPromotion(task)
		v.joinParts(task, &c)
	case version.Phase() == catalog.Visible:
		v.updateListing(task, &c)
	case task.change != nil:
		v.retireDrainingCopies(task, &c)
		if version.IsPart() {
			v.markLateParts(task, &c)
		}
	}
	v.markStragglers(task, &c)
	v.releaseOriginShares(task, &c)
	v.releaseStalledShares(task, &c)
	for _, isDraining := range []bool{false, true} {
		v.reuseRetiredCopies(task, &c, isDraining)
	}
	v.promoteDownloads(task, &c)
	v.cancelSurplusDownloads(task, &c)
	isSuspended := v.handleObjectFailures(task, &c)
	if task.change != nil {
		v.changes.updateReadiness(task, &c)
	}

	reason := v.tasks.getDeficit(task, &c, c.incoming)
	switch {
	case isSuspended:
		task.queuedAs = priority.None
	case reason != priority.None && v.changes.awaitsAdoption(task):
		task.queuedAs, task.waitingReason = priority.None, migrationReason
	case reason != priority.None:
		if task.waitingReason == migrationReason {
			task.waitingReason = ""
		}
		v.queues.enqueue(task, reason)
	case task.change == nil && !fleet.IsJoining(version) && len(c.incoming)+len(c.stragglers) == 0:
		v.balancer.relistForBalance(task, &c)
		v.finishTask(task)
	default:
		task.queuedAs, task.waitingReason = priority.None, ""
	}
}

// finishTask forgets a version that needs nothing, unless a step or a count still refers to it.
func (v *reviewer) finishTask(task *task) {
	task.queuedAs, task.waitingReason = priority.None, ""
	if task.isDirty {
		return
	}
	v.tasks.setMoveSource(task, nil)
	hasDomains := v.fleet.HasSites() || v.fleet.HasProviders()
	if hasDomains && task.version.Phase() == catalog.Visible && !task.isBelowFloor && !task.version.IsPart() {
		v.domainMover.addCandidate(task.version)
	}
	if !task.isBelowFloor {
		delete(v.tasks.byVersion, task.version)
	}
}

func (v *reviewer) releaseUselessRecords(task *task) {
	version := task.version
	for replica := range version.Replicas() {
		worker, replicaState := replica.Worker(), v.tasks.getState(version, replica)
		if worker.Liveness() == placement.Dead && replicaState != placement.Listed {
			if !isRetained(version, replica) || v.State.IsRevoked(worker.Name()) {
				v.tasks.emit(task, placement.OpForget, worker, priority.None)
			}
		} else if replicaState == placement.Assigned {
			if entry := v.fleet.FindDownload(version, worker); entry != nil && v.fleet.IsAbandoned(entry) {
				v.tasks.emit(task, placement.OpCancel, worker, priority.None)
			}
		}
	}
}

// updateListing lists the confirmed replicas or, if there are none, retires one
// that is surplus. So a move lists its new replica before it retires the old one. A dead
// worker's replica goes in the same step, which makes a repair one entry in the deltas.
func (v *reviewer) updateListing(task *task, c *replicaSummary) {
	version := task.version
	addedCount := 0
	for replica := range version.Replicas() {
		if v.tasks.getState(version, replica) == placement.Confirmed && replica.Worker().IsEligible() {
			if !v.tasks.admitUpdate(task) {
				return
			}
			v.tasks.emit(task, placement.OpList, replica.Worker(), priority.None)
			addedCount++
		}
	}
	// The surplus may be the replacement of an overdue holder.
	if c.reportingCount < c.aliveCount {
		return
	}
	if addedCount > 0 {
		holders := listHolders(version)
		index := slices.IndexFunc(holders,
			func(worker placement.Worker) bool { return worker.Liveness() == placement.Dead })
		if index >= 0 && len(holders)+addedCount > version.Floor() {
			v.tasks.emit(task, placement.OpRetire, holders[index], priority.None)
		}
		return
	}
	for replica := range version.Replicas() {
		// Its worker was not eligible at the publication. A retired copy can still be listed.
		isUnlistable := replica.State() == placement.Confirmed && replica.Worker().IsQuarantined() && replica.Worker().Liveness() != placement.Dead
		if isUnlistable && version.CountEligible(placement.Listed) >= version.Floor() {
			v.tasks.emit(task, placement.OpRetire, replica.Worker(), priority.None)
		}
	}
	if surplus := v.selectSurplusReplica(task, c); !surplus.IsZero() && v.tasks.admitUpdate(task) {
		v.tasks.emit(task, placement.OpRetire, surplus, priority.None)
	}
}

// retireDrainingCopies retires each draining worker's copy of a pending version that adds
// no operator to the floor, so that the drain does not wait for the rest of the change.
func (v *reviewer) retireDrainingCopies(task *task, c *replicaSummary) {
	version := task.version
	if !hasDrainingCopy(version) {
		return
	}
	isHolder := func(replica placement.Replica) bool {
		return replica.State() == placement.Confirmed && slices.Contains(c.holders, replica.Worker())
	}
	for replica := range version.Replicas() {
		worker := replica.Worker()
		if replica.State() != placement.Confirmed || !worker.IsDraining() || worker.Liveness() == placement.Dead {
			continue
		}
		operatorCount := version.CountOperators(func(other placement.Replica) bool { return other.Worker() == worker || isHolder(other) })
		if version.CountOperators(isHolder) >= min(version.Floor(), operatorCount) {
			v.tasks.emit(task, placement.OpRetire, worker, priority.None)
			c.drainingHolders = removeWorker(c.drainingHolders, worker)
		}
	}
}

func (v *reviewer) selectSurplusReplica(task *task, c *replicaSummary) placement.Worker {
	version := task.version
	var selected placement.Worker
	var selectedScore []float64
	for replica := range version.Replicas() {
		worker := replica.Worker()
		if replica.State() != placement.Listed || !placement.CanUnlist(version, worker) || (slices.Contains(c.holders, worker) && !isSurplusHolder(version, c, worker)) {
			continue
		}
		score := v.getSurplusScore(task, c, worker)
		if selected.IsZero() || slices.Compare(score, selectedScore) > 0 {
			selected, selectedScore = worker, score
		}
	}
	return selected
}

// getSurplusScore orders replicas lexicographically. The highest is retired first.
func (v *reviewer) getSurplusScore(task *task, c *replicaSummary, worker placement.Worker) []float64 {
	current := v.fleet.GetNode(worker)
	others := removeWorker(c.holders, worker)
	spread := v.fleet.GetSiteSpread(task.version, others)
	toScore := func(applies bool) float64 {
		if applies {
			return 1
		}
		return 0
	}
	return []float64{
		toScore(current.IsLost()), toScore(worker.IsDraining()), toScore(!worker.IsEligible()),
		-float64(spread.MisplacedCount), toScore(v.fleet.FindCommonProvider(task.version, others) == ""),
		toScore(current == task.moveSource), float64(len(spread.Occupied)), current.Entry.Fill,
	}
}

// isSurplusHolder reports whether the other holders meet the target, with no fewer operators.
func isSurplusHolder(version placement.Version, c *replicaSummary, worker placement.Worker) bool {
	if len(c.holders) <= getTarget(version) {
		return false
	}
	others := removeWorker(c.holders, worker)
	return len(listOperators(others)) >= min(version.Floor(), len(listOperators(c.holders)))
}

// reuseRetiredCopies meets a deficit from copies that are already on disk, in
// preference also to downloads that are under way. It uses the workers whose Draining equals isDraining.
func (v *reviewer) reuseRetiredCopies(task *task, c *replicaSummary, isDraining bool) {
	version := task.version
	if version.Phase() == catalog.Replaced && version.HasParts() {
		// Gateways already route to those copies.
		return
	}
	for replica := range version.Replicas() {
		worker := replica.Worker()
		if replica.State() != placement.Retired || worker.IsDraining() != isDraining || !worker.IsEligible() || v.fleet.Overdue[worker] {
			continue
		}
		counted := task.planned
		if version.Phase() == catalog.Pending || fleet.IsJoining(version) {
			// An adoption looks like a download until it is confirmed.
			counted = c.incoming
		}
		reason := v.tasks.getDeficit(task, c, counted)
		operators := listOperators(c.holders, counted)
		addsOperator := len(operators) >= version.Floor() || !slices.Contains(operators, worker.Operator())
		switch {
		case reason == priority.None:
			return
		case worker.IsDraining() && reason != priority.Unavailable && (reason == priority.Drain || !v.changes.isAdoptionOnly(task)):
			// A listing would restart its retention. It is not dropped while the version is below its floor.
			continue
		case !priority.IsEmergency(reason) && (!addsOperator || version.Phase() == catalog.Visible && v.tasks.isUnreliable(task, worker)):
			continue
		case reason != priority.Unavailable && v.prefersDownload(version, c, worker):
			continue
		case version.Phase() == catalog.Visible && !fleet.IsJoining(version):
			// A copy whose listing is deferred still counts, or a download would replace it.
			if v.tasks.admitUpdate(task) {
				v.tasks.emit(task, placement.OpList, worker, priority.None)
			}
			if isDraining && task.unreliableHolder.IsZero() && len(c.holders) > 0 {
				// The same holders could otherwise restart the drain's retention forever.
				task.unreliableHolder = c.holders[0]
			}
		case v.fleet.GetNode(worker).IsLagging:
			v.fleet.GetNode(worker).HasDeferredAdoption = true
			continue
		default:
			v.adoptCopy(task, v.fleet.GetNode(worker), reason)
		}
		task.planned, c.incoming = append(task.planned, worker), append(c.incoming, worker)
	}
}

// adoptCopy assigns a retired copy, which its worker only has to confirm.
func (v *reviewer) adoptCopy(task *task, holder *fleet.Node, reason pb.Reason) {
	v.tasks.emit(task, placement.OpAssign, holder.Worker, reason)
	v.fleet.ExpectAdoption(task.version, holder.Worker)
}

// promoteDownloads raises the priority of downloads that have become more urgent.
func (v *reviewer) promoteDownloads(task *task, c *replicaSummary) {
	version := task.version
	if len(c.incoming) == len(task.planned) {
		return
	}
	var downloads []placement.Replica
	for _, worker := range c.incoming {
		if replica := version.FindReplica(worker); replica.State() == placement.Assigned && worker.IsEligible() {
			downloads = append(downloads, replica)
		}
	}
	slices.SortStableFunc(downloads, func(a, b placement.Replica) int {
		return nodeprotocol.ComparePriority(a.Reason(), b.Reason())
	})
	// Each download meets the most urgent need that those before it leave.
	counted := slices.Clone(task.planned)
	for _, replica := range downloads {
		urgency := getDownloadReason(task, v.tasks.getDeficit(task, c, counted), c, counted)
		if urgency != priority.None && nodeprotocol.Precedes(urgency, replica.Reason()) {
			v.tasks.emit(task, placement.OpAssign, replica.Worker(), urgency).SourceWorker = replica.Source()
		}
		counted = append(counted, replica.Worker())
	}
}

// cancelSurplusDownloads cancels each download without which there is no deficit.
func (v *reviewer) cancelSurplusDownloads(task *task, c *replicaSummary) {
	version := task.version
	if len(c.incoming)+len(c.stragglers) == 0 || awaitsParts(version) {
		return
	}
	deficit := v.tasks.getDeficit(task, c, c.incoming)
	if deficit != priority.None && deficit != priority.Balance && !v.tasks.needsOnlySpare(task, c) {
		return
	}
	v.cancelStragglers(task, c)
	getWritten := func(worker placement.Worker) int64 {
		if entry := v.fleet.GetNode(worker).FindDownload(version); entry != nil {
			return entry.Written
		}
		return version.Size()
	}
	isInherited := func(worker placement.Worker) bool {
		entry := v.fleet.FindDownload(version, worker)
		return entry != nil && entry.IsInherited
	}
	leastAdvancedFirst := slices.SortedStableFunc(slices.Values(c.incoming), func(a, b placement.Worker) int {
		return cmp.Compare(getWritten(a), getWritten(b))
	})
	for _, worker := range leastAdvancedFirst {
		replica := version.FindReplica(worker)
		if replica.State() != placement.Assigned || (replica.Reason() == priority.Balance && v.balancer.isMoveNeeded(version)) {
			continue
		}
		others := removeWorker(c.incoming, worker)
		if slices.ContainsFunc(others, isInherited) && isInherited(worker) && v.tasks.getDeficit(task, c, nil) != priority.None {
			// An earlier leader may have started one as the replacement of the other.
			continue
		}
		// A site that lacks the chunk would need the same download again.
		isNeededAtSite := version.IsLive() && slices.Contains(v.fleet.GetSiteSpread(version, c.holders, others).Lacking, v.fleet.GetNode(worker).Entry.Site)
		if v.tasks.getDeficit(task, c, others) == priority.None && (!isNeededAtSite || replica.Reason() == priority.Balance) {
			v.tasks.emit(task, placement.OpCancel, worker, priority.None)
			c.incoming = others
		}
	}
}

// prefersDownload reports whether a copy that has reappeared after a loss stays retired. Its
// reuse would cancel a working download, and the holder may lose it again at once.
func (v *reviewer) prefersDownload(version placement.Version, c *replicaSummary, holder placement.Worker) bool {
	isWorking := func(worker placement.Worker) bool {
		entry := v.fleet.FindDownload(version, worker)
		return entry != nil && entry.LastError == "" && entry.Destination.Health.Penalty == 0
	}
	return v.fleet.GetNode(holder).HasLost(version) && slices.ContainsFunc(c.incoming, isWorking)
}

func (v *reviewer) reviewVersions() {
	for task := range v.tasks.timers.PopDue(v.Now) {
		if v.tasks.byVersion[task.version] == task {
			v.tasks.markDirty(task)
		}
	}
	v.tasks.countEndangeredVersions()
	v.tasks.markOverdueVersions()
	v.tasks.markDeferredUpdates()
	v.reviewDirtyTasks()
	sweepCount := min(max(v.tasks.sweep.getLength()/2, minSweepPerStep), maxReviewsPerStep)
	if v.Step.MassFailure {
		// Chunks without a reachable copy are likely among them.
		sweepCount = maxReviewsPerStep
	}
	for checksLeft := sweepCount * settledChecksPerReview; checksLeft > 0 && v.Step.HasMargin(planning.ReviewMargin); {
		switch version := v.tasks.sweep.popVersion(); {
		case version.IsZero():
			return
		case v.tasks.byVersion[version] != nil || !isSettled(version):
			v.review(v.tasks.getTask(version))
		case v.tasks.sweep.getLength() > longSweepLength:
			checksLeft--
			continue
		}
		checksLeft -= settledChecksPerReview
	}
}

// reviewDirtyTasks gives each queue at least half of a step's reviews. A review can mark its task again, for the next step.
func (v *reviewer) reviewDirtyTasks() {
	q := &v.tasks.dirty
	urgentCount := min(len(q.urgent), max(maxReviewsPerStep/2, maxReviewsPerStep-len(q.other)))
	otherCount := min(len(q.other), maxReviewsPerStep-urgentCount)
	v.reviewFirstTasks(&q.urgent, urgentCount, 0)
	v.reviewFirstTasks(&q.other, otherCount, planning.ReviewMargin)
}

func (v *reviewer) reviewFirstTasks(queue *[]*task, count, operationMargin int) {
	for ; count > 0 && v.Step.HasMargin(operationMargin); count-- {
		task := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		if task.isDirty {
			task.isDirty, task.isUrgentlyDirty = false, false
			v.review(task)
		}
	}
}
