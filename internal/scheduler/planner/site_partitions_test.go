package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// reportReachableWorkers sends the report of a gateway at site that reads version, and that only reachable serve.
func (h *harness) reportReachableWorkers(site string, version placement.Version, reachable ...placement.Worker) {
	report := &pb.GatewayReport{Name: "gateway", Site: site, UnservedVersions: []uint64{version.ID()}, ServingWorkers: &pb.ServingWorkers{}}
	for worker := range h.Workers() {
		if !slices.Contains(reachable, worker) {
			report.ProbeRequests = append(report.ProbeRequests, worker.ID())
			continue
		}
		report.ServingWorkers.Workers = append(report.ServingWorkers.Workers, worker.ID())
		if slices.Contains(listWorkers(version, placement.Listed), worker) {
			report.UnservedVersions = nil
		}
	}
	h.planner.ObserveReads(report, h.now)
}

func TestSitesWithoutWorkersGetTheirOwnExtraReplicas(t *testing.T) {
	h := newHarness(t)
	h.partitionedSites = map[string]bool{"east": true, "west": true}
	workers := h.addCurrentWorkers(9, "", 40*chunkSize, 100)
	version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	for range 200 {
		h.reportReachableWorkers("east", version, workers[3])
		h.reportReachableWorkers("west", version, workers[4])
		h.reportReachableWorkers("unconfirmed", version, workers[5])
		h.runCycles(1)
	}
	assert.ElementsMatch(t, workers[:5], listWorkers(version, placement.Listed))
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_HOT: 2}, h.assignedCount)
	h.partitionedSites = nil
	h.runCycles(200)
	assert.Len(t, slices.Collect(version.Replicas()), 3)
}

func TestPartitionedGatewayGetsAReplicaAfterEachCorrection(t *testing.T) {
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	workers, reachable := h.addCurrentWorkers(9, "", 40*chunkSize, 500), h.addCurrentWorkers(1, "", 40*chunkSize, 100)[0]
	version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
	for correctionCount := range 6 {
		for range 40 {
			h.reportReachableWorkers("", version, reachable)
			h.runCycles(1)
		}
		require.True(t, slices.Contains(listWorkers(version, placement.Listed), reachable), "after %d corrections", correctionCount)
		change := h.Put(h.NewChunk(0, 10, chunkSize))
		version = change.Adds()[0]
		h.runUntilVisible(40, change)
	}
}

func TestIsolatedGatewayBlocksNoExtraReplicaOfItsSite(t *testing.T) {
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	workers := h.addSites(3, 3, 3, 3)
	h.SetSetting("pause_rebalance", "true")
	version := h.AddVisible(0, 10, chunkSize, workers[0], workers[3], workers[6])
	for range 200 {
		h.reportReachableWorkers("d", version)
		h.reportReachableWorkers("d", version, workers[9:]...)
		h.runCycles(1)
	}
	assert.Equal(t, []string{"a", "b", "c", "d"}, listSites(version))
}

func TestIsolatedGatewayBlocksNoExtraReplicaOfASiteWithoutServedReads(t *testing.T) {
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	workers := h.addSites(3, 3, 3, 3)
	h.SetSetting("pause_rebalance", "true")
	version := h.AddVisible(0, 10, chunkSize, workers[0], workers[3], workers[6])
	for range 200 {
		h.reportReachableWorkers("d", version)
		h.runWithPartitionedSites(1, version, workers, "d")
	}
	assert.Equal(t, []string{"a", "b", "c", "d"}, listSites(version))
	assert.Contains(t, h.planner.ExplainVersion(version), "within reach of the gateways")
}

func TestSlowPartitionedSiteDelaysNoExtraReplicaOfAnother(t *testing.T) {
	for _, sites := range [][]string{{"d", "e"}, {"e", "d"}} {
		fastSite, slowSite := sites[0], sites[1]
		t.Run(slowSite+" is slow", func(t *testing.T) {
			h := newHarness(t)
			h.areProbeRequestsConfirmed = true
			h.SetSetting("pause_rebalance", "true")
			versions := h.addChunks(20, h.addSites(1, 1, 1))
			budgets, localWorkers := map[string]float64{fastSite: 500, slowSite: 2}, map[string][]placement.Worker{}
			for _, site := range []string{"d", "e"} {
				localWorkers[site] = h.addCurrentWorkers(1, site, 60*chunkSize, budgets[site])
			}
			for range 200 {
				for _, version := range versions {
					h.reportReachableWorkers("d", version, localWorkers["d"]...)
					h.reportReachableWorkers("e", version, localWorkers["e"]...)
				}
				h.runCycles(1)
			}
			assert.EqualValues(t, len(versions)*chunkSize, localWorkers[fastSite][0].Usage().Bytes[placement.Listed])
		})
	}
}

func TestOnlyAReachableRetiredCopyBecomesTheExtraReplicaOfAPartition(t *testing.T) {
	for reachableIndex, expectedDownloadCount := range map[int]int{5: 0, 8: 1} {
		h := newHarness(t)
		h.areProbeRequestsConfirmed = true
		h.SetSetting("pause_rebalance", "true")
		workers := h.addCurrentWorkers(9, "", 40*chunkSize, 100)
		version := h.AddVisible(0, 10, chunkSize, workers[:3]...)
		for _, worker := range workers[3:6] {
			h.RunCycle(h.NewOperation(placement.OpRecordUnknown, version, worker))
		}
		for range 100 {
			h.reportReachableWorkers("", version, workers[reachableIndex])
			h.runCycles(1)
		}
		assert.True(t, slices.Contains(listWorkers(version, placement.Listed), workers[reachableIndex]))
		assert.Equal(t, 4, version.CountEligible(placement.Listed))
		assert.Equal(t, expectedDownloadCount, h.assignedCount[pb.Reason_REASON_HOT])
	}
}

