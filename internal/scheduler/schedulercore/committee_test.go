package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (w *scriptedWorker) loseMemory() {
	w.position, w.challenge, w.leaseExpiresAt, w.extendedLeaseExpiresAt = nil, 0, 0, 0
}

func TestRewoundLeaderRenewsNoLeaseWithoutTheArchive(t *testing.T) {
	for name, injectFault := range map[string]func(h *harness){
		"workers keep running": func(*harness) {},
		"workers restart": func(h *harness) {
			for _, worker := range h.workers {
				worker.loseMemory()
			}
		},
		"the rewound log grows past the lost one": func(h *harness) {
			for range 20 {
				h.commitNumber()
			}
		},
	} {
		for _, workerCount := range []int{3, 200} {
			h := newHarness(t, workerCount)
			content := h.encodeCheckpoint()
			h.submitChunk(3, nil)
			h.completeChunk()
			require.Equal(t, catalog.Visible, h.getVersion().Phase())
			h.archiveErr = errors.New("timeout")
			for _, worker := range h.workers {
				// The snapshot numbers must not reveal the rewind.
				worker.applied = 0
			}
			h.restartFromContent(content)
			injectFault(h)
			h.reportFromGateway(0)
			for range 20 {
				require.False(t, h.isLeaseRenewed(), "%s, %d workers", name, workerCount)
			}
			assert.Zero(t, h.getAcknowledged())
		}
	}
}

func TestRestartedLeaderRenewsLeasesWithoutTheArchive(t *testing.T) {
	h := newHarness(t, 200)
	h.archiveErr = errors.New("timeout")
	h.commitNumber()
	h.runFor(time.Minute)
	h.restartFromCheckpoint()
	h.reportFromGateway(0)
	for index, worker := range h.workers {
		if worker.loseMemory(); index%50 == 49 {
			h.runFor(3 * time.Second)
			require.True(t, h.isLeaseRenewed())
		}
	}
}

// A snapshot of the leader's memory restores all earlier evidence, and the clock too.
func TestEvidenceFromBeforeAReportDoesNotAcknowledgeIt(t *testing.T) {
	h := newHarness(t, 3)
	h.reportFromGateway(0)
	require.True(t, h.isLeaseRenewed())
	h.isArchiveStalled = true
	for _, worker := range h.workers {
		worker.isFrozen = true
	}
	h.runFor(50 * time.Millisecond)
	assert.False(t, h.isLeaseRenewed())
}

func TestPublicationWaitsForTheCommitteeAtMostOneLease(t *testing.T) {
	h := newHarness(t, 6)
	h.submitChunk(3, nil)
	for index, worker := range h.workers {
		worker.isSilent = h.getVersion().FindReplica(h.getRecord(index)).IsZero()
	}
	h.completeChunk()
	require.True(t, h.getChange().GetDecided())
	h.runFor(h.machine.State().Settings().WitnessLease() - time.Second)
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
	h.runFor(2 * time.Second)
	assert.Equal(t, catalog.Visible, h.getVersion().Phase())
}

func TestWorkersOfTheLastReleaseDelayNoPublicationAndDoNotVote(t *testing.T) {
	h := newHarness(t, 3)
	for _, worker := range h.workers {
		worker.isLastRelease = true
	}
	h.submitChunk(3, nil)
	h.completeChunk()
	assert.Equal(t, pb.ChangeState_CHANGE_STATE_VISIBLE, h.getChange().GetState())
	h.reportFromGateway(0)
	require.True(t, h.isLeaseRenewed())
	h.archiveErr = errors.New("timeout")
	assert.False(t, h.isLeaseRenewed())
}
