package workercore

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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

func TestRevocationsOutlastARestoreInProgress(t *testing.T) {
	h := startWithListedCopy(t)
	sendRevocations := func(isRestoring bool, names ...string) []string {
		message := h.commitEntry(h.entries[1])
		message.Settings, message.RevokedNodes, message.Restoring = h.settings.ToProto(), names, isRestoring
		h.sendAssignment(message)
		h.sendHeartbeat(&pb.Heartbeat{Number: h.number, Restoring: isRestoring, ReportNow: true})
		enforced, _ := h.core.GetRevokedNodes()
		return enforced
	}
	sendRevocations(false, "early", "late")
	for range 2 {
		assert.ElementsMatch(t, []string{"early", "late"}, sendRevocations(true, "early"))
		assert.Equal(t, []string{"late"}, h.report.GetFormerRevocations().GetNames())
	}
	assert.Equal(t, []string{"early"}, sendRevocations(false, "early"))
	assert.Nil(t, h.report.GetFormerRevocations())
}

func TestWorkerWithAnUnprovenListVotesAgainstNoRevocation(t *testing.T) {
	for _, stored := range [][]string{nil, {"late"}} {
		h := startWithListedCopy(t)
		// An earlier release may have replaced the stored list by that of the backup.
		h.config.RevokedNodes = stored
		h.startProcess()
		h.core.setRestoring(true, false)
		h.core.revocations.setCommitted(nil, true)
		vote := h.core.listFormerRevocations()
		assert.Equal(t, stored != nil, vote != nil)
		assert.ElementsMatch(t, stored, vote.GetNames())
	}
}

func TestRevocationWarningOutlastsARestoreInProgress(t *testing.T) {
	h := startWithListedCopy(t)
	for _, areUnknown := range []bool{true, false} {
		message := h.commitEntry(h.entries[1])
		message.RevocationsUnknown = areUnknown
		h.sendAssignment(message)
		h.sendHeartbeat(&pb.Heartbeat{Number: h.number, Restoring: true, ReportNow: true})
		assert.Equal(t, areUnknown, h.report.GetFormerRevocations().GetIncomplete())
	}
}
