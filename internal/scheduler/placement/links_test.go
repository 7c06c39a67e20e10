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

func TestLinkIsChargedOnlyWithoutItsBase(t *testing.T) {
	f := &rerunFixture{Fixture: placementtest.New(t, nil)}
	f.workers = f.AddWorkers(3, 200)
	baseID := f.AddVisible(0, 10, 100, f.workers...).ID
	f.AddVisible(0, 10, 100, f.workers...)
	status, err := f.Submit(&pb.ChangeRequest{RevertChange: 2})
	require.NoError(t, err)
	revert := f.PendingChange(status.GetId())
	f.Start(revert)
	f.HasOutdatedWorkers = true
	outdated := f.Connect(f.Register(f.workers[1].Name, f.workers[1].Operator, 200))
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpAssign, revert.Adds[0], outdated)), "an earlier release charges a link in full")

	f.Place(revert.Adds[0], f.workers[0])
	f.reloadCheckpoint()
	worker := f.Worker(f.workers[0].ID)
	assert.EqualValues(t, 200, worker.Usage.UsedBytes)
	f.RunCycle(f.NewOperation(placement.OpRecordAbsent, f.Version(baseID), worker))
	assert.EqualValues(t, 200, worker.Usage.UsedBytes)
	f.RunCycle(f.NewOperation(placement.OpRecordAbsent, f.Version(revert.Adds[0].ID), worker))
	assert.EqualValues(t, 100, worker.Usage.UsedBytes)
}

func TestLinkIsNotOrderedAsADownloadAfterTheObjectIsHashed(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 200)
	moved := f.AddVisible(0, 10, 100, workers...).ToSpec()
	f.AddVisible(0, 10, 100, workers...)
	moved.Url += "-moved"
	moved.Start, moved.End = 10, 20
	change := f.Put(moved)
	version := change.Adds[0]
	f.Start(change)
	f.RunCycle(f.NewOperation(placement.OpAssign, version, workers[0]))
	f.RunCycle(&pb.Operation{Kind: placement.OpSetObjectState, Version: version.ID, ObjectState: catalog.ObjectVerified})
	assert.False(t, f.BuildAssignment(workers[0], change.Adds).GetEntries()[0].GetDownload().GetNeedsObjectRead())
	assert.Len(t, f.ListLinkHolders(version), 2)
}

func TestEachLiveVersionOfAFileHasItsOwnCharge(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 1000)
	chunk := f.AddVisible(0, 10, 100, workers...).ToSpec()
	placeCopy := func(start int64, worker *placement.Worker) (addedBytes int64) {
		chunk.Start, chunk.End, chunk.Url = start, start+10, chunk.GetUrl()+"-moved"
		change, usedBytes := f.Put(chunk), worker.Usage.UsedBytes
		f.Start(change)
		f.Place(change.Adds[0], worker)
		return worker.Usage.UsedBytes - usedBytes
	}
	replacement := f.AddVisible(0, 10, 100, workers...)
	assert.Zero(t, placeCopy(10, workers[0]))
	assert.EqualValues(t, 100, placeCopy(20, workers[0]), "the base already has a live link")
	chunk = replacement.ToSpec()
	assert.EqualValues(t, 100, placeCopy(0, workers[0]), "the base is visible")
}

func TestFailedLinkIsChargedOnlyWithinCapacity(t *testing.T) {
	for capacity, isCharged := range map[int64]bool{200: false, 300: true} {
		f := placementtest.New(t, nil)
		workers := f.AddWorkers(3, capacity)
		moved := f.AddVisible(0, 10, 100, workers...).ToSpec()
		f.AddVisible(0, 10, 100, workers...)
		moved.Start, moved.End, moved.Url = 10, 20, moved.GetUrl()+"-moved"
		change := f.Put(moved)
		f.Start(change)
		f.RunCycle(f.NewOperation(placement.OpAssign, change.Adds[0], workers[0]))
		assert.Equal(t, isCharged, f.TryCycle(f.NewOperation(placement.OpChargeLink, change.Adds[0], workers[0])))
		assert.Equal(t, !isCharged, f.BuildAssignment(workers[0], change.Adds).GetEntries()[0].GetDownload().GetNeedsLink())
		assert.Equal(t, capacity, workers[0].Usage.UsedBytes)
	}
}
