package schedulercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file describes the workers, the gateways and their sites.

func (l *leader) countNodes(status *pb.GetStatusResponse, observed workerObservations, now time.Duration) {
	for worker := range l.state.Workers() {
		switch getObservedLiveness(worker, observed) {
		case placement.Dead:
			status.DeadWorkers++
			continue
		case placement.Suspect:
			status.SuspectWorkers++
		default:
			status.AliveWorkers++
		}
		status.CapacityBytes += getUsableCapacity(worker)
		status.UsedBytes += worker.GetOccupiedBytes()
		status.ListedBytes += worker.Usage().Bytes[placement.Listed]
		status.RetiredBytes += getRetiredBytes(worker.Usage())
		if problem := l.explainWorker(worker, now); problem != "" {
			status.FaultyWorkers = append(status.FaultyWorkers, &pb.WorkerProblem{Name: worker.Name(), Reason: problem})
		}
		if worker.IsRelayed() {
			status.RelayedWorkers++
		}
		if worker.IsDraining() {
			status.DrainingWorkers++
		}
		if l.workers.byName[worker.Name()].isLagging {
			status.LaggingWorkers++
		}
	}
	status.Relays = uint32(len(l.core.relays.GetRelays()))
	for _, processes := range l.gateways.byName.Scan {
		if l.describeGateway(processes, now).GetLagging() {
			status.LaggingGateways++
		}
		if slices.ContainsFunc(processes, func(process *gatewayTracker) bool { return l.isDetouring(process, now) }) {
			status.DetouringGateways = append(status.DetouringGateways, processes[0].name)
		}
		if l.areProcessesConcurrent(processes) {
			status.SharedGatewayNames = append(status.SharedGatewayNames, processes[0].name)
		}
	}
}

// getUsableCapacity omits the free space of a draining or quarantined worker, which gets no downloads.
func getUsableCapacity(worker placement.Worker) int64 {
	if worker.IsMember() {
		return worker.Spec().GetCapacity()
	}
	return min(worker.Spec().GetCapacity(), worker.GetOccupiedBytes())
}

// ListNodes lists workers and gateways by name, and leaves the schedulers to the driver.
func (c *Core) ListNodes(now time.Duration) (*pb.ListNodesResponse, error) {
	l := c.leader
	if l == nil {
		return nil, ErrNotLeader
	}
	nodes, observed := &pb.ListNodesResponse{}, l.observeWorkers(now)
	for worker := range c.state.Workers() {
		tracker, usage := l.workers.byName[worker.Name()], worker.Usage()
		info := &pb.WorkerInfo{
			Name: worker.Name(), Operator: worker.Operator(), Spec: worker.Spec(), Status: worker.ToStatus(),
			Lagging: tracker.isLagging, Applied: tracker.applied, Revoked: c.state.IsRevoked(worker.Name()),
			UsedBytes: worker.GetOccupiedBytes(), ListedBytes: usage.Bytes[placement.Listed], RetiredBytes: getRetiredBytes(usage),
			ReplicaCount:  countRemainingReplicas(worker, l.state.Catalog().Epoch()),
			DownloadCount: uint32(usage.Count[placement.Assigned]), Problem: l.explainWorker(worker, now),
		}
		info.LagSeconds = c.commitTimes.GetAgeAbove(info.GetApplied(), now).Seconds()
		if info.Status.Liveness = getObservedLiveness(worker, observed); info.Status.Liveness == placement.Alive {
			info.Load = tracker.load
		}
		if rate, isMeasured := l.planner.GetDownloadRate(worker); isMeasured {
			info.DownloadRate = &rate
		}
		nodes.Workers = append(nodes.Workers, info)
	}
	slices.SortFunc(nodes.Workers, func(a, b *pb.WorkerInfo) int { return cmp.Compare(a.GetName(), b.GetName()) })
	for _, processes := range l.gateways.byName.Scan {
		nodes.Gateways = append(nodes.Gateways, l.describeGateway(processes, now))
	}
	for _, name := range l.listSilentGateways() {
		nodes.Gateways = append(nodes.Gateways, &pb.GatewayInfo{Name: name, Silent: true})
	}
	slices.SortFunc(nodes.Gateways, func(a, b *pb.GatewayInfo) int { return cmp.Compare(a.GetName(), b.GetName()) })
	return nodes, nil
}

