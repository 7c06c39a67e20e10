package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func listSites(version placement.Version) (sites []string) {
	for _, worker := range listWorkers(version, placement.Listed) {
		sites = append(sites, worker.Spec().GetSite())
	}
	slices.Sort(sites)
	return sites
}

func (h *harness) addSites(workerCounts ...int) (workers []placement.Worker) {
	for index, count := range workerCounts {
		workers = append(workers, h.addCurrentWorkers(count, string(rune('a'+index)), 40*chunkSize, 100)...)
	}
	return workers
}

func (h *harness) runWithReads(cycleCount int, site string, readCount uint32, versions ...placement.Version) {
	report := &pb.GatewayReport{Name: "gateway", Site: site, HotWindow: durationpb.New(time.Second)}
	for _, version := range versions {
		report.HotVersions = append(report.HotVersions, &pb.VersionReads{Version: version.ID(), ReadCount: readCount})
	}
	for range cycleCount {
		h.planner.ObserveReads(report, h.now)
		h.runCycles(1)
	}
}

func TestJoinersOfOneSiteGetOneReplicaOfACorrectionAndALostSiteBlocksNone(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addSites(3, 3, 3)
	h.addChunks(30, workers)
	h.addSites(3)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	version := change.Adds()[0]
	assert.Equal(t, 11, h.runUntilVisible(20, change))
	assert.Equal(t, []string{"a", "b", "c"}, listSites(version))

	for _, worker := range workers[6:] {
		h.lagging[worker] = true
	}
	assert.Equal(t, 11, h.runUntilVisible(20, h.Put(h.NewChunk(0, 10, chunkSize))))
}

func TestFleetThatGetsLabelsConvergesAndThenMovesNothing(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(9, "", 40*chunkSize, 100)
	versions := h.addChunks(45, workers)
	for index, worker := range workers {
		h.registerWorker(worker.Name(), string(rune('a'+index/3)), 40*chunkSize, 100)
	}
	h.runCycles(1000)
	for _, version := range versions {
		assert.Equal(t, []string{"a", "b", "c"}, listSites(version))
	}
	assert.Len(t, h.assignedCount, 1)
	assert.InDelta(t, 95, h.assignedCount[pb.Reason_REASON_BALANCE], 5, "each chunk needs two moves")
	assert.NoError(t, h.planner.CheckSettled())
}

func TestSmallSiteGetsTheChunksThatItReadsMostButNoneForAUniformLoad(t *testing.T) {
	h := newHarness(t)
	workers := h.addSites(4, 4, 1)
	var versions []placement.Version
	for index := range 60 {
		third := workers[index/20%2*4+(index+1)%4]
		if index >= 40 {
			third = workers[8]
		}
		versions = append(versions, h.AddVisible(int64(index), int64(index+1), chunkSize, workers[index%4], workers[4+index%4], third))
	}
	h.runWithReads(200, "c", 1, versions...)
	assert.Empty(t, h.assignedCount)
	h.runWithReads(400, "c", 5, versions[:6]...)
	for _, version := range versions[:6] {
		assert.Equal(t, []string{"a", "b", "c"}, listSites(version))
	}
	assert.LessOrEqual(t, workers[8].Usage().Count[placement.Listed], int64(22), "the band ends two chunks above the mean of 20")
}

func TestExtraReplicasGoToTheSiteOfTheReads(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("worker_query_capacity", "100/s")
	workers := h.addSites(8, 8, 8)
	version := h.AddVisible(0, 10, chunkSize, workers[0], workers[8], workers[16])
	h.runWithReads(15, "b", 120, version)
	assert.Equal(t, []string{"a", "b", "b", "b", "b", "c"}, listSites(version), "one replica takes 30 of the 120 reads per second")
}

func TestDownloadAtALackingSiteContinuesAfterASpareHasOvertakenIt(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addSites(4, 3, 3)
	h.addChunks(70, workers)
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(200)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	version := change.Adds()[0]
	h.runCycles(1)
	workersBySite := map[string][]placement.Worker{}
	for _, worker := range listWorkers(version, placement.Assigned) {
		workersBySite[worker.Spec().GetSite()] = append(workersBySite[worker.Spec().GetSite()], worker)
	}
	// The slow download is at a site without the spare.
	slowSite := "c"
	if len(workersBySite[slowSite]) > 1 {
		slowSite = "b"
	}
	h.bytesPerCycle[workersBySite[slowSite][0]] = 85
	assert.Equal(t, 10, h.runUntilVisible(20, change))
	assert.NotContains(t, listSites(version), slowSite)
	h.runCycles(3)
	assert.Equal(t, []string{"a", "b", "c"}, listSites(version))
}

func TestBurstOfAppendsReachesASiteThatIsSomewhatSlower(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	for _, worker := range h.addSites(12, 12, 12)[24:] {
		h.bytesPerCycle[worker] = 80
	}
	var versions []placement.Version
	for index, chunk := range h.newChunks(0, 30) {
		versions = append(versions, h.Put(chunk).Adds()[0])
		h.runCycles(index % 2)
	}
	h.runUntil(50, func() bool { return h.PendingChangeCount() == 0 })
	for _, version := range versions {
		assert.Equal(t, []string{"a", "b", "c"}, listSites(version))
	}
}
