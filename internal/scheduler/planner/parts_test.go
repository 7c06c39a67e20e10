package planner_test

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/planner"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// partCount makes a part take one cycle.
const partCount = 10

// newPartsHarness returns a fleet in which every part and its spare can have a worker of its own.
func newPartsHarness(t *testing.T) (*harness, []placement.Worker, []placement.Version) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(60, "", 10*chunkSize, 100)
	return h, workers, h.addChunks(20, workers)
}

func (h *harness) putWithParts(index int64) (placement.Change, placement.Version) {
	change := h.Put(h.NewChunkWithParts(10*index, 10*index+10, chunkSize, partCount))
	return change, change.Adds()[0]
}

func (h *harness) runUntilJoined(version placement.Version) int {
	return h.runUntil(60, func() bool { return len(listWorkers(version, placement.Listed)) >= 3 })
}

func (h *harness) assertNoPartRemains() {
	h.runCycles(60)
	assert.Zero(h.t, h.PartCharges())
	assert.NoError(h.t, h.planner.CheckSettled())
}

func TestRewriteIsVisibleThroughPartsAndThenJoined(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	change, version := h.putWithParts(0)
	assert.Equal(t, 3, h.runUntilVisible(20, change))
	assert.Len(t, version.Parts(), partCount)
	assert.Equal(t, 4*partCount, h.assignedCount[pb.Reason_REASON_CHANGE])
	h.runCycles(2)
	assert.Empty(t, h.planner.ListEndangered(1))
	assert.Equal(t, 9, h.runUntilJoined(version))
	assert.Equal(t, map[pb.Reason]int{pb.Reason_REASON_CHANGE: 4*partCount + 3}, h.assignedCount)
	h.assertNoPartRemains()
}

func TestPartsSurviveAFailoverInEachCycle(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	_, version := h.putWithParts(0)
	for range 16 {
		h.changeLeader()
		h.runCycles(1)
	}
	assert.Positive(t, h.PartCharges())
	assert.Len(t, listWorkers(version, placement.Listed), 3)
	h.assertNoPartRemains()
}

func TestPartWhoseWorkersAllStallIsReplacedWithinCycles(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	change, version := h.putWithParts(0)
	h.runCycles(2)
	for _, worker := range listWorkers(version.Parts()[4], placement.Assigned) {
		h.stalled[worker] = true
	}
	h.runCycles(1)
	assert.Contains(t, h.getWaitingReason(change), "9 of 10 parts are complete; part 5")
	assert.LessOrEqual(t, h.runUntilVisible(20, change), 3)
}

func TestJoiningVersionIsEndangeredByOnePartAndThatPartIsRepaired(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	h.runCycles(2)
	part := version.Parts()[4]
	for _, worker := range listWorkers(part, placement.Listed)[1:] {
		h.SetLiveness(worker, placement.Dead)
	}
	h.runCycles(1)
	assert.Contains(t, h.planner.ListEndangered(10), version)
	assert.NotContains(t, h.planner.ListEndangered(10), part)
	h.runCycles(3)
	assert.Equal(t, 3, part.CountEligible(placement.Listed))
	h.runUntilJoined(version)
}

func TestBurstThatFillsTheFleetIsNotSplit(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	for index := range int64(20) {
		h.putWithParts(index)
	}
	assert.Equal(t, 11, h.runUntil(20, func() bool { return h.PendingChangeCount() == 0 }))
	assert.Zero(t, h.PartCharges())
}

func TestPartsTakeAtMostAQuarterOfTheFreeSpace(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("grace_window", "1h")
	workers := h.addCurrentWorkers(40, "", 2*chunkSize, 100)
	h.addChunks(4, workers)
	splitCount := 0
	for index := range int64(4) {
		change, version := h.putWithParts(index)
		h.runUntilVisible(30, change)
		isSplit := len(version.Parts()) > 0
		if h.runUntilJoined(version); isSplit {
			splitCount++
			assert.LessOrEqual(t, 4*h.PartCharges(), 80*chunkSize-h.Totals().UsedBytes)
		}
	}
	assert.Equal(t, 3, splitCount)
}

