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

func TestGatewaysLearnOfEachJoinerWithAnEngine(t *testing.T) {
	h := newHarness(t, 0)
	runCycle := func(operations ...*pb.Operation) {
		state := h.machine.State()
		h.apply(&pb.Command{ArchivedSequence: state.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: &pb.Cycle{Term: 1, Base: state.Number(), Operations: operations}}})
	}
	listJoinLists := func() (lists [][]*pb.Join) {
		for _, update := range h.gatewayUpdates {
			if list := update.GetJoins(); list != nil {
				lists = append(lists, list.GetJoins())
			}
		}
		h.gatewayUpdates = nil
		return lists
	}
	f := &placementtest.Fixture{State: h.machine.State()}
	var workers []placement.Worker
	for _, name := range []string{"engine", "plain", "third"} {
		spec := &pb.WorkerSpec{Address: name + ":1", Capacity: 1 << 20, DownloadBudget: 100, FeatureLevel: nodeprotocol.FeatureLevel, HasEngine: name == "engine"}
		runCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Operator: name, Session: 1, Spec: spec}})
		worker := f.WorkerByName(name)
		runCycle(&pb.Operation{Kind: placement.OpSetLiveness, Worker: worker.ID(), Liveness: placement.Alive})
		runCycle(f.NewOperation(placement.OpRecordProbe, placement.Version{}, worker), f.NewOperation(placement.OpReconcileWorker, placement.Version{}, worker))
		workers = append(workers, worker)
	}
	runOnWorkers := func(kind pb.OperationKind, version placement.Version) {
		for _, worker := range workers {
			runCycle(f.NewOperation(kind, version, worker))
		}
	}
	h.submitChunkWithParts()
	change := f.PendingChange(f.Catalog().LastChange())
	version := change.Adds()[0]
	runCycle(&pb.Operation{Kind: placement.OpStartChange, Change: change.ID()}, &pb.Operation{Kind: placement.OpSplitVersion, Version: version.ID()})
	for _, part := range version.Parts() {
		runOnWorkers(placement.OpAssign, part)
		runOnWorkers(placement.OpRecordComplete, part)
	}
	runCycle(&pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
	runCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(0), h.now))
	assert.Empty(t, listJoinLists())

	runOnWorkers(placement.OpAssign, version)
	runOnWorkers(placement.OpRecordComplete, version)
	lists := listJoinLists()
	require.Len(t, lists, 1, "an unchanged list is not repeated")
	assert.Equal(t, version.ID(), lists[0][0].GetVersion())
	assert.Equal(t, []uint32{workers[0].ID()}, lists[0][0].GetWorkers())

	require.NoError(t, h.core.OpenGatewayStream(gatewayStream+1, "later", newHello(0), h.now))
	assert.Len(t, listJoinLists(), 1)
	runCycle(&pb.Operation{Kind: placement.OpJoinParts, Version: version.ID()})
	assert.Equal(t, [][]*pb.Join{nil, nil}, listJoinLists())
}
