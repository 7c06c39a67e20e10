package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newForeignHello(hasNoChunks bool) *pb.Hello {
	return &pb.Hello{ProtocolVersion: nodeprotocol.ProtocolVersion, FeatureLevel: nodeprotocol.FeatureLevel, ClusterId: "other", HasNoChunks: hasNoChunks}
}

func TestEmptyClusterStartsNoGatewayWhileNodesAwaitARestore(t *testing.T) {
	h := newHarness(t, 0)
	h.commitNumber()
	require.ErrorContains(t, h.core.OpenWorkerStream(0, "worker", "worker", newForeignHello(true), h.now), `belongs to cluster "other"`)
	assert.Equal(t, "other", h.getStatus().GetAwaitedClusterId())
	require.ErrorContains(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now), "restore that cluster's backup")
	h.runFor(time.Minute)
	assert.Empty(t, h.getStatus().GetAwaitedClusterId())
	assert.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
}

func TestRestoredClusterWelcomesOnlyForeignNodesWithoutChunks(t *testing.T) {
	h := newHarness(t, 0)
	h.acceptLoss()
	require.ErrorContains(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newForeignHello(false), h.now), `belongs to cluster "other"`)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newForeignHello(true), h.now))
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1, Applied: 5 << nodeprotocol.EpochShift}, h.now)
	h.runFor(time.Minute)
	assert.Len(t, h.gatewayUpdates, 1)
	assert.Zero(t, h.lostCommitsCount, "the report has another cluster's number")
}

func TestWorkerIsNotDrainedBeforeItsInventory(t *testing.T) {
	h := newHarness(t, 4)
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-0", true)))
	isDrained := func() bool {
		nodes, err := h.core.ListNodes(h.now)
		require.NoError(t, err)
		return nodes.Workers[0].ReplicaCount == 0
	}
	require.True(t, isDrained())
	h.recoverFromState(h.machine.State())
	assert.False(t, isDrained())
	h.runFor(30 * time.Minute)
	assert.False(t, isDrained(), "it is dead, and has never reported")
	h.restartWorker(0)
	h.workers[0].findings.Truncated = true
	h.runFor(10 * time.Second)
	assert.False(t, isDrained())
	h.workers[0].findings.Truncated = false
	h.runFor(10 * time.Second)
	assert.True(t, isDrained())
}

func (h *harness) refuseForeignWorkers(count int) {
	for index := range count {
		name := fmt.Sprint("leftover-", index)
		require.Error(h.t, h.core.OpenWorkerStream(99, name, name, newForeignHello(false), h.now))
	}
}

func TestEmptyClusterAwaitsARestoreWhileOverAThirdOfTheWorkersAreRefused(t *testing.T) {
	for registeredCount, minRefusedCount := range map[int]int{0: 1, 1: 2, 3: 2, 6: 4} {
		h := newHarness(t, registeredCount)
		for range 3 {
			h.refuseForeignWorkers(minRefusedCount - 1)
		}
		require.NoError(t, h.core.CheckNotAwaitingRestore(h.now), registeredCount)
		h.refuseForeignWorkers(minRefusedCount)
		require.ErrorContains(t, h.core.CheckNotAwaitingRestore(h.now), "restore that cluster's backup", registeredCount)
		h.runFor(time.Minute)
		require.NoError(t, h.core.CheckNotAwaitingRestore(h.now), registeredCount)
	}
}

func TestLeftoverWorkerBlocksARebuiltClusterOnlyUntilItsFirstChunk(t *testing.T) {
	h := newHarness(t, 3)
	h.refuseForeignWorkers(2)
	require.ErrorContains(t, h.core.CheckNotAwaitingRestore(h.now), "publish a chunk")
	h.runFor(time.Minute) // The operator stops the refused workers, as the error instructs.
	h.submitChunk(3, nil)
	h.completeChunk()
	h.refuseForeignWorkers(10)
	assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now))
	assert.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
}

func TestPublicationDoesNotHideAGatewayOfTheLostCluster(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	require.Error(t, h.core.OpenGatewayStream(gatewayStream, "former", newForeignHello(false), h.now))
	assert.Equal(t, "other", h.getStatus().GetAwaitedClusterId())
	require.ErrorContains(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now), "stop the gateway")

	h.runFor(time.Minute)
	h.reportFromGateway(0)
	require.Error(t, h.core.OpenGatewayStream(gatewayStream+1, "former", newForeignHello(false), h.now))
	assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now))
}

func TestUnusedNodesOfAnEmptyClusterJoinTheReturnedOne(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	hello := newForeignHello(true)
	require.NoError(t, h.core.OpenWorkerStream(0, "worker", "worker", hello, h.now))
	require.Error(t, h.core.OpenGatewayStream(gatewayStream, "restarted", hello, h.now))
	hello.Applied = 1
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "running", hello, h.now))
}

