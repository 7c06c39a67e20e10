package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file and catalog.go answer the API's queries. Every error is a *state.Error.

// ErrNotLeader is the answer of a follower to a query that needs the leader's observations.
var ErrNotLeader = state.Errorf(state.Unavailable, "this scheduler is not the leader")

// GetStatus leaves the fields leader and schedulers to the driver.
func (c *Core) GetStatus(now time.Duration) (*pb.GetStatusResponse, error) {
	l := c.leader
	if l == nil {
		return nil, ErrNotLeader
	}
	totals := c.state.Totals()
	status := &pb.GetStatusResponse{
		ClusterId: c.state.ClusterID(), Snapshot: c.state.Number(), Watermark: c.state.Watermark(),
		PendingChanges: int64(c.state.PendingChangeCount()), MassFailure: l.isMassFailure(now), Restoring: c.state.IsRestoring(),
		UsedBytes: totals.UsedBytes, ListedBytes: totals.Bytes[state.Listed], Downloads: totals.Count[state.Assigned],
		RetiredBytes: totals.Bytes[state.Retired] + totals.Bytes[state.Dropping], Gateways: uint32(l.gateways.byName.Len()),
	}
	status.ChunksBelowFloor, status.UnavailableChunks = l.planner.CountEndangered()
	l.countNodes(status, now)
	if status.GetAliveWorkers()+status.GetSuspectWorkers() > 0 {
		status.WatermarkAgeSeconds = c.commitTimes.GetAgeAbove(c.state.Watermark(), now).Seconds()
	}
	for dataset := range c.state.Datasets() {
		status.VisibleChunks += dataset.VisibleChunks
	}
	for oldest := range c.state.PendingChanges() {
		status.OldestChangeSeconds = (now - cmp.Or(l.submittedAt[oldest.ID], l.startedAt)).Seconds()
		break
	}
	status.Paused = l.settings.ListPaused()
	if l.settings.Migrating {
		status.Migration = l.describeMigration()
		status.Downloads -= status.GetMigration().GetAssignedCopies()
	}
	return status, nil
}

func (l *leader) countNodes(status *pb.GetStatusResponse, now time.Duration) {
	for worker := range l.state.Workers() {
		switch worker.Liveness {
		case state.Dead:
			status.DeadWorkers++
			continue
		case state.Suspect:
			status.SuspectWorkers++
		default:
			status.AliveWorkers++
		}
		status.CapacityBytes += worker.Spec.GetCapacity()
		if worker.Draining {
			status.DrainingWorkers++
		}
		if l.workers.byName[worker.Name].isLagging {
			status.LaggingWorkers++
		}
	}
	for _, tracker := range l.gateways.byName.Values() {
		if l.isGatewayLagging(tracker, now) {
			status.LaggingGateways++
		}
	}
}

// ListNodes lists workers and gateways by name, and leaves the schedulers to the driver.
func (c *Core) ListNodes(now time.Duration) (*pb.ListNodesResponse, error) {
	l := c.leader
	if l == nil {
		return nil, ErrNotLeader
	}
	nodes := &pb.ListNodesResponse{}
	for worker := range c.state.Workers() {
		tracker, usage := l.workers.byName[worker.Name], &worker.Usage
		nodes.Workers = append(nodes.Workers, &pb.WorkerInfo{
			Name: worker.Name, Operator: worker.Operator, Spec: worker.Spec, Status: worker.ToStatus(),
			Lagging: tracker.isLagging, Applied: tracker.applied, DownloadRate: l.planner.GetDownloadRate(worker),
			UsedBytes: usage.UsedBytes, ListedBytes: usage.Bytes[state.Listed], RetiredBytes: usage.Bytes[state.Retired] + usage.Bytes[state.Dropping],
			ReplicaCount: uint32(len(worker.Versions)), DownloadCount: uint32(usage.Count[state.Assigned]),
		})
	}
	slices.SortFunc(nodes.Workers, func(a, b *pb.WorkerInfo) int { return cmp.Compare(a.GetName(), b.GetName()) })
	l.gateways.byName.Scan(func(name string, tracker *gatewayTracker) bool {
		nodes.Gateways = append(nodes.Gateways, &pb.GatewayInfo{Name: name, Applied: tracker.applied, Lagging: l.isGatewayLagging(tracker, now)})
		return true
	})
	return nodes, nil
}

// GetChange returns the status of a change with the leader's observations.
func (c *Core) GetChange(id uint64, now time.Duration) (*pb.Change, error) {
	if c.leader == nil {
		return nil, ErrNotLeader
	}
	status, err := c.state.GetChange(id)
	if err != nil {
		return nil, err
	}
	if change := c.state.PendingChange(id); change != nil {
		readyCount, reason := c.leader.planner.ExplainChange(change)
		status.ReadyCount, status.WaitingReason = uint32(readyCount), reason
	} else if status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE {
		status.ReadyCount, status.Served = status.GetAddedCount(), c.leader.getServedNumber(now) >= status.GetSnapshot()
	}
	return status, nil
}

// ListChanges lists pending and recently ended changes of the datasets that
// isAllowed accepts, newest first.
func (c *Core) ListChanges(request *pb.ListChangesRequest, isAllowed func(dataset string) bool, now time.Duration) (*pb.ListChangesResponse, error) {
	const defaultLimit, maxLimit, maxScanned = 100, 1000, 20_000
	if name := request.GetDataset(); name != "" {
		if _, err := c.state.RequireDataset(name); err != nil {
			return nil, err
		}
	}
	response := &pb.ListChangesResponse{}
	limit, scannedCount := int(min(cmp.Or(request.GetLimit(), defaultLimit), maxLimit)), 0
	for id := range c.state.RecentChangeIDs(request.GetBeforeId(), request.GetPendingOnly()) {
		if scannedCount++; len(response.Changes) == limit || scannedCount > maxScanned {
			response.NextBeforeId = id + 1
			break
		}
		if committed, _ := c.state.GetChange(id); !isAllowed(committed.GetDataset()) || cmp.Or(request.GetDataset(), committed.GetDataset()) != committed.GetDataset() {
			continue
		}
		status, err := c.GetChange(id, now)
		if err != nil {
			return nil, err
		}
		response.Changes = append(response.Changes, status)
	}
	return response, nil
}
