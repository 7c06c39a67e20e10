package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// sitePartition holds what a site's gateways cannot reach. Beyond a failed link the workers
// stay alive, so nothing repairs their chunks. Each that the site fails to read gets an extra replica there.
type sitePartition struct {
	// siteName is empty unless the site has workers.
	siteName string
	// unreachableAt holds when each worker was last reported, by ID.
	unreachableAt map[uint32]time.Duration
	// servingAt holds when each worker was last reported to serve one of the gateways.
	servingAt map[uint32]time.Duration
	unserved  map[chunkKey]placement.Version
}

// partitionFilter selects the workers that may get a partition's extra replica. The later filters are
// fallbacks, because one gateway may reach none of the workers that the others of its site do.
type partitionFilter int

const (
	unreportedWorkers partitionFilter = iota
	servingWorkers
	localWorkers
	// The remaining filters are no fallbacks, but the subsets of unreportedWorkers that narrowPartitionFilter prefers.
	unreportedServingWorkers
	unreportedByOtherSites
)

func (s *site) isCutOffFrom(version placement.Version) bool {
	return !s.reads.partition.unserved[getChunkKey(version)].IsZero()
}

func (p *Planner) observePartition(report *pb.GatewayReport, now time.Duration) {
	current := p.fleet.sites.byName[report.GetSite()]
	countsProbeRequests := p.hotspots.areProbeRequestsConfirmed || p.hotspots.partitionedSites[report.GetSite()]
	if !p.hotspots.hasGatewayPartition && !countsProbeRequests {
		return
	}
	var partition *sitePartition
	var isCutOff func(placement.Version) bool
	if slices.Contains(p.fleet.sites.labelled, current) {
		partition = &current.reads.partition
		partition.siteName = current.name
		isCutOff = func(version placement.Version) bool {
			return current.reachesNoRemoteHolder(version) || partition.reachesNoHolder(version)
		}
	} else {
		partition = p.hotspots.getWorkerlessPartition(report.GetSite())
		isCutOff = partition.reachesNoHolder
	}
	if partition.unserved == nil {
		*partition = sitePartition{partition.siteName, map[uint32]time.Duration{}, map[uint32]time.Duration{}, map[chunkKey]placement.Version{}}
	}
	unreachableIDs := report.GetUnreachableWorkers()
	if countsProbeRequests {
		unreachableIDs = slices.Concat(unreachableIDs, report.GetProbeRequests())
	}
	for _, id := range unreachableIDs {
		if !p.state.Worker(id).IsZero() {
			partition.unreachableAt[id] = now
		}
	}
	for _, id := range report.GetServingWorkers().GetWorkers() {
		if !p.state.Worker(id).IsZero() {
			partition.servingAt[id] = now
		}
	}
	versionIDs := report.GetUnservedVersions()
	for _, id := range versionIDs[:min(len(versionIDs), nodeprotocol.MaxReportEntries)] {
		if version := p.state.Version(id); !version.IsZero() && isCutOff(version) {
			partition.unserved[getChunkKey(version)] = version
			if version.ExtraReplicas() > 0 {
				p.siteMover.addCandidate(version)
			}
		}
	}
}

func (h *hotspots) getWorkerlessPartition(siteName string) *sitePartition {
	if !h.partitionedSites[siteName] {
		siteName = ""
	}
	partition, found := h.workerlessPartitions.Get(siteName)
	if !found {
		partition = &sitePartition{}
		h.workerlessPartitions.Set(siteName, partition)
	}
	return partition
}

func (s *site) reachesNoRemoteHolder(version placement.Version) bool {
	remote := slices.DeleteFunc(listHolders(version), func(worker placement.Worker) bool { return worker.Spec().GetSite() == s.name })
	return version.Phase() == catalog.Visible && len(remote) > 0 && !slices.ContainsFunc(remote, s.reads.partition.isReachable)
}

// needsExtraReplica reports whether an unserved version keeps its extra replica, which may be at another site.
func (s *site) needsExtraReplica(version placement.Version) bool {
	return s.reachesNoRemoteHolder(version) || s.reads.partition.countNeededExtras(version) > 0
}

