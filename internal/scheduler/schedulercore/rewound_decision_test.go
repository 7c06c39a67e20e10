package schedulercore_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func (h *harness) waitForRelease(number uint64) time.Duration {
	return h.repeatUntil(time.Minute, (*harness).runStep, func() bool { return h.getSentNumber() >= number })
}

// requireNoLeaseAfterRewind returns to the checkpoint decided, and runs until its correction is visible again.
func (h *harness) requireNoLeaseAfterRewind(decided *bytes.Buffer) {
	for _, worker := range h.workers {
		// The snapshot numbers must not reveal the rewind. A restarted worker keeps its lease, but not its number.
		worker.applied, worker.isFrozen = 0, false
	}
	h.restartFromContent(decided)
	h.reportFromGateway(0)
	for range 20 {
		isRenewed := h.isLeaseRenewed()
		if h.machine.State().Version(2).Phase() == catalog.Visible {
			return
		}
		require.False(h.t, isRenewed, "the lease is for the replaced version")
	}
}

func TestLeaderThatIsRewoundToADecisionRenewsNoLease(t *testing.T) {
	h := decideCorrection(t)
	decided := h.encodeCheckpoint()
	number := h.publishWithoutArchive()
	h.isArchiveStalled = false
	require.Less(t, h.waitForRelease(number), time.Second, "the committee is not asked before the next heartbeat")
	h.archiveErr = errors.New("timeout")
	h.requireNoLeaseAfterRewind(decided)
}

// publishWithoutCommittee follows decideCorrection. The workers have the decision, and get nothing later.
func (h *harness) publishWithoutCommittee() uint64 {
	for _, worker := range h.workers {
		worker.isFrozen = true
	}
	number := h.publishWithoutArchive()
	h.isArchiveStalled = false
	return number
}

func TestSilentCommitteeHoldsAPublicationForLessThanTwoHeartbeats(t *testing.T) {
	h := decideCorrection(t)
	require.Equal(t, h.machine.State().Settings().HeartbeatInterval*7/4, h.waitForRelease(h.publishWithoutCommittee()))
}

// See journal/bugs/rewind-to-a-decision-renews-leases.md.
func TestRewindAfterATimeoutOfTheCommitteeRenewsNoLease(t *testing.T) {
	testenv.ExpectFailure(t, "the lease is for the replaced version")
	h := decideCorrection(t)
	decided := h.encodeCheckpoint()
	h.waitForRelease(h.publishWithoutCommittee())
	h.archiveErr = errors.New("timeout")
	h.requireNoLeaseAfterRewind(decided)
}

func TestSilentCommitteeDelaysLeasesForAtMostAThirdOfTheGraceWindow(t *testing.T) {
	h := newHarness(t, 7)
	h.apply(placement.NewEffectCommand(catalog.NewSettingsEffect(map[string]string{"grace_window": "36s"})))
	h.reportFromGateway(0)
	h.submitChunk(3, nil)
	for index, worker := range h.workers {
		worker.isSilent = h.getVersion().FindReplica(h.getRecord(index)).IsZero()
	}
	h.completeChunk()
	require.False(t, h.isLeaseRenewed())
	h.runFor(9 * time.Second)
	require.True(t, h.isLeaseRenewed())
	require.Equal(t, catalog.Pending, h.getVersion().Phase())
}

func TestRewindAfterATimeoutOfTheArchiveRenewsNoLease(t *testing.T) {
	h := decideCorrection(t)
	decided := h.encodeCheckpoint()
	h.waitForRelease(h.publishWithoutArchive())
	h.isArchiveStalled, h.archiveRequest = false, nil
	h.requireNoLeaseAfterRewind(decided)
	require.Equal(t, catalog.Visible, h.machine.State().Version(2).Phase())
	require.True(t, h.isLeaseRenewed())
}
