package planner

import (
	"maps"
	"math"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// countSiteReads adds a gateway's report to its site's counts.
func (h *hotReplicas) countSiteReads(name string, reads []*pb.VersionReads) {
	f := h.fleet
	current := f.sites.byName[name]
	if !f.hasSites() || name == "" || current == nil || current.memberCount == 0 {
		return
	}
	s := &current.reads
	if s.counts == nil || h.now-s.startedAt > coolingDelays*h.settings.RepairDelay {
		s.previousCounts, s.previousThreshold = s.counts, s.threshold
		s.counts, s.histogram, s.startedAt = map[chunkKey]uint32{}, [33]int{}, h.now
	}
	for _, entry := range reads {
		version := h.state.Version(entry.GetVersion())
		if version.IsZero() || version.Phase() != catalog.Visible {
			continue
		}
		coverage := f.getCoverage(current, version.Floor())
		if coverage == 1 {
			continue
		}
		s.updateThreshold(float64(h.state.Totals().Count[placement.Listed])/float64(version.Floor()), coverage)
		if s.addReads(getChunkKey(version), entry.GetReadCount()) {
			h.reviewSites(version)
		}
	}
}

// updateHotQuotas sizes each site's replicas of the busy versions, whose IDs are sorted,
// for the reads of its own gateways.
func (h *hotReplicas) updateHotQuotas(busyIDs []uint64) {
	if !h.fleet.hasSites() {
		return
	}
	replicaLoad := h.fleet.getReplicaLoad()
	for _, current := range h.fleet.sites.labelled {
		maps.DeleteFunc(current.reads.hotQuotas, func(_ chunkKey, quota hotQuota) bool {
			return h.now-quota.neededAt > coolingDelays*h.settings.RepairDelay
		})
		for index, rate := range h.reads.sumSiteRates(current, busyIDs) {
			if version := h.state.Version(busyIDs[index]); !version.IsZero() && version.Phase() == catalog.Visible {
				h.updateHotQuota(current, version, rate/replicaLoad)
			}
		}
	}
}

// updateHotQuota takes a load at the site that needs this many replicas.
func (h *hotReplicas) updateHotQuota(current *site, version placement.Version, needed float64) {
	s, key := &current.reads, getChunkKey(version)
	count := s.hotQuotas[key].count
	if needed < shrinkShare*float64(max(count-1, 1)) {
		return
	}
	if needed > float64(count) && count < current.memberCount {
		count = min(int(math.Ceil(needed*growthMargin)), current.memberCount)
		h.reviewSites(version)
	}
	if s.hotQuotas == nil {
		s.hotQuotas = map[chunkKey]hotQuota{}
	}
	s.hotQuotas[key] = hotQuota{count, h.now}
}

// sumHotQuotas returns the replicas that the sites' reads of the version need together.
func (h *hotReplicas) sumHotQuotas(version placement.Version) int {
	f, sum, isHot := h.fleet, 0, false
	for _, current := range f.sites.labelled {
		sum += f.getQuota(current, version)
		isHot = isHot || current.reads.hotQuotas[getChunkKey(version)].count > 0
	}
	if !isHot || !f.hasSites() {
		sum = 0
	}
	return max(sum, version.Floor())
}
