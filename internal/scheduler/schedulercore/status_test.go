package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestStatusDescribesAnUpcomingRepair(t *testing.T) {
	h := newServingHarness(t)
	h.silenceWorkers(20*time.Second, h.workers[0])
	assert.InDelta(t, 100, h.getStatus().GetNextRepairSeconds(), 1)
	assert.EqualValues(t, 10, h.getStatus().GetRepairRemainingBytes())
	response, err := h.core.ListChunks(&pb.ListChunksRequest{BelowFloor: true}, h.now)
	require.NoError(t, err)
	require.Len(t, response.GetChunks(), 1)
	chunk := response.GetChunks()[0]
	assert.Equal(t, "events", chunk.GetDataset())
	assert.Equal(t, []uint32{2, 3}, []uint32{chunk.GetAvailableReplicas(), chunk.GetFloor()})
	assert.InDelta(t, 100, chunk.GetRepairStartsInSeconds(), 1)
}

func TestAgeOfAChangeSurvivesARestart(t *testing.T) {
	h := newHarness(t, 2)
	h.submitChunk(2, nil)
	h.runFor(3 * time.Second)
	h.restartFromCheckpoint()
	assert.InDelta(t, 3, h.getStatus().GetOldestChangeSeconds(), 0.1)

	h.apply(placement.NewEffectCommand(catalog.NewCancelEffect(1, "admin")))
	h.runFor(2 * time.Second)
	for since, expectedCount := range map[int64]int{1000: 0, 3000: 1} {
		response, err := h.core.ListChanges(&pb.ListChangesRequest{SinceMilliseconds: since}, func(string) bool { return true }, h.now)
		require.NoError(t, err)
		assert.Len(t, response.GetChanges(), expectedCount)
	}
}

func TestStoppedGatewayStaysListed(t *testing.T) {
	h := newHarness(t, 1)
	assert.Empty(t, h.getStatus().GetSites())
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{{Name: "gateway", Site: "eu"}}}, h.now)
	h.runFor(3 * time.Second)
	sites := h.getStatus().GetSites()
	require.Len(t, sites, 2)
	assert.Equal(t, []uint32{1, 1}, []uint32{sites[0].GetAliveWorkers(), sites[1].GetGateways()})
	h.runFor(time.Minute)
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	require.Len(t, nodes.GetGateways(), 1)
	assert.True(t, nodes.GetGateways()[0].GetSilent())
}