// restrictToPartition gives an extra replica to gateways that reach none of workers, preferably at their site.
func (p *Planner) restrictToPartition(r *request, workers []placement.Worker) {
	if candidates := p.listPartitionRequests(r, workers); len(candidates) > 0 {
		*r = p.selectFeasibleRequest(candidates, workers)
		p.narrowPartitionFilter(r)
	}
}

// narrowPartitionFilter applies to one of several sites without workers, once an extra replica has proved unreachable or
// if only one is allowed. The site may have tried few workers, so those with evidence of reachability are preferred.
func (p *Planner) narrowPartitionFilter(r *request) {
	partitions := &p.hotspots.workerlessPartitions
	if r.partition.siteName != "" || r.partitionFilter != unreportedWorkers || partitions.Len() < 2 ||
		r.partition.countNeededExtras(r.version) < min(2, r.version.Floor()) {
		return
	}
	r.workerlessPartitions = partitions.Values()
	for _, filter := range []partitionFilter{unreportedServingWorkers, unreportedByOtherSites} {
		narrowed := *r
		narrowed.partitionFilter, narrowed.isHot, narrowed.acceptsFailing = filter, false, false
		if p.isFeasible(&narrowed) {
			r.partitionFilter = filter
			return
		}
	}
}

// canRelistAsExtra is false if the extra replica that follows workers is for gateways that do not reach holder.
func (p *Planner) canRelistAsExtra(version placement.Version, workers []placement.Worker, holder placement.Worker) bool {
	candidates := p.listPartitionRequests(&request{version: version}, workers)
	for _, candidate := range candidates {
		for _, filter := range []partitionFilter{unreportedWorkers, servingWorkers, localWorkers} {
			candidate.partitionFilter = filter
			if candidate.isWithinPartition(holder) && !slices.ContainsFunc(workers, candidate.isWithinPartition) {
				return true
			}
		}
	}
	return len(candidates) == 0
}

// awaitsReachableReplacement reports whether holder is draining, is the only one that some gateways
// reach, and can be replaced within their reach. So no drain waits for a link, or for a worker whose downloads fail.
func (p *Planner) awaitsReachableReplacement(task *task, c *replicaSummary, holder placement.Worker) bool {
	if !holder.IsDraining() || !holder.IsEligible() || len(c.holders) >= getTarget(task.version) {
		return false
	}
	if p.getDrainAge(&request{version: task.version}) >= stalledRepairDelays*p.settings.RepairDelay.Seconds() {
		return false
	}
	candidates := p.listPartitionRequests(&request{version: task.version, failedOn: task.failedOn}, c.holders)
	return slices.ContainsFunc(candidates, func(r request) bool {
		hasMissingReplica := len(c.holders)+len(c.incoming) < getTarget(task.version)
		hasDownload := slices.ContainsFunc(c.incoming, func(worker placement.Worker) bool {
			return r.isWithinPartition(worker) && p.fleet.getNode(worker).health.penalty == 0
		})
		return r.isWithinPartition(holder) && (hasDownload || hasMissingReplica && p.isFeasible(&r))
	})
}

// listPartitionRequests returns a copy of r for each partition that may get the extra replica that follows workers.
func (p *Planner) listPartitionRequests(r *request, workers []placement.Worker) (candidates []request) {
	addIfUnserved := func(partition *sitePartition, lacking []*site) {
		if partition.countNeededExtras(r.version) > 0 && !slices.ContainsFunc(workers, partition.isReachable) {
			candidate := *r
			candidate.partition, candidate.spread.lacking = partition, lacking
			candidates = append(candidates, candidate)
		}
	}
	for _, partition := range p.hotspots.workerlessPartitions.Scan {
		addIfUnserved(partition, r.spread.lacking)
	}
	for _, current := range p.fleet.sites.labelled {
		addIfUnserved(&current.reads.partition, []*site{current})
	}
	// The other extras may be needed for the read load, so only the last len(candidates) are restricted.
	if len(workers)+len(candidates) < getTarget(r.version) {
		return nil
	}
	return candidates
}

