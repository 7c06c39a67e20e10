package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/router"
)

func TestVersionWithoutListedReplicasIsReadFromAbsentWorkers(t *testing.T) {
	cluster := fakecluster.New(t, nil)
	cluster.Replicas, cluster.EpochStart = nil, 1<<nodeprotocol.EpochShift
	for _, worker := range cluster.Workers {
		cluster.AbsentWorkers = append(cluster.AbsentWorkers, &pb.WorkerContact{Name: worker.Name, Address: worker.Address, Operator: "operator-of-" + worker.Name})
		worker.InventoryMutex.Lock()
	}
	r := startRouterOf(t, cluster, router.Config{})
	cluster.Publish(&pb.SnapshotDelta{Number: 1<<nodeprotocol.EpochShift + 1, LastVersion: cluster.Snapshot().LastVersion(), RemovedWorkers: []uint32{1, 2, 3}})
	query, chunk := r.pinNewest()
	time.AfterFunc(100*time.Millisecond, func() {
		for _, worker := range cluster.Workers {
			worker.InventoryMutex.Unlock()
		}
	})
	require.NoError(t, r.readRows(query, chunk))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := r.runEngine(true)
		assert.NoError(t, err)
	}, waitTimeout, 10*time.Millisecond)
}
