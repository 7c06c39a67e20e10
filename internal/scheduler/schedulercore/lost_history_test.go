package schedulercore_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// rollbacks has a function for each history that an archive can be rolled back over.
// It returns that archive, and leaves h at the end of the lost history.
var rollbacks = map[string]func(h *harness) *bytes.Buffer{
	"one record": (*harness).encodeBackup,
	"two recoveries": func(h *harness) *bytes.Buffer {
		archived := h.encodeBackup()
		h.recoverFromArchive()
		h.finishRecoveries(2)
		return archived
	},
	"a fill, from a longer archive": func(h *harness) *bytes.Buffer {
		backup := h.encodeBackup()
		for range 20 {
			h.commitWithPosition()
		}
		archived := h.encodeBackup()
		h.finishFill(backup)
		return archived
	},
	"records after a fill": func(h *harness) *bytes.Buffer {
		h.finishFill(h.encodeBackup())
		return h.encodeBackup()
	},
	"the end of a fill": func(h *harness) *bytes.Buffer { return h.runAfterFill(h.requireEndOfRecovery) },
	"the end of a fill and two recoveries": func(h *harness) *bytes.Buffer {
		return h.runAfterFill(func() { h.finishRecoveries(3) })
	},
	"the end of an interrupted fill": func(h *harness) *bytes.Buffer {
		h.sealArchive(h.encodeBackup(), true)
		h.sealArchive(h.encodeBackup(), false)
		archived := h.encodeBackup()
		h.requireEndOfRecovery()
		return archived
	},
	"a further loss on an earlier clock": func(h *harness) *bytes.Buffer {
		return h.runAfterFill(func() {
			h.requireEndOfRecovery()
			h.finishFillOnEarlierClock(h.encodeBackup())
		})
	},
}

// runAfterFill returns the archive from a fill's wait, which continueHistory follows.
func (h *harness) runAfterFill(continueHistory func()) *bytes.Buffer {
	h.sealArchive(h.encodeBackup(), true)
	archived := h.encodeBackup()
	continueHistory()
	return archived
}

func (h *harness) finishFillOnEarlierClock(backup *bytes.Buffer) {
	h.wallClockOffset = -time.Hour
	h.finishFill(backup)
	h.wallClockOffset = 0
}

// forEachRollback calls run at the start of a recovery from the rolled-back archive.
func forEachRollback(t *testing.T, run func(h *harness, presentLostPosition func() bool)) {
	for name, loseHistory := range rollbacks {
		for kind, present := range witnessKinds {
			t.Run(name+", "+kind, func(t *testing.T) {
				h := newHarness(t, 6)
				archived := loseHistory(h)
				lost := h.commitWithPosition()
				h.stopWorkers()
				h.sealArchive(archived, false)
				run(h, func() bool { return present(h, lost) })
			})
		}
	}
}

// requireAcceptanceOfRollback also requires that the lost position stops no later recovery.
func (h *harness) requireAcceptanceOfRollback(presentLostPosition func() bool) {
	h.acceptRollback()
	h.lostCommitsCount = 0
	for range 2 {
		require.True(h.t, presentLostPosition())
		h.requireEndOfRecovery()
		require.True(h.t, presentLostPosition())
		h.sealArchive(h.encodeBackup(), false)
	}
	require.Zero(h.t, h.lostCommitsCount)
}

func TestOneNodeRevealsARollbackUntilItsLossIsAccepted(t *testing.T) {
	forEachRollback(t, func(h *harness, presentLostPosition func() bool) {
		require.Error(h.t, h.core.CheckArchiveIsCurrent())
		require.False(h.t, presentLostPosition())
		h.requireRollbackRefusal()
		h.core.BecomeLeader(1, h.now)
		h.requireAcceptanceOfRollback(presentLostPosition)
	})
}

func TestLateNodeRevealsARollbackUntilItsLossIsAccepted(t *testing.T) {
	forEachRollback(t, func(h *harness, presentLostPosition func() bool) {
		h.finishRecoveries(3)
		h.fullSnapshots = nil
		require.False(h.t, presentLostPosition(), "the node would lose its position and its snapshot")
		h.followLostCommits()
		require.Empty(h.t, h.fullSnapshots)
		// The seal stores the position, so the node need not return.
		h.requireAcceptanceOfRollback(presentLostPosition)
	})
}

