package schedulercore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
