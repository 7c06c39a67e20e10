package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newOverfullFleet loses one of six workers, whose replicas do not all fit on the others.
func newOverfullFleet(t *testing.T) (h *harness, survivors []placement.Worker, versions []placement.Version) {
	h = newHarness(t)
	workers := h.addCurrentWorkers(6, "", 110*chunkSize, chunkSize)
	for index := range int64(200) {
		holders := []placement.Worker{workers[index%6], workers[(index+1)%6], workers[(index+3)%6]}
		versions = append(versions, h.AddVisible(10*index, 10*index+10, chunkSize, holders...))
	}
	h.runCycles(300)
	h.SetLiveness(workers[0], placement.Dead)
	h.runCycles(60)
	require.NotZero(t, countBelowFloor(versions))
	return h, workers[1:], versions
}

func countBelowFloor(versions []placement.Version) (count int) {
	for _, version := range versions {
		if version.IsLive() && version.CountEligible(placement.Listed) < version.Floor() {
			count++
		}
	}
	return count
}

func getFreeBytes(worker placement.Worker) int64 {
	return worker.Spec().GetCapacity() - worker.GetOccupiedBytes()
}

func TestCorrectionsContinueAfterRepairsHaveFilledTheFleet(t *testing.T) {
	h, survivors, _ := newOverfullFleet(t)
	for _, worker := range survivors {
		assert.EqualValues(t, chunkSize, getFreeBytes(worker), "repairs take all other space")
	}
	for index := range int64(4) {
		if index == 2 {
			h.changeLeader()
		}
		h.runUntilVisible(5, h.Put(h.NewChunk(60*index+10, 60*index+20, chunkSize)))
		h.runCycles(int(h.Retention().Seconds()) + 10)
	}
}

func TestCorrectionFitsAlthoughTheListedReplicasExceedTheCapacity(t *testing.T) {
	h, survivors, versions := newOverfullFleet(t)
	require.Greater(t, 3*len(versions), 110*len(survivors))
	// The chunk has its floor, so its replacement frees no more than it takes.
	index := int64(slices.IndexFunc(versions,
		func(version placement.Version) bool { return version.CountEligible(placement.Listed) == 3 }))
	h.runUntilVisible(5, h.Put(h.newChunks(index, 1)...))
}

func TestGrowthDoesNotUseTheReserve(t *testing.T) {
	h, _, _ := newOverfullFleet(t)
	appended := h.Put(h.NewChunk(5000, 5010, chunkSize/2))
	h.runUntilVisible(5, h.Put(h.NewChunk(10, 20, chunkSize/2)))
	h.runCycles(100)
	grown := h.Put(h.NewChunk(10, 20, chunkSize*3/4))
	h.runCycles(100)
	assert.Contains(t, h.getWaitingReason(appended), "no capacity")
	assert.Contains(t, h.getWaitingReason(grown), "no capacity")
}

func TestLastCopiesUseTheReserve(t *testing.T) {
	h, survivors, _ := newOverfullFleet(t)
	h.SetLiveness(survivors[0], placement.Dead)
	h.runCycles(60)
	assert.Positive(t, h.assignedCount[pb.Reason_REASON_LAST_COPY])
	assert.True(t, slices.ContainsFunc(survivors[1:],
		func(worker placement.Worker) bool { return getFreeBytes(worker) == 0 }))
}

func TestLastCopiesLeaveTheCorrectionsPartWhileAnotherWorkerHasRoom(t *testing.T) {
	h, survivors, _ := newOverfullFleet(t)
	h.SetSetting("grace_window", "1000s")
	h.runUntilVisible(5, h.Put(h.NewChunk(10, 20, chunkSize)))
	// It takes the last copies one by one, but has room for all.
	h.addCurrentWorkers(1, "", 1000*chunkSize, chunkSize/2)
	h.SetLiveness(survivors[0], placement.Dead)
	sumFreeBytes := func() (sum int64) {
		for _, worker := range survivors[1:] {
			sum += getFreeBytes(worker)
		}
		return sum
	}
	freeBytes := sumFreeBytes()
	require.Positive(t, freeBytes)
	h.runCycles(30)
	assert.Positive(t, h.assignedCount[pb.Reason_REASON_LAST_COPY])
	assert.Equal(t, freeBytes, sumFreeBytes())
}

func TestReserveFollowsTheRateOfCorrectionsAcrossLeaders(t *testing.T) {
	for _, correctionCount := range []int64{0, 10} {
		h := newHarness(t)
		h.SetFloor(2)
		h.SetSetting("grace_window", "1000s")
		h.SetSetting("pause_rebalance", "true")
		// A disk for fewer than 100 chunks has no reserve without corrections.
		workers := h.addCurrentWorkers(3, "", 90*chunkSize, 10*chunkSize)
		for index := range int64(100) {
			h.AddVisible(10*index, 10*index+10, chunkSize, workers[index%3], workers[(index+1)%3])
		}
		for index := range correctionCount {
			h.runUntilVisible(5, h.Put(h.NewChunk(10*index, 10*index+10, chunkSize)))
		}
		h.changeLeader()
		h.SetFloor(3)
		h.runCycles(100)
		for _, worker := range workers {
			assert.Equal(t, correctionCount > 0, getFreeBytes(worker) >= chunkSize, "after %d corrections",
				correctionCount)
		}
	}
}

func TestCorrectionTakesEachSlotAsItIsFreed(t *testing.T) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	full := h.addCurrentWorkers(3, "", 2*chunkSize, chunkSize)
	for index := range int64(2) {
		h.AddVisible(10*index, 10*index+10, chunkSize, full...)
	}
	_, err := h.Submit(&pb.ChangeRequest{Replace: []*pb.KeyRange{{Start: 10, End: 20}}, BasedOn: new(h.Number())})
	require.NoError(t, err)
	// Until the deleted chunk's retention ends, the fleet has the space, but on one worker.
	h.addCurrentWorkers(1, "", 4*chunkSize, chunkSize)
	h.runCycles(3)
	change := h.Put(h.NewChunk(0, 10, chunkSize))
	h.runCycles(3)
	assert.Equal(t, 1, change.Adds()[0].ReplicaCount())
	h.runUntilVisible(int(h.Retention().Seconds())+5, change)
}