func TestOneForeignGatewayStopsChangesButOneWorkerDoesNot(t *testing.T) {
	h := newHarness(t, 3)
	require.Error(t, h.core.OpenWorkerStream(99, "leftover", "leftover", newForeignHello(false), h.now))
	require.NoError(t, h.core.CheckNotAwaitingRestore(h.now))
	require.Error(t, h.core.OpenGatewayStream(gatewayStream, "former", newForeignHello(false), h.now))
	require.ErrorContains(t, h.core.CheckNotAwaitingRestore(h.now), `"former" belongs to cluster`)
	h.runFor(time.Minute)
	assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now))
}

func TestLeftoverGatewayDoesNotExcludeTheClustersOwnGateway(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	require.Error(t, h.core.OpenGatewayStream(gatewayStream+1, "former", newForeignHello(false), h.now))
	hello := newHello(0)
	hello.ClusterId = "cluster"
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	assert.False(t, h.gatewayUpdates[0].GetWelcome().GetAwaitsRestore())
	assert.NotEmpty(t, h.fullSnapshots)
}

func TestLeftoverGatewayDoesNotStopAClusterWithASilentGateway(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunk(3, nil)
	h.completeChunk()
	h.reportFromGateway(0)
	h.runFor(time.Minute)
	require.Empty(t, h.machine.State().Gateways())
	require.Error(t, h.core.OpenGatewayStream(gatewayStream+1, "former", newForeignHello(false), h.now))
	assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now))
	assert.NoError(t, h.core.OpenGatewayStream(gatewayStream+2, "gateway", newHello(0), h.now))
}

func TestPendingChangeIsNotPublishedWhileNodesAwaitARestore(t *testing.T) {
	for name, refuseNodes := range map[string]func(*harness){
		"workers": func(h *harness) { h.refuseForeignWorkers(2) },
		"gateway": func(h *harness) {
			require.Error(h.t, h.core.OpenGatewayStream(gatewayStream, "former", newForeignHello(false), h.now))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 3)
			h.submitChunk(3, nil)
			refuseNodes(h)
			h.completeChunk()
			for range 30 {
				refuseNodes(h)
				h.runFor(2 * time.Second)
			}
			require.True(t, h.getVersion().Phase() == catalog.Pending, "the change was published")
			require.Equal(t, "other", h.getStatus().GetAwaitedClusterId())

			h.runFor(time.Minute)
			assert.Equal(t, catalog.Visible, h.getVersion().Phase(), "the refused nodes have stopped")
		})
	}
}

func TestEmptyClusterStopsAGatewayThatConnectedFirst(t *testing.T) {
	h := newHarness(t, 0)
	hello := newHello(0)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	require.Error(t, h.core.OpenWorkerStream(0, "worker", "worker", newForeignHello(false), h.now))
	require.ErrorContains(t, h.closed[gatewayStream], "restore that cluster's backup")
	hello.ClusterId, h.gatewayUpdates, h.fullSnapshots = "cluster", nil, nil
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.runFor(10 * time.Second)
	require.Len(t, h.gatewayUpdates, 1)
	assert.True(t, h.gatewayUpdates[0].GetWelcome().GetAwaitsRestore())
	assert.Empty(t, h.fullSnapshots)
}

func TestNewGatewayNeverServesTheEmptyCluster(t *testing.T) {
	h := newHarness(t, 0)
	hello := newHello(0)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.runFor(time.Second)
	require.Error(t, h.core.OpenWorkerStream(0, "worker", "worker", newForeignHello(false), h.now))
	// A gateway answers no query from it: TestGatewayAnswersNoQueryUntilTheClusterHasADataset.
	assert.NotEmpty(t, h.fullSnapshots)
	require.ErrorContains(t, h.closed[gatewayStream], "restore that cluster's backup")

	hello.ClusterId, h.gatewayUpdates, h.fullSnapshots = "cluster", nil, nil
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.commitNumber()
	h.runFor(10 * time.Second)
	assert.Len(t, h.gatewayUpdates, 1, "it must get only its Welcome")
	assert.Empty(t, h.fullSnapshots)
}

func (h *harness) reportFromGateway(applied uint64) {
	hello := newHello(applied)
	hello.FeatureLevel = nodeprotocol.FeatureLevel
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1, Applied: applied}, h.now)
	h.runFor(3 * time.Second)
}

func TestNodesOfEarlierReleasesAreRefused(t *testing.T) {
	h, hello := newHarness(t, 0), newHello(0)
	for hello.FeatureLevel = range uint32(nodeprotocol.FeatureLevel) {
		assert.ErrorContains(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now), "upgrade it")
		assert.ErrorContains(t, h.core.OpenWorkerStream(0, "worker", "worker", hello, h.now), "upgrade it")
	}
	assert.Empty(t, h.gatewayUpdates)
}
