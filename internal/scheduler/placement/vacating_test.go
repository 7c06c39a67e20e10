package placement_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func startChangeFromZero(f *placementtest.Fixture, end int64, replace ...*pb.KeyRange) uint64 {
	status, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, end, 1)}, Replace: replace})
	require.NoError(f.T, err)
	f.Start(f.PendingChange(status.GetId()))
	return status.GetId()
}

func runCancellation(f *placementtest.Fixture, id uint64) {
	f.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: id}}})
}

// newFixtureWithInheritance returns a change that has inherited the removal of 0:100, and so no longer vacates 100:200.
func newFixtureWithInheritance(t *testing.T, commandVersion uint32) (f *placementtest.Fixture, narrow uint64) {
	f = newFirstVersionFixture(t)
	f.MustRun(&pb.Command{CommandVersion: commandVersion, Command: &pb.Command_Barrier{Barrier: &pb.Barrier{}}})
	f.AddVisible(0, 100, 1, f.AddWorkers(3, 100)...)
	wide, narrow := startChangeFromZero(f, 200, &pb.KeyRange{End: 200}), startChangeFromZero(f, 100, &pb.KeyRange{End: 200})
	runCancellation(f, wide)
	return f, narrow
}

func TestReloadAfterAnInheritanceGivesTheSameOutcomes(t *testing.T) {
	for _, firstVersion := range []uint32{2, placement.CommandVersion} {
		for _, reloads := range []bool{false, true} {
			f, narrow := newFixtureWithInheritance(t, firstVersion)
			if reloads {
				var err error
				f.State, err = placement.Decode(bytes.NewReader(encodeCheckpoint(t, f.BeginCheckpoint())))
				require.NoError(t, err)
			}
			raiseCommandVersion(f)
			startChangeFromZero(f, 100)
			last := startChangeFromZero(f, 100)
			runCancellation(f, narrow)
			require.NotNil(t, f.PendingChange(last), "first version %d, reloads %t", firstVersion, reloads)
		}
	}
}

func TestSecondVersionCheckpointGivesTheResultOfTheLogsLeader(t *testing.T) {
	for _, hasLeaderReloaded := range []bool{false, true} {
		f, narrow := newFixtureWithInheritance(t, 2)
		checkpoint := encodeCheckpoint(t, f.BeginCheckpoint())
		var log placement.StoredLog
		var commands []*pb.Command
		var err error
		if hasLeaderReloaded {
			f.State, err = placement.Decode(bytes.NewReader(checkpoint))
			require.NoError(t, err)
		}
		f.OnApply = func(command *pb.Command, _ *placement.Result) {
			data, err := proto.Marshal(command)
			require.NoError(t, err)
			log.AddCommand(f.Term, data)
			commands = append(commands, command)
		}
		startChangeFromZero(f, 100)
		last := startChangeFromZero(f, 100)
		runCancellation(f, narrow)
		require.Equal(t, hasLeaderReloaded, f.PendingChange(last) != nil)
		for _, change := range slices.Collect(f.PendingChanges()) {
			f.Place(change.Adds[0], slices.Collect(f.Workers())...)
			require.True(t, f.TryPublish(change))
		}

		loaded, err := log.DecodeCheckpoint(bytes.NewReader(checkpoint))
		require.NoError(t, err)
		for _, command := range commands {
			loaded.Apply(f.Term, command)
		}
		require.Zero(t, loaded.PendingChangeCount(), "the leader has reloaded: %t", hasLeaderReloaded)
		require.Equal(t, f.Number(), loaded.Number())
	}
}
