package core_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	schedulercore "github.com/fathom-archive/chunksched/internal/scheduler/core"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// restoreOnEmptySchedulers restores a backup of the current state, in epoch 1.
func (h *harness) restoreOnEmptySchedulers() {
	var backup bytes.Buffer
	checkpoint := h.machine.State().BeginCheckpoint()
	require.NoError(h.t, checkpoint.EncodeBackup(&backup, &sync.Mutex{}))
	checkpoint.Release()
	restored, err := state.DecodeBackup(&backup, state.New())
	require.NoError(h.t, err)
	h.machine, h.proposals = schedulercore.NewMachine(restored), nil
	h.core.ReplaceMachine(h.machine, h.now)
}

// restartInEpoch starts a worker whose disk holds the epoch, and no copy.
func (h *harness) restartInEpoch(index int, epoch uint64) {
	former := h.workers[index]
	h.workers[index] = &scriptedWorker{name: former.name, session: former.session + 1}
	require.NoError(h.t, h.core.OpenWorkerStream(schedulercore.StreamID(index), former.name, former.name, newHello(epoch<<40), h.now))
}

func TestRestoreExceedsTheEpochOfARestartedWorker(t *testing.T) {
	for _, epoch := range []uint64{0, 1, 2} {
		h := newHarness(t, 1)
		h.restoreOnEmptySchedulers()
		h.restartInEpoch(0, epoch)
		h.runFor(20 * time.Second)
		assert.Equal(t, epoch+1, nodeprotocol.GetEpoch(h.machine.State().Number()))
		assert.False(t, h.machine.State().IsRestoring(), "epoch %d", epoch)
	}
}

func TestRestartDuringARestoreKeepsTheEpoch(t *testing.T) {
	h := newHarness(t, 1)
	h.restoreOnEmptySchedulers()
	h.restartInEpoch(0, 0)
	h.runFor(3 * time.Second)
	require.True(t, h.machine.State().IsRestoring())
	h.restartInEpoch(0, 1)
	h.runFor(20 * time.Second)
	assert.EqualValues(t, 1, nodeprotocol.GetEpoch(h.machine.State().Number()))
	assert.False(t, h.machine.State().IsRestoring())
}
