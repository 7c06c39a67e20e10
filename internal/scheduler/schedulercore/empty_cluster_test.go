package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

func TestEmptyClusterAwaitsARestoreAfterItsOwnRecovery(t *testing.T) {
	h := newHarness(t, 1)
	h.recoverFromArchive()
	h.restartWorkers()
	h.runFor(time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	restartedGateway := newForeignHello(true)
	restartedGateway.Applied = 0
	require.ErrorContains(t, h.core.OpenGatewayStream(gatewayStream, "former", restartedGateway, h.now), "belongs to cluster")
	assert.ErrorContains(t, h.core.CheckNotAwaitingRestore(h.now), "restore that cluster's backup")
}

func TestStatusNamesAClusterThatARefusedWorkerProves(t *testing.T) {
	hello := newHarness(t, 1).commitWithPosition().buildHello()
	hello.ClusterId = "cluster"
	h := &harness{t: t, machine: schedulercore.NewMachine(placement.New())}
	h.core = schedulercore.New(schedulercore.Config{Session: 1, ClusterID: "new"}, h.machine, h, 0)
	h.core.BecomeLeader(1, 0)
	h.runFor(time.Second)
	require.Error(t, h.core.OpenWorkerStream(0, "liar", "liar", newForeignHello(false), h.now))
	require.Empty(t, h.getStatus().GetRefusedClusterId())
	require.Error(t, h.core.OpenWorkerStream(0, "former", "former", hello, h.now))
	assert.Equal(t, "cluster", h.getStatus().GetRefusedClusterId())
}

func TestUnreachableWorkerThatMissedARecoveryIsNotDrained(t *testing.T) {
	h := newHarness(t, 3)
	h.apply(placement.NewEffectCommand(catalog.NewDrainEffect("worker-0", true)))
	state, err := checkpoint.Decode(h.encodeCheckpoint())
	require.NoError(t, err)
	h.recoverFromState(state)
	h.restartWorker(1)
	h.restartWorker(2)
	h.workers[0].isSilent = true
	h.runFor(10 * time.Minute)
	h.restartWorker(0)
	h.workers[0].isUnreachable = true
	h.runFor(time.Minute)
	require.Equal(t, placement.Dead, h.getRecord(0).Liveness())
	nodes, err := h.core.ListNodes(h.now)
	require.NoError(t, err)
	require.Equal(t, "worker-0", nodes.GetWorkers()[0].GetName())
	assert.NotZero(t, nodes.GetWorkers()[0].GetReplicaCount())
}
