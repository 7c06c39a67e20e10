package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// finishRecoveries ends the present recovery and count-1 more, each followed by new records.
func (h *harness) finishRecoveries(count int) {
	for index := range count {
		if index > 0 {
			h.recoverFromArchive()
		}
		h.restartWorkers()
		h.runFor(time.Minute)
		require.False(h.t, h.machine.State().IsRestoring())
		for range 5 {
			h.commitWithProof()
		}
	}
}

func (h *harness) reportArchivedSequence(number, sequence uint64) {
	h.core.ReceiveBatch(&pb.ReportBatch{Id: &pb.BatchID{Session: 2}, Gateways: []*pb.GatewayReport{{Name: "late", Applied: number, ArchivedSequence: sequence}}}, h.now)
}

func TestLateEvidenceStopsChangesUntilItsLossIsAccepted(t *testing.T) {
	for name, presentEvidence := range map[string]func(h *harness, number uint64, proof *pb.ArchiveProof){
		"worker": func(h *harness, _ uint64, proof *pb.ArchiveProof) { h.restartWithProof(proof) },
		"gateway": func(h *harness, number uint64, proof *pb.ArchiveProof) {
			h.reportArchivedSequence(number, proof.GetSequence())
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 5)
			archivedProof := h.commitWithProof()
			archived, archivedNumber := h.encodeBackup(), h.machine.State().Catalog().LastNumber()
			lostProof, lostNumber := h.commitWithProof(), h.machine.State().Number()
			h.restoreBackup(archived)
			h.finishRecoveries(3)
			require.Greater(t, h.machine.State().ArchivedSequence(), lostProof.GetSequence())

			presentEvidence(h, archivedNumber, archivedProof)
			h.runFor(time.Minute)
			require.Zero(t, h.lostCommitsCount, "a node that was merely off")
			presentEvidence(h, lostNumber, lostProof)
			h.runFor(time.Minute)
			require.Equal(t, 1, h.lostCommitsCount)
			require.Equal(t, archivedNumber, h.core.GetRolledBackNumber())

			// The seal stores the finding, so the node need not return.
			h.machine.State().Catalog().RecordRollback(h.core.GetRolledBackNumber())
			h.recoverFromArchive()
			h.restartWorkers()
			h.requireRollbackRefusal()

			h.acceptLoss()
			h.finishRecoveries(2)
			presentEvidence(h, lostNumber, lostProof)
			h.runFor(time.Minute)
			assert.Equal(t, 1, h.lostCommitsCount)
		})
	}
}

func TestWorkerKeepsItsProofOfARollback(t *testing.T) {
	h := newHarness(t, 3)
	archived := h.encodeBackup()
	proof := h.commitWithProof()
	h.restoreBackup(archived)
	h.finishRecoveries(1)
	h.restartWithProof(proof)
	h.runFor(time.Minute)
	assert.Nil(t, h.workers[0].proof, "a heartbeat has replaced the evidence")
}

// startClusterInUse returns a cluster with a published chunk.
func startClusterInUse(t *testing.T, clusterID string) *harness {
	h := &harness{t: t, machine: schedulercore.NewMachine(placement.New()), closed: map[schedulercore.StreamID]error{}}
	h.core = schedulercore.New(schedulercore.Config{Session: 1, ClusterID: clusterID, NewPlanner: h.newPlanner}, h.machine, h, 0)
	h.core.BecomeLeader(1, 0)
	h.runFor(time.Second)
	h.addWorkers(1)
	h.submitChunk(1, nil)
	h.completeChunk()
	return h
}

func (h *harness) buildReturningHello() *pb.Hello {
	hello := newHello(0)
	hello.ClusterId, hello.ArchiveProof = h.machine.State().ClusterID(), h.commitWithProof()
	return hello
}

func TestOnlyAProvenNodeOfAnOlderClusterStopsOneInUse(t *testing.T) {
	older := startClusterInUse(t, schedulercore.NewClusterID())
	newer := startClusterInUse(t, schedulercore.NewClusterID())
	olderHello, newerHello := older.buildReturningHello(), newer.buildReturningHello()
	require.Error(t, older.core.OpenWorkerStream(99, "mistaken", "mistaken", newerHello, older.now))
	assert.NoError(t, older.core.CheckNotAwaitingRestore(older.now))
	require.Error(t, newer.core.OpenWorkerStream(99, "liar", "liar", newForeignHello(false), newer.now))
	assert.NoError(t, newer.core.CheckNotAwaitingRestore(newer.now))

	require.Error(t, newer.core.OpenWorkerStream(99, "former", "former", olderHello, newer.now))
	require.ErrorContains(t, newer.core.CheckNotAwaitingRestore(newer.now), "the older cluster")
	gatewayHello := newHello(1)
	gatewayHello.ClusterId, gatewayHello.FeatureLevel = newerHello.GetClusterId(), nodeprotocol.FeatureLevel
	require.NoError(t, newer.core.OpenGatewayStream(gatewayStream, "gateway", gatewayHello, newer.now))
	assert.True(t, newer.gatewayUpdates[0].GetWelcome().GetReplacesOlderCluster())

	isAccepted, err := newer.core.WaiveWorkerMajority(newer.now)
	require.NoError(t, err)
	require.True(t, isAccepted && newer.core.IsLossAccepted())
	newer.acceptLoss()
	require.Error(t, newer.core.OpenWorkerStream(99, "former", "former", olderHello, newer.now))
	assert.NoError(t, newer.core.CheckNotAwaitingRestore(newer.now))
}
