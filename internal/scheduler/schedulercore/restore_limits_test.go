package schedulercore_test

import (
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

// startRestoreOfDroppedChunk restores one chunk of 10 bytes. The four workers never complete a download.
func startRestoreOfDroppedChunk(t *testing.T, isForced bool) *harness {
	h := newHarness(t, 3)
	h.submitChunkWithRoot(3, nil, trueRoot)
	h.completeChunk(trueRoot, trueRoot, trueRoot)
	h.addWorkers(1, false)
	h.restoreBackup(h.encodeBackup(), h.machine.State(), &pb.RestoreOptions{UnixMilliseconds: restoreTime.UnixMilli(), Force: isForced})
	for index := range h.workers {
		h.restartInEpoch(index, 0)
	}
	return h
}

func (h *harness) resumeDeletions() {
	h.apply(&pb.Command{Command: &pb.Command_UpdateSettings{UpdateSettings: &pb.Settings{Values: map[string]string{"pause_deletions": "false"}}}})
}

func TestWorkerThatCannotDownloadDoesNotBlockARestoreOnFullDisks(t *testing.T) {
	h := startRestoreOfDroppedChunk(t, false)
	for _, worker := range h.workers[:3] {
		worker.findings.Spec = &pb.WorkerSpec{Capacity: 5}
	}
	h.runFor(30 * time.Minute)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "the workers are full")
	h.resumeDeletions()
	h.runFor(5 * time.Second)
	assert.False(t, h.machine.State().IsRestoring())
}

func TestOnlyAForcedRestoreEndsWhileNoDownloadSucceeds(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		h := startRestoreOfDroppedChunk(t, isForced)
		h.resumeDeletions()
		h.runFor(30 * time.Minute)
		assert.Equal(t, !isForced, h.machine.State().IsRestoring())
	}
}

func TestUnforcedRestoreWaitsForADamagedObject(t *testing.T) {
	h := startRestoreOfDroppedChunk(t, false)
	h.resumeDeletions()
	h.runFor(10 * time.Second)
	for _, worker := range h.workers {
		worker.findings.Failures = []*pb.DownloadFailure{{Version: 1, Kind: pb.FailureKind_FAILURE_KIND_OBJECT}}
	}
	h.answerChecksFor(15*time.Minute, catalog.ObjectWrong, wrongHashMessage)
	require.Equal(t, catalog.ObjectWrong, h.getVersion().Object)
	assert.Contains(t, h.getStatus().GetRestoreWaitingReason(), "an object is missing or wrong")
}

func TestRevocationsAreRecoveredBeforeTheInventories(t *testing.T) {
	h := startClockRestore(t, 5)
	for index, worker := range h.workers {
		worker.findings.Truncated, worker.findings.FormerRevocations = true, &pb.RevokedNames{Names: []string{"former"}}
		worker.isSilent = index >= 2
	}
	h.runFor(3 * time.Second)
	require.Empty(t, h.machine.State().RevokedNodes(), "the first two of five operators are no majority")
	assert.True(t, h.core.MustDelayCall(false, h.now))
	h.workers[2].isSilent = false
	h.runFor(3 * time.Second)
	assert.Equal(t, []string{"former"}, h.machine.State().RevokedNodes())
	assert.False(t, h.core.MustDelayCall(false, h.now))
}

func TestRevokedAdministratorIsRefusedWithoutWitnesses(t *testing.T) {
	testenv.ExpectFailure(t, "every administrator is accepted")
	h := newHarness(t, 3)
	backup := h.encodeBackup()
	h.apply(&pb.Command{Command: &pb.Command_RevokeNode{RevokeNode: &pb.RevokeNode{Name: "former"}}})
	h.restoreBackup(backup, placement.New(), &pb.RestoreOptions{})
	h.runFor(time.Minute)
	assert.True(t, h.core.MustDelayCall(false, h.now) || h.machine.State().IsRevoked("former"), "every administrator is accepted")
}

func TestRestoreWithOutdatedWorkersAwaitsTheOperatorsRevocations(t *testing.T) {
	for _, featureLevel := range []uint32{1, 2} {
		h := startClockRestore(t, 3)
		for _, worker := range h.workers {
			worker.findings.Spec = &pb.WorkerSpec{FeatureLevel: featureLevel}
			if featureLevel == 2 {
				worker.findings.FormerRevocations = &pb.RevokedNames{}
			}
		}
		h.runFor(time.Minute)
		h.restartFromCheckpoint()
		require.False(t, h.machine.State().IsRestoring())
		assert.Equal(t, featureLevel == 1, h.machine.State().AreRevocationsUnknown())
		h.resumeDeletions()
		assert.False(t, h.machine.State().AreRevocationsUnknown())
	}
}

func TestResumeDuringARestoreConfirmsNoRevocations(t *testing.T) {
	h := startClockRestore(t, 3)
	for _, worker := range h.workers {
		worker.findings.Spec = &pb.WorkerSpec{FeatureLevel: 1}
	}
	h.resumeDeletions()
	h.runFor(time.Minute)
	h.restartFromCheckpoint()
	require.False(t, h.machine.State().IsRestoring())
	h.apply(&pb.Command{Command: &pb.Command_UpdateSettings{UpdateSettings: &pb.Settings{Values: map[string]string{"pause_downloads": "true"}}}})
	require.True(t, h.machine.State().AreRevocationsUnknown())
	assert.True(t, h.getStatus().GetRevocationsUnknown())
	assert.Empty(t, h.getStatus().GetRestoreWaitingReason(), "the restore has ended")
	h.resumeDeletions()
	assert.False(t, h.machine.State().AreRevocationsUnknown())
}

