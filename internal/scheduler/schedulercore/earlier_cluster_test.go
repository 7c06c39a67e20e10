package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startLaterCluster returns an empty cluster, and the Hello of a node that has a position of an earlier one.
func startLaterCluster(t *testing.T, formerClusterID string) (*harness, *pb.Hello) {
	hello := newHarness(t, 1).commitWithPosition().buildHello()
	hello.ClusterId = "cluster"
	h := &harness{t: t, machine: schedulercore.NewMachine(placement.New()), closed: map[schedulercore.StreamID]error{}}
	config := schedulercore.Config{Session: 1, ClusterID: clusterid.New(), FormerClusterID: formerClusterID, NewPlanner: h.newPlanner}
	config.OnLostCommits, config.ReadWallClock = func() { h.lostCommitsCount++ }, h.readWallClock
	h.core = schedulercore.New(config, h.machine, h, 0)
	h.core.BecomeLeader(1, 0)
	h.runFor(time.Second)
	return h, hello
}

func TestNodeOfAnEarlierClusterStopsAClusterInUseOnlyUntilItsLossIsAccepted(t *testing.T) {
	h, earlierHello := startLaterCluster(t, "")
	h.addWorkers(1)
	h.submitChunk(1, nil)
	h.completeChunk()
	gatewayHello := newHello(0)
	gatewayHello.ClusterId, gatewayHello.FeatureLevel = h.machine.State().ClusterID(), nodeprotocol.FeatureLevel
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", gatewayHello, h.now))
	h.reportFromGateway(0)
	h.runFor(2 * time.Second)

	presentEarlierNodes := func() {
		require.Error(t, h.core.OpenWorkerStream(98, "former", "former", earlierHello, h.now))
		require.Error(t, h.core.OpenGatewayStream(99, "former-gateway", earlierHello, h.now))
	}
	presentEarlierNodes()
	h.followLostCommits()
	h.acceptRollback()
	h.finishRecovery(1)
	h.lostCommitsCount = 0
	presentEarlierNodes()
	h.runFor(time.Second)
	assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now))
	h.runFor(time.Minute)
	assert.Zero(t, h.lostCommitsCount)
}

func TestWaiverKeepsTheGuardAgainstAWrongArchive(t *testing.T) {
	h, earlierHello := startLaterCluster(t, "cluster")
	require.Error(t, h.core.OpenWorkerStream(99, "former", "former", earlierHello, h.now))
	wasNeeded, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	assert.False(t, wasNeeded || h.core.IsLossAccepted())
	assert.Error(t, h.core.CheckNotAwaitingRestore(h.now+time.Hour))
}
