package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

func TestLateFirstStartNeedsADeclaration(t *testing.T) {
	const day = 24 * time.Hour
	startCluster := func(clusterID, formerClusterID string, credentialsAge time.Duration) *harness {
		h := &harness{t: t, machine: schedulercore.NewMachine(placement.New())}
		h.core = schedulercore.New(schedulercore.Config{
			Session: 1, ClusterID: clusterID, FormerClusterID: formerClusterID, CACreatedAt: time.Now().Add(-credentialsAge), NewPlanner: h.newPlanner,
		}, h.machine, h, 0)
		h.core.BecomeLeader(1, 0)
		h.runFor(time.Second)
		return h
	}
	clusterID := clusterid.New()
	h := startCluster(clusterID, "", 31*day)
	assert.ErrorContains(t, h.core.CheckNotAwaitingRestore(h.now), "over 30 days after")
	assert.Equal(t, nodeprotocol.UnknownClusterID, h.getStatus().GetAwaitedClusterId())
	assert.Empty(t, h.core.ListExpectedClusterIDs(h.now), "a restore would need --force")
	h.acceptLoss()
	assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now), "a backup has filled it")

	for name, h := range map[string]*harness{
		"early":             startCluster(clusterID, "", 29*day),
		"declared":          startCluster(clusterID, clusterID, 31*day),
		"created by v0.4.0": startCluster("cluster", "", 31*day),
	} {
		assert.NoError(t, h.core.CheckNotAwaitingRestore(h.now), name)
	}
}
