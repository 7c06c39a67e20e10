package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) reportFromGateway(stream schedulercore.StreamID, name string, applied uint64) {
	require.NoError(h.t, h.core.OpenGatewayStream(stream, name, newHello(applied), h.now))
	h.core.ReceiveGatewayReport(stream, &pb.GatewayReport{Sequence: 7, Applied: applied, BarrierRequested: true}, h.now)
	h.runFor(2 * time.Second)
}

// restartWithStartingGateway restarts a scheduler that knows the gateway "running".
func restartWithStartingGateway(t *testing.T) (h *harness, number uint64) {
	h = newHarness(t, 3)
	h.reportFromGateway(gatewayStream, "running", h.commitNumber())
	h.restartFromCheckpoint()
	number, h.gatewayUpdates = h.machine.State().Number(), nil
	// A new session needs several commits.
	h.workers[0].session, h.workers[0].incarnation = 2, 0
	h.reportFromGateway(gatewayStream+1, "starting", 0)
	require.Zero(t, h.getAcknowledged())
	require.True(t, h.core.AwaitsGateways())
	return h, number
}

func TestGatewayWithALostCommitStopsPublication(t *testing.T) {
	h, number := restartWithStartingGateway(t)
	h.reportFromGateway(gatewayStream, "running", number+1)
	h.runFor(time.Minute)
	assert.Zero(t, h.getAcknowledged())

	h.restartFromCheckpoint()
	h.fullSnapshots = nil
	h.reportFromGateway(gatewayStream+1, "starting", 0)
	h.runFor(time.Minute)
	assert.Empty(t, h.fullSnapshots)
	assert.Zero(t, h.getAcknowledged())
	assert.Equal(t, number, h.commitNumber())
	assert.Contains(t, h.getStatus().GetLostCommits(), "chunksched restore")
}

func TestStartingGatewayWaitsOnlyUntilTheOthersReportOrTimeOut(t *testing.T) {
	h, number := restartWithStartingGateway(t)
	h.reportFromGateway(gatewayStream, "running", number)
	assert.EqualValues(t, 7, h.getAcknowledged())

	h, _ = restartWithStartingGateway(t)
	h.runFor(9 * time.Second)
	assert.EqualValues(t, 7, h.getAcknowledged())
}

func TestNeitherAWorkerNorAFasterFollowerStopsPublication(t *testing.T) {
	h := newHarness(t, 3)
	h.workers[0].applied += 1000
	h.isPartitioned = true
	h.reportFromGateway(gatewayStream, "running", h.machine.State().Number()+1)
	h.commitNumber()
	h.isPartitioned = false
	h.runFor(time.Minute)
	assert.Empty(t, h.getStatus().GetLostCommits())
}

func TestLateGatewayRevealsALostCommitByItsChecksum(t *testing.T) {
	for _, checksumOffset := range []uint64{0, 1} {
		h := newHarness(t, 3)
		hello := newHello(h.commitNumber())
		hello.AppliedChecksum = h.machine.Snapshot().Checksum() + checksumOffset
		h.commitNumber()
		require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "late", hello, h.now))
		for sequence := range uint64(3) {
			h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: sequence, Applied: hello.Applied, AppliedChecksum: hello.AppliedChecksum}, h.now)
			h.runFor(2 * time.Second)
		}
		assert.Equal(t, checksumOffset != 0, h.getStatus().GetLostCommits() != "")
		assert.Equal(t, checksumOffset != 0, len(h.gatewayUpdates) == 1, "the gateway must get only its Welcome")
	}
}

func TestNoVersionIDIsReusedWhileTheOnlyWitnessIsAbsent(t *testing.T) {
	const lostCount = 1_000_000
	for _, commandVersion := range []uint32{2, 3} {
		h := newHarnessAtVersion(t, 3, &commandVersion)
		keptNumber := h.commitNumber()
		h.reportFromGateway(gatewayStream, "running", keptNumber)
		h.mayHaveLostCommits, h.workers[0].applied, h.workers[0].lastAssignment = true, keptNumber+1, nil
		h.restartFromCheckpoint()
		h.runFor(2 * time.Second)
		require.True(t, h.core.AwaitsGateways())
		require.Nil(t, h.workers[0].lastAssignment, "a gateway may route by the lost assignment")
		h.runFor(time.Minute)
		require.False(t, h.core.AwaitsGateways())
		require.NotNil(t, h.workers[0].lastAssignment)
		assert.Greater(t, h.machine.State().LastVersion(), uint64(lostCount))
		assert.Greater(t, h.machine.State().Number(), keptNumber+lostCount)

		// The witness needs no checksum, and may return after another restart.
		h.restartFromCheckpoint()
		h.reportFromGateway(gatewayStream+1, "lagging", keptNumber)
		require.Empty(t, h.getStatus().GetLostCommits())
		h.fullSnapshots = nil
		h.reportFromGateway(gatewayStream, "running", keptNumber+1)
		assert.NotEmpty(t, h.getStatus().GetLostCommits())
		assert.Empty(t, h.fullSnapshots)
	}
}

