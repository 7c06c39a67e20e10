package planner

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Gateways read a replaced version until its retention ends. It has no floor, and gets
// one new copy whenever none of its holders is alive.

// isRetained reports whether a dead worker keeps the record until the Collector finds its
// retention ended: it is a route, or the end of a drain waits for it. Gateways can still
// reach a worker that has lost only the schedulers.
func isRetained(version *state.Version, replica *state.Replica) bool {
	return replica.State == state.Retired && (version.Phase == state.Replaced || version.Phase == state.Visible && replica.Worker.Draining)
}

// isRepairable reports whether the version is a replaced one that can get a copy.
func (p *Planner) isRepairable(version *state.Version) bool {
	return version.Phase == state.Replaced && version.Object != state.ObjectWrong && p.state.HasVersion3()
}

// getReplacedDeficit lets only a version that gateways read compete with the last copies of visible ones.
func (p *Planner) getReplacedDeficit(version *state.Version, copyCount int) pb.Reason {
	switch {
	case copyCount > 0:
		return noReason
	case p.state.IsRestoring():
		// No step of a restore serves this queue: the visible versions need the disk space first.
		return bulkChange
	case p.hotspots.rates[version.ID] > 0:
		return unavailable
	}
	return repair
}

// reviewReadReplacedVersions follows an update of the read rates.
func (p *Planner) reviewReadReplacedVersions() {
	var versionIDs []uint64
	for id := range p.hotspots.rates {
		if version := p.state.Version(id); version != nil && version.Phase == state.Replaced && p.tasks[version] != nil {
			versionIDs = append(versionIDs, id)
		}
	}
	slices.Sort(versionIDs)
	for _, id := range versionIDs {
		p.markDirty(p.tasks[p.state.Version(id)])
	}
}
