package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFileIsChargedOnceUntilItsLastRecordIsRemoved(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 200)
	baseID := f.AddVisible(0, 10, 100, workers...).ID()
	f.AddVisible(0, 10, 100, workers...)
	status, err := f.Submit(&pb.ChangeRequest{RevertChange: 2})
	require.NoError(t, err)
	revert := f.PendingChange(status.GetId())
	f.Start(revert)

	f.Place(revert.Adds()[0], workers[0])
	reloadCheckpoint(f)
	worker := f.Worker(workers[0].ID())
	assert.EqualValues(t, 200, worker.Usage().UsedBytes)
	f.RunCycle(f.NewOperation(placement.OpRecordAbsent, f.Version(baseID), worker))
	assert.EqualValues(t, 200, worker.Usage().UsedBytes)
	f.RunCycle(f.NewOperation(placement.OpRecordAbsent, f.Version(revert.Adds()[0].ID()), worker))
	assert.EqualValues(t, 100, worker.Usage().UsedBytes)
}

func TestHeldFileIsNotOrderedAsADownloadAfterTheObjectIsHashed(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 200)
	moved := f.AddVisible(0, 10, 100, workers...).ToSpec()
	f.AddVisible(0, 10, 100, workers...)
	moved.Url += "-moved"
	moved.Start, moved.End = 10, 20
	change := f.Put(moved)
	version := change.Adds()[0]
	f.Start(change)
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[0]))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID(), ObjectState: catalog.ObjectVerified})
	assert.False(t, f.BuildAssignment(workers[0], change.Adds()).GetEntries()[0].GetDownload().GetNeedsObjectRead())
	assert.Len(t, f.ListContentHolders(version), 2)
}

func TestTinyChunkIsChargedItsBlocks(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 20_000)
	f.AddVisible(0, 10, 10, workers...)
	worker := workers[0]
	spec := &pb.WorkerSpec{Address: "host:1", Capacity: 20_000, DownloadBudget: 100, BlockSize: 4096}
	f.RunCycle(&pb.Operation{Kind: placement.OpRegisterWorker, Registration: &pb.Registration{Name: worker.Name(), Session: f.Number(), Spec: spec}})
	assert.EqualValues(t, 3*4096, f.Connect(worker).Usage().UsedBytes)
	change := f.Put(f.NewChunk(10, 20, 10))
	f.Start(change)
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpAssign, change.Adds()[0], worker)))
	assert.True(t, f.TryCycle(f.NewOperation(placement.OpAssign, change.Adds()[0], workers[1])))
}
