package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// isLeaseRenewed requires a gateway's stream.
func (h *harness) isLeaseRenewed() bool {
	sequence := uint64(h.now / time.Millisecond)
	h.core.ReceiveGatewayReport(gatewayStream, &pb.GatewayReport{Sequence: sequence, Applied: h.machine.State().Number()}, h.now)
	h.runFor(3 * time.Second)
	return h.getAcknowledged() == sequence
}

func TestLeaderNeedsTheArchiveOrHalfOfTheRoster(t *testing.T) {
	h := newHarness(t, 4)
	h.reportFromGateway(0)
	h.archiveErr, h.workers[0].isSilent, h.workers[1].isSilent = errors.New("timeout"), true, true
	h.runFor(10 * time.Second)
	assert.True(t, h.isLeaseRenewed())

	// This worker follows a recovery.
	h.core.StreamClosed(2)
	h.runFor(6500 * time.Millisecond)
	cycleCount := h.cycleCount
	assert.False(t, h.isLeaseRenewed())
	h.runFor(time.Hour)
	assert.Equal(t, cycleCount, h.cycleCount)
	assert.Contains(t, h.getStatus().GetArchive().GetProblem(), "no lease is renewed")

	h.archiveErr = nil
	assert.True(t, h.isLeaseRenewed())
}

func TestUnarchivedWorkersDoNotOpenTheFence(t *testing.T) {
	h := newHarness(t, 3)
	h.reportFromGateway(0)
	h.archiveErr = errors.New("timeout")
	h.addWorkers(4)
	h.addWorkers(4)
	assert.True(t, h.isLeaseRenewed())
	h.workers[0].isSilent, h.workers[1].isSilent = true, true
	h.runFor(7 * time.Second)
	assert.False(t, h.isLeaseRenewed())
}

func TestOnlyAGatewayOrMostWorkersRevealLostCommits(t *testing.T) {
	h := newHarness(t, 3)
	h.workers[0].findings.Applied = h.machine.State().Number() + 1000
	// A follower can apply a commit before the leader.
	h.isPartitioned = true
	h.reportFromGateway(h.machine.State().Number() + 1)
	h.runFor(3 * time.Second)
	h.commitNumber()
	h.isPartitioned = false
	h.runFor(10 * time.Second)
	require.Zero(t, h.lostCommitsCount)
	h.workers[1].findings.Applied = h.machine.State().Number() + 1000
	h.runFor(10 * time.Second)
	assert.Equal(t, 1, h.lostCommitsCount)

	h = newHarness(t, 3)
	h.reportFromGateway(h.machine.State().Number() + 1000)
	h.runFor(3 * time.Second)
	assert.Equal(t, 1, h.lostCommitsCount)
	assert.False(t, h.isLeaseRenewed())
}

func TestWorkerThatHasFollowedARecoveryEndsTheLeasesOfTheFormerLeader(t *testing.T) {
	h := newHarness(t, 4)
	superseded := h.encodeCheckpoint()
	h.sealArchive(h.encodeBackup(), false)
	sealed := h.workers[0].disk
	h.archiveErr = errors.New("timeout")
	h.restartFromContent(superseded)
	h.reportFromGateway(0)
	require.False(t, h.restartWithDisk(sealed))
	h.runFor(3 * time.Second)
	assert.Equal(t, 1, h.lostCommitsCount)
	assert.False(t, h.isLeaseRenewed())
}