// selectFeasibleRequest returns the last of candidates that some worker can hold, preferably one without failures
// and with a download slot, or else the first. So a partition without a destination blocks no other.
func (p *Planner) selectFeasibleRequest(candidates []request, holders []placement.Worker) request {
	hasDownloadSlot := func(r request) bool {
		cheapest := p.findCheapestOffer(&r)
		return !p.isBlocked(&r, &cheapest)
	}
	for _, pass := range []struct {
		needsSlot, acceptsFailing bool
		filter                    partitionFilter
	}{
		{needsSlot: true},
		{},
		{acceptsFailing: true},
		{acceptsFailing: true, filter: servingWorkers},
		{acceptsFailing: true, filter: localWorkers},
	} {
		for _, candidate := range slices.Backward(candidates) {
			candidate.partitionFilter = pass.filter
			if pass.needsSlot && len(candidates) == 1 || slices.ContainsFunc(holders, candidate.isWithinPartition) {
				continue
			}
			relaxed := candidate
			relaxed.isHot, relaxed.acceptsFailing = false, pass.acceptsFailing
			if p.isFeasible(&relaxed) && (!pass.needsSlot || hasDownloadSlot(relaxed)) {
				return candidate
			}
		}
	}
	return candidates[0]
}

// updatePartitions returns the IDs of the versions that some site is still cut off from, in any order.
func (p *Planner) updatePartitions() (versionIDs []uint64) {
	p.hotspots.hasGatewayPartition, p.hotspots.areProbeRequestsConfirmed = p.step.HasGatewayPartition, p.step.AreProbeRequestsConfirmed
	p.hotspots.partitionedSites = p.step.PartitionedSites
	for _, current := range p.fleet.sites.labelled {
		versionIDs = append(versionIDs, p.updatePartition(&current.reads.partition, current.needsExtraReplica)...)
	}
	siteNames, partitions := p.hotspots.workerlessPartitions.KeyValues()
	for index, partition := range partitions {
		versionIDs = append(versionIDs, p.updatePartition(partition, func(version placement.Version) bool { return partition.countNeededExtras(version) > 0 })...)
		if len(partition.unreachableAt) == 0 {
			p.hotspots.workerlessPartitions.Delete(siteNames[index])
		}
	}
	return versionIDs
}

func (p *Planner) updatePartition(partition *sitePartition, isCutOff func(placement.Version) bool) (versionIDs []uint64) {
	maps.DeleteFunc(partition.unreachableAt, func(_ uint32, reportedAt time.Duration) bool {
		return p.now-reportedAt > 2*p.settings.SilenceTimeout()
	})
	maps.DeleteFunc(partition.servingAt, func(_ uint32, reportedAt time.Duration) bool {
		return p.now-reportedAt > 2*nodeprotocol.ServingReportHeartbeats*p.settings.HeartbeatInterval
	})
	for key, version := range partition.unserved {
		if isCutOff(version) {
			versionIDs = append(versionIDs, version.ID())
		} else {
			delete(partition.unserved, key)
		}
	}
	return versionIDs
}

func (s *sitePartition) isReachable(worker placement.Worker) bool {
	_, isUnreachable := s.unreachableAt[worker.ID()]
	return !isUnreachable
}

func (r *request) isWithinPartition(worker placement.Worker) bool {
	switch r.partitionFilter {
	case servingWorkers:
		_, isServing := r.partition.servingAt[worker.ID()]
		return isServing
	case localWorkers:
		return r.partition.siteName != "" && worker.Spec().GetSite() == r.partition.siteName
	case unreportedServingWorkers:
		_, isServing := r.partition.servingAt[worker.ID()]
		return isServing && r.partition.isReachable(worker)
	case unreportedByOtherSites:
		return !slices.ContainsFunc(r.workerlessPartitions, func(partition *sitePartition) bool { return !partition.isReachable(worker) })
	default:
		return r.partition.isReachable(worker)
	}
}

func (s *sitePartition) reachesNoHolder(version placement.Version) bool {
	return version.Phase() == catalog.Visible && !slices.ContainsFunc(listHolders(version), s.isReachable)
}

// countNeededExtras adds one for each extra replica that proves unreachable too, up to the
// floor, because gateways report only the workers that they have tried.
func (s *sitePartition) countNeededExtras(version placement.Version) int {
	if s.unserved[getChunkKey(version)] != version || version.Phase() != catalog.Visible {
		return 0
	}
	unreachableCount := len(slices.DeleteFunc(listHolders(version), s.isReachable))
	return min(max(unreachableCount+1-version.Floor(), 0), version.Floor())
}
