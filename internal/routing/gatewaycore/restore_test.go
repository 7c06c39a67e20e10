package gatewaycore_test

import (
	"testing"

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
