package planner

import (
	"cmp"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// review emits every operation that a version needs and that takes no download,
// and queues the version if it needs downloads.
func (p *Planner) review(task *task) {
	if p.tasks[task.version] != task {
		return
	}
	if task.reviewedIn == p.stepCount {
		// The state does not yet show what this step has planned.
		p.markDirty(task)
		return
	}
	task.reviewedIn, task.planned = p.stepCount, nil
	version := task.version
	p.releaseUselessRecords(task)
	p.updateAvailability(task)
	task.change = p.admission.findStarted(version.Change(), task)
	if task.change == nil {
		p.reserveWholeCopies(task)
	}
	if version.Phase() != catalog.Visible && task.change == nil && !p.isRepairable(version) {
		p.finishTask(task)
		return
	}
	if p.splitIfHeld(task) {
		task.queuedAs = noReason
		return
	}
	if task.abandonsParts && awaitsParts(version) && !version.Change().IsDecided() {
		p.emitOnVersion(task, placement.OpDiscardParts)
	}

	c := p.classifyReplicas(task)
	switch {
	case isJoining(version):
		p.joinParts(task, &c)
	case version.Phase() == catalog.Visible:
		p.updateListing(task, &c)
	case task.change != nil:
		p.retireDrainingCopies(task, &c)
		if version.IsPart() {
			p.markLateParts(task, &c)
		}
	}
	p.markStragglers(task, &c)
	p.releaseOriginShares(task, &c)
	p.releaseStalledShares(task, &c)
	for _, isDraining := range []bool{false, true} {
		p.reuseRetiredCopies(task, &c, isDraining)
	}
	p.promoteDownloads(task, &c)
	p.cancelSurplusDownloads(task, &c)
	isSuspended := p.handleObjectFailures(task, &c)
	if task.change != nil {
		p.updateReadiness(task, &c)
	}

	reason := p.getDeficit(task, &c, c.incoming)
	switch {
	case isSuspended:
		task.queuedAs = noReason
	case reason != noReason && p.awaitsAdoption(task, reason):
		task.queuedAs, task.waitingReason = noReason, migrationReason
	case reason != noReason:
		if task.waitingReason == migrationReason {
			task.waitingReason = ""
		}
		p.enqueue(task, &c, reason)
	case task.change == nil && !isJoining(version) && len(c.incoming)+len(c.stragglers) == 0:
		p.relistForBalance(task, &c)
		p.finishTask(task)
	default:
		task.queuedAs, task.waitingReason = noReason, ""
	}
}

// finishTask forgets a version that needs nothing, unless a step or a count still refers to it.
func (p *Planner) finishTask(task *task) {
	task.queuedAs, task.waitingReason = noReason, ""
	if task.isDirty {
		return
	}
	p.setMoveSource(task, nil)
	if p.fleet.hasSites() && task.version.Phase() == catalog.Visible && !task.isBelowFloor && !task.version.IsPart() {
		p.siteMover.addCandidate(task.version)
	}
	if !task.isBelowFloor {
		delete(p.tasks, task.version)
	}
}

func (p *Planner) releaseUselessRecords(task *task) {
	version := task.version
	for replica := range version.Replicas() {
		worker, replicaState := replica.Worker(), p.getState(version, replica)
		if worker.Liveness() == placement.Dead && replicaState != placement.Listed {
			if !isRetained(version, replica) || p.state.IsRevoked(worker.Name()) {
				p.emit(task, placement.OpForget, worker, noReason)
			}
		} else if replicaState == placement.Assigned {
			if entry := p.findDownload(version, worker); entry != nil && p.isAbandoned(entry) {
				p.emit(task, placement.OpCancel, worker, noReason)
			}
		}
	}
}

func (p *Planner) updateAvailability(task *task) {
	if parent := p.findParentTask(task.version); parent != nil {
		task = parent
	}
	version, listedCount := task.version, 0
	isVisible := version.Phase() == catalog.Visible && !version.IsPart()
	if isVisible {
		listedCount = CountServingReplicas(version)
	}
	setCountedFlag(&task.isBelowFloor, &p.belowFloorCount, isVisible && listedCount < version.Floor())
	setCountedFlag(&task.isUnavailable, &p.unavailableCount, isVisible && listedCount == 0)
	var missingBytes int64
	if task.isBelowFloor {
		missingBytes = int64(countMissingCopies(version)) * version.Size()
	}
	p.missingBytes, task.missingBytes = p.missingBytes+missingBytes-task.missingBytes, missingBytes
}

// setCountedFlag sets a flag and maintains the count of such flags that are true.
func setCountedFlag(flag *bool, count *int64, value bool) {
	if *flag == value {
		return
	}
	*flag = value
	if value {
		*count++
	} else {
		*count--
	}
}

// updateListing lists the confirmed replicas or, if there are none, retires one
// that is surplus. So a move lists its new replica before it retires the old one.
func (p *Planner) updateListing(task *task, c *replicaSummary) {
	version := task.version
	isListing := false
	for replica := range version.Replicas() {
		if p.getState(version, replica) == placement.Confirmed && replica.Worker().IsEligible() {
			p.emit(task, placement.OpList, replica.Worker(), noReason)
			isListing = true
		}
	}
	// The surplus may be the replacement of an overdue holder.
	if isListing || c.reportingCount < c.aliveCount {
		return
	}
	for replica := range version.Replicas() {
		// Its worker was not eligible at the publication. A retired copy can still be listed.
		isUnlistable := replica.State() == placement.Confirmed && replica.Worker().IsQuarantined() && replica.Worker().Liveness() != placement.Dead
		if isUnlistable && version.CountEligible(placement.Listed) >= version.Floor() {
			p.emit(task, placement.OpRetire, replica.Worker(), noReason)
		}
	}
	if surplus := p.selectSurplusReplica(task, c); !surplus.IsZero() {
		p.emit(task, placement.OpRetire, surplus, noReason)
	}
}

// retireDrainingCopies retires each draining worker's copy of a pending version that adds
// no operator to the floor, so that the drain does not wait for the rest of the change.
func (p *Planner) retireDrainingCopies(task *task, c *replicaSummary) {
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
			p.emit(task, placement.OpRetire, worker, noReason)
			c.drainingHolders = removeWorker(c.drainingHolders, worker)
		}
	}
}

