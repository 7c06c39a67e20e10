package schedulercore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestNewGatewayLearnsOfRetiredReplicas(t *testing.T) {
	h := newHarness(t, 0)
	f := &placementtest.Fixture{State: h.machine.State()}
	runCycle := func(operations ...*pb.Operation) {
		h.apply(&pb.Command{ArchivedSequence: f.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: &pb.Cycle{Term: 1, Base: f.Number(), Operations: operations}}})
	}
	h.submitChunkWithParts()
	change := f.PendingChange(f.Catalog().LastChange())
	version := change.Adds()[0]
	runCycle(&pb.Operation{Kind: placement.OpStartChange, Change: change.ID()})
	var worker placement.Worker
	for _, name := range []string{"a", "b", "c", "d"} {
		spec := &pb.WorkerSpec{Address: name + ":1", Capacity: 1 << 20, DownloadBudget: 100, FeatureLevel: nodeprotocol.FeatureLevel}
		runCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Operator: name, Session: 1, Spec: spec}})
		worker = f.WorkerByName(name)
		runCycle(&pb.Operation{Kind: placement.OpSetLiveness, Worker: worker.ID(), Liveness: placement.Alive})
		for _, kind := range []pb.OperationKind{placement.OpRecordProbe, placement.OpReconcileWorker} {
			runCycle(f.NewOperation(kind, placement.Version{}, worker))
		}
		runCycle(f.NewOperation(placement.OpAssign, version, worker))
		runCycle(f.NewOperation(placement.OpRecordComplete, version, worker))
	}
	runCycle(&pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
	runCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
	runCycle(f.NewOperation(placement.OpRetire, version, worker))
	require.Equal(t, placement.Retired, version.FindReplica(worker).State())

	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	replicas := h.gatewayUpdates[len(h.gatewayUpdates)-1].GetRetiredReplicas().GetReplicas()
	require.Len(t, replicas, 1)
	assert.Equal(t, []uint64{version.ID(), uint64(worker.ID()), f.Number()}, []uint64{replicas[0].GetVersion(), uint64(replicas[0].GetWorker()), replicas[0].GetRetiredIn()})
}
