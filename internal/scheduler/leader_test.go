package scheduler_test

import (
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/require"
)

func TestSchedulerWithoutALeaderReleasesItsGateways(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "2s")
	c.startMembers(c.members...)
	leader, _ := c.findLeader()
	stream := c.openGatewayStream(leader, "gateway", newHello())
	_, err := stream.Receive()
	require.NoError(t, err)
	for _, m := range c.members {
		m.isPaused.Store(m != leader)
	}
	assertCode(t, connect.CodeUnavailable, drainStream(stream.Receive), "lost contact with the leader")
}
