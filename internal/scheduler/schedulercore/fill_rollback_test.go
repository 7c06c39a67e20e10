package schedulercore_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// beginEpochAt starts an epoch at the offset that the wall clock gives after a loss.
func (h *harness) beginEpochAt(archived *bytes.Buffer, epoch, clockOffset uint64, acceptsLoss bool) {
	stored, err := checkpoint.DecodeCatalog(bytes.NewBuffer(archived.Bytes()))
	require.NoError(h.t, err)
	var lastKnownNumber uint64
	if acceptsLoss {
		lastKnownNumber = stored.LastNumber()
	}
	state := placement.NewFromCatalog(stored)
	require.NoError(h.t, state.BeginRecoveryAt(epoch<<nodeprotocol.EpochShift+clockOffset, lastKnownNumber))
	h.machine, h.proposals = schedulercore.NewMachine(state), nil
	h.core.ReplaceMachine(h.machine, h.now)
	h.restartWorkers()
}

func (h *harness) requireEndOfRecovery() {
	h.t.Helper()
	h.runFor(time.Minute)
	require.False(h.t, h.machine.State().IsRestoring(), h.getStatus().GetRestoreWaitingReason())
}

// commitAfterFill returns the archive from the fill's wait, and for each kind of node a function that reports a later commit.
func (h *harness) commitAfterFill(recoveryCount uint64) (*bytes.Buffer, map[string]func()) {
	h.beginEpochAt(h.encodeBackup(), 65, 1e6, true)
	archived := h.encodeBackup()
	h.requireEndOfRecovery()
	for index := range recoveryCount {
		h.beginEpochAt(h.encodeBackup(), 66+index, 2e6, false)
		h.requireEndOfRecovery()
	}
	proof, number := h.commitWithProof(), h.machine.State().Number()
	// Gateways and workers get the same tagged sequence.
	sequence := h.stopWorkers()
	return archived, map[string]func(){
		"worker": func() { h.restartWithProof(proof) },
		"gateway": func() {
			hello := newHello(number)
			hello.FeatureLevel = nodeprotocol.FeatureLevel
			if h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now) == nil {
				h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: 1, Applied: number, ArchivedSequence: sequence}, h.now)
			}
		},
	}
}

func TestRollbackToTheTimeOfAFillIsRefusedUntilItsLossIsAccepted(t *testing.T) {
	for _, witness := range []string{"worker", "gateway"} {
		for recoveryCount := range uint64(3) {
			t.Run(fmt.Sprintf("%s after %d recoveries", witness, recoveryCount), func(t *testing.T) {
				h := newHarness(t, 6)
				archived, report := h.commitAfterFill(recoveryCount)
				h.beginEpochAt(archived, 66, 3e6, false)
				require.Error(t, h.core.CheckArchiveIsCurrent())
				report[witness]()
				h.requireRollbackRefusal()

				_, err := h.core.WaiveWorkerMajority(h.now)
				require.NoError(t, err)
				require.True(t, h.core.IsLossAccepted())
				require.Error(t, h.core.CheckArchiveIsCurrent(), "before the loss is recorded")
				h.beginEpochAt(h.encodeBackup(), 131, 4e6, true)
				report[witness]()
				h.requireEndOfRecovery()
			})
		}
	}
}

func TestLateWitnessRevealsARollbackToTheTimeOfAFill(t *testing.T) {
	for _, witness := range []string{"worker", "gateway"} {
		h := newHarness(t, 6)
		archived, report := h.commitAfterFill(0)
		h.beginEpochAt(archived, 66, 3e6, false)
		h.requireEndOfRecovery()
		report[witness]()
		h.runFor(10 * time.Second)
		assert.Equal(t, 1, h.lostCommitsCount, witness)
	}
}

func TestSecondFillIsNoRollbackOfTheFirst(t *testing.T) {
	for _, witness := range []string{"worker", "gateway"} {
		for recoveryCount := range uint64(3) {
			h := newHarness(t, 6)
			backup := h.encodeBackup()
			_, report := h.commitAfterFill(recoveryCount)
			h.beginEpochAt(backup, 65, 3e6, true)
			report[witness]()
			h.runFor(time.Minute)
			assert.NotContains(t, h.getStatus().GetRestoreWaitingReason(), "longer archive")
		}
	}
}

func (h *harness) requireWaitForLongerArchive() {
	h.t.Helper()
	h.runFor(time.Minute)
	require.True(h.t, h.machine.State().IsRestoring(), "the rolled-back archive is served")
	h.requireRollbackRefusal()
}