func TestNodeThatWasMerelyOffRevealsNoRollback(t *testing.T) {
	for name, continueHistory := range rollbacks {
		for kind, present := range witnessKinds {
			t.Run(name+", "+kind, func(t *testing.T) {
				h := newHarness(t, 3)
				early := h.commitWithPosition()
				continueHistory(h)
				late := h.commitWithPosition()
				h.sealArchive(h.encodeBackup(), false)
				for range 2 {
					require.True(t, present(h, early) && present(h, late))
					h.requireEndOfRecovery()
				}
				require.Zero(t, h.lostCommitsCount)
			})
		}
	}
}

func TestLossBeginsAtTheRecoveryThatHasLackedThePosition(t *testing.T) {
	h := newHarness(t, 3)
	archived, archivedNumber := h.encodeBackup(), h.machine.State().Catalog().LastNumber()
	lost := h.commitWithPosition()
	h.restoreBackup(archived)
	h.finishRecoveries(3)
	h.restartWithDisk(lost)
	h.followLostCommits()
	assert.Equal(t, archivedNumber, h.machine.State().Catalog().RolledBackNumber())
}

func TestRollbackToAFillIsRefusedAfterASecondFillOnAnEarlierClock(t *testing.T) {
	h := newHarness(t, 6)
	backup := h.encodeBackup()
	archived := h.runAfterFill(h.requireEndOfRecovery)
	h.finishFillOnEarlierClock(backup)
	lost := h.commitWithPosition()
	h.stopWorkers()
	h.sealArchive(archived, false)
	h.restartWithDisk(lost)
	h.requireRollbackRefusal()
}

func TestSecondFillIsNoRollbackOfTheFirst(t *testing.T) {
	for kind, present := range witnessKinds {
		for recoveryCount := range 3 {
			h := newHarness(t, 6)
			backup := h.encodeBackup()
			h.runAfterFill(func() { h.finishRecoveries(1 + recoveryCount) })
			lost := h.commitWithPosition()
			h.sealArchive(backup, true)
			require.True(t, present(h, lost), kind)
			h.requireEndOfRecovery()
		}
	}
}

func TestInterruptedFillIsNoRollback(t *testing.T) {
	for _, backupHasEarlierFill := range []bool{false, true} {
		h := newHarness(t, 3)
		if backupHasEarlierFill {
			h.finishFill(h.encodeBackup())
		}
		backup := h.encodeBackup()
		for range 10 {
			h.commitWithPosition()
		}
		lost := h.workers[0].disk
		h.sealArchive(backup, true)
		// The worker has stored the fill's seal, or has missed it.
		sealed := h.workers[0].disk
		h.sealArchive(h.encodeBackup(), false)
		for range 2 {
			require.True(t, h.restartWithDisk(lost) && h.restartWithDisk(sealed))
			h.requireEndOfRecovery()
		}
		require.Zero(t, h.lostCommitsCount)
	}
}

// beginFill removes the roster, as a restore does, and returns the archive from before the first snapshot.
func (h *harness) beginFill() *bytes.Buffer {
	h.apply(placement.NewEffectCommand(catalog.NewRosterEffect(nil, h.machine.State().Catalog().Roster().GetNames())))
	return h.runAfterFill(func() {})
}

// addWorkerToEmptyRecovery follows a seal after which no former worker runs.
func (h *harness) addWorkerToEmptyRecovery() {
	h.freezeWorkers(0)
	h.runFor(time.Minute)
	require.Contains(h.t, h.getStatus().GetRestoreWaitingReason(), "a worker")
	h.addWorkers(1)
	h.runFor(time.Minute)
}

func TestNewWorkerEndsTheRecoveryOfAnInterruptedFill(t *testing.T) {
	h := newHarness(t, 3)
	h.beginFill()
	h.stopWorkers()
	h.recoverFromDisk()
	h.addWorkerToEmptyRecovery()
	h.requireEndOfRecovery()
}

