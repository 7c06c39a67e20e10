package gatewaycore_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// adoptRecovery gives the core a snapshot of epoch, in which only the new worker 1 holds version 1.
func (h *coreHarness) adoptRecovery(t *testing.T, epoch uint64, sha256 []byte, revokedNames ...string) {
	recovered, _ := advanceSnapshot(t, snapshot.Empty(), &pb.SnapshotDelta{
		Number: epoch << nodeprotocol.EpochShift, Settings: settings.Default().ToProto(), RevokedNodes: revokedNames, Datasets: []*pb.Dataset{{Name: "events", Replicas: 3}},
		Workers: []*pb.RoutingWorker{{Id: 1, Name: "new", Liveness: pb.Liveness_LIVENESS_ALIVE}},
		Chunks:  []*pb.RoutingChunk{{Version: 1, Dataset: "events", End: 1, Replicas: []uint32{1}, VisibleFrom: 1, Sha256: sha256}},
	})
	h.connectAfterRecovery(recovered.Number(), h.absentWorkers...)
	h.AdoptSnapshot(recovered, h.now)
}

func (h *coreHarness) rankReplicas() []*snapshot.Worker {
	return h.Selector().RankReplicas(newRequest(h.Snapshot(), 1), h.now)
}

func TestHoldersThatRecoveriesDoNotKnowAreTriedLastForOneRetention(t *testing.T) {
	fleet := buildFleet(t, 3, 1)
	h := newServingHarness(fleet)
	h.adoptRecovery(t, 1, nil)
	workers := h.rankReplicas()
	require.Len(t, workers, 4)
	assert.Equal(t, "new", workers[0].Name)
	for _, worker := range workers[1:] {
		assert.Zero(t, worker.ID, "its faults would count against another worker")
	}

	h.adoptRecovery(t, 2, nil, fleet.Worker(2).Name)
	assert.Len(t, h.rankReplicas(), 3)

	h.now += settings.Default().Retention() + 1
	_, delta := advanceSnapshot(t, h.Snapshot(), &pb.SnapshotDelta{})
	h.deliver(delta)
	assert.Len(t, h.rankReplicas(), 1)
}

func TestFormerHoldersOfOtherBytesAreNotTried(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	h.adoptRecovery(t, 1, bytes.Repeat([]byte{1}, 32))
	assert.Len(t, h.rankReplicas(), 1)
}

func TestStaleGatewayRequestsABarrierAtTheEndOfARecovery(t *testing.T) {
	h := newServingHarness(buildFleet(t, 3, 1))
	h.now = 2 * graceWindow
	h.adoptRecovery(t, 1, nil)
	assert.Equal(t, h.Snapshot().Number(), h.getLastReport().Applied)
	assert.True(t, h.getLastReport().BarrierRequested)
}
