package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRevokedOperatorTakesNoNameThatAnotherHasEnrolled(t *testing.T) {
	h := newHarness(t, 2)
	h.apply(placement.NewEffectCommand(catalog.NewInvitationEffect(&pb.Invitation{Id: "bob", Operator: "bob", Uses: 2})))
	for _, name := range []string{"bob.first", "worker-1"} {
		h.apply(placement.NewEffectCommand(catalog.NewClaimEffect(&pb.ClaimInvitation{Id: "bob", Worker: name})))
	}
	h.restartWorker(0)
	h.runFor(5 * time.Second)
	h.apply(placement.NewEffectCommand(catalog.NewRevokeEffect(nodeprotocol.FormatRevokedOperator("bob"))))
	h.runFor(2 * h.machine.State().Settings().HeartbeatInterval)
	require.Contains(t, h.workers[0].lastAssignment.GetRevokedNodes(), nodeprotocol.FormatRevokedOperator("bob"))
	assert.False(t, h.machine.State().IsRevoked("worker-1"))
}

func TestArchiveFromBeforeTheFirstWorkerOfAUsedClusterAcknowledgesNothing(t *testing.T) {
	h := newHarness(t, 0)
	h.core = schedulercore.New(schedulercore.Config{Session: 1, ClusterID: "cluster", FormerClusterID: "cluster", NewPlanner: h.newPlanner, ReadWallClock: h.readWallClock}, h.machine, h, h.now)
	h.core.BecomeLeader(1, h.now)
	h.recoverFromArchive()
	h.runFor(time.Minute)
	require.ErrorContains(t, h.core.CheckArchiveIsCurrent(), "a worker")
	_, err := h.core.WaiveWorkerMajority(h.now)
	require.NoError(t, err)
	h.runFor(time.Minute)
	assert.NoError(t, h.core.CheckArchiveIsCurrent())
}

func TestArchiveFromBeforeTheFirstWorkerAcknowledgesNothingWithoutAClusterIDFile(t *testing.T) {
	h := newHarness(t, 0)
	archived := h.encodeBackup()
	h.addWorkers(3)
	h.submitChunk(3, nil)
	h.setWorkersSilent(true)
	h.restoreBackup(archived)
	h.runFor(time.Minute)
	require.Error(t, h.core.CheckArchiveIsCurrent(), "the rolled-back archive acknowledges calls")
}
