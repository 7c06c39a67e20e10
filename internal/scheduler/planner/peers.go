package planner

import (
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/priority"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// A copy of a version that some worker has comes from a holder, unless that would delay it by more
// than its policy's PeerTimeout. An upload charges the holder's budget, so the planner
// reserves the interval in which the download is expected to run.

// maxPeerSlowdown is the factor by which a peer may be slower than its destination. A worker
// leaves a peer for the origin at a factor of four.
const maxPeerSlowdown = 3.2

// selectSource returns the nearest holder that is free when the offer starts. Without
// one, isWorthWaiting means that a holder is only busy; otherwise the source is the origin.
func (s *selector) selectSource(version placement.Version, reason pb.Reason, accepted *fleet.Offer) (source *fleet.Node, isWorthWaiting bool) {
	destination, model := accepted.Node, &s.fleet.Model
	needsPeer := s.tasks.isObjectSuspect(version)
	// The holders of a pending part have just spent their budget on it.
	prefersOrigin := s.Settings.PreferOrigin || version.IsPart() && version.Phase() == catalog.Pending ||
		s.tasks.areReadsRefused(version)
	if prefersOrigin && !needsPeer && !s.fleet.IsHostStalled(version) || accepted.IsLocal {
		return nil, false
	}
	tolerance, timeout := s.fleet.GetTolerance(), priority.Policies[reason].PeerTimeout
	maxSlowdown := tolerance + timeout*model.TransferSeconds
	startAt, lowestCost := s.Now.Seconds()+accepted.Wait, math.Inf(1)
	for replica := range version.Replicas() {
		if !s.fleet.CanUpload(replica) {
			continue
		}
		holder := s.fleet.GetNode(replica.Worker())
		uploadSeconds := model.GetDuration(float64(version.Size()), holder.GetUploadRate())
		isTooSlow := uploadSeconds-accepted.Duration > maxSlowdown || uploadSeconds > max(maxPeerSlowdown*accepted.Duration, model.SlackSeconds)
		if isTooSlow && !needsPeer || holder.Health.DiskError != "" {
			continue
		}
		duration := max(uploadSeconds, accepted.Duration)
		excessSeconds := s.fleet.GetBusySeconds(holder, startAt, startAt+duration) + uploadSeconds - duration
		if excessSeconds > tolerance {
			isWorthWaiting = true
			continue
		}
		cost := duration + max(excessSeconds, 0)
		if holder.Entry.Site != destination.Entry.Site {
			cost += tolerance
		}
		if cost < lowestCost {
			source, lowestCost = holder, cost
		}
	}
	return source, isWorthWaiting && source == nil
}

// findSource returns the peer for a demand, or nil for the origin, unless the demand must wait.
func (s *selector) findSource(task *task, reason pb.Reason, accepted *fleet.Offer) (source *fleet.Node, mustWait bool) {
	if s.queues.arePeersSaturated(reason) && !s.tasks.isObjectSuspect(task.version) && s.fleet.CanUseSource(accepted, nil) {
		return nil, false
	}
	source, isWorthWaiting := s.selectSource(task.version, reason, accepted)
	return source, isWorthWaiting && s.tasks.getAge(task) < priority.Policies[reason].PeerTimeout*s.fleet.Model.TransferSeconds
}

// arePeersSaturated reports whether uploading everything that waits for this reason
// would delay it by more than PeerTimeout, as in a mass repair.
func (q *demandQueues) arePeersSaturated(reason pb.Reason) bool {
	f := q.fleet
	uploadBytes := q.getBacklogBytes(reason) + q.tasks.getUnreviewedBytes()
	return uploadBytes/f.GetTotalRate() > f.GetTolerance()+priority.Policies[reason].PeerTimeout*f.Model.TransferSeconds
}

// getBacklogBytes estimates the size of the queued and assigned copies of one reason.
func (q *demandQueues) getBacklogBytes(reason pb.Reason) float64 {
	return float64(q.byReason[reason].length)*q.fleet.Model.MeanSize + float64(q.fleet.CopyBytes[reason])
}

// getRepairBytes estimates the size of all known repairs.
func (q *demandQueues) getRepairBytes() float64 {
	return q.getBacklogBytes(priority.Repair) + q.getBacklogBytes(priority.LastCopy) + q.tasks.getUnreviewedBytes()
}

// getUnreviewedBytes estimates the size of the lost copies that are not yet queued.
func (t *taskTable) getUnreviewedBytes() float64 {
	return float64(t.sweep.lost.getLength()) * t.fleet.Model.MeanSize
}
