package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// runRepairBesideParts loses every whole copy of a joined chunk, and with losesPart every copy of its first part.
// The origin works. The holders of the other parts get holderCapacity, and no other worker has space for the chunk.
func runRepairBesideParts(t *testing.T, holderCapacity int64, losesPart bool) (*harness, placement.Version) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(60, "", 10*chunkSize, 100)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	parts := slices.Clone(version.Parts())
	require.NotEmpty(t, parts)
	h.runUntilJoined(version)
	lostWorkers := listWorkers(version, placement.Listed)
	if losesPart {
		lostWorkers = append(lostWorkers, listWorkers(parts[0], placement.Retired)...)
	}
	for _, worker := range lostWorkers {
		if worker.Liveness() != placement.Dead {
			h.SetLiveness(worker, placement.Dead)
		}
	}
	require.Equal(t, losesPart, slices.ContainsFunc(parts, func(part placement.Version) bool { return part.CountEligible(placement.Retired) == 0 }))
	holderCount := 0
	for _, worker := range workers {
		if worker.Liveness() == placement.Dead {
			continue
		}
		operation := h.NewOperation(placement.OpSetCapacity, placement.Version{}, worker)
		operation.Amount = chunkSize - 1
		if worker.VersionCount() > 0 {
			require.EqualValues(t, chunkSize, worker.GetCharge(version))
			operation.Amount = holderCapacity
			holderCount++
		}
		h.RunCycle(operation)
	}
	require.GreaterOrEqual(t, holderCount, version.Floor())
	h.runCycles(1000)
	return h, version
}

// See journal/bugs/outage-deletes-only-parts.md.
func TestIncompletePartsAreDeletedOnFullDisks(t *testing.T) {
	h, version := runRepairBesideParts(t, chunkSize, true)
	assert.Zero(t, h.PartCharges(), "incomplete parts occupy the space of the repair")
	assert.Equal(t, version.Floor(), version.CountEligible(placement.Listed), "incomplete parts occupy the space of the repair")
}

func TestCompletePartsAreDeletedOnFullDisks(t *testing.T) {
	h, version := runRepairBesideParts(t, chunkSize, false)
	assert.Zero(t, h.PartCharges(), "complete parts occupy the space of the repair")
	assert.Equal(t, version.Floor(), version.CountEligible(placement.Listed), "complete parts occupy the space of the repair")
}

func TestIncompletePartsAreDeletedAfterTheRepair(t *testing.T) {
	for _, losesPart := range []bool{false, true} {
		h, version := runRepairBesideParts(t, 2*chunkSize, losesPart)
		assert.Zero(t, h.PartCharges())
		assert.Equal(t, version.Floor(), version.CountEligible(placement.Listed))
	}
}

func TestLastCopiesOfPartsDoNotYieldToARepair(t *testing.T) {
	for floor, copyCount := range map[int]int{1: 1, 2: 1, 3: 2} {
		t.Run(fmt.Sprint("floor ", floor), func(t *testing.T) { runRepairBesideLastParts(t, floor, copyCount) })
	}
}

// runRepairBesideLastParts leaves at most copyCount copies of each part. The repair must wait for a new worker.
func runRepairBesideLastParts(t *testing.T, floor, copyCount int) {
	h := newHarness(t)
	h.SetFloor(uint32(floor))
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(60, "", 10*chunkSize, 100)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	require.True(t, version.HasParts())
	h.runUntil(60, func() bool { return !version.HasParts() })
	for _, worker := range listWorkers(version, placement.Listed) {
		h.SetLiveness(worker, placement.Dead)
	}
	for _, part := range version.ListRetiredParts() {
		for _, holder := range listWorkers(part, placement.Retired) {
			if holder.Liveness() != placement.Dead && part.CountEligible(placement.Retired) > copyCount {
				h.SetLiveness(holder, placement.Dead)
			}
		}
	}
	var partBytes int64
	for _, worker := range workers {
		if worker.Liveness() == placement.Dead {
			continue
		}
		operation := h.NewOperation(placement.OpSetCapacity, placement.Version{}, worker)
		operation.Amount = chunkSize - 1 + int64(min(worker.VersionCount(), 1))
		h.RunCycle(operation)
		partBytes += worker.GetOccupiedBytes()
	}
	require.Positive(t, partBytes)
	h.runCycles(1000)
	assert.Equal(t, partBytes, h.PartCharges())
	require.Zero(t, version.CountEligible(placement.Listed))

	h.addCurrentWorkers(floor, "", 10*chunkSize, 100)
	h.runCycles(1000)
	assert.Equal(t, floor, version.CountEligible(placement.Listed))
	assert.Zero(t, h.PartCharges())
}
