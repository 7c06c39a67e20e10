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
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (h *harness) sendFirstGatewayReport(report *pb.GatewayReport) {
	report.Sequence = 1
	require.NoError(h.t, h.core.OpenGatewayStream(gatewayStream, "gateway", newHello(report.GetApplied()), h.now))
	h.core.ReceiveGatewayReport(gatewayStream, report, h.now)
}

func TestRestoreWithASlowClockExceedsTheCountersOfItsNodes(t *testing.T) {
	for _, clockError := range []time.Duration{time.Hour, 47 * time.Hour} {
		for epoch := range uint64(3) {
			h := startClockRestore(t, 3)
			// A restarted worker knows only the first number of its epoch.
			stored := epoch<<nodeprotocol.EpochShift + nodeprotocol.ComputeRestoredCounter(restoreTime.Add(clockError).UnixMilli())
			h.workers[0].findings.Applied, h.workers[1].findings.Applied = stored, 1<<nodeprotocol.EpochShift
			h.runFor(3 * time.Second)
			h.workers[0].findings.Applied, h.workers[1].findings.Applied = 0, 0
			h.runFor(time.Minute)
			require.False(t, h.machine.State().IsRestoring())
			assert.True(t, nodeprotocol.HasReached(h.machine.State().Number(), stored+500_000), "epoch %d, clock error %v", epoch, clockError)
		}
	}
}

func TestOneWorkersCountersCannotExhaustTheEpochs(t *testing.T) {
	h := startClockRestore(t, 10)
	for range 150 {
		h.workers[0].findings.Applied = h.machine.State().Number()%(1<<nodeprotocol.EpochShift) + 1000
		h.runFor(time.Second)
	}
	assert.False(t, h.machine.State().IsRestoring())
	assert.LessOrEqual(t, nodeprotocol.GetEpoch(h.machine.State().Number()), uint64(102))
}

func TestRestoreReportsRevocationsThatItCannotDecide(t *testing.T) {
	none, leaked := &pb.RevokedNames{}, &pb.RevokedNames{Names: []string{"leaked"}}
	incomplete := &pb.RevokedNames{Incomplete: true}
	for name, test := range map[string]struct {
		gateway   *pb.RevokedNames
		workers   []*pb.RevokedNames
		isUnknown bool
	}{
		"no witness":               {nil, nil, true},
		"only a gateway":           {leaked, nil, true},
		"outvoted gateway":         {leaked, []*pb.RevokedNames{none, none, none}, true},
		"two outvoted operators":   {none, []*pb.RevokedNames{leaked, leaked, none, none}, true},
		"one outvoted operator":    {none, []*pb.RevokedNames{leaked, none, none}, false},
		"warning of all nodes":     {incomplete, []*pb.RevokedNames{incomplete, incomplete, incomplete}, true},
		"warning of a gateway":     {incomplete, []*pb.RevokedNames{none, none, none}, true},
		"warning of two operators": {none, []*pb.RevokedNames{incomplete, incomplete, none, none}, true},
		"warning of one operator":  {none, []*pb.RevokedNames{incomplete, none, none}, false},
		"majority":                 {leaked, []*pb.RevokedNames{leaked, leaked, none}, false},
	} {
		h := startClockRestore(t, 4)
		for index, names := range test.workers {
			h.workers[index].findings.FormerRevocations = names
		}
		for _, worker := range h.workers {
			worker.findings.Spec = &pb.WorkerSpec{FeatureLevel: nodeprotocol.FeatureLevel}
		}
		h.sendFirstGatewayReport(&pb.GatewayReport{FormerRevocations: test.gateway})
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring(), name)
		assert.Equal(t, test.isUnknown, h.machine.State().AreRevocationsUnknown(), name)
		assert.Subset(t, leaked.GetNames(), h.machine.State().RevokedNodes(), name)
	}
}

func TestRestoreKeepsTheReplacedVersionsThatGatewaysRetain(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		h := newHarness(t, 3)
		h.submitChunkWithRoot(3, nil, trueRoot)
		h.completeChunk(trueRoot, trueRoot, trueRoot)
		h.deleteChunk()
		h.runFor(3 * time.Second)
		require.Equal(t, catalog.Replaced, h.getVersion().Phase)
		historyStart := h.getVersion().ReplacedAt
		if isRetained {
			historyStart--
		}
		h.restoreBackup(h.encodeBackup(), h.machine.State(), &pb.RestoreOptions{})
		for index := range h.workers {
			h.restartInEpoch(index, 0)
		}
		h.sendFirstGatewayReport(&pb.GatewayReport{FormerHistoryStart: &historyStart})
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring())
		assert.Equal(t, isRetained, h.getVersion() != nil)
	}
}

