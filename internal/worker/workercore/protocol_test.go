package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func startWithListedCopy(t require.TestingT) *harness {
	h := newHarness(t, 1000, 100)
	h.addCopy(1, 100)
	h.entries[1] = &pb.AssignmentEntry{Version: 1, State: stateListed}
	return h.startWorker()
}

func TestInvalidDropOrderDeletesNothing(t *testing.T) {
	for name, damage := range map[string]func(*pb.Assignment){
		"wrong checksum":    func(message *pb.Assignment) { message.Checksum++ },
		"lower number":      func(message *pb.Assignment) { message.Number = 1 },
		"other incarnation": func(message *pb.Assignment) { message.Incarnation++ },
		"other session":     func(message *pb.Assignment) { message.Session++ },
	} {
		t.Run(name, func(t *testing.T) {
			h := startWithListedCopy(t)
			h.setState(1, stateRetired)
			message := h.commitEntry(&pb.AssignmentEntry{Version: 1, State: stateDropping})
			damage(message)
			h.sendAssignment(message)
			assert.Empty(t, h.deletes)
			assert.Equal(t, h.number-1, h.core.GetStatus().Applied)
			assert.Equal(t, name == "other session", len(h.reconnects) == 0)
		})
	}
}

func TestOtherClusterIsRefusedAfterRestart(t *testing.T) {
	h := startWithListedCopy(t)
	h.startProcess()
	h.openStream("other")
	assert.Equal(t, testCluster, h.hello.ClusterId)
	message := h.commitEntry(&pb.AssignmentEntry{Version: 1, State: stateDropping})
	message.Full = true
	h.sendAssignment(message)
	require.Len(t, h.reconnects, 1)
	assert.ErrorIs(t, h.reconnects[0], ErrOtherCluster)
	assert.Empty(t, h.deletes)
}

func TestLowerEpochIsRefusedAfterRestart(t *testing.T) {
	h := startWithListedCopy(t)
	h.sendHeartbeat(&pb.Heartbeat{Number: 1<<nodeprotocol.EpochShift + 5})
	h.entries[1] = &pb.AssignmentEntry{Version: 1, State: stateDropping}
	h.startWorker()
	assert.EqualValues(t, 1<<nodeprotocol.EpochShift+5, h.hello.Applied)
	require.Len(t, h.reconnects, 1)
	assert.ErrorIs(t, h.reconnects[0], ErrLowerEpoch)
	assert.Empty(t, h.deletes)
}

func TestHeartbeatAdvancesOnlyAfterFullAssignment(t *testing.T) {
	h := startWithListedCopy(t)
	h.sendHeartbeat(&pb.Heartbeat{Number: 7, ReportNow: true})
	assert.EqualValues(t, 7, h.report.Applied)
	h.openStream(testCluster)
	assert.EqualValues(t, 7, h.hello.Applied)
	h.sendHeartbeat(&pb.Heartbeat{Number: 9, ReportNow: true})
	assert.EqualValues(t, 7, h.report.Applied)
}

func TestSilenceCausesReconnect(t *testing.T) {
	h := startWithListedCopy(t)
	h.silent = true
	h.advanceTime(h.settings.SilenceTimeout() - 1)
	assert.Empty(t, h.reconnects)
	h.advanceTime(time.Hour)
	require.Len(t, h.reconnects, 1)
	assert.ErrorIs(t, h.reconnects[0], ErrContactTimeout)
	assert.Empty(t, h.deletes)
}

func TestUnregisteredStartsNewSessionAfterPause(t *testing.T) {
	h := startWithListedCopy(t)
	oldSession, reportCount := h.report.Session, h.reportCount
	h.sendUnregistered()
	h.advanceTime(2 * h.settings.HeartbeatInterval)
	assert.Equal(t, reportCount, h.reportCount)
	assert.Equal(t, []error{ErrNewSession}, h.reconnects)
	h.openStream(testCluster)
	assert.NotEqual(t, oldSession, h.report.Session)
	assert.Same(t, h.spec, h.report.Spec)
	clear(h.entries)
	h.connectStream()
	require.Len(t, h.report.Unknown, 1)
	assert.EqualValues(t, 100, h.report.Unknown[0].Size)
	assert.Empty(t, h.deletes)
}

func TestIncarnationChangeDuringDelete(t *testing.T) {
	for state, expectedAbsent := range map[pb.ReplicaState][]uint64{stateNone: nil, stateDropping: nil, stateRetired: {1}} {
		h := startWithListedCopy(t)
		h.deleteTime = time.Minute
		h.setState(1, stateDropping)
		h.core.SetSpec(h.spec, h.now)
		h.commitEntry(&pb.AssignmentEntry{Version: 1, State: state})
		h.connectStream()
		assert.Empty(t, h.report.Unknown)
		assert.Equal(t, expectedAbsent, h.report.Absent, state)
		assert.EqualValues(t, 100, h.core.GetStatus().UsedBytes)
		h.advanceTime(time.Minute)
		assert.Zero(t, h.core.GetStatus().UsedBytes)
		assert.Equal(t, state != stateNone, len(h.report.Absent) == 1)
	}
}

func TestLargeInventoryIsTruncated(t *testing.T) {
	h := newHarness(t, 1<<20, 100)
	for version := range uint64(nodeprotocol.MaxReportEntries + 1) {
		h.addCopy(version+1, 1)
	}
	h.startWorker()
	assert.True(t, h.report.Truncated)
	assert.Len(t, h.report.Unknown, nodeprotocol.MaxReportEntries)
	h.setState(1, stateRetired)
	h.advanceTime(h.settings.HeartbeatInterval)
	assert.False(t, h.report.Truncated)
	assert.EqualValues(t, nodeprotocol.MaxReportEntries+1, h.report.Unknown[nodeprotocol.MaxReportEntries-1].Version)
}

func TestIdleWorkerReportsOncePerHeartbeat(t *testing.T) {
	h := startWithListedCopy(t)
	h.reportCount = 0
	h.advanceTime(100 * h.settings.HeartbeatInterval)
	assert.Equal(t, 100, h.reportCount)
}

type discardingOutput struct{ Output }

func (discardingOutput) SendReport(*pb.WorkerReport) {}

func BenchmarkIdleHeartbeat(b *testing.B) {
	h := startWithListedCopy(b)
	h.core.output = discardingOutput{}
	update := &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Heartbeat{Heartbeat: &pb.Heartbeat{Number: h.number}}}
	b.ReportAllocs()
	for b.Loop() {
		now := h.core.NextDeadline()
		h.core.Tick(now)
		h.core.Receive(update, now)
	}
}
