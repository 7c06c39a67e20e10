package gatewaycore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestGatewayDiscardsTheChunksOfAClusterThatReplacesAnOlderOne(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	receiveWelcome := func(clusterID string) {
		h.StreamOpened(0)
		welcome := &pb.Welcome{ProtocolVersion: 1, ClusterId: clusterID, AwaitsRestore: true, ReplacesOlderCluster: true}
		h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Welcome{Welcome: welcome}}, 0)
	}
	receiveWelcome("other")
	require.NotNil(t, h.View().Snapshot)
	receiveWelcome("cluster")
	assert.Nil(t, h.View().Snapshot)
}