func TestEditIsSplitOnlyIfAReplicaCannotBePatched(t *testing.T) {
	h, workers, versions := newPartsHarness(t)
	h.SetLiveness(workers[3], placement.Suspect)
	for index, expectedPartCount := range []int{0, partCount} {
		base := versions[index]
		chunk := h.NewChunkWithParts(base.Start(), base.End(), chunkSize, partCount)
		chunk.Patch = &pb.Patch{BaseSha256: []string{base.ToSpec().GetSha256()}, Url: chunk.GetUrl() + ".patch", Size: 10}
		change := h.Put(chunk)
		version := change.Adds()[0]
		h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
		assert.LessOrEqual(t, h.runUntilVisible(20, change), 3)
		assert.Len(t, version.Parts(), expectedPartCount)
		h.runUntilJoined(version)
		assert.Subset(t, listWorkers(version, placement.Listed), workers[3*index+1:3*index+3])
	}
}

func TestPartsOfAHotChunkGetItsExtraReplicas(t *testing.T) {
	h, _, versions := newPartsHarness(t)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetExtraReplicas, Version: versions[0].ID(), Amount: 2})
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	require.Len(t, version.Parts(), partCount)
	assert.GreaterOrEqual(t, planner.CountServingReplicas(version), 5)
	h.runUntilJoined(version)
	assert.Len(t, listWorkers(version, placement.Listed), 5)
}

func TestFailingPartsAreDiscardedAndPenalizeFewWorkers(t *testing.T) {
	for _, kind := range []pb.FailureKind{pb.FailureKind_FAILURE_KIND_ACCESS, pb.FailureKind_FAILURE_KIND_OBJECT} {
		h, workers, _ := newPartsHarness(t)
		change, version := h.putWithParts(0)
		h.failure = &pb.DownloadFailure{Kind: kind, Message: "injected failure"}
		h.runCycles(3)
		assert.LessOrEqual(t, len(slices.DeleteFunc(workers, func(worker placement.Worker) bool { return h.planner.ExplainWorker(worker) == "" })), 12)
		h.failure = nil
		h.runUntilVisible(20, change)
		assert.Len(t, listWorkers(version, placement.Listed), 3)
		h.assertNoPartRemains()
	}
}

func TestRevertReusesRetainedPartsWhileDownloadsArePaused(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	first, _ := h.putWithParts(0)
	h.runUntilVisible(20, first)
	second, _ := h.putWithParts(0)
	h.runUntilVisible(5, second)
	h.SetSetting("pause_downloads", "true")
	status, err := h.Submit(&pb.ChangeRequest{RevertChange: second.ID()})
	require.NoError(t, err)
	revert := h.PendingChange(status.GetId())
	version := revert.Adds()[0]
	h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
	h.runUntilVisible(10, revert)
	h.SetSetting("pause_downloads", "false")
	h.runUntilJoined(version)
	h.assertNoPartRemains()
}

func TestJoinAdoptsARetiredWholeCopy(t *testing.T) {
	h, workers, _ := newPartsHarness(t)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	h.Place(version, workers[0])
	h.RunCycle(h.NewOperation(placement.OpRetire, version, workers[0]))
	h.runUntilJoined(version)
	assert.Contains(t, listWorkers(version, placement.Listed), workers[0])
}

func TestSlowBuildIsOvertakenByParts(t *testing.T) {
	h, workers, versions := newPartsHarness(t)
	h.bytesPerCycle[workers[0]] = 60
	chunk := h.NewChunkWithParts(0, 10, chunkSize, partCount)
	chunk.Patch = &pb.Patch{BaseSha256: []string{versions[0].ToSpec().GetSha256()}, Url: chunk.GetUrl() + ".patch", Size: 10}
	change := h.Put(chunk)
	h.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: change.Adds()[0].ID(), ObjectState: catalog.ObjectPresent})
	assert.LessOrEqual(t, h.runUntilVisible(20, change), 8)
}

func TestNothingIsSplitUnderAHighLoadOfCorrections(t *testing.T) {
	h := newHarness(t)
	h.addChunks(12, h.addCurrentWorkers(12, "", 100*chunkSize, 100))
	var isSplit []bool
	for index := range int64(12) {
		_, version := h.putWithParts(index)
		h.runCycles(1)
		isSplit = append(isSplit, version.HasParts())
		h.runCycles(15)
	}
	assert.True(t, isSplit[0])
	assert.NotContains(t, isSplit[8:], true)
}

