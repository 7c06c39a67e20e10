package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func listDownloadReasons(version placement.Version) (reasons []pb.Reason) {
	for _, worker := range listWorkers(version, placement.Assigned) {
		reasons = append(reasons, version.FindReplica(worker).Reason())
	}
	return reasons
}

func (h *harness) reportReads(reads ...*pb.VersionReads) {
	h.planner.ObserveReads(&pb.GatewayReport{Name: "gateway", HotWindow: durationpb.New(time.Second), HotVersions: reads}, h.now)
}

func TestUnavailableChunksGetTheirFirstCopyBeforeAnySecondCopy(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(7, 40*chunkSize)
	var unavailable []placement.Version
	for index := range int64(23) {
		if index < 20 {
			h.AddVisible(index, index+1, chunkSize, workers[0], workers[1], workers[3])
		} else {
			unavailable = append(unavailable, h.AddVisible(index, index+1, chunkSize, workers[:3]...))
		}
	}
	for _, worker := range workers[:3] {
		h.SetLiveness(worker, placement.Suspect)
	}
	h.massFailure = true
	h.runCycles(1)
	for _, version := range unavailable {
		assert.Equal(t, []pb.Reason{pb.Reason_REASON_UNAVAILABLE}, listDownloadReasons(version))
	}
	h.runUntil(300, func() bool {
		return unavailable[0].CountEligible(placement.Listed) == 2
	})
}

func TestMostReadUnavailableChunkIsRestoredFirst(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 40*chunkSize)
	versions := h.addChunks(30, workers[:3])
	h.SetSetting("pause_rebalance", "true")
	h.reportReads(&pb.VersionReads{Version: versions[10].ID(), ReadCount: 1}, &pb.VersionReads{Version: versions[20].ID(), ReadCount: 2})
	h.runCycles(2)
	for _, worker := range workers[:3] {
		h.SetLiveness(worker, placement.Suspect)
	}
	h.runUntil(100, func() bool { return versions[20].CountEligible(placement.Listed) == 1 })
	for _, version := range versions[:20] {
		assert.Zero(t, version.CountEligible(placement.Listed))
	}
}

func TestDownloadsArePromotedOneByOneWhenTheLastCopyIsLost(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 10*chunkSize)
	version := h.addChunks(1, workers)[0]
	for _, worker := range workers[3:] {
		h.stalled[worker] = true
	}
	h.SetLiveness(workers[0], placement.Dead)
	h.SetLiveness(workers[1], placement.Dead)
	h.runCycles(3)
	require.ElementsMatch(t, []pb.Reason{pb.Reason_REASON_LAST_COPY, pb.Reason_REASON_REPAIR}, listDownloadReasons(version))
	h.SetLiveness(workers[2], placement.Suspect)
	h.runCycles(1)
	assert.ElementsMatch(t, []pb.Reason{pb.Reason_REASON_UNAVAILABLE, pb.Reason_REASON_LAST_COPY}, listDownloadReasons(version))
}

func TestRepairDoesNotWaitForTheSweepOfOtherWorkers(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(6, 400*chunkSize)
	h.SetSetting("pause_rebalance", "true")
	h.addChunks(100, workers[:3])
	version := h.AddVisible(-10, 0, chunkSize, workers[3:]...)
	h.runCycles(10)
	for _, liveness := range []pb.Liveness{placement.Suspect, placement.Alive} {
		for _, worker := range workers[:3] {
			h.SetLiveness(worker, liveness)
		}
	}
	h.SetLiveness(workers[3], placement.Dead)
	h.runCycles(1)
	assert.Equal(t, []pb.Reason{pb.Reason_REASON_REPAIR}, listDownloadReasons(version))
}

func TestLastCopyPreemptsNoChangeWhileAWorkerIsIdle(t *testing.T) {
	h := newHarness(t)
	workers := h.addUnrelatedWorkers(9, 10*chunkSize)
	version := h.AddVisible(0, 1, chunkSize, workers[:3]...)
	h.AddVisible(1, 2, 5*chunkSize, workers[3:6]...)
	h.Put(h.NewChunk(2, 3, chunkSize))
	h.runCycles(9)
	h.SetLiveness(workers[0], placement.Suspect)
	h.SetLiveness(workers[1], placement.Suspect)
	h.runCycles(1)
	destinations := listWorkers(version, placement.Assigned)
	require.Len(t, destinations, 1)
	assert.Contains(t, []uint32{workers[3].ID(), workers[4].ID(), workers[5].ID()}, destinations[0].ID())
}

func TestFirstCopiesOfSmallChunksAreSpreadEvenly(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(9, 10*chunkSize)
	h.AddVisible(-1, 0, chunkSize, workers[3:6]...)
	for start := range int64(30) {
		h.AddVisible(start, start+1, chunkSize/40, workers[:3]...)
	}
	h.setOverdue(true, workers[:3]...)
	h.runCycles(1)
	for _, worker := range workers[3:] {
		assert.EqualValues(t, 5, worker.Usage().Count[placement.Assigned], worker.Name())
	}
}

func TestMostReadChunkIsRepairedFirst(t *testing.T) {
	h := newHarness(t)
	workers := h.AddWorkers(4, 40*chunkSize)
	version := h.addChunks(30, workers[:3])[20]
	h.reportReads(&pb.VersionReads{Version: version.ID(), ReadCount: 1})
	h.runCycles(2)
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(1)
	assert.Equal(t, []pb.Reason{pb.Reason_REASON_REPAIR}, listDownloadReasons(version))
}

func TestLastCopyDoesNotWaitForTheSweepOfItsWorkers(t *testing.T) {
	const chunkCount = 13_000
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(12, "", 2*chunkCount*chunkSize, chunkSize)
	h.importChunks(chunkCount, workers[:3])
	version := h.AddVisible(-10, 0, chunkSize, workers[0], workers[3], workers[4])
	h.runUntil(20, h.planner.IsIdle)
	// The first worker's sweep ends with version, and the second's follows it.
	h.SetLiveness(workers[0], placement.Suspect)
	h.SetLiveness(workers[3], placement.Suspect)
	h.runCycles(1)
	assert.Equal(t, []pb.Reason{pb.Reason_REASON_LAST_COPY}, listDownloadReasons(version))
}
