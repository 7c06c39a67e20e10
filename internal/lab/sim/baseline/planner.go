// Package baseline has the planners with which the simulator compares the product's.
//
// Both define the ideal placement by a bounded-load consistent-hash ring, and
// recompute it from scratch in each cycle in which its input has changed. They
// differ in how they approach it; see HashRing and HashSteps. The leader's liveness
// verdicts, the state machine's safety rules and planner.Collector apply to them as
// to the product.
//
// They give hot chunks no extra replicas, reserve no disk space for a change, fail
// no change, and ignore origin_budget and slow downloads.
package baseline

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Config defines a baseline. journal/planner-comparison.md has the effect of each field.
type Config struct {
	// LoadFactor bounds a member's fill in the ideal, as a multiple of the mean fill.
	// It is at least 1.
	LoadFactor float64
	// MaxDownloads limits the downloads of one worker that are at least as urgent as
	// a new one. Zero is no limit.
	MaxDownloads int
	// UseSubstitutes sends a repair or a change to the next member on the ring while
	// an ideal holder is silent, lagging or failing. The replica moves later.
	// A full holder gets a substitute in any case.
	UseSubstitutes bool
}

var (
	// HashRing orders every move to the ideal at once.
	HashRing = Config{LoadFactor: 1.1}
	// HashSteps keeps each worker's queue short, and lets no repair or change wait
	// for a balance move or for a worker that is unavailable.
	HashSteps = Config{LoadFactor: 1.1, MaxDownloads: 2, UseSubstitutes: true}
)

// Planner implements schedulercore.Planner for one term of one leader.
type Planner struct {
	config Config
	state  *placement.State
	step   *planner.Step

	ideal *Ideal
	// members holds the worker of each member of the ideal's ring.
	members                     []placement.Worker
	isRingStale, isCatalogStale bool

	nodes map[placement.Worker]*node
	// waitingNodes holds the nodes for which versions wait, and proposedNodes those
	// to which the last step assigned.
	waitingNodes, proposedNodes []*node

	// dirty holds the versions to review, in order, and isDirty is its set.
	dirty   []placement.Version
	isDirty map[placement.Version]bool
	// isReviewed holds the versions that the current step has reviewed, and
	// isConfirming the replicas that it confirms.
	isReviewed   map[placement.Version]bool
	isConfirming map[replicaKey]bool
}

type replicaKey struct {
	version uint64
	worker  uint32
}

// NewPlanner is a value for schedulercore.Config.NewPlanner. It returns a *Planner.
func (c Config) NewPlanner(current *placement.State, _ time.Duration) schedulercore.Planner {
	p := &Planner{config: c, state: current, ideal: &Ideal{ring: &ring{}}, isRingStale: true, nodes: map[placement.Worker]*node{}, isDirty: map[placement.Version]bool{}}
	for version := range current.Versions() {
		for replica := range version.Replicas() {
			if replica.State() == placement.Assigned {
				p.getNode(replica.Worker()).updateDownload(version)
			} else if !version.IsLive() {
				p.markDirty(version)
			}
		}
	}
	return p
}

// ComputeIdeal returns the placement of the state's live versions on members. A
// simulation starts from it, as a cluster that has always run this planner would.
func (p *Planner) ComputeIdeal(members []Member) *Ideal {
	return computeIdeal(p.state, p.ideal.ring.withMembers(members), p.config.LoadFactor)
}

// ObserveCommit marks what a command changed for review.
func (p *Planner) ObserveCommit(result *placement.Result, _ time.Duration) {
	for _, delta := range result.Assignments {
		p.observeAssignment(delta)
	}
	for _, version := range result.Versions {
		p.markDirty(version)
	}
	p.isCatalogStale = p.isCatalogStale || len(result.Datasets) > 0
}

// ObserveOverdue does nothing, because the ideal depends only on committed liveness.
func (p *Planner) ObserveOverdue(placement.Worker, bool) {}

// SaveTimers does nothing, because the baseline has no timers.
func (p *Planner) SaveTimers(*pb.LeaderTimers, time.Duration) {}

// ResumeTimers does nothing; see SaveTimers.
func (p *Planner) ResumeTimers(*pb.LeaderTimers) {}

// ObserveReads does nothing, because the ideal does not depend on the query load.
func (p *Planner) ObserveReads(*pb.GatewayReport, time.Duration) {}

// CanPlanPartialSteps is false, because the baseline plans only on the committed state.
func (p *Planner) CanPlanPartialSteps() bool { return false }

// IsIdle reports whether every marked version has been reviewed.
func (p *Planner) IsIdle() bool { return len(p.dirty) == 0 }