// putEdits replaces the versions in one change, whose objects are already checked.
func (h *harness) putEdits(bases []placement.Version, partCount int) placement.Change {
	var chunks []*pb.ChunkSpec
	for _, base := range bases {
		chunk := h.NewChunkWithParts(base.Start(), base.End(), chunkSize, partCount)
		chunk.Patch = &pb.Patch{BaseSha256: []string{base.ToSpec().GetSha256()}, Url: chunk.GetUrl() + ".patch", Size: 10}
		chunks = append(chunks, chunk)
	}
	change := h.Put(chunks...)
	var checks []*pb.Operation
	for _, version := range change.Adds() {
		checks = append(checks, &pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectPresent})
	}
	h.RunCycle(checks...)
	return change
}

func TestLargeEditSplitsOnlyTheChunksThatLoseAWorker(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(400, "", 100*chunkSize, 100)
	// Each holder has a queue of eight builds.
	change := h.putEdits(h.addChunks(160, workers[:60]), partCount)
	versions := slices.Clone(change.Adds())
	for _, lost := range []int{0, 3} {
		h.runCycles(3)
		h.SetLiveness(workers[lost], placement.Dead)
	}
	assert.LessOrEqual(t, h.runUntilVisible(60, change), 4)
	splitCount := 0
	for _, version := range versions {
		if version.HasParts() {
			splitCount++
		}
	}
	assert.Equal(t, 16, splitCount)
}

func TestEditWithoutPartsGetsNoSparesAfterTwoLosses(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(120, "", 100*chunkSize, 100)
	h.SetSetting("heartbeat_interval", "1s")
	change := h.putEdits(h.addChunks(40, workers), 1)
	h.stalled[workers[0]] = true
	for _, lost := range []int{3, 6, 9} {
		h.runCycles(6)
		require.True(t, change.IsPending())
		h.SetLiveness(workers[lost], placement.Dead)
	}
	h.runUntilVisible(60, change)
	assert.Zero(t, h.assignedCount[pb.Reason_REASON_LARGE_CHANGE])
}

func TestNewLeaderSplitsOnceEnoughWorkersHaveReported(t *testing.T) {
	h, workers, _ := newPartsHarness(t)
	h.changeLeader()
	for _, worker := range workers[4:] {
		h.overdue[worker] = true
	}
	change, version := h.putWithParts(0)
	h.runCycles(2)
	require.Len(t, listWorkers(version, placement.Assigned), 3)
	clear(h.overdue)
	assert.LessOrEqual(t, h.runUntilVisible(20, change), 3)
}

// newMassRepairHarness returns a fleet of workerCount workers that each have about 20 repairs to run.
func newMassRepairHarness(t *testing.T, workerCount int) *harness {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	lostCount := workerCount / 8
	workers := h.addCurrentWorkers(workerCount+lostCount, "", 400*chunkSize, 100)
	change := h.Put(h.newChunks(0, int64(20*workerCount))...)
	h.Start(change)
	for _, kind := range []pb.OperationKind{placement.OpAssign, placement.OpRecordComplete} {
		var operations []*pb.Operation
		for index, version := range change.Adds() {
			for _, workerIndex := range []int{index % workerCount, (index + 1) % workerCount, workerCount + index%lostCount} {
				operations = append(operations, h.NewOperation(kind, version, workers[workerIndex]))
			}
		}
		h.RunCycle(operations...)
	}
	require.True(t, h.TryPublish(change))
	for _, worker := range workers[workerCount:] {
		h.SetLiveness(worker, placement.Dead)
	}
	h.runCycles(5)
	return h
}

