package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// runRepairBesideIncompleteParts loses every whole copy of a joined chunk, and every copy of its first part.
// The origin works. The holders of the other parts get holderCapacity, and no other worker has space for the chunk.
func runRepairBesideIncompleteParts(t *testing.T, holderCapacity int64) (*harness, placement.Version) {
	h := newHarness(t)
	h.SetSetting("pause_rebalance", "true")
	workers := h.addCurrentWorkers(60, "", 10*chunkSize, 100)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	parts := slices.Clone(version.Parts())
	require.NotEmpty(t, parts)
	h.runUntilJoined(version)
	for _, worker := range slices.Concat(listWorkers(version, placement.Listed), listWorkers(parts[0], placement.Retired)) {
		if worker.Liveness() != placement.Dead {
			h.SetLiveness(worker, placement.Dead)
		}
	}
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
	testenv.ExpectFailure(t, "incomplete parts occupy the space of the repair")
	h, version := runRepairBesideIncompleteParts(t, chunkSize)
	assert.Zero(t, h.PartCharges(), "incomplete parts occupy the space of the repair")
	assert.Equal(t, version.Floor(), version.CountEligible(placement.Listed), "incomplete parts occupy the space of the repair")
}

func TestIncompletePartsAreDeletedAfterTheRepair(t *testing.T) {
	h, version := runRepairBesideIncompleteParts(t, 2*chunkSize)
	assert.Zero(t, h.PartCharges())
	assert.Equal(t, version.Floor(), version.CountEligible(placement.Listed))
}