func TestNewWorkerEndsNoRecoveryAfterARollbackToAFill(t *testing.T) {
	h := newHarness(t, 3)
	archived := h.beginFill()
	h.requireEndOfRecovery()
	h.commitWithPosition()
	h.stopWorkers()
	h.sealArchive(archived, false)
	h.addWorkerToEmptyRecovery()
	require.True(t, h.machine.State().IsRestoring(), "the rolled-back archive is served")

	h.recoverFromDisk()
	h.restartWorker(3)
	h.runFor(time.Minute)
	require.Error(t, h.core.CheckArchiveIsCurrent(), "the disks have only what that archive had")
	h.requireWaiverWithoutLoss()
}

func TestArchiveFromBeforeTheFirstWorkerWaitsForAWitness(t *testing.T) {
	h := newHarness(t, 0)
	archived := h.encodeBackup()
	h.addWorkers(1)
	lost := h.workers[0].disk
	h.restoreBackup(archived)
	h.runFor(time.Minute)
	h.restartWithDisk(lost)
	h.requireRollbackRefusal()
}

func TestRecoveryWithoutWorkersAcknowledgesAfterOneTimeout(t *testing.T) {
	h := newHarness(t, 0)
	h.recoverFromDisk()
	h.runFor(5 * time.Second)
	require.Error(t, h.core.CheckArchiveIsCurrent())
	h.runFor(5 * time.Second)
	assert.NoError(t, h.core.CheckArchiveIsCurrent())
}

func TestRecoveryAcknowledgesNothingBeforeItHasHeardTheNodes(t *testing.T) {
	h := newHarness(t, 3)
	h.recoverFromArchive()
	h.runFor(time.Minute)
	require.ErrorContains(t, h.core.CheckArchiveIsCurrent(), "a majority of the workers")
	h.restartWorker(0)
	h.restartWorker(1)
	h.runFor(5 * time.Second)
	require.ErrorContains(t, h.core.CheckArchiveIsCurrent(), "has not yet heard the nodes")
	h.runFor(10 * time.Second)
	assert.NoError(t, h.core.CheckArchiveIsCurrent())
}

func TestWitnessAtAnyTimeOfARecoveryPreventsItsEnd(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Second; delay += 350 * time.Millisecond {
		h := newHarness(t, 5)
		archived := h.encodeBackup()
		lost := h.commitWithPosition()
		h.sealArchive(archived, false)
		if h.runFor(delay); !h.machine.State().IsRestoring() {
			break
		}
		h.restartWithDisk(lost)
		h.requireRollbackRefusal()
	}
}

func TestRecoveryCountsNoWorkerThatHasNotStoredItsPosition(t *testing.T) {
	h := newHarness(t, 3)
	former := h.commitWithPosition()
	h.sealArchive(h.encodeBackup(), false)
	h.workers[0].findings.SignedPosition, h.workers[1].findings.SignedPosition = former.position, former.position
	h.runFor(time.Minute)
	require.Contains(t, h.getStatus().GetRestoreWaitingReason(), "has 1 of 3")
	h.workers[0].findings.SignedPosition = nil
	h.requireEndOfRecovery()
}

// abandonRecovery returns a worker's disk from a recovery that has not heard the nodes, and that the archive lacks.
func (h *harness) abandonRecovery(clockOffset time.Duration) (archived *bytes.Buffer, abandoned nodeDisk) {
	h.commitWithPosition()
	archived, h.wallClockOffset = h.encodeBackup(), clockOffset
	for range 2 {
		h.recoverFromArchive()
		h.restartWorker(0)
		h.runFor(time.Minute)
	}
	abandoned, h.wallClockOffset = h.workers[0].disk, 0
	h.stopWorkers()
	return archived, abandoned
}

func TestAbandonedRecoveryIsNoLostHistory(t *testing.T) {
	h := newHarness(t, 3)
	archived, abandoned := h.abandonRecovery(0)
	h.sealArchive(archived, false)
	for range 2 {
		require.True(t, h.restartWithDisk(abandoned))
		h.requireEndOfRecovery()
	}
	assert.Zero(t, h.lostCommitsCount)
}

