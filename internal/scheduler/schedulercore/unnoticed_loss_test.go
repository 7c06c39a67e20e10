package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

func TestRewindWithinAnOutageOfTheArchiveReusesNoNumber(t *testing.T) {
	h := newHarness(t, 3)
	h.runFor(time.Minute)
	h.archiveErr = errors.New("connection refused")
	saved := h.encodeCheckpoint()
	for range 20 {
		h.restartWorker(0)
		h.runFor(2 * time.Second)
	}
	lostNumber, disk := h.machine.State().Number(), h.workers[1].disk
	h.restartFromContent(saved)
	h.restartWorkers()
	h.restartWithDisk(disk)
	h.archiveErr = nil
	h.runFor(time.Minute)
	isProven, _ := h.core.RequestProof(0, h.now)
	require.False(t, isProven && h.machine.State().Number() < lostNumber, "the leader issues a number again")
}

// No node has stored the lost number, so the leader may issue it again, but only with the same chunks.
func TestRewindWithinAHeartbeatReusesNoNumberForOtherContents(t *testing.T) {
	h := newHarness(t, 3)
	h.runFor(time.Minute)
	saved, savedNumber := h.encodeCheckpoint(), h.machine.State().Number()
	for h.restartWorker(0); h.machine.State().Number() == savedNumber; {
		h.runFor(time.Millisecond)
	}
	lostNumber, disk := h.machine.State().Number(), h.workers[1].disk
	h.restartFromContent(saved)
	h.restartWorkers()
	h.restartWithDisk(disk)
	h.runFor(time.Minute)
	h.submitChunk(1, nil)
	h.completeChunk()
	require.Zero(t, h.lostCommitsCount)
	require.Equal(t, catalog.Visible, h.getVersion().Phase())
	require.Greater(t, generation.GetGeneration(h.getVersion().VisibleFrom()), generation.GetGeneration(lostNumber))
}

func TestPositionThatFollowsTheEndOfARecoveryRevealsItsRollback(t *testing.T) {
	h := newHarness(t, 5)
	archived := h.encodeBackup()
	lost := h.commitWithPosition()
	h.restoreBackup(archived)
	h.restartWorkers()
	h.workers[0].isSilent = true
	h.runFor(time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	h.restartWithDisk(lost)
	h.runFor(time.Minute)
	require.NotZero(t, h.lostCommitsCount, "the position is ignored")
}

func TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted(t *testing.T) {
	h, hello := startLaterCluster(t, "")
	h.addWorkers(1)
	h.submitChunk(1, nil)
	h.completeChunk()
	require.True(t, h.core.IsInUse())
	require.Error(t, h.core.OpenWorkerStream(99, "former", "former", hello, h.now))
	h.followLostCommits()
	h.requireRollbackRefusal()
}
