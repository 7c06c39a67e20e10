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
