package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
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

func TestDiskSumsOmitDeadWorkers(t *testing.T) {
	h := newServingHarness(t)
	before := h.getStatus()
	require.Positive(t, before.GetUsedBytes())
	h.silenceWorkers(3*time.Minute, h.workers[0])
	after := h.getStatus()
	require.EqualValues(t, 1, after.GetDeadWorkers())
	require.Positive(t, h.getRecord(0).Usage().UsedBytes, "the dead worker must still have its record")
	assert.Equal(t, before.GetCapacityBytes()/3*2, after.GetCapacityBytes())
	assert.Equal(t, before.GetUsedBytes()/3*2, after.GetUsedBytes())
	assert.Equal(t, before.GetListedBytes()/3*2, after.GetListedBytes())
}

func TestLatestEndedChangesAreListedBehindPendingOnes(t *testing.T) {
	h := newHarness(t, 1)
	h.apply(placementtest.NewDatasetCommand(&pb.Dataset{Name: "events", Replicas: 3}))
	for key := range int64(20) {
		chunk := &pb.ChunkSpec{Start: key, End: key + 1, Url: fmt.Sprint("http://origin.test/", key), Size: 10, Sha256: fmt.Sprintf("%064x", key)}
		h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{chunk}})
	}
	for _, id := range []uint64{2, 3, 1} {
		h.apply(placement.NewEffectCommand(catalog.NewCancelEffect(id, "admin")))
	}
	response, err := h.core.ListChanges(&pb.ListChangesRequest{LatestEnded: true, Limit: 2}, func(string) bool { return true }, h.now)
	require.NoError(t, err)
	require.Len(t, response.GetChanges(), 2)
	assert.Equal(t, []uint64{1, 3}, []uint64{response.GetChanges()[0].GetId(), response.GetChanges()[1].GetId()})
	assert.Zero(t, response.GetNextBeforeId())
}
