package baseline

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Short names of the reasons; see pb.Reason.
const (
	noReason     = pb.Reason_REASON_UNSPECIFIED
	lastCopy     = pb.Reason_REASON_LAST_COPY
	repair       = pb.Reason_REASON_REPAIR
	normalChange = pb.Reason_REASON_CHANGE
	drain        = pb.Reason_REASON_DRAIN
	bulkChange   = pb.Reason_REASON_BULK_CHANGE
	balance      = pb.Reason_REASON_BALANCE
)

var reasonsByUrgency = []pb.Reason{lastCopy, normalChange, repair, drain, bulkChange, balance}

// maxSubstitutePoints bounds the search for a substitute in a fleet that has none.
const maxSubstitutePoints = 256

// reviewVersion emits the operations that take a version one step toward the ideal.
func (p *Planner) reviewVersion(version placement.Version) {
	if p.isReviewed[version] {
		// The state does not yet show what this step has planned.
		p.markDirty(version)
		return
	}
	p.isReviewed[version] = true
	for replica := range version.Replicas() {
		if replica.Worker().Liveness() == placement.Dead && replica.State() != placement.Listed {
			p.emitOperation(placement.OpForget, version, replica.Worker(), noReason)
		}
	}
	if !version.IsLive() {
		return
	}
	var holders []placement.Worker
	for _, memberIndex := range p.ideal.FindHolders(version) {
		holders = append(holders, p.members[memberIndex])
	}
	if version.Phase() == catalog.Visible {
		p.updateListing(version, holders)
	}
	p.updateDownloads(version, holders)
}

// emitOperation also marks the version, because the operation may take no effect.
func (p *Planner) emitOperation(kind pb.OperationKind, version placement.Version, worker placement.Worker, reason pb.Reason) {
	p.step.Add(&pb.Operation{Kind: kind, Version: version.ID(), Worker: worker.ID(), Reason: reason})
	p.markDirty(version)
}

// updateListing lists the complete copies or, if there are none to list, retires
// one replica that is not on an ideal holder.
func (p *Planner) updateListing(version placement.Version, holders []placement.Worker) {
	var surplus placement.Worker
	isListing := false
	for replica := range version.Replicas() {
		worker := replica.Worker()
		replicaState, isHolder := p.getState(version, worker), slices.Contains(holders, worker)
		switch {
		case worker.IsEligible() && (replicaState == placement.Confirmed || replicaState == placement.Retired && isHolder):
			p.emitOperation(placement.OpList, version, worker, noReason)
			isListing = true
		case replicaState == placement.Listed && !isHolder && canRetire(version, worker):
			if surplus.IsZero() || rankSurplus(worker) > rankSurplus(surplus) {
				surplus = worker
			}
		}
	}
	if !isListing && !surplus.IsZero() {
		p.emitOperation(placement.OpRetire, version, surplus, noReason)
	}
}

// canRetire reports whether the floor stays listed on distinct operators without the worker.
func canRetire(version placement.Version, worker placement.Worker) bool {
	isOtherListed := func(replica placement.Replica) bool {
		return replica.State() == placement.Listed && replica.Worker() != worker && replica.Worker().IsMember()
	}
	return placement.CanUnlist(version, worker) && (!worker.IsMember() || version.CountOperators(isOtherListed) >= version.Floor())
}

// rankSurplus is highest for the worker whose replica is the least useful.
func rankSurplus(worker placement.Worker) int {
	switch {
	case worker.Liveness() == placement.Dead:
		return 2
	case worker.IsDraining():
		return 1
	default:
		return 0
	}
}

// coverage counts the copies of a version that exist or are expected.
type coverage struct {
	version placement.Version
	// operators holds those of the copies that stay.
	operators     []string
	drainingCount int
	// usesSubstitutes lets workers other than the ideal holders meet the floor.
	usesSubstitutes bool
}

func (p *Planner) countCopies(version placement.Version, holders []placement.Worker) coverage {
	// Changes that each waited for a full holder could deadlock on the space that they hold.
	lacksSpace := func(worker placement.Worker) bool { return p.getNode(worker).lacksSpace(version) }
	c := coverage{version: version, usesSubstitutes: p.config.UseSubstitutes || slices.ContainsFunc(holders, lacksSpace)}
	for replica := range version.Replicas() {
		worker, replicaState := replica.Worker(), p.getState(version, replica.Worker())
		isRelisted := replicaState == placement.Retired && version.Phase() == catalog.Visible && worker.IsEligible() && slices.Contains(holders, worker)
		switch {
		case replicaState != placement.Confirmed && replicaState != placement.Listed && !isRelisted:
		case version.Phase() == catalog.Pending && worker.IsEligible(), version.Phase() == catalog.Visible && worker.IsMember():
			c.addCopy(worker)
		case version.Phase() == catalog.Visible && worker.Liveness() != placement.Dead:
			c.drainingCount++
		}
	}
	return c
}

