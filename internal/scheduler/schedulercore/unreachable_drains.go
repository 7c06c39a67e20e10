package schedulercore

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file ends the drain of a worker that reports, but has been unreachable since
// the last recovery. It stays dead, so its copies get no records that could be retired.

// canEndDrainWithoutInventory reports whether no snapshot from before the recovery
// is retained, and each chunk that the dead worker may hold has its floor elsewhere.
func (l *leader) canEndDrainWithoutInventory(step *planner.Step, worker placement.Worker, report *pb.WorkerReport) bool {
	isWaiting := worker.IsDraining() && worker.Liveness() == placement.Dead &&
		!nodeprotocol.AreRecordsCompleteWithoutInventory(worker.ToStatus(), l.state.Catalog().Epoch())
	if !isWaiting || report.GetApplied() < worker.LastRemoval() || l.state.IsRestoring() || l.state.IsFormerHistoryRetained(step.ExpiredNumber) {
		return false
	}
	if !report.GetTruncated() {
		return !slices.ContainsFunc(report.GetUnknown(), func(unknown *pb.UnknownCopy) bool { return lacksFloor(l.state.Version(unknown.GetVersion())) })
	}
	// The planner's count is cheaper than the scan, but a new leader's is too low.
	if belowFloorCount, _ := l.planner.CountEndangered(); belowFloorCount > 0 {
		return false
	}
	for version := range l.state.UnsettledVersions() {
		if lacksFloor(version) {
			return false
		}
	}
	return true
}

// lacksFloor takes a retired part for its chunk, which it may still serve.
func lacksFloor(version placement.Version) bool {
	if version.IsZero() {
		return false
	}
	if version.Phase() == catalog.Replaced {
		version = version.GetWhole()
	}
	return version.Phase() == catalog.Visible && planner.CountServingReplicas(version) < version.Floor()
}
