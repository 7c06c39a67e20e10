package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	"github.com/fathom-archive/chunksched/internal/scheduler/state/statetest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestLinkIsChargedOnlyWithoutItsBase(t *testing.T) {
	f := &rerunFixture{Fixture: statetest.New(t, nil)}
	f.workers = f.AddWorkers(3, 200)
	baseID := f.AddVisible(0, 10, 100, f.workers...).ID
	f.AddVisible(0, 10, 100, f.workers...)
	status, err := f.Submit(&pb.ChangeRequest{RevertChange: 2})
	require.NoError(t, err)
	revert := f.PendingChange(status.GetId())
	f.Start(revert)
	f.HasOutdatedWorkers = true
	outdated := f.Connect(f.Register(f.workers[1].Name, f.workers[1].Operator, 200))
	assert.False(t, f.TryCycle(f.NewOperation(state.OpAssign, revert.Adds[0], outdated)), "an earlier release charges a link in full")

	f.Place(revert.Adds[0], f.workers[0])
	f.reloadCheckpoint()
	worker := f.Worker(f.workers[0].ID)
	assert.EqualValues(t, 200, worker.Usage.UsedBytes)
	f.RunCycle(f.NewOperation(state.OpRecordAbsent, f.Version(baseID), worker))
	assert.EqualValues(t, 200, worker.Usage.UsedBytes)
	f.RunCycle(f.NewOperation(state.OpRecordAbsent, f.Version(revert.Adds[0].ID), worker))
	assert.EqualValues(t, 100, worker.Usage.UsedBytes)
}
