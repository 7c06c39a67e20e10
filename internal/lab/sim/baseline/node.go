package baseline

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// node is the planner's bookkeeping for one worker.
type node struct {
	worker placement.Worker
	// member is the zero value while the worker is not on the ring.
	member    Member
	isLagging bool
	// excludedUntil keeps new downloads off a worker that has reported a failure.
	excludedUntil time.Duration

	// downloads holds the assigned replicas, and proposals those that the current step adds.
	downloads, proposals []download
	// waiting holds the versions that it could not accept, by reason, oldest first.
	// An entry only causes a review, so it may be repeated or out of date.
	waiting   [balance + 1][]placement.Version
	isWaiting bool
}

type download struct {
	version   placement.Version
	reason    pb.Reason
	hasFailed bool
}

// getMember keeps a silent worker on the ring for repair_delay, so that a restart moves nothing.
func getMember(worker placement.Worker) Member {
	if !worker.IsMember() {
		return Member{}
	}
	return Member{worker.Name(), worker.Operator(), worker.Spec().GetCapacity()}
}

func (p *Planner) getNode(worker placement.Worker) *node {
	current := p.nodes[worker]
	if current == nil {
		current = &node{worker: worker, member: getMember(worker)}
		p.nodes[worker], p.isRingStale = current, true
	}
	return current
}

// findDownload returns the index of the version in n.downloads, or -1.
func (n *node) findDownload(version placement.Version) int {
	return slices.IndexFunc(n.downloads, func(entry download) bool { return entry.version == version })
}

// updateDownload brings n.downloads in line with the version's record.
func (n *node) updateDownload(version placement.Version) {
	index, replica := n.findDownload(version), version.FindReplica(n.worker)
	switch isAssigned := !replica.IsZero() && replica.State() == placement.Assigned; {
	case isAssigned && index < 0:
		n.downloads = append(n.downloads, download{version: version, reason: replica.Reason()})
	case isAssigned:
		n.downloads[index].reason = replica.Reason()
	case index >= 0:
		n.downloads = slices.Delete(n.downloads, index, index+1)
	}
}

func (p *Planner) observeAssignment(delta placement.WorkerAssignment) {
	worker := delta.Worker
	current := p.getNode(worker)
	for _, entry := range delta.Assignment.GetEntries() {
		if version := p.state.Version(entry.GetVersion()); !version.IsZero() {
			current.updateDownload(version)
		} else {
			current.downloads = slices.DeleteFunc(current.downloads, func(other download) bool { return other.version.ID() == entry.GetVersion() })
		}
	}
	if !delta.StatusChanged {
		return
	}
	if member := getMember(worker); member != current.member {
		current.member, p.isRingStale = member, true
	}
	for version := range worker.Versions() {
		p.markDirty(version)
	}
	p.markDependentsDirty(current)
	if p.state.Worker(worker.ID()).IsZero() {
		delete(p.nodes, worker)
	}
}

// ObserveReport takes an accepted report of the worker's current incarnation.
func (p *Planner) ObserveReport(worker placement.Worker, report *pb.WorkerReport, lag planner.Lag, now time.Duration) {
	current := p.getNode(worker)
	isChanged := current.isLagging != lag.IsLagging
	current.isLagging = lag.IsLagging
	for _, failure := range report.GetFailures() {
		version := p.state.Version(failure.GetVersion())
		if index := current.findDownload(version); index >= 0 && report.GetApplied() >= version.FindReplica(worker).Since() {
			current.downloads[index].hasFailed, current.excludedUntil, isChanged = true, now+p.state.Settings().RepairDelay, true
		}
	}
	if isChanged {
		p.markDependentsDirty(current)
	}
}

// markDependentsDirty marks the versions that the worker downloads or that wait for it.
func (p *Planner) markDependentsDirty(current *node) {
	for _, entry := range current.downloads {
		p.markDirty(entry.version)
	}
	for _, version := range slices.Concat(current.waiting[:]...) {
		p.markDirty(version)
	}
	clear(current.waiting[:])
}

// lacksSpace reports whether the worker has neither a record of the version nor the space for one.
func (n *node) lacksSpace(version placement.Version) bool {
	freeBytes := n.worker.Spec().GetCapacity() - n.worker.Usage().UsedBytes
	for _, entry := range n.proposals {
		freeBytes -= n.worker.GetCharge(entry.version)
	}
	return n.worker.GetCharge(version) > freeBytes && version.FindReplica(n.worker).IsZero()
}

// isAvailable reports whether the worker can be expected to download the version soon.
func (p *Planner) isAvailable(current *node, version placement.Version) bool {
	if !current.worker.IsEligible() || p.config.UseSubstitutes && current.isLagging {
		return false
	}
	switch p.getState(version, current.worker) {
	case placement.Cancelling, placement.Dropping:
		return false
	case placement.Gone:
		return !current.lacksSpace(version) && p.step.Now >= current.excludedUntil
	default:
		return true
	}
}

// hasQueueSpace reports whether the worker may get one more download of this reason.
func (p *Planner) hasQueueSpace(current *node, reason pb.Reason) bool {
	if settings := p.state.Settings(); settings.PauseDownloads || settings.PauseRebalance && reason == balance {
		return false
	}
	if p.config.MaxDownloads == 0 {
		return true
	}
	count := 0
	for _, entries := range [][]download{current.downloads, current.proposals} {
		for _, entry := range entries {
			if !nodeprotocol.Precedes(reason, entry.reason) {
				count++
			}
		}
	}
	return count < p.config.MaxDownloads
}

func (p *Planner) addProposal(current *node, version placement.Version, reason pb.Reason) {
	if len(current.proposals) == 0 {
		p.proposedNodes = append(p.proposedNodes, current)
	}
	current.proposals = append(current.proposals, download{version: version, reason: reason})
}

// clearProposals forgets what the last step proposed, which the state now holds or has refused.
func (p *Planner) clearProposals() {
	for _, current := range p.proposedNodes {
		current.proposals = nil
	}
	p.proposedNodes = nil
}

func (p *Planner) addWaiting(current *node, version placement.Version, reason pb.Reason) {
	if !current.isWaiting {
		current.isWaiting, p.waitingNodes = true, append(p.waitingNodes, current)
	}
	current.waiting[reason] = append(current.waiting[reason], version)
}

// reviewWaitingVersions reviews the versions that their workers can now accept.
func (p *Planner) reviewWaitingVersions() {
	for _, current := range p.waitingNodes {
		for _, reason := range reasonsByUrgency {
			queue := &current.waiting[reason]
			for len(*queue) > 0 && !p.step.IsFull() && p.hasQueueSpace(current, reason) && p.isAvailable(current, (*queue)[0]) {
				version := (*queue)[0]
				*queue = (*queue)[1:]
				p.reviewVersion(version)
			}
		}
	}
	p.waitingNodes = slices.DeleteFunc(p.waitingNodes, func(current *node) bool {
		current.isWaiting = slices.ContainsFunc(current.waiting[:], func(queue []placement.Version) bool { return len(queue) > 0 })
		return !current.isWaiting
	})
}
