package planner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestOnlyPartsOutlastAQueryOfTheirExpiredChunk(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h, version, parts := newPartsAsOnlyCopy(t)
		h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize)))
		replacedAt, partCharges := version.ReplacedAt(), h.PartCharges()
		h.oldestReadable = replacedAt - 1
		h.runUntil(60, func() bool { return version.Phase() == catalog.Expired })
		if changesLeader {
			h.changeLeader()
		}
		h.runCycles(20)
		require.Equal(t, partCharges, h.PartCharges(), "the parts were deleted under a query")
		for _, part := range parts {
			require.Positive(t, part.CountEligible(placement.Retired))
		}
		h.oldestReadable = replacedAt
		h.runUntil(5, func() bool { return h.PartCharges() == 0 })
	}
}

// repairWholeCopies returns at the first listing of a whole copy.
func (h *harness) repairWholeCopies(version placement.Version) {
	h.retrying = nil
	h.runUntil(600, func() bool { return version.CountEligible(placement.Listed) > 0 })
}

func TestOnlyPartsStayForARetentionAfterTheRepair(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h, version, parts := newPartsAsOnlyCopy(t)
		h.repairWholeCopies(version)
		for range int(h.Retention().Seconds()) {
			if changesLeader && version.CountEligible(placement.Listed) >= version.Floor() {
				h.changeLeader()
			}
			h.runCycles(1)
			requireRetiredCopies(t, parts)
		}
		h.runUntil(20, func() bool { return h.PartCharges() == 0 })
	}
}

func TestOnlyPartsStayForARetentionAfterARepairAndAReplacement(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		h, version, parts := newPartsAsOnlyCopy(t)
		h.repairWholeCopies(version)
		repairedAt := h.now
		h.runUntilJoined(version)
		h.runUntilVisible(30, h.Put(h.NewChunk(0, 10, chunkSize/10)))
		if changesLeader {
			h.changeLeader()
		}
		for h.now < repairedAt+h.Retention() {
			require.Equal(t, catalog.Replaced, parts[0].Phase(), "the parts expired within a retention of the repair")
			h.runCycles(1)
		}
		h.runUntil(100, func() bool { return h.PartCharges() == 0 })
	}
}