func (p *Planner) selectSurplusReplica(task *task, c *replicaSummary) placement.Worker {
	version := task.version
	var selected placement.Worker
	var selectedScore []float64
	for replica := range version.Replicas() {
		worker := replica.Worker()
		if replica.State() != placement.Listed || !placement.CanUnlist(version, worker) || (slices.Contains(c.holders, worker) && !isSurplusHolder(version, c, worker)) {
			continue
		}
		score := p.getSurplusScore(task, c, worker)
		if selected.IsZero() || slices.Compare(score, selectedScore) > 0 {
			selected, selectedScore = worker, score
		}
	}
	return selected
}

// getSurplusScore orders replicas lexicographically. The highest is retired first.
func (p *Planner) getSurplusScore(task *task, c *replicaSummary, worker placement.Worker) []float64 {
	current := p.fleet.getNode(worker)
	spread := p.getSiteSpread(task.version, removeWorker(c.holders, worker))
	toScore := func(applies bool) float64 {
		if applies {
			return 1
		}
		return 0
	}
	return []float64{
		toScore(current.isLost()), toScore(worker.IsDraining()), toScore(!worker.IsEligible()),
		-float64(spread.misplacedCount), toScore(current == task.moveSource), float64(len(spread.occupied)), current.entry.fill,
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
func (p *Planner) reuseRetiredCopies(task *task, c *replicaSummary, isDraining bool) {
	version := task.version
	for replica := range version.Replicas() {
		worker := replica.Worker()
		if replica.State() != placement.Retired || worker.IsDraining() != isDraining || !worker.IsEligible() || p.fleet.overdue[worker] {
			continue
		}
		counted := task.planned
		if version.Phase() == catalog.Pending || isJoining(version) {
			// An adoption looks like a download until it is confirmed.
			counted = c.incoming
		}
		reason := p.getDeficit(task, c, counted)
		operators := listOperators(c.holders, counted)
		addsOperator := len(operators) >= version.Floor() || !slices.Contains(operators, worker.Operator())
		switch {
		case reason == noReason:
			return
		case worker.IsDraining() && reason != unavailable && !p.awaitsAdoption(task, reason):
			// A listing would restart its retention. It is not dropped while the version is below its floor.
			continue
		case !isEmergency(reason) && (!addsOperator || version.Phase() == catalog.Visible && p.isUnreliable(task, worker)):
			continue
		case reason != unavailable && p.prefersDownload(version, c, worker):
			continue
		case version.Phase() == catalog.Visible && !isJoining(version):
			p.emit(task, placement.OpList, worker, noReason)
			if isDraining && task.unreliableHolder.IsZero() && len(c.holders) > 0 {
				// The same holders could otherwise restart the drain's retention forever.
				task.unreliableHolder = c.holders[0]
			}
		case p.fleet.getNode(worker).isLagging:
			p.fleet.getNode(worker).hasDeferredAdoption = true
			continue
		default:
			p.adoptCopy(task, p.fleet.getNode(worker), reason)
		}
		task.planned, c.incoming = append(task.planned, worker), append(c.incoming, worker)
	}
}

// adoptCopy assigns a retired copy, which its worker only has to confirm.
func (p *Planner) adoptCopy(task *task, holder *node, reason pb.Reason) {
	p.emit(task, placement.OpAssign, holder.worker, reason)
	p.adopting[replicaKey{task.version.ID(), holder.worker.ID()}] = true
}

// promoteDownloads raises the priority of downloads that have become more urgent.
func (p *Planner) promoteDownloads(task *task, c *replicaSummary) {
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
		if urgency := getDownloadReason(p.getDeficit(task, c, counted), c, counted); urgency != noReason && nodeprotocol.Precedes(urgency, replica.Reason()) {
			p.emit(task, placement.OpAssign, replica.Worker(), urgency).SourceWorker = replica.Source()
		}
		counted = append(counted, replica.Worker())
	}
}

// cancelSurplusDownloads cancels each download without which there is no deficit.
func (p *Planner) cancelSurplusDownloads(task *task, c *replicaSummary) {
	version := task.version
	if len(c.incoming)+len(c.stragglers) == 0 || awaitsParts(version) {
		return
	}
	deficit := p.getDeficit(task, c, c.incoming)
	if deficit != noReason && deficit != balance && !p.needsOnlySpare(task, c) {
		return
	}
	p.cancelStragglers(task, c)
	getWritten := func(worker placement.Worker) int64 {
		if entry := p.fleet.getNode(worker).findDownload(version); entry != nil {
			return entry.written
		}
		return version.Size()
	}
	isInherited := func(worker placement.Worker) bool {
		entry := p.findDownload(version, worker)
		return entry != nil && entry.isInherited
	}
	leastAdvancedFirst := slices.SortedStableFunc(slices.Values(c.incoming), func(a, b placement.Worker) int {
		return cmp.Compare(getWritten(a), getWritten(b))
	})
	for _, worker := range leastAdvancedFirst {
		replica := version.FindReplica(worker)
		if replica.State() != placement.Assigned || (replica.Reason() == balance && !p.settings.IsRebalancePaused()) {
			continue
		}
		others := removeWorker(c.incoming, worker)
		if slices.ContainsFunc(others, isInherited) && isInherited(worker) && p.getDeficit(task, c, nil) != noReason {
			// An earlier leader may have started one as the replacement of the other.
			continue
		}
		// A site that lacks the chunk would need the same download again.
		isNeededAtSite := version.IsLive() && slices.Contains(p.getSiteSpread(version, c.holders, others).lacking, p.fleet.getNode(worker).entry.site)
		if p.getDeficit(task, c, others) == noReason && (!isNeededAtSite || replica.Reason() == balance) {
			p.emit(task, placement.OpCancel, worker, noReason)
			c.incoming = others
		}
	}
}
