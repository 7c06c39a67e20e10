package schedulercore

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// getPartSize returns the median budget for one cycle of the workers that can get a part, or zero.
func (c *Core) getPartSize() int64 {
	var budgets []float64
	for worker := range c.state.Workers() {
		if worker.IsMember() {
			budgets = append(budgets, worker.Spec().GetDownloadBudget())
		}
	}
	if len(budgets) == 0 {
		return 0
	}
	slices.Sort(budgets)
	return int64(min(budgets[len(budgets)/2]*c.state.Settings().Cycle.Seconds(), catalog.MaxChunkSize))
}

// getRetiredBytes returns the size of the retired whole copies.
func getRetiredBytes(usage *placement.Usage) int64 {
	return usage.Bytes[placement.Retired] + usage.Bytes[placement.Dropping] - usage.RetiredPartSize
}

func (l *leader) describeParts() *pb.PartsStatus {
	status := &pb.PartsStatus{Enabled: true, UsedBytes: l.state.PartCharges()}
	for version := range l.state.SplitVersions() {
		status.SplitChunks++
		if version.Object() == catalog.ObjectWrong {
			status.FailedJoins = append(status.FailedJoins, version.ID())
		}
	}
	return status
}

// addPartDescriptions completes the description of a version. One replica of it is one copy of each part.
func (c *Core) addPartDescriptions(info *pb.ChunkInfo, version placement.Version, observed workerObservations, now time.Duration) {
	for index, part := range version.Parts() {
		described := c.describeVersion(part, observed, now)
		if index == 0 || described.GetAvailableReplicas() < info.GetAvailableReplicas() {
			info.AvailableReplicas, info.RepairStartsInSeconds = described.GetAvailableReplicas(), described.GetRepairStartsInSeconds()
		}
		info.Parts = append(info.Parts, described)
	}
	info.PartCount = uint32(len(info.GetParts()))
}

// summarizeVersion omits the parts, so that a page of chunks stays within the message limit.
func (c *Core) summarizeVersion(version placement.Version, observed workerObservations, now time.Duration) *pb.ChunkInfo {
	info := c.describeVersion(version, observed, now)
	info.Parts = nil
	return info
}
