package placement_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyANewAdoptingWorkerOfAnEmptyClusterStartsAMigration(t *testing.T) {
	f := placementtest.New(t, nil)
	registerAdopting := func(name string) bool {
		spec := &pb.WorkerSpec{Address: name + ":1", Capacity: 100, DownloadBudget: 100, Adopts: true}
		f.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: name, Session: f.Number(), Spec: spec}})
		return f.Settings().Migrating
	}
	workers := f.AddWorkers(3, 100)
	assert.False(t, f.Settings().Migrating)
	assert.True(t, registerAdopting("first"))
	f.SetSetting("migrating", "false")
	assert.False(t, registerAdopting("first"), "a restart")
	f.AddVisible(0, 10, 10, workers...)
	assert.False(t, registerAdopting("second"), "the cluster is in use")
}

func TestWorkerEndsOnlyItsOwnDrain(t *testing.T) {
	f := placementtest.New(t, nil)
	id := f.AddWorkers(1, 100)[0].ID()
	tryOperation := func(kind pb.OperationKind) bool {
		return f.TryCycle(f.NewOperation(kind, placement.Version{}, f.Worker(id)))
	}
	require.True(t, tryOperation(placement.OpDrainWorker))
	reloadCheckpoint(f)
	require.True(t, tryOperation(placement.OpUndrainWorker))
	assert.False(t, f.Worker(id).IsDraining())

	require.True(t, tryOperation(placement.OpDrainWorker))
	f.MustRunEffect(catalog.NewDrainEffect(f.Worker(id).Name(), true))
	assert.False(t, tryOperation(placement.OpUndrainWorker), "the administrator's drain came second")
	assert.False(t, tryOperation(placement.OpDrainWorker))
	assert.False(t, tryOperation(placement.OpUndrainWorker), "the administrator's drain came first")
	assert.True(t, f.Worker(id).IsDraining())
}

func TestLateAttemptAffectsNoLaterFailureOrDrain(t *testing.T) {
	f := placementtest.New(t, nil)
	worker := f.AddWorkers(1, 100)[0]
	newCall := func(key byte) *pb.Call { return &pb.Call{ReceiptKey: bytes.Repeat([]byte{key}, catalog.CallKeyBytes)} }
	drain := catalog.NewDrainEffect(worker.Name(), true)
	drain.Call = newCall(1)
	runAttempts := func() {
		f.MustRun(&pb.Command{Command: &pb.Command_MarkDead{MarkDead: &pb.MarkDead{Call: newCall(2)}}})
		f.MustRunEffect(drain)
	}
	runAttempts()
	f.MustRunEffect(catalog.NewDrainEffect(worker.Name(), false))
	f.SetLiveness(worker, placement.Suspect)
	reloadCheckpoint(f)
	runAttempts()
	assert.Equal(t, placement.Suspect, f.Worker(worker.ID()).Liveness())
	assert.False(t, f.Worker(worker.ID()).IsDraining())
}
