package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFencedLeaderReportsSilentWorkersAndTheirChunks(t *testing.T) {
	for name, changesLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			h := newServingHarness(t)
			h.archiveErr, h.workers[0].isSilent, h.workers[1].isSilent = errors.New("timeout"), true, true
			h.runFor(15 * time.Second)
			if changesLeader {
				h.core.BecomeLeader(2, h.now)
			}
			cycleCount := h.cycleCount
			for _, expectedCount := range []int{1, 0, 1} {
				h.workers[2].isSilent = expectedCount == 0
				h.runFor(20 * time.Second)
				status := h.getStatus()
				assert.EqualValues(t, expectedCount, status.GetAliveWorkers())
				assert.EqualValues(t, 3-expectedCount, status.GetSuspectWorkers())
				assert.EqualValues(t, 1, status.GetChunksBelowFloor())
				assert.EqualValues(t, 1-expectedCount, status.GetUnavailableChunks())
				assert.False(t, status.GetCountingChunks())

				nodes, err := h.core.ListNodes(h.now)
				require.NoError(t, err)
				assert.Equal(t, expectedCount == 0, nodes.GetWorkers()[2].GetStatus().GetLiveness() == placement.Suspect)
				page, err := h.core.ListChunks(&pb.ListChunksRequest{BelowFloor: true}, h.now)
				require.NoError(t, err)
				require.Len(t, page.GetChunks(), 1)
				assert.EqualValues(t, expectedCount, page.GetChunks()[0].GetAvailableReplicas())
				assert.Equal(t, placement.Alive, h.getRecord(2).Liveness(), "the committed liveness")
			}
			assert.Equal(t, cycleCount, h.cycleCount)
		})
	}
}

func TestDrainedWorkerAddsNoFreeSpace(t *testing.T) {
	h := newServingHarness(t)
	before := h.getStatus()
	h.addWorkers(1)
	require.Greater(t, h.getStatus().GetCapacityBytes(), before.GetCapacityBytes())
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect(h.workers[3].name, true)))
	after := h.getStatus()
	assert.Equal(t, before.GetCapacityBytes()-before.GetUsedBytes(), after.GetCapacityBytes()-after.GetUsedBytes())
}

func TestLeaderCountsChunksOnlyAtTheStartOfItsTerm(t *testing.T) {
	h := newServingHarness(t)
	h.runFor(10 * time.Second)
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect(h.workers[0].name, true)))
	assert.False(t, h.getStatus().GetCountingChunks())
}