func TestSkippedNumbersDoNotHideALostRestore(t *testing.T) {
	h := newHarness(t, 3)
	h.apply(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{SkipUnixMilliseconds: restoreTime.Add(time.Hour).UnixMilli()}}})
	h.reportFromGateway(gatewayStream, "running", 1<<nodeprotocol.EpochShift+nodeprotocol.ComputeRestoredCounter(restoreTime.UnixMilli()))
	assert.NotEmpty(t, h.getStatus().GetLostCommits())
}

func TestDivergenceExcusesOnlyTheSnapshotsBeforeItsEnd(t *testing.T) {
	h := newHarness(t, 3)
	h.restartFromCheckpoint()
	h.hasDifferingPeer = true
	disputedNumber := h.commitNumber()
	h.runFor(5 * time.Second)
	h.hasDifferingPeer = false
	for index, number := range []uint64{disputedNumber, h.commitNumber()} {
		stream := schedulercore.StreamID(gatewayStream + index)
		require.NoError(t, h.core.OpenGatewayStream(stream, fmt.Sprint("gateway-", index), newHello(number), h.now))
		for sequence := range uint64(3) {
			h.core.ReceiveGatewayReport(stream, &pb.GatewayReport{Sequence: sequence, Applied: number, AppliedChecksum: 1}, h.now)
			h.runFor(2 * time.Second)
		}
		assert.Equal(t, number != disputedNumber, h.getStatus().GetLostCommits() != "")
	}
}

func TestWorkersLearnThatGatewaysGetNoSnapshotAfterALoss(t *testing.T) {
	h := newHarness(t, 3)
	h.reportFromGateway(gatewayStream, "running", h.commitNumber()+1)
	h.openWorkerStream(0)
	h.runFor(2 * time.Second)
	assert.True(t, h.workers[0].lastAssignment.GetRestoring())
}

func TestSnapshotsListSkippedNumbersUntilARestore(t *testing.T) {
	h := newHarness(t, 3)
	kept := h.commitNumber()
	h.apply(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{SkipUnixMilliseconds: restoreTime.UnixMilli()}}})
	for range 2 {
		h.commitNumber()
		assert.False(t, h.machine.Snapshot().IsSkippedNumber(kept))
		assert.True(t, h.machine.Snapshot().IsSkippedNumber(kept+1))
		h.restartFromCheckpoint()
	}
	h.restoreOnEmptySchedulers()
	assert.False(t, h.machine.Snapshot().IsSkippedNumber(kept+1))
}

func TestOutdatedGatewayRefusesASkippedNumber(t *testing.T) {
	h := newHarness(t, 3)
	kept := h.commitNumber()
	h.apply(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{SkipUnixMilliseconds: restoreTime.UnixMilli()}}})
	// Feature level 1 ignores skipped_ranges, and accepts every since from history_start on.
	hello := newHello(0)
	hello.FeatureLevel = 1
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "outdated", hello, h.now))
	h.runFor(10 * time.Second)
	assert.True(t, len(h.fullSnapshots) == 0 || h.machine.Snapshot().HistoryStart() > kept+1, "the gateway's history includes the skipped numbers")
}

func TestSkipClosesOnlyTheStreamsOfOutdatedGateways(t *testing.T) {
	h := newHarness(t, 3)
	hello := newHello(h.commitNumber())
	for hello.FeatureLevel = range uint32(3) {
		require.NoError(t, h.core.OpenGatewayStream(schedulercore.StreamID(gatewayStream+hello.FeatureLevel), "gateway", hello, h.now))
	}
	h.gatewayUpdates = nil
	h.apply(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{SkipUnixMilliseconds: restoreTime.UnixMilli()}}})
	require.ErrorContains(t, h.closed[gatewayStream], "upgrade it")
	require.ErrorContains(t, h.closed[gatewayStream+1], "upgrade it")
	require.NoError(t, h.closed[gatewayStream+2])
	assert.Len(t, h.gatewayUpdates, 1)

	// An outdated gateway can still show a loss.
	hello.FeatureLevel, hello.Applied = 1, hello.Applied+1
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream+3, "witness", hello, h.now))
	h.core.ReceiveGatewayReport(gatewayStream+3, &pb.GatewayReport{Sequence: 1, Applied: hello.Applied}, h.now)
	h.runFor(2 * time.Second)
	assert.NotEmpty(t, h.getStatus().GetLostCommits())
}

func TestJointRecoveryOfBothPeersSkipsNumbersAfterAShortOutage(t *testing.T) {
	h := newHarness(t, 3)
	h.restartFromCheckpoint()
	h.reportFromGateway(gatewayStream, "running", h.commitNumber())
	for index, jointRecoveryCount := range []uint64{0, 1, 1} {
		h.reportFromGateway(schedulercore.StreamID(gatewayStream+1+index), "running", h.commitNumber())
		kept := h.machine.State().Number()
		h.jointRecoveryCount = jointRecoveryCount
		h.core.BecomeLeader(1, h.now)
		assert.Equal(t, index == 1, h.core.AwaitsGateways(), "term %d", index)
		h.runFor(time.Minute)
		assert.Equal(t, index == 1, h.machine.State().IsSkippedNumber(kept+1), "term %d", index)
	}
}
