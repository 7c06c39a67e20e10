package gatewaycore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestConfirmedWholeCopyNeedsNoTestRead(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	h.Receive(&pb.GatewayUpdate{Update: &pb.GatewayUpdate_Joins{Joins: &pb.JoinList{Joins: []*pb.Join{{Version: 1, Workers: []uint32{1, 2}, Holders: []uint32{2, 3}}}}}}, h.now)
	complete, incomplete := h.Selector().ListJoiners(1)
	require.Len(t, complete, 2)
	require.Len(t, incomplete, 1)
	assert.Equal(t, []uint32{2, 3, 1}, []uint32{complete[0].ID, complete[1].ID, incomplete[0].ID})
}
