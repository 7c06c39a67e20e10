//go:build unix

package placement_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const largeChunkCount = 30_000

// scaleFixture applies commands without the fixture's check of the whole state.
type scaleFixture struct{ *placementtest.Fixture }

func (f scaleFixture) submitRequest(request *pb.ChangeRequest) uint64 {
	request.Dataset = placementtest.DatasetName
	result := f.Apply(f.Term, &pb.Command{Command: &pb.Command_SubmitChanges{SubmitChanges: &pb.SubmitChanges{Requests: []*pb.ChangeRequest{request}}}})
	require.NoError(f.T, result.Submissions[0].Err)
	return result.Submissions[0].Change.GetId()
}

func (f scaleFixture) importKeys(start, end int64) uint64 {
	request := &pb.ChangeRequest{}
	for key := start; key < end; key++ {
		request.Add = append(request.Add, f.NewChunk(key, key+1, 1))
	}
	return f.submitRequest(request)
}

func (f scaleFixture) cancelChange(id uint64) {
	require.NoError(f.T, f.Apply(f.Term, &pb.Command{Command: &pb.Command_CancelChange{CancelChange: &pb.CancelChange{Id: id}}}).Err)
}

func getCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}

// The limit is a multiple of the CPU time of independent appends, so that it does not
// depend on the speed or the load of the machine.
func TestDependentChangesDoNotTakeQuadraticTime(t *testing.T) {
	const maxRatio, smallChangeCount = 25, 1500
	measureDuration := func(t *testing.T, run func(scaleFixture)) time.Duration {
		f := scaleFixture{placementtest.New(t, nil)}
		startedAt := getCPUTime(t)
		run(f)
		duration := getCPUTime(t) - startedAt
		require.NoError(t, f.CheckInvariants())
		return duration
	}
	for name, run := range map[string]func(scaleFixture){
		"cancellation with many dependents": func(f scaleFixture) {
			f.importKeys(0, largeChunkCount+1)
			rewrite := f.importKeys(0, largeChunkCount)
			for key := range int64(2 * smallChangeCount) {
				f.importKeys(key, key+1)
			}
			f.cancelChange(rewrite)
		},
		"large change with many aborted dependencies": func(f scaleFixture) {
			for key := range int64(smallChangeCount) {
				f.importKeys(key, key+1)
				f.PendingChange(uint64(key + 1)).Started = true
			}
			f.PendingChange(f.importKeys(smallChangeCount, largeChunkCount)).Started = true
			f.submitRequest(newReplacement(0, largeChunkCount))
			for id := range uint64(smallChangeCount) {
				f.cancelChange(id + 1)
			}
		},
		"many deletions": func(f scaleFixture) {
			f.importKeys(0, largeChunkCount)
			for key := range int64(largeChunkCount) {
				f.submitRequest(newReplacement(key, key+1))
			}
		},
		"growing chunk": func(f scaleFixture) {
			for key := range int64(largeChunkCount / 2) {
				f.PendingChange(f.submitRequest(newReplacement(0, key+1, f.NewChunk(0, key+1, 1)))).Started = true
			}
			for id := range uint64(largeChunkCount / 2) {
				f.cancelChange(id + 1)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			reference := measureDuration(t, func(f scaleFixture) {
				for key := range int64(largeChunkCount) {
					f.importKeys(key, key+1)
				}
			})
			duration := measureDuration(t, run)
			t.Logf("%s, and %s for the appends", duration, reference)
			require.Less(t, duration, maxRatio*reference)
		})
	}
}
