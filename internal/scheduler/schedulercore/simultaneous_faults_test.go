package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// checkStopTogetherWithTheArchive stops all workers for downtime, before any has an extended lease. Their marks survive.
func checkStopTogetherWithTheArchive(t *testing.T, downtime time.Duration) {
	h := newHarness(t, 2)
	h.reportFromGateway(0)
	h.runFor(10 * time.Second)
	former := append([]*scriptedWorker{}, h.workers...)
	h.archiveErr = errors.New("timeout")
	h.setWorkersSilent(true)
	h.runFor(downtime)
	h.restartWorkers()
	for index, worker := range h.workers {
		worker.position, worker.leaseExpiresAt = former[index].position, former[index].leaseExpiresAt
	}
	h.runFor(time.Minute)
	require.True(t, h.isLeaseRenewed(), "the leader is still fenced")
}

func TestLeasesOutlastAShortStopOfAllWorkersTogetherWithTheArchive(t *testing.T) {
	checkStopTogetherWithTheArchive(t, 10*time.Second)
}

func TestLeasesOutlastALongStopOfAllWorkersTogetherWithTheArchive(t *testing.T) {
	testenv.ExpectFailure(t, "the leader is still fenced")
	checkStopTogetherWithTheArchive(t, time.Minute)
}

func TestPublicationWaitsForNoSilentHalfOfTheWorkers(t *testing.T) {
	testenv.ExpectFailure(t, "the change waits for workers that hold none of it")
	h := newHarness(t, 6)
	h.submitChunk(3, nil)
	for index, worker := range h.workers {
		worker.isSilent = h.getVersion().FindReplica(h.getRecord(index)).IsZero()
	}
	h.completeChunk()
	require.True(t, h.getChange().GetDecided())
	h.runFor(h.machine.State().Settings().SilenceTimeout())
	require.Equal(t, catalog.Visible, h.getVersion().Phase(), "the change waits for workers that hold none of it")
}