func (c *coverage) hasOperator(worker placement.Worker) bool {
	return slices.Contains(c.operators, worker.Operator())
}

func (c *coverage) addCopy(worker placement.Worker) {
	if !c.hasOperator(worker) {
		c.operators = append(c.operators, worker.Operator())
	}
}

// getDeficit returns the reason for a copy at one more operator.
func (c *coverage) getDeficit() pb.Reason {
	count, floor := len(c.operators), c.version.Floor()
	switch {
	case count >= floor:
		return balance
	case c.version.Phase() == catalog.Pending && c.version.Change().IsBulk():
		return bulkChange
	case c.version.Phase() == catalog.Pending:
		return normalChange
	case count+c.drainingCount < min(2, floor):
		return lastCopy
	case count+c.drainingCount < floor:
		return repair
	default:
		return drain
	}
}

// addDownload returns the reason for a download by the worker, and counts it if it
// reduces the deficit. With substitutes, that of an unavailable worker does not.
func (p *Planner) addDownload(c *coverage, worker placement.Worker) pb.Reason {
	if c.hasOperator(worker) || c.usesSubstitutes && c.getDeficit() != drain && !p.isAvailable(p.getNode(worker), c.version) {
		return balance
	}
	reason := c.getDeficit()
	c.addCopy(worker)
	return reason
}

// updateDownloads counts the downloads in progress toward the floor before new ones.
func (p *Planner) updateDownloads(version placement.Version, holders []placement.Worker) {
	c := p.countCopies(version, holders)
	for replica := range version.Replicas() {
		if p.getState(version, replica.Worker()) == placement.Assigned && replica.Worker().Liveness() != placement.Dead {
			p.reviewDownload(&c, replica, slices.Contains(holders, replica.Worker()))
		}
	}
	for _, worker := range holders {
		if replicaState := p.getState(version, worker); replicaState == placement.Gone || replicaState == placement.Retired && version.Phase() == catalog.Pending {
			p.requestDownload(version, p.getNode(worker), p.addDownload(&c, worker))
		}
	}
	for reason := c.getDeficit(); c.usesSubstitutes && reason != balance && reason != drain; reason = c.getDeficit() {
		substitute := p.findSubstitute(&c, reason)
		if substitute.IsZero() {
			p.markDirty(version)
			return
		}
		c.addCopy(substitute)
		p.requestDownload(version, p.getNode(substitute), reason)
	}
}

// reviewDownload cancels a download that is not needed, and promotes one that has
// become more urgent.
func (p *Planner) reviewDownload(c *coverage, replica placement.Replica, isHolder bool) {
	worker, current := replica.Worker(), p.getNode(replica.Worker())
	if current.downloads[current.findDownload(c.version)].hasFailed || !isHolder && (!c.usesSubstitutes || worker.IsDraining()) {
		p.emitOperation(placement.OpCancel, c.version, worker, noReason)
		return
	}
	reason := p.addDownload(c, worker)
	switch {
	case reason == balance && !isHolder:
		p.emitOperation(placement.OpCancel, c.version, worker, noReason)
	case nodeprotocol.Precedes(reason, replica.Reason()) && worker.IsEligible():
		p.emitOperation(placement.OpAssign, c.version, worker, reason)
	}
}

func (p *Planner) requestDownload(version placement.Version, destination *node, reason pb.Reason) {
	switch {
	case reason == balance && version.Phase() == catalog.Pending:
		// Its publication marks it again.
	case p.isAvailable(destination, version) && p.hasQueueSpace(destination, reason):
		p.addProposal(destination, version, reason)
		p.emitOperation(placement.OpAssign, version, destination.worker, reason)
	default:
		p.addWaiting(destination, version, reason)
	}
}

// findSubstitute returns the nearest member that can start the download now, or zero.
func (p *Planner) findSubstitute(c *coverage, reason pb.Reason) placement.Worker {
	r, position := p.ideal.ring, hashVersion(c.version)
	memberIndex := r.findMember(position, r.findFirstPoint(position), maxSubstitutePoints, func(memberIndex int) bool {
		worker := p.members[memberIndex]
		replicaState, current := p.getState(c.version, worker), p.getNode(worker)
		return (replicaState == placement.Gone || replicaState == placement.Retired) && !c.hasOperator(worker) &&
			p.isAvailable(current, c.version) && p.hasQueueSpace(current, reason)
	})
	if memberIndex < 0 {
		return placement.Worker{}
	}
	return p.members[memberIndex]
}