func TestLeaderChangesDoNotPostponeAStalledRestore(t *testing.T) {
	h := startRestoreOfDroppedChunk(t, true)
	repairDelay := h.machine.State().Settings().RepairDelay
	for index := range 7 {
		h.runFor(repairDelay)
		if index < 5 {
			require.True(t, h.machine.State().IsRestoring(), "the restore ended before five times repair_delay")
		}
		h.core.BecomeLeader(1, h.now)
	}
	assert.False(t, h.machine.State().IsRestoring())
}

func TestOutdatedWorkerIsToldOfNoReplacementDuringARestore(t *testing.T) {
	h := startClockRestore(t, 1) // Its Hello has no feature level.
	worker := h.workers[0]
	worker.unknown = []*pb.UnknownCopy{{Version: 7, Size: 1}}
	for _, isReplaced := range []bool{false, true} {
		h.runFor(7 * time.Minute) // grace_window is 10 minutes.
		require.Len(t, worker.lastAssignment.GetEntries(), 1)
		assert.Equal(t, isReplaced, worker.lastAssignment.Entries[0].Replaced)
		assert.Equal(t, nodeprotocol.HashEntry(7, placement.Retired, isReplaced), worker.lastAssignment.Checksum)
	}
}

func TestEmptyClusterStopsAGatewayThatConnectedFirst(t *testing.T) {
	h := newHarness(t, 0)
	hello := newHello(0)
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	require.Error(t, h.core.OpenWorkerStream(0, "worker", "worker", newForeignHello(false), h.now))
	require.ErrorContains(t, h.closed[gatewayStream], "restore that cluster's backup")
	hello.ClusterId, h.gatewayUpdates, h.fullSnapshots = "cluster", nil, nil
	require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.runFor(10 * time.Second)
	require.Len(t, h.gatewayUpdates, 1)
	assert.True(t, h.gatewayUpdates[0].GetWelcome().GetAwaitsRestore())
	assert.Empty(t, h.fullSnapshots)
}

func TestNewGatewayNeverServesTheEmptyCluster(t *testing.T) {
	for featureLevel := range uint32(nodeprotocol.FeatureLevel + 1) {
		h := newHarness(t, 0)
		hello := newHello(0)
		hello.FeatureLevel = featureLevel
		require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
		h.runFor(time.Second)
		require.Error(t, h.core.OpenWorkerStream(0, "worker", "worker", newForeignHello(false), h.now))
		// From level 2 on, a gateway answers no query from it: TestGatewayAnswersNoQueryUntilTheClusterHasADataset.
		assert.Equal(t, featureLevel >= 2, len(h.fullSnapshots) > 0, "whether level %d got the empty snapshot", featureLevel)
		require.ErrorContains(t, h.closed[gatewayStream], "restore that cluster's backup")

		hello.ClusterId, h.gatewayUpdates, h.fullSnapshots = "cluster", nil, nil
		require.NoError(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
		h.commitNumber()
		h.runFor(10 * time.Second)
		assert.Len(t, h.gatewayUpdates, 1, "level %d must get only its Welcome", featureLevel)
		assert.Empty(t, h.fullSnapshots)
	}
}

func TestInconclusiveVoteRestrictsAdministratorsUntilTheRestoreEnds(t *testing.T) {
	none, former := &pb.RevokedNames{}, &pb.RevokedNames{Names: []string{"former"}}
	for name, test := range map[string]struct {
		votes                      []*pb.RevokedNames
		isSilent, lacksRevocations bool
	}{
		"no witness":     {lacksRevocations: true},
		"tied vote":      {votes: []*pb.RevokedNames{former, former, none, none}, lacksRevocations: true},
		"silent workers": {isSilent: true, lacksRevocations: true},
		"majority":       {votes: []*pb.RevokedNames{former, former, former, none}},
		"no revocation":  {votes: []*pb.RevokedNames{none, none, none, none}},
	} {
		h := startRestoreOfDroppedChunk(t, false)
		for _, worker := range h.workers {
			worker.findings.Spec, worker.isSilent = &pb.WorkerSpec{FeatureLevel: nodeprotocol.FeatureLevel, Capacity: 1000}, test.isSilent
		}
		for index, vote := range test.votes {
			h.workers[index].findings.FormerRevocations = vote
		}
		h.runFor(time.Minute)
		require.True(t, h.machine.State().IsRestoring(), name)
		assert.Equal(t, test.lacksRevocations, h.core.LacksRevocations(false, false), name)
		assert.False(t, h.core.MustDelayCall(false, h.now), name)
	}
}

func TestRestoreWithoutWorkersRestrictsAdministrators(t *testing.T) {
	h := startClockRestore(t, 0)
	require.True(t, h.machine.State().IsRestoring())
	assert.True(t, h.core.LacksRevocations(false, false))
	assert.False(t, h.core.MustDelayCall(false, h.now))
}