func TestWorkerWithTheEpochOfAnAbandonedRecoveryRejoins(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		h := newHarness(t, 6)
		archived, abandoned := h.abandonRecovery(time.Hour)
		if h.sealArchive(archived, false); isLate {
			h.requireEndOfRecovery()
		}
		require.False(t, h.restartWithDisk(abandoned), "its number is from a fast clock")
		h.followLostCommits()
		require.True(t, h.restartWithDisk(abandoned))
		h.requireEndOfRecovery()
		assert.Empty(t, h.machine.State().Catalog().LostHistories())
	}
}

func TestForgedPositionHasNoEffect(t *testing.T) {
	h := newHarness(t, 3)
	disk := h.commitWithPosition()
	position := h.decodePosition(disk)
	position.Sequence += 1000
	forgedProof := proto.CloneOf(disk.proof)
	forgedProof.Sequence = position.Sequence
	h.sealArchive(h.encodeBackup(), false)
	for _, forged := range []nodeDisk{
		{position: position.Encode([]byte("another key"), "cluster")},
		{position: position.Encode(nil, "another cluster")},
		{position: disk.position[1:], proof: forgedProof},
	} {
		require.True(t, h.restartWithDisk(forged))
		h.requireEndOfRecovery()
	}
	h.restartWithDisk(disk, "worker-1")
	h.workers[0].findings.RevokedNodes = []string{"worker-1"}
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRevoked("worker-1"))
	assert.Zero(t, h.lostCommitsCount)
}

func TestLaggingFollowerStopsNoLeader(t *testing.T) {
	h := newHarness(t, 3)
	position := h.decodePosition(h.commitWithPosition())
	// A follower can also apply a commit before the leader.
	position.Number++
	h.isPartitioned = true
	h.core.ReceiveBatch(&pb.ReportBatch{UncoveredPositions: []*pb.Position{position.ToProto()}}, h.now)
	h.runFor(3 * time.Second)
	h.commitNumber()
	h.isPartitioned = false
	h.runFor(time.Minute)
	assert.Zero(t, h.lostCommitsCount)
}

func TestGatewayGetsThePositionOfAChangeBeforeItsSnapshot(t *testing.T) {
	h := decideCorrection(t)
	decidedSequence := h.machine.State().Catalog().Sequence()
	h.reportFromGateway(0)
	require.Less(t, h.decodePosition(h.gatewayDisk).Sequence, decidedSequence)
	number := h.publishWithoutArchive()
	h.isArchiveStalled = false
	h.waitForRelease(number)
	assert.GreaterOrEqual(t, h.decodePosition(h.gatewayDisk).Sequence, decidedSequence)
}

func TestOneWorkerStopsALeaderOnAnOldDiskDespiteAWaiver(t *testing.T) {
	h := newHarness(t, 3)
	oldDisk := h.encodeCheckpoint()
	lost := h.commitWithPosition()
	h.archiveErr = errors.New("connection refused")
	for _, worker := range h.workers {
		worker.applied = 0
	}
	h.restartFromContent(oldDisk)
	h.restartWorkers()
	h.restartWithDisk(lost)
	h.runFor(time.Minute)
	isWaived, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	assert.False(t, isWaived)
	_, err = h.core.RequestProof(h.now, h.now)
	assert.ErrorContains(t, err, "have lost commits")
}

func TestWorkerRevealsARewindTogetherWithTheArchiveOverEqualSequences(t *testing.T) {
	h := newHarness(t, 3)
	saved := h.encodeCheckpoint()
	lost := h.commitWithPosition()
	h.restartFromContent(saved)
	h.restartWorkers()
	for range 3 {
		h.commitWithPosition()
	}
	require.False(t, h.restartWithDisk(lost))
	h.followLostCommits()
	h.requireRollbackRefusal()
}

