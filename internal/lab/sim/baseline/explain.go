package baseline

import (
	"fmt"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// CountEndangered returns the visible chunks with fewer listed replicas on
// connected workers than their floor, and those with none. It scans the catalog.
func (p *Planner) CountEndangered() (belowFloor, unavailable int64) {
	for version := range p.state.Versions() {
		if count := version.CountEligible(placement.Listed); version.Phase() == catalog.Visible && count < version.Floor() {
			belowFloor++
			if count == 0 {
				unavailable++
			}
		}
	}
	return belowFloor, unavailable
}

// ListEndangered returns nil: only the operator API asks for it, which no baseline serves.
func (p *Planner) ListEndangered(int) []placement.Version { return nil }

// GetRemainingBytes reports no rate: a baseline tracks no progress.
func (p *Planner) GetRemainingBytes(placement.Version) int64 { return 0 }

// SumRemainingBytes returns zero, as GetRemainingBytes does.
func (p *Planner) SumRemainingBytes() int64 { return 0 }

// ExplainOrigin returns "", like ExplainWorker.
func (p *Planner) ExplainOrigin() string { return "" }

// ExplainWorker returns "": a baseline counts no failures by worker.
func (p *Planner) ExplainWorker(placement.Worker) string { return "" }

// GetDownloadRate returns zero, for unknown: a baseline measures no throughput.
func (p *Planner) GetDownloadRate(placement.Worker) (rate float64, isMeasured bool) { return 0, false }

// ExplainChange returns how many additions of a pending change have their floor,
// and what the change waits for.
func (p *Planner) ExplainChange(change placement.Change) (readyCount int, reason string) {
	for _, version := range change.Adds() {
		if !p.lacksConfirmations(version) {
			readyCount++
		}
	}
	return readyCount, fmt.Sprintf("waiting for the downloads of %d chunks", len(change.Adds())-readyCount)
}

// ExplainVersion names an ideal holder that lacks the version, or returns "".
func (p *Planner) ExplainVersion(version placement.Version) string {
	if !version.IsLive() {
		return ""
	}
	for _, memberIndex := range p.ideal.FindHolders(version) {
		worker := p.members[memberIndex]
		if replicaState := p.getState(version, worker); replicaState != placement.Confirmed && replicaState != placement.Listed {
			return "waiting for worker " + worker.Name()
		}
	}
	return ""
}

// ExplainDownload describes an assigned replica.
func (p *Planner) ExplainDownload(placement.Version, placement.Worker) string { return "downloading" }

// ListHotChunks implements schedulercore.Explainer. The baseline ignores reads.
func (p *Planner) ListHotChunks(int) []*pb.HotChunk { return nil }
