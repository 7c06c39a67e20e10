package placement_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newEmptyFixture(t *testing.T, clusterID string, commandVersion uint32) *placementtest.Fixture {
	f := &placementtest.Fixture{State: placement.New(), T: t, Term: 1}
	initialize := &pb.Initialize{ClusterId: clusterID, Settings: settings.Default().ToProto()}
	f.MustRun(&pb.Command{CommandVersion: commandVersion, Command: &pb.Command_Initialize{Initialize: initialize}})
	return f
}

// restoreAt restores the backup at a delay after a fixed wall time.
func restoreAt(f *placementtest.Fixture, backup []byte, delay time.Duration) {
	options := &pb.RestoreOptions{UnixMilliseconds: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(delay).UnixMilli()}
	restored, err := placement.DecodeBackupWithOptions(bytes.NewReader(backup), f.State, options)
	require.NoError(f.T, err)
	require.NoError(f.T, restored.CheckInvariants())
	f.State = restored
}

func TestRestoresThatShareNoNodeShareNoNumber(t *testing.T) {
	backup := encodeBackup(t, newPopulatedFixture(t).State)
	first, second := newEmptyFixture(t, "first", placement.CommandVersion), newEmptyFixture(t, "second", placement.CommandVersion)
	restoreAt(first, backup, 0)
	first.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	for key := range int64(100) {
		first.AddWorkers(1, 10)
		first.Put(first.NewChunk(100+key, 101+key, 1))
	}
	restoreAt(second, backup, 10*time.Second)
	assert.Greater(t, second.Number(), first.Number())
	assert.Greater(t, second.LastVersion(), first.LastVersion())

	restoreAt(first, backup, 5*time.Second)
	require.Greater(t, first.Number(), second.Number())
	assert.False(t, nodeprotocol.HasReached(first.Number(), second.Number()), "its epoch is higher, but its history is the earlier")
	former := second.Number()
	restoreAt(second, backup, -time.Hour)
	assert.True(t, nodeprotocol.HasReached(second.Number(), former), "the clock has gone backward")
}

func TestRestoreInheritsNothingFromAnotherCluster(t *testing.T) {
	revokeName := func(f *placementtest.Fixture, name string) {
		f.MustRun(&pb.Command{Command: &pb.Command_RevokeNode{RevokeNode: &pb.RevokeNode{Name: name}}})
	}
	backup := encodeBackup(t, newPopulatedFixture(t).State)
	f := newEmptyFixture(t, "empty", placement.CommandVersion)
	f.RunCycle(&pb.Operation{Kind: placement.OpRequireProofs})
	revokeName(f, "leaked")
	restoreAt(f, backup, 0)
	assert.False(t, f.AreProofsRequired(), "the backup's workers may be outdated")
	assert.True(t, f.IsRevoked("leaked"))

	f = newEmptyFixture(t, "staging", placement.CommandVersion)
	revokeName(f, "worker-1")
	restoreAt(f, encodeBackup(t, f.State), 0)
	restoreAt(f, backup, time.Minute)
	assert.Empty(t, f.RevokedNodes())
}

func TestRestoreMigratesAnOlderBackup(t *testing.T) {
	old := newEmptyFixture(t, "cluster", 0)
	old.MustRun(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: placementtest.DatasetName}}})
	chunk := old.NewChunk(0, 1, 1)
	chunk.Format = pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES
	old.Put(chunk)
	f := placementtest.New(t, nil)
	restoreAt(f, encodeBackup(t, old.State), 0)
	assert.Equal(t, chunk.Format, f.Dataset(placementtest.DatasetName).Format)
}

func TestRetentionOfDiscardedCopiesStartsAtTheEndOfTheRestore(t *testing.T) {
	f := newPopulatedFixture(t)
	restoreAt(f, encodeBackup(t, f.State), 0)
	worker := f.AddWorkers(1, 100)[0]
	f.ExpiredNumber = f.Number()
	for _, id := range []uint64{76, 77} {
		f.RunCycle(f.NewOperation(placement.OpRecordUnknown, &placement.Version{ID: id, Size: 1}, worker))
	}
	f.SetSetting("pause_deletions", "false")
	f.AdvanceWatermark()
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpDrop, f.Version(76), worker)), "the last snapshot is within its retention")
	f.ExpiredNumber = f.Number()
	assert.True(t, f.TryCycle(f.NewOperation(placement.OpDrop, f.Version(76), worker)), "the floors may need its space")
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	assert.False(t, f.TryCycle(f.NewOperation(placement.OpDrop, f.Version(77), worker)), "gateways read it until now")
	f.ExpiredNumber = f.Number()
	assert.True(t, f.TryCycle(f.NewOperation(placement.OpDrop, f.Version(77), worker)))
}

func TestRestoreKeepsTheReplacedVersionsThatWorkersHold(t *testing.T) {
	f := newPopulatedFixture(t)
	workers := f.AddWorkers(3, 100)
	dropped := f.AddVisible(20, 30, 1, workers...)
	f.AddVisible(20, 30, 1, workers...)
	restoreAt(f, encodeBackup(t, f.State), 0)
	retained := f.Version(1)
	require.NotNil(t, retained)
	f.RunCycle(f.NewOperation(placement.OpRecordUnknown, retained, f.AddWorkers(1, 100)[0]))
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	assert.Equal(t, catalog.Replaced, retained.Phase)
	assert.Nil(t, f.Version(dropped.ID), "its retention ended before the restore")
}

func TestRestoreWithASlowClockExceedsTheCommitsAfterItsBackup(t *testing.T) {
	first, second := newPopulatedFixture(t), newEmptyFixture(t, "empty", placement.CommandVersion)
	restoreAt(first, encodeBackup(t, first.State), 0)
	backup := encodeBackup(t, first.State)
	first.AddWorkers(10, 10)
	restoreAt(second, backup, -time.Hour)
	assert.True(t, nodeprotocol.HasReached(second.Number(), first.Number()))
}

func TestRestoreWithASlowClockAndNoSharedNodeExceedsTheEarlierOne(t *testing.T) {
	testenv.ExpectFailure(t, "the abandoned snapshot satisfies min_snapshot")
	backup := encodeBackup(t, newPopulatedFixture(t).State)
	first, second := newEmptyFixture(t, "first", placement.CommandVersion), newEmptyFixture(t, "second", placement.CommandVersion)
	restoreAt(first, backup, 0)
	restoreAt(second, backup, -time.Hour)
	assert.False(t, nodeprotocol.HasReached(first.Number(), second.Number()), "the abandoned snapshot satisfies min_snapshot")
}

func TestRepeatedChangeKeepsAnAdministratorsLaterCorrection(t *testing.T) {
	testenv.ExpectFailure(t, "the rerun replaces the correction")
	f := newPopulatedFixture(t)
	backup, discarded := encodeBackup(t, f.State), f.NewChunk(100, 101, 1)
	f.Put(discarded)
	f.State = newEmptyFixture(t, "empty", placement.CommandVersion).State
	restoreAt(f, backup, 0)
	f.RunCycle(&pb.Operation{Kind: placement.OpEndRestore})
	f.Put(f.NewChunk(100, 101, 1))
	_, err := f.Submit(&pb.ChangeRequest{Dataset: placementtest.DatasetName, Add: []*pb.ChunkSpec{discarded}})
	assert.Error(t, err, "the rerun replaces the correction")
}
