package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestRetiredPartsStayUntilTheWholeCopiesHaveTheirFloor(t *testing.T) {
	for lostCount := 1; lostCount <= 3; lostCount++ {
		h, _, _ := newPartsHarness(t)
		change, version := h.putWithParts(0)
		h.runUntilVisible(20, change)
		parts := slices.Clone(version.Parts())
		require.NotEmpty(t, parts)
		h.runUntilJoined(version)
		h.retrying = []placement.Version{version}
		for _, worker := range listWorkers(version, placement.Listed)[:lostCount] {
			h.SetLiveness(worker, placement.Dead)
		}
		h.runCycles(150)
		for _, part := range parts {
			require.Equal(t, catalog.Replaced, part.Phase(), "%d lost copies", lostCount)
			require.Positive(t, part.CountEligible(placement.Retired))
		}
		h.retrying = nil
		h.runUntil(600, func() bool { return h.PartCharges() == 0 })
	}
}

// newPartsAsOnlyCopy returns a joined chunk whose origin and whole copies are down, after its parts' retention.
func newPartsAsOnlyCopy(t *testing.T) (h *harness, version placement.Version, parts []placement.Version) {
	h, _, _ = newPartsHarness(t)
	change, version := h.putWithParts(0)
	h.runUntilVisible(20, change)
	parts = slices.Clone(version.Parts())
	require.NotEmpty(t, parts)
	h.runUntilJoined(version)
	h.retrying = []placement.Version{version}
	for _, worker := range listWorkers(version, placement.Listed) {
		h.SetLiveness(worker, placement.Dead)
	}
	h.runCycles(100)
	return h, version, parts
}

func requireRetiredCopies(t *testing.T, parts []placement.Version) {
	t.Helper()
	for _, part := range parts {
		require.Equal(t, catalog.Replaced, part.Phase())
		require.Positive(t, part.CountEligible(placement.Retired))
	}
}

func TestOnlyPartsSurviveAnOutageOfAllWorkers(t *testing.T) {
	h, _, parts := newPartsAsOnlyCopy(t)
	heldParts := map[placement.Worker][]placement.Version{}
	for _, part := range parts {
		for _, worker := range listWorkers(part, placement.Retired) {
			heldParts[worker] = append(heldParts[worker], part)
		}
	}
	for _, worker := range slices.Collect(h.Workers()) {
		if worker.Liveness() != placement.Dead {
			h.SetLiveness(worker, placement.Dead)
		}
	}
	h.runCycles(100)
	for _, worker := range slices.Collect(h.Workers()) {
		if len(heldParts[worker]) == 0 {
			continue
		}
		h.SetLiveness(worker, placement.Alive)
		for _, part := range heldParts[worker] {
			h.RunCycle(h.NewOperation(placement.OpRecordUnknown, part, worker))
		}
		h.Connect(worker)
		h.runCycles(2)
	}
	h.runCycles(100)
	requireRetiredCopies(t, parts)
}

func TestOnlyPartsStayForTheRetentionOfTheirReplacedChunk(t *testing.T) {
	h, version, parts := newPartsAsOnlyCopy(t)
	h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize)))
	for range 35 {
		require.Equal(t, catalog.Replaced, version.Phase())
		requireRetiredCopies(t, parts)
		h.runCycles(1)
	}
	h.runUntil(100, func() bool { return h.PartCharges() == 0 })
}