func TestRestoreWithASlowClockExceedsTheNumbersThatRestartedNodesForgot(t *testing.T) {
	testenv.ExpectFailure(t, "min_snapshot is refused")
	h := startClockRestore(t, 3)
	stored := 2<<nodeprotocol.EpochShift + nodeprotocol.ComputeRestoredCounter(restoreTime.Add(-time.Second).UnixMilli())
	h.workers[0].findings.Applied = stored
	h.runFor(3 * time.Second)
	h.workers[0].findings.Applied = 0
	h.runFor(time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	assert.True(t, nodeprotocol.HasReached(h.machine.State().Number(), stored+10_000), "min_snapshot is refused")
}

func TestRestoreStartsAboveTheEpochOfRefusedNodes(t *testing.T) {
	former := newHarness(t, 0).machine.State()
	lost := placement.New()
	require.NoError(t, lost.Apply(1, &pb.Command{Command: &pb.Command_Initialize{Initialize: &pb.Initialize{ClusterId: "other", Settings: former.Settings().ToProto()}}}).Err)
	h, hello := newHarness(t, 0), newForeignHello(false)
	for name, epoch := range map[string]uint64{"lagging": 1, "current": 2, "lying": 8000} {
		hello.Applied = epoch << nodeprotocol.EpochShift
		require.Error(t, h.core.OpenWorkerStream(0, name, name, hello, h.now))
	}
	assert.EqualValues(t, 2, h.core.FindRefusedEpoch(lost))
	assert.Zero(t, h.core.FindRefusedEpoch(former))
	hello.Applied = computeNumberInEpoch3(restoreTime.Add(-time.Hour))
	require.Error(t, h.core.OpenGatewayStream(gatewayStream, "gateway", hello, h.now))
	h.restoreBackup(h.encodeBackup(), placement.New(), &pb.RestoreOptions{UnixMilliseconds: restoreTime.UnixMilli(), NodeEpoch: h.core.FindRefusedEpoch(lost)})
	assert.Greater(t, h.machine.State().Number(), hello.Applied)
}

func TestSnapshotNumberOfARestoreIsFinalBeforeTheNodesReport(t *testing.T) {
	testenv.ExpectFailure(t, "the number is below that of an earlier restore")
	h := newHarness(t, 3)
	backup := h.encodeBackup()
	for range 2 {
		h.restoreBackup(h.encodeBackup(), h.machine.State(), &pb.RestoreOptions{UnixMilliseconds: restoreTime.UnixMilli()})
	}
	earlierNumber := h.machine.State().Number()
	h.restoreBackup(backup, placement.New(), &pb.RestoreOptions{UnixMilliseconds: restoreTime.Add(24 * time.Hour).UnixMilli()})
	assert.Greater(t, h.machine.State().Number(), earlierNumber, "the number is below that of an earlier restore")
}

func TestRevokedWorkersCannotOutvoteTheirOnlyWitness(t *testing.T) {
	for _, workerCount := range []int{2, 5} {
		h := startClockRestore(t, workerCount)
		for _, worker := range h.workers {
			worker.findings.Spec, worker.findings.FormerRevocations = &pb.WorkerSpec{FeatureLevel: nodeprotocol.FeatureLevel}, &pb.RevokedNames{}
		}
		reported := h.workers[0].findings.GetFormerRevocations()
		for _, worker := range h.workers[1:] {
			reported.Names = append(reported.Names, worker.name)
		}
		backup := h.encodeBackup()
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring())
		assert.True(t, h.machine.State().AreRevocationsUnknown(), "%d workers", workerCount)

		// The witness discards the names at the end of the first restore.
		reported.Names = nil
		h.restoreBackup(backup, h.machine.State(), &pb.RestoreOptions{})
		for index := range h.workers {
			h.restartInEpoch(index, 1)
			h.workers[index].findings.FormerRevocations = reported
		}
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring())
		assert.True(t, h.machine.State().AreRevocationsUnknown(), "%d workers, second restore", workerCount)
	}
}

func TestRestoreEndsAfterADelayedSettingsCall(t *testing.T) {
	h := startClockRestore(t, 3)
	h.core.AddDelayedSettingsCalls(1)
	h.runFor(time.Minute)
	h.resumeDeletions()
	h.core.AddDelayedSettingsCalls(-1)
	h.runFor(3 * time.Second)
	require.False(t, h.machine.State().IsRestoring())
	assert.True(t, h.machine.State().ArePublishersPaused())
}

// restoreTwiceOnEmptyDisks ends a restore with an inconclusive vote on the revocation of
// worker 1, and then restores a backup from before or after that vote on empty schedulers.
func restoreTwiceOnEmptyDisks(t *testing.T, isBackupAfterVote bool) *placement.State {
	h := startClockRestore(t, 2)
	isIncomplete := false
	finishRestore := func(revokedNames ...string) {
		for _, worker := range h.workers {
			worker.findings.Spec, worker.findings.FormerRevocations = &pb.WorkerSpec{FeatureLevel: nodeprotocol.FeatureLevel}, &pb.RevokedNames{Incomplete: isIncomplete}
		}
		h.workers[0].findings.FormerRevocations.Names = revokedNames
		h.runFor(time.Minute)
		require.False(t, h.machine.State().IsRestoring())
	}
	backup := h.encodeBackup()
	finishRestore(h.workers[1].name)
	require.True(t, h.machine.State().AreRevocationsUnknown())
	require.True(t, h.machine.Snapshot().AreRevocationsUnknown())
	require.True(t, schedulercore.NewMachine(h.machine.State()).Snapshot().AreRevocationsUnknown())
	h.openWorkerStream(0)
	h.runFor(time.Second)
	// Workers report the flag of their last assignment: TestRevocationWarningOutlastsARestoreInProgress.
	isIncomplete = h.workers[0].lastAssignment.GetRevocationsUnknown()
	if isBackupAfterVote {
		backup = h.encodeBackup()
	}
	h.restoreBackup(backup, placement.New(), &pb.RestoreOptions{})
	for index := range h.workers {
		h.restartInEpoch(index, 1)
	}
	finishRestore() // The witness has discarded the names at the end of the first restore.
	return h.machine.State()
}

func TestRestoreOnEmptyDisksKeepsTheBackupsRevocationWarning(t *testing.T) {
	assert.True(t, restoreTwiceOnEmptyDisks(t, true).AreRevocationsUnknown())
}

func TestRepeatedRestoreOnEmptyDisksKeepsTheRevocationWarning(t *testing.T) {
	restored := restoreTwiceOnEmptyDisks(t, false)
	assert.True(t, restored.AreRevocationsUnknown(), "the revocation is lost without a warning")
}
