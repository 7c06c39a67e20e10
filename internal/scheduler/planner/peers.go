package planner

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A copy of a version that some worker has comes from a holder, unless that would delay it by more
// than its policy's peerTimeout. An upload charges the holder's budget, so the planner
// reserves the interval in which the download is expected to run.

// maxPeerSlowdown is the factor by which a peer may be slower than its destination. A worker
// leaves a peer for the origin at a factor of four.
const maxPeerSlowdown = 3.2

// getUploadRate returns the bytes per second that it can send to a peer.
func (n *node) getUploadRate() float64 {
	// A limit of zero is met only if the worker has restarted with it during an upload.
	return max(min(n.worker.Spec().GetUploadLimit(), n.getRate()), n.getRate()*stalledShare/2)
}

func (p *Planner) canUpload(replica placement.Replica) bool {
	worker := replica.Worker()
	isComplete := replica.State() == placement.Listed || replica.State() == placement.Confirmed
	return isComplete && worker.Spec().GetUploadLimit() > 0 && worker.IsEligible() && !p.fleet.overdue[worker]
}

// getBusySeconds returns the budget, in seconds, that the node has committed to
// transfers in an interval of the planner's clock.
func (p *Planner) getBusySeconds(current *node, from, to float64) (busySeconds float64) {
	for _, transfers := range [...][]*download{current.downloads, current.uploads} {
		for _, entry := range transfers {
			startAt := entry.finishAt - entry.getRemainingSeconds(&p.fleet.model)
			overlap := max(min(to, entry.finishAt)-max(from, startAt), 0)
			busySeconds += overlap * entry.getRate() / current.getRate()
		}
	}
	return busySeconds
}

// selectSource returns the nearest holder that is free when the offer starts. Without
// one, isWorthWaiting means that a holder is only busy; otherwise the source is the origin.
func (p *Planner) selectSource(version placement.Version, reason pb.Reason, accepted *offer) (source *node, isWorthWaiting bool) {
	destination, model := accepted.node, &p.fleet.model
	needsPeer := p.isObjectSuspect(version)
	// The holders of a pending part have just spent their budget on it.
	prefersOrigin := p.settings.PreferOrigin || version.IsPart() && version.Phase() == catalog.Pending
	if prefersOrigin && !needsPeer && !p.isHostStalled(version) || accepted.isLocal {
		return nil, false
	}
	tolerance, timeout := p.fleet.getTolerance(), policies[reason].peerTimeout
	maxSlowdown := tolerance + timeout*model.transferSeconds
	startAt, lowestCost := p.now.Seconds()+accepted.wait, math.Inf(1)
	for replica := range version.Replicas() {
		if !p.canUpload(replica) {
			continue
		}
		holder := p.fleet.getNode(replica.Worker())
		uploadSeconds := model.getDuration(float64(version.Size()), holder.getUploadRate())
		isTooSlow := uploadSeconds-accepted.duration > maxSlowdown || uploadSeconds > max(maxPeerSlowdown*accepted.duration, model.slackSeconds)
		if isTooSlow && !needsPeer || holder.health.diskError != "" {
			continue
		}
		duration := max(uploadSeconds, accepted.duration)
		excessSeconds := p.getBusySeconds(holder, startAt, startAt+duration) + uploadSeconds - duration
		if excessSeconds > tolerance {
			isWorthWaiting = true
			continue
		}
		cost := duration + max(excessSeconds, 0)
		if holder.entry.site != destination.entry.site {
			cost += tolerance
		}
		if cost < lowestCost {
			source, lowestCost = holder, cost
		}
	}
	return source, isWorthWaiting && source == nil
}

// isObjectSuspect reports whether the slowest holder is a better source than the origin.
func (p *Planner) isObjectSuspect(version placement.Version) bool {
	task := p.tasks[version]
	return version.GetWhole().Object() == catalog.ObjectWrong || task != nil && len(task.objectFailures) > 0
}

// findSource returns the peer for a demand, or nil for the origin, unless the demand must wait.
func (p *Planner) findSource(task *task, reason pb.Reason, accepted *offer) (source *node, mustWait bool) {
	if p.arePeersSaturated(reason) && !p.isObjectSuspect(task.version) && p.canUseSource(accepted, nil) {
		return nil, false
	}
	source, isWorthWaiting := p.selectSource(task.version, reason, accepted)
	return source, isWorthWaiting && p.getAge(task) < policies[reason].peerTimeout*p.fleet.model.transferSeconds
}

// arePeersSaturated reports whether uploading everything that waits for this reason
// would delay it by more than peerTimeout, as in a mass repair.
func (p *Planner) arePeersSaturated(reason pb.Reason) bool {
	f := &p.fleet
	uploadBytes := p.getBacklogBytes(reason) + p.getUnreviewedBytes()
	return uploadBytes/f.getTotalRate() > f.getTolerance()+policies[reason].peerTimeout*f.model.transferSeconds
}

// getBacklogBytes estimates the size of the queued and assigned copies of one reason.
func (p *Planner) getBacklogBytes(reason pb.Reason) float64 {
	return float64(len(p.queues[reason].demands))*p.fleet.model.meanSize + float64(p.copyBytes[reason])
}

// getUnreviewedBytes estimates the size of the lost copies that are not yet queued.
func (p *Planner) getUnreviewedBytes() float64 {
	return float64(len(p.sweep.lost)) * p.fleet.model.meanSize
}
