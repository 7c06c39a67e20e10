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

// selectSource returns the nearest holder that is free when the offer starts. Without
// one, isWorthWaiting means that a holder is only busy; otherwise the source is the origin.
func (s *selector) selectSource(version placement.Version, reason pb.Reason, accepted *offer) (source *node, isWorthWaiting bool) {
	destination, model := accepted.node, &s.fleet.model
	needsPeer := s.tasks.isObjectSuspect(version)
	// The holders of a pending part have just spent their budget on it.
	prefersOrigin := s.settings.PreferOrigin || version.IsPart() && version.Phase() == catalog.Pending
	if prefersOrigin && !needsPeer && !s.fleet.isHostStalled(version) || accepted.isLocal {
		return nil, false
	}
	tolerance, timeout := s.fleet.getTolerance(), policies[reason].peerTimeout
	maxSlowdown := tolerance + timeout*model.transferSeconds
	startAt, lowestCost := s.now.Seconds()+accepted.wait, math.Inf(1)
	for replica := range version.Replicas() {
		if !s.fleet.canUpload(replica) {
			continue
		}
		holder := s.fleet.getNode(replica.Worker())
		uploadSeconds := model.getDuration(float64(version.Size()), holder.getUploadRate())
		isTooSlow := uploadSeconds-accepted.duration > maxSlowdown || uploadSeconds > max(maxPeerSlowdown*accepted.duration, model.slackSeconds)
		if isTooSlow && !needsPeer || holder.health.diskError != "" {
			continue
		}
		duration := max(uploadSeconds, accepted.duration)
		excessSeconds := s.fleet.getBusySeconds(holder, startAt, startAt+duration) + uploadSeconds - duration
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

// findSource returns the peer for a demand, or nil for the origin, unless the demand must wait.
func (s *selector) findSource(task *task, reason pb.Reason, accepted *offer) (source *node, mustWait bool) {
	if s.queues.arePeersSaturated(reason) && !s.tasks.isObjectSuspect(task.version) && s.fleet.canUseSource(accepted, nil) {
		return nil, false
	}
	source, isWorthWaiting := s.selectSource(task.version, reason, accepted)
	return source, isWorthWaiting && s.tasks.getAge(task) < policies[reason].peerTimeout*s.fleet.model.transferSeconds
}

// arePeersSaturated reports whether uploading everything that waits for this reason
// would delay it by more than peerTimeout, as in a mass repair.
func (q *demandQueues) arePeersSaturated(reason pb.Reason) bool {
	f := q.fleet
	uploadBytes := q.getBacklogBytes(reason) + q.tasks.getUnreviewedBytes()
	return uploadBytes/f.getTotalRate() > f.getTolerance()+policies[reason].peerTimeout*f.model.transferSeconds
}

// getBacklogBytes estimates the size of the queued and assigned copies of one reason.
func (q *demandQueues) getBacklogBytes(reason pb.Reason) float64 {
	return float64(len(q.byReason[reason].demands))*q.fleet.model.meanSize + float64(q.fleet.copyBytes[reason])
}

// getUnreviewedBytes estimates the size of the lost copies that are not yet queued.
func (t *taskTable) getUnreviewedBytes() float64 {
	return float64(len(t.sweep.lost)) * t.fleet.model.meanSize
}
