package gatewaycore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// listAttemptedWorkers reads version 1, which has a floor of 3 and a listed replica for each of operators.
// Every attempt fails. The request for the inventory of the absent worker "holder" ends with inventoryErr.
func listAttemptedWorkers(t *testing.T, operators []string, inventoryErr error) (names []string) {
	h := newCoreHarness(1)
	h.connectAfterRecovery(1<<nodeprotocol.EpochShift, &pb.WorkerContact{Name: "holder", Operator: "honest"})
	chunk := &pb.RoutingChunk{Version: 1, Dataset: "events", End: 1, VisibleFrom: 1}
	delta := &pb.SnapshotDelta{
		Number: 1 << nodeprotocol.EpochShift, Settings: settings.Default().ToProto(), Datasets: []*pb.Dataset{{Name: "events", Replicas: 3}}, Chunks: []*pb.RoutingChunk{chunk},
	}
	for index, operator := range operators {
		id := uint32(index + 1)
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: id, Name: "listed-" + string(rune('a'+index)), Operator: operator, Liveness: pb.Liveness_LIVENESS_ALIVE})
		chunk.Replicas = append(chunk.Replicas, id)
	}
	recovered, _ := advanceSnapshot(t, snapshot.Empty(), delta)
	h.AdoptSnapshot(recovered, 0)
	requested := h.Selector().TakeInventoryRequests(0)
	require.Len(t, requested, 1)
	var inventory []uint64
	if inventoryErr == nil {
		inventory = []uint64{1}
	}
	h.Selector().FinishInventoryRequest(requested[0], inventory, inventoryErr, 0)

	read := &readHarness{}
	read.Read = h.Selector().StartRead(newRequest(h.Snapshot(), 1), read, 0)
	for index := 0; index < len(read.attempts); index++ {
		names = append(names, read.attempts[index].worker.Name)
		read.AttemptFinished(index, gatewaycore.Missing, 0)
	}
	return names
}

func TestFalseInventoriesHideNoAbsentHolder(t *testing.T) {
	assert.Contains(t, listAttemptedWorkers(t, []string{"liar", "liar", "liar"}, nil), "holder")
	assert.Contains(t, listAttemptedWorkers(t, []string{"first", "second", "third"}, nil), "holder")
}
