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

func TestSuspectWorkerIsNotReplacedUntilALastCopyRemains(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 10*chunkSize)
	version := h.addChunks(1, workers)[0]
	h.SetLiveness(workers[0], placement.Suspect)
	h.runCycles(5)
	assert.Empty(t, h.assignedCount)
	belowFloor, _ := h.planner.CountEndangered()
	assert.EqualValues(t, 1, belowFloor)

	h.SetLiveness(workers[1], placement.Suspect)
	h.massFailure = true
	h.runCycles(2)
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_LAST_COPY: 1}, h.assignedCount)

	h.SetLiveness(workers[1], placement.Alive)
	h.runCycles(3)
	assert.Empty(t, listWorkers(version, placement.Assigned), "the download is no longer needed")
}

func TestRepairsGoToTheJoinerAndTheDeadReplicaStaysListedMeanwhile(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 10*chunkSize)
	versions := h.addChunks(4, workers)
	h.SetSetting("pause_rebalance", "true")
	joiner := h.AddWorkers(1, 10*chunkSize)[0]
	h.SetLiveness(workers[0], placement.Dead)
	h.runUntil(30, func() bool {
		for _, version := range versions {
			require.GreaterOrEqual(t, len(listWorkers(version, placement.Listed)), 3)
		}
		return workers[0].VersionCount() == 0
	})
	assert.Len(t, slices.Collect(joiner.Versions()), 2)
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_REPAIR: 2}, h.assignedCount)
}

func TestRepairRepeatsAnOperatorOnlyUntilAnotherHasSpace(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(3, 10*chunkSize)
	version := h.addChunks(1, workers)[0]
	twin := h.Connect(h.Register("twin", workers[1].Operator(), 10*chunkSize))
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(20)
	assert.ElementsMatch(t, []placement.Worker{workers[1], workers[2], twin}, listWorkers(version, placement.Listed))

	newcomer := h.AddWorkers(1, 10*chunkSize)[0]
	h.runCycles(40)
	assert.Subset(t, listWorkers(version, placement.Listed), []placement.Worker{workers[2], newcomer})
	assert.Len(t, listWorkers(version, placement.Listed), 3)
}

func TestDrainNeverReleasesTheSourceWhileDestinationsStall(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(5, 10*chunkSize)
	version := h.addChunks(1, workers)[0]
	h.stalled[workers[3]], h.stalled[workers[4]] = true, true
	h.RunCycle(h.NewOperation(placement.OpDrainWorker, placement.Version{}, workers[0]))
	h.runCycles(300)
	assert.Equal(t, workers[:3], listWorkers(version, placement.Listed))

	clear(h.stalled)
	h.runUntil(100, func() bool { return workers[0].VersionCount() == 0 })
	assert.Equal(t, 3, version.CountEligible(placement.Listed))
}

func TestRetiredCopyIsListedAgainInsteadOfADownload(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(5, 10*chunkSize)
	version := h.addChunks(1, workers)[0]
	h.RunCycle(h.NewOperation(placement.OpRecordUnknown, version, workers[3]))
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(4)
	assert.ElementsMatch(t, workers[1:4], listWorkers(version, placement.Listed))
	assert.Empty(t, h.assignedCount)
}

func TestJoinerOfAQuietFleetGetsItsShareAndNothingElseMoves(t *testing.T) {
	h := newHarness(t)
	versions := h.addChunks(42, h.AddWorkers(6, 40*chunkSize))
	joiner := h.AddWorkers(1, 40*chunkSize)[0]
	h.runUntil(400, func() bool {
		for _, version := range versions {
			require.GreaterOrEqual(t, version.CountEligible(placement.Listed), 3)
		}
		return joiner.Usage().Count[placement.Listed] == 18
	})
	h.runCycles(100)
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_BALANCE: 18}, h.assignedCount)
	assert.EqualValues(t, 42*3*chunkSize, h.Totals().UsedBytes)
}

func TestHotChunkGetsExtraReplicasThatItsCorrectionInheritsUntilItCools(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("worker_query_capacity", "100/s")
	version := h.addChunks(1, h.AddWorkers(20, 10*chunkSize))[0]
	for range 15 {
		reads := []*pb.VersionReads{{Version: version.ID(), ReadCount: 200}}
		h.planner.ObserveReads(&pb.GatewayReport{Name: "gateway", HotVersions: reads, HotWindow: durationpb.New(time.Second)}, h.now)
		h.runCycles(1)
	}
	hotCount := version.CountEligible(placement.Listed)
	assert.GreaterOrEqual(t, hotCount, 7)

	correction := h.Put(h.NewChunk(0, 10, chunkSize))
	successor := correction.Adds()[0]
	h.runUntilVisible(12, correction)
	assert.Equal(t, hotCount, successor.CountEligible(placement.Listed))
	h.runCycles(40)
	assert.Equal(t, hotCount, successor.CountEligible(placement.Listed), "hysteresis")
	h.runUntil(40, func() bool { return successor.CountEligible(placement.Listed) == 3 })
}

func TestReplicasDoNotFollowTheOrderOfRegistration(t *testing.T) {
	const chunkCount, siteSize = 100, 150
	h := newHarness(t)
	workers := h.AddWorkers(2*siteSize, 10*chunkSize)
	var chunks []*pb.ChunkSpec
	for index := range int64(chunkCount) {
		chunks = append(chunks, h.NewChunk(10*index, 10*index+10, chunkSize))
	}
	change := h.Put(chunks...)
	versions := slices.Clone(change.Adds())
	require.Len(t, versions, chunkCount)
	h.runUntilVisible(100, change)
	singleSiteCount := 0
	for _, version := range versions {
		require.Len(t, listWorkers(version, placement.Listed), 3)
		sites := map[bool]bool{}
		for _, worker := range listWorkers(version, placement.Listed) {
			sites[worker.ID() < workers[siteSize].ID()] = true
		}
		if len(sites) == 1 {
			singleSiteCount++
		}
	}
	assert.Less(t, singleSiteCount, chunkCount*2/5, "independent choices put a quarter of the chunks at one site")
}

func TestRepairsOfALargeWorkerStartWithinThreeCycles(t *testing.T) {
	const chunkCount = 300
	h := newHarness(t)
	holders := h.AddWorkers(3, 2*chunkCount*chunkSize)
	h.addChunks(chunkCount, holders)
	h.SetSetting("pause_rebalance", "true")
	h.AddWorkers(chunkCount, 2*chunkCount*chunkSize)
	h.runCycles(3)
	h.SetLiveness(holders[0], placement.Dead)
	h.runCycles(1)
	assert.Equal(t, chunkCount/2, h.assignedCount[pb.Reason_REASON_REPAIR])
	h.runCycles(2)
	assert.Equal(t, chunkCount, h.assignedCount[pb.Reason_REASON_REPAIR])
}
