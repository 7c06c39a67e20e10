package workercore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

func TestWorkerWithoutChunksJoinsTheRestoredCluster(t *testing.T) {
	h := newHarness(t, 1000, 1000).startWorker()
	h.startProcess()
	h.openStream("restored")
	assert.True(t, h.hello.HasNoChunks)
	require.Equal(t, []error{ErrNewSession}, h.reconnects)
	h.startProcess()
	h.openStream("restored")
	assert.Equal(t, "restored", h.hello.ClusterId)
	assert.Len(t, h.reconnects, 1)
}

func TestRepeatedRestoresDoNotLengthenThePause(t *testing.T) {
	h := startWithListedCopy(t)
	for epoch := range uint64(6) {
		h.number = (epoch + 1) << nodeprotocol.EpochShift
		h.sendUnregistered()
		h.advanceTime(3 * h.settings.HeartbeatInterval)
		require.NotZero(t, h.core.GetStatus().Session, "restore %d", epoch+1)
		h.connectStream()
	}
}