func TestRollbackToAFillIsRefusedAfterALossOnAnEarlierClock(t *testing.T) {
	const fillOffset, secondLossOffset = 1e6, 5e5
	h := newHarness(t, 6)
	h.beginEpochAt(h.encodeBackup(), 65, fillOffset, true)
	archived := h.encodeBackup()
	h.requireEndOfRecovery()
	h.beginEpochAt(h.encodeBackup(), 130, secondLossOffset, true)
	h.requireEndOfRecovery()
	proof := h.commitWithProof()
	// The harness would carry a pending batch of reports into the next epoch.
	h.freezeWorkers(0)
	h.runFor(2 * time.Second)
	h.beginEpochAt(archived, 131, 3e6, false)
	h.restartWithProof(proof)
	h.requireWaitForLongerArchive()
}

// A worker up to v0.4.0 stores an epoch and the sequence of its last heartbeat, but no proof.
func TestWorkersWithoutProofsRevealARollbackToTheTimeOfAFill(t *testing.T) {
	for _, storedEpoch := range []uint64{65, 66} {
		h := newHarness(t, 3)
		archived, _ := h.commitAfterFill(0)
		sequence := h.workers[0].announcedSequence
		h.beginEpochAt(archived, 66, 3e6, false)
		h.restartWithoutProof(3, storedEpoch, sequence)
		h.requireWaitForLongerArchive()

		_, err := h.core.WaiveWorkerMajority(h.now)
		require.NoError(t, err)
		require.True(t, h.core.IsLossAccepted())
		h.beginEpochAt(h.encodeBackup(), 131, 4e6, true)
		h.beginEpochAt(h.encodeBackup(), 132, 5e6, false)
		h.restartWithoutProof(3, 131, sequence)
		h.requireEndOfRecovery()
	}
}

func TestLateWorkersWithoutProofsRevealARollbackToTheTimeOfAFill(t *testing.T) {
	h := newHarness(t, 3)
	archived, _ := h.commitAfterFill(0)
	sequence := h.workers[0].announcedSequence
	h.beginEpochAt(archived, 66, 3e6, false)
	h.requireEndOfRecovery()
	h.restartWithoutProof(3, 65, sequence)
	h.runFor(10 * time.Second)
	require.Equal(t, 1, h.lostCommitsCount)
}

func TestOneWorkerCannotClaimARollbackToTheTimeOfAFill(t *testing.T) {
	h := newHarness(t, 3)
	archived, _ := h.commitAfterFill(0)
	sequence := h.workers[0].announcedSequence
	h.beginEpochAt(archived, 66, 3e6, false)
	h.restartWithoutProof(1, 65, sequence)
	h.requireEndOfRecovery()
	require.Zero(t, h.lostCommitsCount)
}

func TestInterruptedFillIsNoRollbackForWorkersWithoutProofs(t *testing.T) {
	for _, hasEarlierFill := range []bool{false, true} {
		h := newHarness(t, 3)
		backup := h.encodeBackup()
		if hasEarlierFill {
			h.beginEpochAt(backup, 65, 1e6, true)
			h.requireEndOfRecovery()
		}
		for range 10 {
			h.commitWithProof()
		}
		lostSequence := h.workers[0].announcedSequence
		h.beginEpochAt(backup, 65, 2e6, true)
		h.beginEpochAt(h.encodeBackup(), 66, 3e6, false)
		// They have stored the fill's epoch, and return during the recovery and after it.
		for range 2 {
			h.restartWithoutProof(3, 65, lostSequence)
			h.requireEndOfRecovery()
		}
		require.Zero(t, h.lostCommitsCount)
	}
}

func TestRecoveryAfterAFillAcceptsTheSequenceThatWasAnnounced(t *testing.T) {
	h := newHarness(t, 3)
	h.commitAfterFill(0)
	sequence := h.workers[0].announcedSequence
	h.beginEpochAt(h.encodeBackup(), 66, 3e6, false)
	for range 2 {
		h.restartWithoutProof(3, 65, sequence)
		h.requireEndOfRecovery()
	}
	require.Zero(t, h.lostCommitsCount)
}

func TestProofWithForgedLossNumbersStopsNoFill(t *testing.T) {
	h := newHarness(t, 6)
	backup, forged := h.encodeBackup(), proto.CloneOf(h.commitWithProof())
	h.beginEpochAt(backup, 65, 1e6, true)
	forged.LossNumbers = []uint64{h.machine.State().Catalog().EpochStart()}
	h.restartWithProof(forged)
	h.requireEndOfRecovery()
}