func TestRevokedWorkerIsNotRegisteredAfterAFill(t *testing.T) {
	h := newHarness(t, 3)
	backup := h.encodeBackup()
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect("worker-2")))
	disk, revokedNames := h.commitWithPosition(), h.machine.State().RevokedNodes()
	h.restoreBackup(backup)
	h.acceptLoss()
	h.restartWorker(2)
	h.runFor(5 * time.Second)
	require.Error(t, h.core.CheckArchiveIsCurrent())
	require.True(t, h.getRecord(2).IsZero())
	h.restartWithDisk(disk, revokedNames...)
	h.runFor(time.Minute)
	assert.True(t, h.machine.State().IsRevoked("worker-2"))
	assert.True(t, h.getRecord(2).IsZero())
	assert.False(t, h.machine.State().IsRestoring())
}

func TestIdleLeaderWritesNothingToTheArchive(t *testing.T) {
	h := newHarness(t, 3)
	h.runFor(time.Minute)
	sequence := h.core.GetArchivedSequence()
	h.runFor(time.Minute)
	require.Equal(t, sequence, h.core.GetArchivedSequence())
}

func TestProofOfTheLastReleaseRevealsARollbackUntilItsLossIsAccepted(t *testing.T) {
	for _, lostRecordCount := range []uint64{0, 1} {
		h := newHarness(t, 3)
		state := placementtest.NewAtVersion(t, 5, nil).State
		proof := &pb.ArchiveProof{Sequence: state.Catalog().Sequence() + lostRecordCount}
		proof.Mac = h.core.ComputeProofMAC(state.ClusterID(), proof)
		h.sealState(state, placement.Recovery{IsFromDisk: true})
		h.restartWorkers()
		presentProof := func() bool { return h.restartWithDisk(nodeDisk{proof: proof}) }
		if require.Equal(t, lostRecordCount == 0, presentProof()); lostRecordCount > 0 {
			h.acceptRollback()
			require.True(t, presentProof())
		}
		h.requireEndOfRecovery()
	}
}

func TestRecoveryFollowsOneWhoseConfirmationTheArchiveLacks(t *testing.T) {
	h := newHarness(t, 3)
	h.sealArchive(h.encodeBackup(), false)
	h.runFor(4 * time.Second)
	archived := h.encodeBackup()
	h.archiveErr = errors.New("timeout")
	h.requireEndOfRecovery()
	disks := []nodeDisk{h.workers[0].disk, h.workers[1].disk, h.workers[2].disk}
	h.archiveErr = nil
	h.sealArchive(archived, false)
	for index, disk := range disks {
		require.NoError(t, h.tryRestartWorker(index, disk.buildHello()))
	}
	h.requireEndOfRecovery()
}

// Workers up to v0.4.0 have no authentic position, so the leader has the inputs of one that has lost nothing.
func TestWorkersWithoutPositionsRevealARollback(t *testing.T) {
	testenv.ExpectFailure(t, "the rolled-back archive is served")
	h := newHarness(t, 3)
	archived := h.encodeBackup()
	h.commitWithPosition()
	h.stopWorkers()
	h.sealArchive(archived, false)
	h.requireRollbackRefusal()
}

func TestForgedPositionInAReportOrFromAGatewayHasNoEffect(t *testing.T) {
	h := newHarness(t, 3)
	position := h.decodePosition(h.commitWithPosition())
	position.Sequence += 1000
	forged := position.Encode([]byte("another key"), "cluster")
	h.sealArchive(h.encodeBackup(), false)
	h.workers[1].findings.SignedPosition = forged
	require.True(t, h.connectGateway(nodeDisk{position: forged}))
	h.runFor(time.Minute)
	assert.False(t, h.machine.State().IsRestoring())
	assert.Zero(t, h.lostCommitsCount)
}

func TestUnsignedNumberOfOneWorkerNeitherCostsChangesNorUndoesAWaiver(t *testing.T) {
	h := newHarness(t, 6)
	h.recoverFromArchive()
	h.restartWorker(0)
	require.NoError(t, h.tryRestartWorker(2, newHello(1<<52)))
	h.runFor(time.Minute)
	h.requireWaiverWithoutLoss()
	assert.Zero(t, h.lostCommitsCount)
	assert.False(t, h.machine.State().IsRestoring())
}
