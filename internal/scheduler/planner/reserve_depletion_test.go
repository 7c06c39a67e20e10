package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// The correction of a chunk below its floor takes three copies from the reserve, and frees only two.
func TestCorrectionsOfChunksBelowTheirFloorLeaveTheReserve(t *testing.T) {
	testenv.ExpectFailure(t, "no capacity: a chunk of .* does not fit on workers of 3 distinct operators")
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
