package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func commitInterval(f *placementtest.Fixture, interval time.Duration, since uint64) {
	f.MustRun(&pb.Command{Command: &pb.Command_Barrier{Barrier: &pb.Barrier{ElapsedNanoseconds: int64(interval), ElapsedSince: since}}})
}

func TestOnlyLaterIntervalsCountAndSurviveARestart(t *testing.T) {
	f := placementtest.New(t, nil)
	f.AddWorkers(1, 100)
	before := f.Number()
	f.SetLiveness(f.Worker(1), placement.Suspect)
	commitInterval(f, f.Retention(), before)
	assert.Equal(t, before, f.GetExpiredNumber())
	assert.Zero(t, f.Worker(1).SuspectDuration())

	commitInterval(f, f.Retention()-time.Second, f.Number())
	reloadCheckpoint(f)
	assert.Equal(t, before, f.GetExpiredNumber())
	commitInterval(f, time.Second, f.Number())
	assert.Equal(t, f.Number(), f.GetExpiredNumber())
	assert.Equal(t, f.Retention(), f.Worker(1).SuspectDuration())
}