func TestPartsTakeAFixedShareOfAMassRepairInAnyFleet(t *testing.T) {
	t.Parallel()
	for _, workerCount := range []int{10, 40, 80} {
		h, partBytes := newMassRepairHarness(t, workerCount), 0
		for index := range int64(10) {
			change, version := h.putWithParts(index)
			h.runUntilVisible(30, change)
			for _, part := range version.Parts() {
				partBytes += part.ReplicaCount() * int(part.Size())
			}
			h.runCycles(2)
		}
		assert.Positive(t, partBytes, "%d workers", workerCount)
		assert.LessOrEqual(t, float64(partBytes), 0.04*float64(20*workerCount*chunkSize), "%d workers", workerCount)
	}
}

func TestJoinReadsTheOriginOnlyDuringAMassRepair(t *testing.T) {
	listPreferences := func(h *harness) (prefersOrigin []bool) {
		change, version := h.putWithParts(0)
		h.runUntilVisible(20, change)
		h.runCycles(1)
		for _, worker := range listWorkers(version, placement.Assigned) {
			order := h.BuildAssignment(worker, []placement.Version{version}).GetEntries()[0].GetDownload()
			assert.Len(t, order.GetParts(), partCount)
			prefersOrigin = append(prefersOrigin, order.GetPrefersOrigin())
		}
		return prefersOrigin
	}
	idle, _, _ := newPartsHarness(t)
	assert.Equal(t, []bool{false, false, false}, listPreferences(idle))
	assert.Equal(t, []bool{true, true, true}, listPreferences(newMassRepairHarness(t, 56)))
	limited := newMassRepairHarness(t, 56)
	limited.SetSetting("origin_budget", "1GB/s")
	assert.Equal(t, []bool{false, false, false}, listPreferences(limited))
}

func TestDiskWithoutAReportedRateIsExpectedToBeLikeItsPool(t *testing.T) {
	for buildRate, expectsParts := range map[int64]bool{50: true, 200: true, 1000: false} {
		h, workers, versions := newPartsHarness(t)
		for _, worker := range workers[3:] {
			h.buildRates[worker] = buildRate
		}
		h.buildRates[workers[59]] = 1
		h.runCycles(3)
		version := h.putEdits(versions[:1], partCount).Adds()[0]
		h.runCycles(1)
		assert.Equal(t, expectsParts, version.HasParts(), "build rate %d", buildRate)
	}
}

func TestBacklogOfTheSchedulersReadsPreventsOnlyASplitWithoutStates(t *testing.T) {
	for _, hasStates := range []bool{false, true} {
		h, _, _ := newPartsHarness(t)
		h.pendingReadBytes = 10e9
		chunk := h.NewChunkWithParts(0, 10, chunkSize, partCount)
		if hasStates {
			var offset int64
			for _, part := range chunk.Parts {
				offset += part.Size
				part.Sha256State = part.Sha256 + strings.Repeat("00", int(offset%sha256.BlockSize))
			}
			chunk.Parts[partCount-1].Sha256State = chunk.Sha256
			parts.UpdateDigest(chunk)
		}
		version := h.Put(chunk).Adds()[0]
		h.runCycles(2)
		assert.Equal(t, hasStates, version.HasParts())
	}
}

// With distant holders, a join gets about half of its worker's budget.
func TestJoinAtUnderHalfOfTheBudgetIsNoFault(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	const budget = chunkSize / 40
	workers := h.addCurrentWorkers(60, "", 10*chunkSize, budget)
	change, version := h.putWithParts(0)
	h.runUntilVisible(30, change)
	require.True(t, version.HasParts())
	for _, worker := range workers {
		h.bytesPerCycle[worker] = budget * 2 / 5
	}
	h.runUntil(150, func() bool {
		for _, worker := range workers {
			require.NotContains(t, h.planner.ExplainWorker(worker), "nothing was completed")
		}
		return !version.HasParts()
	})
}

func TestAppendInPartsDoesNotWaitForOneStalledWorker(t *testing.T) {
	h, _, _ := newPartsHarness(t)
	change, version := h.putWithParts(100)
	require.Empty(t, change.Removes())
	h.runUntil(10, func() bool { return version.HasParts() && version.Parts()[0].ReplicaCount() > 0 })
	assert.Equal(t, version.Floor()+1, version.Parts()[0].ReplicaCount())
	h.stalled[listWorkers(version.Parts()[0], placement.Assigned)[0]] = true
	h.runUntilVisible(3, change)
}
