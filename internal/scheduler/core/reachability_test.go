package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerWithARecentReportIsAliveOnceGatewaysReachIt(t *testing.T) {
	for silence, expected := range map[time.Duration]pb.Liveness{time.Second: state.Alive, 3 * time.Second: state.Suspect} {
		h := newHarness(t, 4)
		h.reportUnreachable(0, 0, 10*time.Second)
		h.workers[0].isSilent = true
		h.reportUnreachable(0, 0, silence)
		require.Equal(t, state.Suspect, h.getRecord(0).Liveness)

		h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{{Name: "gateway"}}}, h.now)
		h.runFor(1100 * time.Millisecond)
		assert.Equal(t, expected, h.getRecord(0).Liveness, "last report %s ago", silence)
	}
}

func TestRestartedWorkerIsAliveInTheCommitOfItsProbe(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.runFor(10 * time.Second)
	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2}
	for deadline := h.now + 10*time.Second; h.getRecord(0).Session != 2 || !h.getRecord(0).Reachable; {
		require.Less(t, h.now, deadline)
		require.Equal(t, state.Suspect, h.getRecord(0).Liveness)
		h.runFor(50 * time.Millisecond)
	}
	assert.Equal(t, state.Alive, h.getRecord(0).Liveness)
}

func TestRestartedWorkerStaysSuspectWhileGatewaysCannotReachIt(t *testing.T) {
	h := newHarness(t, 4)
	h.reportUnreachable(1, 0, 10*time.Second)
	h.workers[1] = &scriptedWorker{name: "worker-1", session: 2}
	for range 4 {
		h.runFor(time.Second)
		require.Equal(t, state.Suspect, h.getRecord(1).Liveness)
		h.runFor(time.Second)
		h.reportUnreachable(1, 0, time.Second)
		require.Equal(t, state.Suspect, h.getRecord(1).Liveness)
	}
	assert.True(t, h.getRecord(1).Reachable)
}

func TestReturningWorkerIsJudgedOnlyByReportsThatFollowItsReturn(t *testing.T) {
	h := newHarness(t, 4)
	h.workers[0].isSilent = true
	h.reportUnreachable(0, 0, 130*time.Second)
	require.Equal(t, state.Dead, h.getRecord(0).Liveness)

	h.workers[0] = &scriptedWorker{name: "worker-0", session: 2}
	h.reportUnreachable(0, h.machine.State().Number(), 15*time.Second)
	require.True(t, h.getRecord(0).IsEligible())
	h.reportUnreachable(0, h.machine.State().Number(), 10*time.Second)
	assert.Equal(t, state.Suspect, h.getRecord(0).Liveness)
}
