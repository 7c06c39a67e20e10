package schedulercore_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/clusterid"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

func TestRewindWithinAnOutageOfTheArchiveReusesNoNumber(t *testing.T) {
	h := newHarness(t, 3)
	h.runFor(time.Minute)
	h.archiveErr = errors.New("connection refused")
	saved := h.encodeCheckpoint()
	for range 20 {
		h.restartInEpoch(0, 0)
		h.runFor(2 * time.Second)
	}
	lostNumber, storedProof := h.machine.State().Number(), h.workers[1].proof
	h.restartFromContent(saved)
	h.restartWorkers()
	h.restartWithProof(storedProof)
	h.archiveErr = nil
	h.runFor(time.Minute)
	isProven, _ := h.core.RequestProof(0, h.now)
	require.False(t, isProven && h.machine.State().Number() < lostNumber, "the leader issues a number again")
}

func TestRewindWithinAHeartbeatReusesNoNumber(t *testing.T) {
	testenv.ExpectFailure(t, "the leader issues a number again")
	h := newHarness(t, 3)
	h.runFor(time.Minute)
	saved, savedNumber := h.encodeCheckpoint(), h.machine.State().Number()
	for h.restartInEpoch(0, 0); h.machine.State().Number() == savedNumber; {
		h.runFor(time.Millisecond)
	}
	lostNumber, storedProof := h.machine.State().Number(), h.workers[1].proof
	h.restartFromContent(saved)
	h.restartWorkers()
	h.restartWithProof(storedProof)
	h.runFor(time.Minute)
	require.False(t, h.lostCommitsCount == 0 && h.machine.State().Number() >= lostNumber, "the leader issues a number again")
}

func TestProofThatFollowsTheEndOfARecoveryRevealsItsRollback(t *testing.T) {
	h := newHarness(t, 5)
	archived := h.encodeBackup()
	proof := h.commitWithProof()
	h.restoreBackup(archived)
	h.restartWorkers()
	h.workers[0].isSilent = true
	h.runFor(time.Minute)
	require.False(t, h.machine.State().IsRestoring())
	h.restartWithProof(proof)
	h.runFor(time.Minute)
	require.NotZero(t, h.lostCommitsCount, "the proof is ignored")
}

func TestReturningWorkerStopsAClusterThatAWrongArchiveHasStarted(t *testing.T) {
	testenv.ExpectFailure(t, "the mistaken cluster continues")
	hello := newHello(0)
	hello.ClusterId, hello.ArchiveProof = "cluster", newHarness(t, 1).commitWithProof()
	h := &harness{t: t, machine: schedulercore.NewMachine(placement.New())}
	h.core = schedulercore.New(schedulercore.Config{Session: 1, ClusterID: clusterid.New(), NewPlanner: h.newPlanner}, h.machine, h, 0)
	h.core.BecomeLeader(1, 0)
	h.runFor(time.Second)
	h.addWorkers(1)
	h.submitChunk(1, nil)
	h.completeChunk()
	require.True(t, h.core.IsInUse())
	require.Error(t, h.core.OpenWorkerStream(99, "former", "former", hello, h.now))
	require.Error(t, h.core.CheckNotAwaitingRestore(h.now), "the mistaken cluster continues")
}
