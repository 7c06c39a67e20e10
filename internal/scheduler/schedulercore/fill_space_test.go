package schedulercore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestFillReservesSpaceForFirstCopies(t *testing.T) {
	const workerCount, chunkCount, chunkSize = 4, 24, 1000
	// The fleet has space for few copies beyond the first ones, or for all.
	for _, copiesPerWorker := range []int64{7, 100} {
		t.Run(fmt.Sprint(copiesPerWorker, " copies per worker"), func(t *testing.T) {
			h := newHarness(t, workerCount)
			restartWorkers := func(capacity int64) {
				for index := range h.workers {
					h.restartWorker(index)
					h.workers[index].capacity = capacity
				}
			}
			completeDownloads := func() {
				for version := range h.machine.State().Versions() {
					for index, worker := range h.workers {
						if replica := version.FindReplica(h.getRecord(index)); !replica.IsZero() && replica.State() == placement.Assigned {
							worker.findings.Complete = append(worker.findings.Complete, version.ID())
						}
					}
				}
				h.runFor(10 * time.Second)
			}
			restartWorkers(100 * chunkSize)
			h.runFor(time.Minute)
			h.submitSpec(3, &pb.ChunkSpec{Root: fmt.Sprintf("%x", trueRoot), Format: jsonLines})
			h.completeChunk()
			for key := int64(1); key < chunkCount; key++ {
				h.submitRequest(&pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{{
					Start: key, End: key + 1, Url: fmt.Sprint("http://origin.test/", key+1), Size: chunkSize,
					Sha256: fmt.Sprintf("%064x", key), Root: fmt.Sprintf("%x", trueRoot), Format: jsonLines,
				}}})
				h.runFor(time.Second)
				completeDownloads()
			}
			for version := range h.machine.State().Versions() {
				require.Equal(t, catalog.Visible, version.Phase())
			}
			h.acceptLoss()
			restartWorkers(copiesPerWorker*chunkSize + 10)
			h.runFor(20 * time.Second)
			require.True(t, h.machine.State().IsRestoring())
			if copiesPerWorker > chunkCount {
				assignedCount := 0
				for version := range h.machine.State().Versions() {
					assignedCount = max(assignedCount, version.CountEligible(placement.Assigned))
				}
				require.Equal(t, 3, assignedCount, "further copies wait although there is space")
			}
			for range chunkCount {
				completeDownloads()
			}
			h.runFor(h.machine.State().Settings().GraceWindow / 4)
			require.False(t, h.machine.State().IsRestoring())
			for version := range h.machine.State().Versions() {
				require.NotZero(t, version.CountEligible(placement.Listed), "version %d is visible without a copy", version.ID())
			}
		})
	}
}
