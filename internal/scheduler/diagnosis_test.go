package scheduler_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUnreachableLeaderIsDiagnosedDespiteARecentCommit(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "5s")
	c.startMembers(c.members...)
	leader, follower := c.findLeader()
	c.createDatasets(follower, "blocks")
	for _, m := range c.members {
		if m != leader && m != follower {
			m.stop()
		}
	}
	leader.stop()
	response, err := follower.admin.ListSchedulers(t.Context(), &pb.ListSchedulersRequest{})
	require.NoError(t, err)
	assert.Contains(t, response.GetCause(), leader.name+": it is unreachable")
	assert.Contains(t, response.GetRemedy(), "reconnect "+leader.name)
}
