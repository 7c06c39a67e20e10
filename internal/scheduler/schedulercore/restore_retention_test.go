package schedulercore_test

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// completeRestoreWithGateway restores backup on empty disks. Each worker has the copies, and one gateway reports historyStart.
func (h *harness) completeRestoreWithGateway(backup []byte, historyStart uint64, copies ...*pb.UnknownCopy) {
	h.restoreBackup(bytes.NewBuffer(backup), placement.New(), &pb.RestoreOptions{})
	for index := range h.workers {
		h.restartInEpoch(index, 0)
		h.workers[index].unknown = copies
	}
	h.sendFirstGatewayReport(&pb.GatewayReport{FormerHistoryStart: &historyStart})
	h.runFor(3 * time.Second)
	for _, worker := range h.workers {
		worker.unknown = nil
	}
	h.runFor(time.Minute)
	require.False(h.t, h.machine.State().IsRestoring())
}

func TestRestoreWithAStaleGatewayKeepsAVersionExpired(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	h.deleteChunk()
	h.runFor(h.machine.State().Retention() - time.Minute)
	backup, gatewaySnapshot := h.encodeBackup().Bytes(), h.machine.Snapshot()
	require.NotNil(t, gatewaySnapshot.Version(1))
	h.runFor(3 * time.Minute)
	require.Nil(t, h.machine.Snapshot().Version(1))
	h.completeRestoreWithGateway(backup, gatewaySnapshot.HistoryStart())
	assert.Nil(t, h.machine.Snapshot().Version(1), "the expired version is routed again")
}

func TestSecondRestoreKeepsAVersionExpired(t *testing.T) {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	replacedRanges := []*pb.KeyRange{{End: 1}}
	correction := &pb.ChunkSpec{End: 1, Url: "http://origin.test/2", Size: 10, Sha256: strings.Repeat("b", 64), Root: hex.EncodeToString(trueRoot)}
	h.apply(placement.BuildSubmitCommands([]*pb.ChangeRequest{{Dataset: "events", Replace: replacedRanges, Add: []*pb.ChunkSpec{correction}}}, 1)[0])
	h.runFor(time.Second)
	for _, worker := range h.workers {
		worker.findings.Complete, worker.findings.Roots = []uint64{2}, []*pb.CopyRoot{{Version: 2, Root: trueRoot, Format: jsonLines}}
	}
	h.runFor(3 * time.Second)
	h.deleteChunk()
	require.Equal(t, catalog.Replaced, h.machine.State().Version(2).Phase)
	backup, remainingCopy := h.encodeBackup().Bytes(), &pb.UnknownCopy{Version: 1, Size: 10, Fingerprint: nodeprotocol.ComputeFingerprint(strings.Repeat("a", 64))}
	h.runFor(h.machine.State().Retention() + 2*time.Minute)

	// The workers have deleted only version 2, so the first restore retains version 1.
	h.completeRestoreWithGateway(backup, h.machine.Snapshot().HistoryStart(), remainingCopy)
	require.NotNil(t, h.machine.Snapshot().Version(1))
	require.Nil(t, h.machine.Snapshot().Version(2))
	h.completeRestoreWithGateway(backup, h.machine.Snapshot().Version(1).ReplacedAt-1, remainingCopy)
	assert.Nil(t, h.machine.Snapshot().Version(2), "the expired version is routed again")
}

// restoreWithAbsentHolders restores a backup of a deleted chunk without a gateway, after advancing the wall clock by clockOffset.
func restoreWithAbsentHolders(t *testing.T, clockOffset time.Duration) *harness {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	h.addWorkers(9, false)
	h.deleteChunk()
	h.runFor(3 * time.Second)
	h.wallClockOffset = clockOffset
	h.restoreBackup(h.encodeBackup(), placement.New(), &pb.RestoreOptions{})
	for index := 3; index < len(h.workers); index++ {
		h.restartInEpoch(index, 0)
	}
	h.repeatUntil(time.Minute, func(*harness) { h.silenceWorkers(time.Second, h.workers[:3]...) }, func() bool { return !h.machine.State().IsRestoring() })
	require.False(t, h.machine.State().IsRestoring())
	return h
}

func TestRestoreWithoutGatewaysKeepsTheReplacedVersionOfAbsentHolders(t *testing.T) {
	assert.NotNil(t, restoreWithAbsentHolders(t, 0).getVersion(), "the version expired within its retention")
}

func TestAbsentWorkersKeepNoExpiredVersionOfAnOldBackup(t *testing.T) {
	assert.Nil(t, restoreWithAbsentHolders(t, 24*time.Hour).getVersion())
}

func TestRestoreWithAFastClockKeepsTheReplacedVersionOfAbsentHolders(t *testing.T) {
	testenv.ExpectFailure(t, "the version expired within its retention")
	assert.NotNil(t, restoreWithAbsentHolders(t, time.Hour).getVersion(), "the version expired within its retention")
}

func TestRestoreWithAFastClockKeepsAReplacementThatAGatewayHasTimed(t *testing.T) {
	for _, isRecent := range []bool{false, true} {
		h := newHarness(t, 3)
		h.submitChunkWithRoot(3, nil, trueRoot)
		h.completeChunk(trueRoot, trueRoot, trueRoot)
		h.deleteChunk()
		h.runFor(3 * time.Second)
		replacedAt := h.getVersion().ReplacedAt
		report := &pb.GatewayReport{FormerHistoryStart: new(replacedAt - 1), FormerRecentNumber: replacedAt}
		if isRecent {
			report.FormerRecentNumber--
		}
		h.wallClockOffset = time.Hour
		h.restoreBackup(h.encodeBackup(), placement.New(), &pb.RestoreOptions{})
		for index := range h.workers {
			h.restartInEpoch(index, 0)
		}
		h.sendFirstGatewayReport(report)
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring())
		assert.Equal(t, isRecent, h.getVersion() != nil)
	}
}
