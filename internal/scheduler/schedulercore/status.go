package schedulercore

import (
	"cmp"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const maxHotChunks = 20

// This file and catalog.go answer the API's queries. Every error is a *catalog.Error.

// ErrNotLeader is the answer of a follower to a query that needs the leader's observations.
var ErrNotLeader = catalog.Errorf(catalog.Unavailable, "this scheduler is not the leader")

// GetStatus leaves the fields leader and schedulers to the driver.
func (c *Core) GetStatus(now time.Duration) (*pb.GetStatusResponse, error) {
	l := c.leader
	if l == nil {
		return nil, ErrNotLeader
	}
	observed := l.observeWorkers(now)
	status := &pb.GetStatusResponse{
		ClusterId: c.state.ClusterID(), Snapshot: c.state.Number(), Watermark: c.state.Watermark(),
		PendingChanges: int64(c.state.PendingChangeCount()), MassFailure: l.liveness.IsMassFailure(now), Restoring: c.state.IsRestoring(),
		Downloads: c.state.Totals().Count[placement.Assigned], Gateways: uint32(l.gateways.byName.Len()),
		CommandVersion: c.state.CommandVersion(), VersionsWithoutRoot: countVersionsWithoutRoot(c.state),
		SilentGateways: l.listSilentGateways(), Sites: l.listSites(observed), WrongObjects: l.objects.ListWrongObjects(), RepairRemainingBytes: l.planner.SumRemainingBytes(),
	}
	l.countEndangered(status, observed, now)
	// A recovery has no replica records until the inventories arrive.
	status.CountingChunks = status.CountingChunks || status.Restoring
	status.Archive, status.Parts = l.describeArchive(now), l.describeParts()
	l.countNodes(status, observed, now)
	status.OriginProblem = cmp.Or(l.planner.ExplainOrigin(), l.objects.ExplainUnreadableObject())
	if status.GetAliveWorkers()+status.GetSuspectWorkers() > 0 {
		status.WatermarkAgeSeconds = c.commitTimes.GetAgeAbove(c.state.Watermark(), now).Seconds()
	}
	for dataset := range c.state.Datasets() {
		status.VisibleChunks += dataset.VisibleChunks()
	}
	for oldest := range c.state.PendingChanges() {
		status.OldestChangeSeconds = l.getChangeAge(oldest, now).Seconds()
		break
	}
	for tracker := range l.liveness.IterateTrackers(placement.Suspect) {
		status.NextRepairSeconds = l.liveness.GetTimeUntilDead(tracker, now).Seconds()
		break
	}
	status.AwaitedClusterId, status.RestoreWaitingReason = c.getAwaitedClusterID(now), l.recovery.waitingReason
	if status.ServesLostHistory = l.mayServeLostHistory(now); now < c.provenForeignNode.expiresAt {
		status.RefusedClusterId = c.provenForeignNode.clusterID
	}
	status.RecoveryCount = c.state.Catalog().CountRecoveries()
	status.Paused, status.HotChunks = l.settings.ListPaused(), l.planner.ListHotChunks(maxHotChunks)
	if l.settings.Migrating {
		status.Migration = l.describeMigration()
		status.Downloads -= status.GetMigration().GetAssignedCopies()
	}
	return status, nil
}

// getChangeAge counts from the start of the term if an earlier release recorded the submission.
func (l *leader) getChangeAge(change placement.Change, now time.Duration) time.Duration {
	status, _ := l.state.Catalog().GetChange(change.ID()) // A pending change is always found.
	submittedAt := status.GetSubmittedAtUnixMilliseconds()
	if submittedAt == 0 {
		return now - l.startedAt
	}
	return max(l.core.config.ReadWallClock().Sub(time.UnixMilli(submittedAt)), 0)
}

// CountUnverified returns the quarantined workers, and the objects that await a check. Both are zero on a follower.
func (c *Core) CountUnverified() (workerCount, objectCount int) {
	if c.leader == nil {
		return 0, 0
	}
	return c.leader.faults.CountQuarantined(), c.leader.objects.CountTasks()
}

// GetChange returns the status of a change with the leader's observations.
func (c *Core) GetChange(id uint64, now time.Duration) (*pb.Change, error) {
	if c.leader == nil {
		return nil, ErrNotLeader
	}
	if change := c.state.PendingChange(id); !change.IsZero() {
		return c.leader.explainChange(id, change, now), nil
	}
	status, err := c.state.Catalog().GetChange(id)
	if err != nil {
		return nil, err
	}
	status.ClusterId = c.state.ClusterID()
	if status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE {
		status.ReadyCount, status.Served = status.GetAddedCount(), c.leader.getServedNumber(now) >= status.GetSnapshot()
	}
	return status, nil
}

func joinReasons(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "; " + second
}

// ListChanges lists pending and recently ended changes of the datasets that
// isAllowed accepts, newest first.
func (c *Core) ListChanges(request *pb.ListChangesRequest, isAllowed func(dataset string) bool, now time.Duration) (*pb.ListChangesResponse, error) {
	const defaultLimit, maxLimit, maxScanned = 100, 1000, 20_000
	if name := request.GetDataset(); name != "" {
		if _, err := c.state.Catalog().RequireDatasetRecord(name); err != nil {
			return nil, err
		}
	}
	response := &pb.ListChangesResponse{}
	limit, scannedCount := int(min(cmp.Or(request.GetLimit(), defaultLimit), maxLimit)), 0
	ids := c.state.Catalog().RecentChangeIDs(request.GetBeforeId(), request.GetPendingOnly())
	if request.GetLatestEnded() {
		ids = c.state.Catalog().LatestEndedChangeIDs()
	}
	for id := range ids {
		scannedCount++
		if len(response.Changes) == limit || scannedCount > maxScanned {
			if !request.GetLatestEnded() {
				response.NextBeforeId = id + 1
			}
			break
		}
		committed := c.getCommittedChange(id, now)
		if !isAllowed(committed.GetDataset()) || !c.isSelected(committed, request) {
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

func (c *Core) isSelected(change *pb.Change, request *pb.ListChangesRequest) bool {
	if request.GetDataset() != "" && request.GetDataset() != change.GetDataset() {
		return false
	}
	if request.GetSinceMilliseconds() == 0 || change.GetState() == pb.ChangeState_CHANGE_STATE_PENDING {
		return true
	}
	return c.config.ReadWallClock().UnixMilli()-change.GetEndedAtUnixMilliseconds() <= request.GetSinceMilliseconds()
}

func countVersionsWithoutRoot(current *placement.State) (count int64) {
	for dataset := range current.Datasets() {
		count += dataset.ChunksWithoutRoot()
	}
	return count
}
