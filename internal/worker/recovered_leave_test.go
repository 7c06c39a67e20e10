package worker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestLeaveAfterARecoveryWaitsForTheInventory(t *testing.T) {
	record := &pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_DEAD, Draining: true, DrainIsVoluntary: true}
	status := workercore.Status{Worker: record, Epoch: 1, InContact: true, Leaving: true}
	assert.False(t, isDrained(status))
	record.Liveness, record.Reconciled = pb.Liveness_LIVENESS_ALIVE, true
	assert.True(t, isDrained(status))
}

func TestLeaveOfADeadWorkerEndsIfItWasReconciledInThisEpoch(t *testing.T) {
	record := &pb.WorkerStatus{Liveness: pb.Liveness_LIVENESS_DEAD, Draining: true, DrainIsVoluntary: true, WasReconciled: true}
	assert.True(t, isDrained(workercore.Status{Worker: record, Epoch: 1, InContact: true, Leaving: true}))
}