// IsCounting is true until every marked version has been reviewed.
func (p *Planner) IsCounting() bool { return !p.IsIdle() }

// Plan adds the operations of one cycle to step.
func (p *Planner) Plan(step *planner.Step) {
	p.step, p.isReviewed, p.isConfirming = step, map[placement.Version]bool{}, map[replicaKey]bool{}
	p.clearProposals()
	for _, operation := range step.Operations {
		if version := p.state.Version(operation.GetVersion()); !version.IsZero() && operation.GetKind() == placement.OpRecordComplete {
			p.isConfirming[replicaKey{version.ID(), operation.GetWorker()}] = true
			p.markDirty(version)
		}
	}
	p.startChanges()
	if p.isRingStale || p.isCatalogStale {
		p.recomputeIdeal()
	}
	// A review can mark its version again, for the next step.
	for count := len(p.dirty); count > 0 && !step.IsFull(); count-- {
		version := p.dirty[0]
		p.dirty = p.dirty[1:]
		delete(p.isDirty, version)
		p.reviewVersion(version)
	}
	p.reviewWaitingVersions()
	p.publishChanges()
}

func (p *Planner) markDirty(version placement.Version) {
	if !p.isDirty[version] {
		p.isDirty[version] = true
		p.dirty = append(p.dirty, version)
	}
}

// recomputeIdeal also marks every version whose ideal holders have changed.
func (p *Planner) recomputeIdeal() {
	previous, previousMembers := p.ideal, p.members
	if p.isRingStale {
		var members []Member
		p.members = nil
		for worker := range p.state.Workers() {
			if member := p.getNode(worker).member; member != (Member{}) {
				members, p.members = append(members, member), append(p.members, worker)
			}
		}
		p.ideal = p.ComputeIdeal(members)
	} else {
		p.ideal = computeIdeal(p.state, previous.ring, p.config.LoadFactor)
	}
	p.isRingStale, p.isCatalogStale = false, false

	isSameWorker := func(previousIndex, index int) bool { return previousMembers[previousIndex] == p.members[index] }
	previousSlots := previous.slots
	for index := range p.ideal.slots {
		current := &p.ideal.slots[index]
		for len(previousSlots) > 0 && previousSlots[0].position < current.position {
			previousSlots = previousSlots[1:]
		}
		if len(previousSlots) == 0 || previousSlots[0].position != current.position ||
			!slices.EqualFunc(previous.getHolders(&previousSlots[0]), p.ideal.getHolders(current), isSameWorker) {
			p.markDirty(p.state.Version(current.versionID))
		}
	}
}

// startChanges starts every change at once. A correction that keeps the first key
// and the size leaves the ideal's input as it is, and costs no recomputation.
func (p *Planner) startChanges() {
	for change := range p.state.PendingChanges() {
		if change.IsStarted() {
			continue
		}
		if p.step.IsFull() {
			return
		}
		p.step.Add(&pb.Operation{Kind: placement.OpStartChange, Change: change.ID()})
		p.isCatalogStale = p.isCatalogStale || !isLikeForLike(change)
		for _, version := range change.Adds() {
			p.markDirty(version)
		}
	}
}

// isLikeForLike reports whether the additions have the first keys and the sizes of the removals.
func isLikeForLike(change placement.Change) bool {
	return slices.EqualFunc(change.Adds(), change.Removes(), func(a, b placement.Version) bool { return a.Start() == b.Start() && a.Size() == b.Size() })
}

func (p *Planner) publishChanges() {
	for change := range p.state.PendingChanges() {
		if p.step.IsFull() {
			return
		}
		switch {
		case p.step.WithholdsPublications || slices.ContainsFunc(change.Adds(), p.lacksConfirmations):
		case !change.IsDecided():
			p.step.Add(&pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
		case change.IsDecisionArchived(p.step.ArchivedSequence):
			p.step.Add(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
			p.isCatalogStale = p.isCatalogStale || len(change.Removes()) > 0 && !isLikeForLike(change)
		}
	}
}

func (p *Planner) lacksConfirmations(version placement.Version) bool {
	return version.CountOperators(func(replica placement.Replica) bool {
		return p.getState(version, replica.Worker()) == placement.Confirmed && replica.Worker().IsEligible()
	}) < version.Floor()
}

// getState returns the state of a replica once the current step's reports are recorded.
func (p *Planner) getState(version placement.Version, worker placement.Worker) pb.ReplicaState {
	switch replica := version.FindReplica(worker); {
	case replica.IsZero():
		return placement.Gone
	case replica.State() == placement.Assigned && p.isConfirming[replicaKey{version.ID(), worker.ID()}]:
		return placement.Confirmed
	default:
		return replica.State()
	}
}
