package planner

import (
	"maps"
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner/fleet"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// countSiteReads adds a gateway's report to its site's counts.
func (h *hotReplicas) countSiteReads(name string, reads []*pb.VersionReads) {
	f := h.fleet
	current := f.Sites.ByName[name]
	if !f.HasSites() || name == "" || current == nil || current.MemberCount == 0 {
		return
	}
	s := &current.Reads
	if s.Counts == nil || h.Now-s.StartedAt > coolingDelays*h.Settings.RepairDelay {
		s.StartWindow(h.Now)
	}
	for _, entry := range reads {
		version := h.State.Version(entry.GetVersion())
		if version.IsZero() || version.Phase() != catalog.Visible || version.IsPart() {
			continue
		}
		coverage := f.GetCoverage(current, version.Floor())
		if coverage == 1 {
			continue
		}
		s.UpdateThreshold(float64(h.State.Totals().Count[placement.Listed])/float64(version.Floor()), coverage)
		if s.AddReads(fleet.GetChunkKey(version), entry.GetReadCount()) {
			h.reviewSites(version)
		}
	}
}

// updateHotQuotas sizes each site's replicas of the busy versions, whose IDs are sorted,
// for the reads of its own gateways.
func (h *hotReplicas) updateHotQuotas(busyIDs []uint64) {
	if !h.fleet.HasSites() {
		return
	}
	replicaLoad := h.fleet.GetReplicaLoad()
	for _, current := range h.fleet.Sites.Labelled {
		maps.DeleteFunc(current.Reads.HotQuotas, func(_ fleet.ChunkKey, quota fleet.HotQuota) bool {
			return h.Now-quota.NeededAt > coolingDelays*h.Settings.RepairDelay
		})
		for index, rate := range h.reads.sumSiteRates(current, busyIDs) {
			if version := h.State.Version(busyIDs[index]); !version.IsZero() && version.Phase() == catalog.Visible && !version.IsPart() {
				h.updateHotQuota(current, version, rate/replicaLoad)
			}
		}
	}
}

// updateHotQuota takes a load at the site that needs this many replicas.
func (h *hotReplicas) updateHotQuota(current *fleet.Site, version placement.Version, needed float64) {
	s, key := &current.Reads, fleet.GetChunkKey(version)
	count := s.HotQuotas[key].Count
	if needed < shrinkShare*float64(max(count-1, 1)) {
		return
	}
	if needed > float64(count) && count < current.MemberCount {
		count = min(int(math.Ceil(needed)), current.MemberCount)
		h.reviewSites(version)
	}
	if s.HotQuotas == nil {
		s.HotQuotas = map[fleet.ChunkKey]fleet.HotQuota{}
	}
	s.HotQuotas[key] = fleet.HotQuota{Count: count, NeededAt: h.Now}
}

// sumHotQuotas returns the replicas that the sites' reads of the version need together.
func (h *hotReplicas) sumHotQuotas(version placement.Version) int {
	f, sum, isHot := h.fleet, 0, false
	for _, current := range f.Sites.Labelled {
		sum += f.GetQuota(current, version)
		isHot = isHot || current.Reads.HotQuotas[fleet.GetChunkKey(version)].Count > 0
	}
	if !isHot || !f.HasSites() {
		sum = 0
	}
	return max(sum, version.Floor())
}
