package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// corruptOrigin fails the verification of each download that has a range from the origin.
func (h *harness) corruptOrigin() {
	var discardedBytes int64
	h.getVerifyFault = func(VerifyRequest) Fault {
		if originBytes := h.countRequestedBytes(sourceOrigin); originBytes > discardedBytes {
			discardedBytes = originBytes
			return FaultObject
		}
		return FaultNone
	}
}

func TestSlowPeerReplacesWrongObject(t *testing.T) {
	for version, order := range map[uint64]*pb.DownloadOrder{1: newOrder(1, 3*testRate, reasonBalance), 2: newPeerOrder(2, 3*testRate)} {
		h := startIdleWorker(t)
		h.linkRate, order.Published = testRate/10, true
		h.corruptOrigin()
		h.assignOrder(version, order)
		wasReported := false
		h.advanceUntil(func() bool {
			require.Empty(t, h.report.Failures)
			wasReported = wasReported || len(h.report.SuspectObjects) == 1
			return h.completedAt[version] != 0
		})
		assert.True(t, wasReported)
		assert.GreaterOrEqual(t, h.countRequestedBytes(sourcePeer), order.Chunk.Size)
	}
}

func TestWrongObjectFailsDownloadWithoutUsablePeer(t *testing.T) {
	for _, peerFault := range []Fault{FaultNoPeer, FaultTransient} {
		h := startIdleWorker(t)
		h.corruptOrigin()
		h.getFetchFault = failOrigin(FaultNone, peerFault)
		h.assignVersion(1, 1, reasonChange)
		h.advanceTime(2 * time.Minute)
		require.Len(t, h.report.Failures, 1)
		assert.Equal(t, pb.FailureKind_FAILURE_KIND_OBJECT, h.report.Failures[0].Kind)
		assert.EqualValues(t, 1, h.countRequestedBytes(sourceOrigin))
	}
}
