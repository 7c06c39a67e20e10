package gatewaycore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestGatewayOfAnEmptyClusterJoinsTheRestoredOne(t *testing.T) {
	initial, _ := advanceSnapshot(t, snapshot.Empty(), &pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: "created-by-a-job", Replicas: 3}}})
	h := newServingHarness(initial)
	require.NotNil(t, h.View().Snapshot)
	h.connect("restored")
	assert.True(t, h.hello.HasNoChunks)
	assert.Nil(t, h.View().Snapshot, "the empty catalog would deny the restored datasets")
	h.connect("restored")
	assert.Zero(t, h.hello.Applied)
	restored, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{Number: 1 << 40})
	h.AdoptSnapshot(restored, 0)
	h.acknowledge(h.getLastReport().Sequence, restored.Number())
	assert.Equal(t, "restored", h.View().ClusterID)
}

func TestGatewayReportsItsRevocationsUntilAHeartbeat(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	served, _ := advanceSnapshot(t, fleet, &pb.SnapshotDelta{Settings: fleet.Settings().ToProto(), RevokedNodes: []string{"leaked"}})
	h := newServingHarness(served)
	assert.Nil(t, h.reports[0].GetFormerRevocations(), "a starting gateway has no list")
	h.connect("cluster")
	h.advanceTime(heartbeatInterval)
	assert.Equal(t, []string{"leaked"}, h.getLastReport().GetFormerRevocations().GetNames())
	h.acknowledge(h.getLastReport().Sequence, served.Number())
	h.advanceTime(heartbeatInterval)
	assert.Nil(t, h.getLastReport().GetFormerRevocations())
}

func TestGatewayDiscardsTheSnapshotOfAClusterThatAwaitsARestore(t *testing.T) {
	initial, _ := advanceSnapshot(t, snapshot.Empty(), &pb.SnapshotDelta{})
	h := newServingHarness(initial)
	require.NotNil(t, h.View().Snapshot)
	h.StreamOpened(0)
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: &pb.Welcome{ProtocolVersion: 1, ClusterId: "cluster", AwaitsRestore: true}}}, 0)
	assert.Nil(t, h.View().Snapshot)
	h.connect("restored")
	assert.Empty(t, h.hello.ClusterId)
}

func TestGatewayReportsItsRetainedVersionsForOneRetention(t *testing.T) {
	restored, _ := advanceSnapshot(t, buildFleet(t, 3, 1), &pb.SnapshotDelta{
		Number: 100, HistoryStart: 100, Chunks: []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1, ReplacedAt: 7}},
	})
	h := newServingHarness(restored)
	h.connect("cluster")
	assert.EqualValues(t, 6, h.getLastReport().GetFormerHistoryStart())
	h.advanceTime(restored.Settings().Retention() + 1)
	h.connect("cluster")
	assert.NotNil(t, h.getLastReport().GetFormerRevocations())
	assert.Nil(t, h.getLastReport().FormerHistoryStart)
}

func TestGatewayReportsTheOldestNumberOfTheLastRetention(t *testing.T) {
	first := buildFleet(t, 3, 1)
	second, delta := advanceSnapshot(t, first, &pb.SnapshotDelta{})
	h, retention := newServingHarness(first), first.Settings().Retention()
	reportAfter := func(duration time.Duration) uint64 {
		h.advanceTime(duration)
		h.connect("cluster")
		return h.getLastReport().GetFormerRecentNumber()
	}
	assert.Equal(t, first.Number(), reportAfter(retention/2))
	h.deliver(delta)
	h.acknowledge(h.getLastReport().Sequence, second.Number())
	assert.Equal(t, first.Number(), reportAfter(retention/2))
	assert.Equal(t, second.Number(), reportAfter(time.Second))
	assert.Zero(t, reportAfter(retention/2))
}
