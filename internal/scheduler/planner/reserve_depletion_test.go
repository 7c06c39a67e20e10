package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// The correction of a chunk below its floor takes three copies from the reserve, and frees only two.
func TestCorrectionsOfChunksBelowTheirFloorLeaveTheReserve(t *testing.T) {
	h, survivors, versions := newOverfullFleet(t)
	// Each survivor reserves one chunk.
	for range len(survivors) {
		index := slices.IndexFunc(versions, func(version placement.Version) bool {
			return version.IsLive() && version.CountEligible(placement.Listed) < version.Floor()
		})
		change := h.Put(h.newChunks(int64(index), 1)...)
		h.runCycles(int(h.Retention().Seconds()) + 20)
		if change.IsPending() {
			// It reserves nothing, so the next correction has the same space.
			break
		}
	}
	index := slices.IndexFunc(versions, func(version placement.Version) bool {
		return version.IsLive() && version.CountEligible(placement.Listed) == version.Floor()
	})
	change := h.Put(h.newChunks(int64(index), 1)...)
	h.runCycles(3 * int(h.Retention().Seconds()))
	if change.IsPending() {
		require.Fail(t, "the correction of a chunk with its floor is pending", h.getWaitingReason(change))
	}
}

func TestCorrectionOfAChunkBelowItsFloorUsesTheSurplusOfTheReserve(t *testing.T) {
	h, _, versions := newOverfullFleet(t)
	// With these, one operator without a copy keeps a free chunk, whichever three take the correction.
	h.addCurrentWorkers(2, "", chunkSize, chunkSize)
	index := slices.IndexFunc(versions, func(version placement.Version) bool {
		return version.CountEligible(placement.Listed) < version.Floor()
	})
	h.runUntilVisible(5, h.Put(h.newChunks(int64(index), 1)...))
}

// A correction frees its space on other disks than those from which it took it.
func TestRepairsTakeNoSpaceThatCorrectionsReturnToTheReserve(t *testing.T) {
	h, survivors, versions := newOverfullFleet(t)
	belowFloorCount, correctionCount := countBelowFloor(versions), 0
	for index, version := range versions[:30] {
		if version.CountEligible(placement.Listed) == version.Floor() {
			h.runUntilVisible(5, h.Put(h.newChunks(int64(index), 1)...))
			h.runCycles(int(h.Retention().Seconds()) + 60)
			correctionCount++
		}
	}
	require.Greater(t, correctionCount, len(survivors))
	var freeBytes int64
	for _, worker := range survivors {
		freeBytes += getFreeBytes(worker)
	}
	require.EqualValues(t, int64(len(survivors))*chunkSize, freeBytes)
	require.Equal(t, belowFloorCount, countBelowFloor(versions))
}

// Each such correction shrinks the reserve by a chunk for good, so a finite reserve cannot admit all of them.
func TestCorrectionOfAChunkBelowItsFloorWaitsUntilCapacityIsAdded(t *testing.T) {
	h, _, versions := newOverfullFleet(t)
	index := slices.IndexFunc(versions, func(version placement.Version) bool {
		return version.CountEligible(placement.Listed) < version.Floor()
	})
	change := h.Put(h.newChunks(int64(index), 1)...)
	h.runCycles(3 * int(h.Retention().Seconds()))
	require.True(t, change.IsPending())
	require.Contains(t, h.getWaitingReason(change), "no capacity")
	h.addCurrentWorkers(2, "", 110*chunkSize, chunkSize)
	h.runUntilVisible(60, change)
}
