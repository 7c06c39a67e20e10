package state_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/state"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestReloadAfterAnInheritanceGivesTheSameOutcomes(t *testing.T) {
	for _, firstVersion := range []uint32{2, state.CommandVersion} {
		for _, reloads := range []bool{false, true} {
			f := newFirstVersionFixture(t)
			f.MustRun(&pb.Command{CommandVersion: firstVersion, Command: &pb.Command_Barrier{Barrier: &pb.Barrier{}}})
			startChange := func(end int64, replace ...*pb.KeyRange) uint64 {
				status, err := f.Submit(&pb.ChangeRequest{Add: []*pb.ChunkSpec{f.NewChunk(0, end, 1)}, Replace: replace})
				require.NoError(t, err)
				f.Start(f.PendingChange(status.GetId()))
				return status.GetId()
			}
			cancelChange := func(id uint64) {
				f.MustRun(&pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: id}}})
			}
			f.AddVisible(0, 100, 1, f.AddWorkers(3, 100)...)
			wide, narrow := startChange(200, &pb.KeyRange{End: 200}), startChange(100, &pb.KeyRange{End: 200})
			// narrow inherits the removal of 0:100, and so no longer vacates 100:200.
			cancelChange(wide)
			if reloads {
				var err error
				f.State, err = state.Decode(bytes.NewReader(encodeCheckpoint(t, f.BeginCheckpoint())))
				require.NoError(t, err)
			}
			raiseCommandVersion(f)
			startChange(100)
			last := startChange(100)
			cancelChange(narrow)
			require.NotNil(t, f.PendingChange(last), "first version %d, reloads %t", firstVersion, reloads)
		}
	}
}
