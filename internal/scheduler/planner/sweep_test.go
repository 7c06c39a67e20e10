package planner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
)

func TestLongSweepQueuesEachWorkerOnceAndOmitsNoVersion(t *testing.T) {
	f := placementtest.New(t, nil)
	workers := f.AddWorkers(3, 100)
	f.AddVisible(0, 10, 10, workers...)
	f.AddVisible(10, 20, 10, workers...)
	var queue sweepQueue
	for range 2 {
		queue.addVersions(slices.Repeat([]placement.Version{f.Version(1)}, longSweepLength)...)
		queue.addWorker(workers[0])
		queue.addWorker(workers[0])
		require.Len(t, queue.other.versions, longSweepLength)
		require.Equal(t, longSweepLength+2, queue.getLength())
		for range longSweepLength + 1 {
			queue.popVersion()
		}
		require.EqualValues(t, 2, queue.popVersion().ID())
		require.Zero(t, queue.getLength())
	}
}
