package planner_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// restoreOnEmptyWorkers restores a backup of the current state, and returns its workers, which have no copies.
func (h *harness) restoreOnEmptyWorkers(capacity int64) []*placement.Worker {
	var backup bytes.Buffer
	checkpoint := h.BeginCheckpoint()
	require.NoError(h.t, checkpoint.EncodeBackup(&backup, &sync.Mutex{}))
	checkpoint.Release()
	restored, err := placement.DecodeBackupWithOptions(&backup, h.State, nil)
	require.NoError(h.t, err)
	h.State = restored
	h.changeLeader()
	workers := slices.Collect(h.Workers())
	for _, worker := range workers {
		h.Connect(h.Register(worker.Name, worker.Operator, capacity))
	}
	return workers
}

func TestRestoreDropsTheCopiesThatGatewaysNeedLeast(t *testing.T) {
	const unknown = pb.ReplicaState_REPLICA_STATE_UNSPECIFIED
	for name, test := range map[string]struct {
		// Each worker has one discarded copy.
		versionIDs    [3]uint64
		formerStates  [3]pb.ReplicaState
		expectedIndex int
	}{
		"an unlisted copy":                {[3]uint64{101, 102, 101}, [3]pb.ReplicaState{placement.Listed, placement.Retired, placement.Listed}, 1},
		"an unknown copy of a listed one": {[3]uint64{101, 101, 102}, [3]pb.ReplicaState{unknown, placement.Listed, unknown}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.setFloor(1)
			h.AddVisible(0, 10, chunkSize, h.AddWorkers(3, chunkSize)[0])
			workers := h.restoreOnEmptyWorkers(chunkSize)
			for index, worker := range workers {
				operation := h.NewOperation(placement.OpRecordUnknown, nil, worker)
				operation.Version, operation.Amount, operation.FormerState = test.versionIDs[index], chunkSize, test.formerStates[index]
				h.RunCycle(operation)
			}
			h.SetSetting("pause_deletions", "false")
			h.runCycles(100)
			assert.Equal(t, []*placement.Worker{workers[test.expectedIndex]}, listWorkers(h.Version(1), placement.Listed))
			assert.EqualValues(t, 2, h.Totals().Count[placement.Retired])
		})
	}
}

func (h *harness) recordCopy(worker *placement.Worker, versionID uint64, formerState pb.ReplicaState) {
	operation := h.NewOperation(placement.OpRecordUnknown, nil, worker)
	operation.Version, operation.Amount, operation.FormerState = versionID, chunkSize, formerState
	h.RunCycle(operation)
}

func TestRestoreAtThreeQuartersFillKeepsACopyOfEachDiscardedVersion(t *testing.T) {
	const chunkCount, capacity, firstDiscardedID = 30, 40 * chunkSize, 100
	for restartedCount := range 4 {
		h := newHarness(t)
		versions := h.addChunks(chunkCount, h.AddWorkers(3, capacity))
		for index, worker := range h.restoreOnEmptyWorkers(capacity) {
			formerState := placement.Listed
			if index < restartedCount {
				formerState = pb.ReplicaState_REPLICA_STATE_UNSPECIFIED
			}
			for offset := range uint64(chunkCount) {
				h.recordCopy(worker, firstDiscardedID+offset, formerState)
			}
		}
		h.SetSetting("pause_deletions", "false")
		h.runCycles(400)
		for offset, version := range versions {
			assert.Len(t, listWorkers(h.Version(version.ID), placement.Listed), 3, "%d restarted workers", restartedCount)
			assert.NotNil(t, h.Version(firstDiscardedID+uint64(offset)), "%d restarted workers", restartedCount)
		}
	}
}

func TestRestoreReclaimsSurplusCopiesOfVisibleVersions(t *testing.T) {
	const keptCount, capacity = 11, 12 * chunkSize
	for _, workerCount := range []int{5, 6} {
		for _, isRebalancePaused := range []string{"false", "true"} {
			h := newHarness(t)
			h.SetSetting("pause_rebalance", isRebalancePaused)
			versions := h.addChunks(3*workerCount, h.AddWorkers(workerCount, capacity))
			for _, worker := range h.restoreOnEmptyWorkers(capacity) {
				for _, version := range versions[:keptCount] {
					h.recordCopy(worker, version.ID, placement.Listed)
				}
			}
			h.SetSetting("pause_deletions", "false")
			h.runCycles(400)
			for _, version := range versions {
				assert.Len(t, listWorkers(h.Version(version.ID), placement.Listed), 3, "%d workers, pause_rebalance=%s", workerCount, isRebalancePaused)
			}
		}
	}
}
