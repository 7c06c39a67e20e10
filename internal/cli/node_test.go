package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyALiveWorkerIsDescribedAsStarting(t *testing.T) {
	for liveness, expected := range map[pb.Liveness]string{
		pb.Liveness_LIVENESS_ALIVE:   "alive, starting",
		pb.Liveness_LIVENESS_SUSPECT: "suspect",
		pb.Liveness_LIVENESS_DEAD:    "dead",
	} {
		assert.Equal(t, expected, describeWorkerState(&pb.WorkerInfo{Status: &pb.WorkerStatus{Liveness: liveness}}))
	}
}