func TestDrainKeepsAPartitionsReplicaUntilItsReplacementIsListed(t *testing.T) {
	for _, reachableCount := range []int{1, 2} {
		h := newHarness(t)
		h.areProbeRequestsConfirmed = true
		workers := h.addCurrentWorkers(6, "", 40*chunkSize, 100)
		version, reachable := h.AddVisible(0, 10, chunkSize, workers[:3]...), workers[3:3+reachableCount]
		findHolderIndex := func() int {
			h.reportReachableWorkers("", version, reachable...)
			return slices.IndexFunc(reachable, func(worker placement.Worker) bool {
				return slices.Contains(listWorkers(version, placement.Listed), worker)
			})
		}
		h.runUntil(40, func() bool { return findHolderIndex() >= 0 })
		holder := reachable[findHolderIndex()]
		h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
		h.runUntil(100, func() bool {
			require.True(t, findHolderIndex() >= 0 || reachableCount == 1, "the gateway reaches no replica")
			return holder.VersionCount() == 0
		})
	}
}

func TestDrainAwaitsNoStalledReplacementWithinAPartition(t *testing.T) {
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(4, "", 100*chunkSize, 100)
	versions, holder, reachable := h.addChunks(10, workers[:3]), workers[3], workers[3:]
	sendReports := func() {
		for _, version := range versions {
			h.reportReachableWorkers("", version, reachable...)
		}
	}
	h.runUntil(200, func() bool { sendReports(); return holder.Usage().Bytes[placement.Listed] == 10*chunkSize })
	reachable = append(reachable, h.addCurrentWorkers(1, "", 100*chunkSize, 100)...)
	h.stalled[reachable[1]] = true
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, holder))
	h.runUntil(100, func() bool { sendReports(); return holder.VersionCount() == 0 })
}

func TestUnplaceableExtrasOfAPartitionYieldToAHotChunk(t *testing.T) {
	h := newHarness(t)
	h.areProbeRequestsConfirmed = true
	h.SetSetting("worker_query_capacity", "20/s")
	workers := h.addCurrentWorkers(12, "", 14*chunkSize, 500)
	versions := h.addChunks(40, workers)
	hotVersion := versions[39]
	for cycle := range 150 {
		for _, version := range versions {
			h.reportReachableWorkers("", version, workers[11])
		}
		if cycle >= 50 {
			h.planner.ObserveReads(&pb.GatewayReport{Name: "healthy", HotWindow: durationpb.New(time.Second), HotVersions: []*pb.VersionReads{{Version: hotVersion.ID(), ReadCount: 54}}}, h.now)
		}
		h.runCycles(1)
	}
	assert.GreaterOrEqual(t, hotVersion.CountEligible(placement.Listed), 9)
}

func TestMajoritySiteWithoutWorkersHasItsOwnPartition(t *testing.T) {
	h := newHarness(t)
	h.areProbeRequestsConfirmed, h.partitionedSites = true, map[string]bool{"east": true, "west": true}
	workers := h.addCurrentWorkers(12, "", 40*chunkSize, 100)
	version := h.AddVisible(0, 10, chunkSize, workers[4:7]...)
	for range 100 {
		h.reportReachableWorkers("east", version, workers[:4]...)
		h.reportReachableWorkers("west", version, workers[4:]...)
		h.runCycles(1)
	}
	assert.True(t, slices.ContainsFunc(listWorkers(version, placement.Listed), func(worker placement.Worker) bool { return slices.Contains(workers[:4], worker) }))
	assert.Equal(t, 1, h.assignedCount[pb.Reason_REASON_HOT])
}

func TestSiteThatHasTriedFewWorkersGetsAReachableExtraReplica(t *testing.T) {
	for _, isWestServed := range []bool{true, false} {
		h := newHarness(t)
		h.areProbeRequestsConfirmed, h.partitionedSites = true, map[string]bool{"east": true, "west": isWestServed}
		workers := h.addCurrentWorkers(20, "", 40*chunkSize, 100)
		version, reachable := h.AddVisible(0, 10, chunkSize, workers[:3]...), workers[11]
		serving := &pb.ServingWorkers{Workers: []uint32{reachable.ID()}}
		h.runUntil(200, func() bool {
			east := &pb.GatewayReport{Name: "east", Site: "east", ServingWorkers: serving}
			west := &pb.GatewayReport{Name: "west", Site: "west", ServingWorkers: serving, UnservedVersions: []uint64{version.ID()}}
			if !isWestServed {
				west.ServingWorkers = nil
			}
			holders := listWorkers(version, placement.Listed)
			for _, worker := range workers {
				if worker == reachable {
					continue
				}
				east.ProbeRequests = append(east.ProbeRequests, worker.ID())
				if slices.Contains(holders, worker) {
					west.ProbeRequests = append(west.ProbeRequests, worker.ID())
				}
			}
			h.planner.ObserveReads(east, h.now)
			h.planner.ObserveReads(west, h.now)
			return slices.Contains(holders, reachable)
		})
	}
}