// areProcessesConcurrent tells a shared token from a restart, after which the ended process is not heard again.
func (l *leader) areProcessesConcurrent(processes []*gatewayTracker) bool {
	latest := slices.MaxFunc(processes, compareHeardAt)
	return slices.ContainsFunc(processes, func(other *gatewayTracker) bool {
		return other != latest && other.hasReported && other.heardAt > latest.firstHeardAt+l.settings.HeartbeatInterval
	})
}

// describeGateway takes the processes of one name. It is lagging if any of them is.
func (l *leader) describeGateway(processes []*gatewayTracker, now time.Duration) *pb.GatewayInfo {
	latest := slices.MaxFunc(processes, compareHeardAt)
	isLagging := slices.ContainsFunc(processes, func(tracker *gatewayTracker) bool { return l.isGatewayLagging(tracker, now) })
	return &pb.GatewayInfo{
		Name: latest.name, Applied: latest.applied, Lagging: isLagging, Site: latest.site, RelayAddress: latest.relayAddress,
		LagSeconds: l.core.commitTimes.GetAgeAbove(latest.applied, now).Seconds(), Load: latest.load,
	}
}

func (l *leader) explainWorker(worker placement.Worker, now time.Duration) string {
	if worker.IsQuarantined() {
		return "quarantined: " + worker.QuarantineReason()
	}
	return joinReasons(cmp.Or(l.explainRefusal(worker), l.planner.ExplainWorker(worker)), joinReasons(l.faults.ExplainOutvoting(worker), l.explainReachability(worker, now)))
}

// listSilentGateways omits those that have returned since the last barrier.
func (l *leader) listSilentGateways() []string {
	return slices.DeleteFunc(slices.Compact(slices.Clone(l.state.SilentGateways())), func(name string) bool {
		_, isInContact := l.gateways.byName.Get(name)
		return isInContact
	})
}

// listSites lists the nodes without a label under an empty name, unless no node has a label.
func (l *leader) listSites(observed workerObservations) []*pb.SiteInfo {
	var sites btree.Map[string, *pb.SiteInfo]
	getSite := func(name string) *pb.SiteInfo {
		site, found := sites.Get(name)
		if !found {
			site = &pb.SiteInfo{Name: name}
			sites.Set(name, site)
		}
		return site
	}
	for worker := range l.state.Workers() {
		site := getSite(worker.Spec().GetSite())
		site.Workers++
		if worker.Liveness() != placement.Dead {
			site.ListedBytes += worker.Usage().Bytes[placement.Listed]
			site.CapacityBytes += getUsableCapacity(worker)
		}
		if getObservedLiveness(worker, observed) == placement.Alive {
			site.AliveWorkers++
		}
	}
	for _, processes := range l.gateways.byName.Scan {
		getSite(slices.MaxFunc(processes, compareHeardAt).site).Gateways++
	}
	if slices.Equal(sites.Keys(), []string{""}) {
		return nil
	}
	return sites.Values()
}

// countRemainingReplicas lets the drain of a worker with a failed disk end. Such a worker
// never acknowledges a delete, and no query needs a copy whose delete is ordered.
func countRemainingReplicas(worker placement.Worker, epoch uint64) uint32 {
	count := int64(worker.VersionCount())
	if worker.IsQuarantined() {
		count -= worker.Usage().Count[placement.Dropping] + worker.Usage().Count[placement.Cancelling]
	}
	// A backup has no replica records, so after a restore only the inventory shows that a drain has ended.
	// A worker that returns after that is dead until it is reached, and its copies are not recorded meanwhile.
	hasAllRecords := nodeprotocol.AreRecordsCompleteWithoutInventory(worker.ToStatus(), epoch)
	isInventoryUnknown := worker.Session() == 0 || !worker.IsReconciled() && !hasAllRecords && !worker.IsQuarantined()
	if worker.IsDraining() && isInventoryUnknown {
		count = max(count, 1)
	}
	return uint32(count)
}
