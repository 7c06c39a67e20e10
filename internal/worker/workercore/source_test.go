package workercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const testPeerID = 7

func (h *harness) countRequestedBytes(source pb.TransferSource) (byteCount int64) {
	for _, request := range h.requests {
		if request.Source == source {
			byteCount += request.Length
		}
	}
	return byteCount
}

// measureDownload returns the time from the order to the complete copy.
func (h *harness) measureDownload(version uint64, order *pb.DownloadOrder) time.Duration {
	start := h.now
	h.assignOrder(version, order)
	h.advanceUntil(func() bool { return h.completedAt[version] != 0 })
	return h.completedAt[version] - start
}

func newPeerOrder(version uint64, size int64) *pb.DownloadOrder {
	order := newOrder(version, size, reasonBalance)
	order.Source, order.Chunk.Root = &pb.RoutingWorker{Id: testPeerID}, formatHash(version)
	return order
}

func TestDownloadUsesWholeBudgetAtAnyDistance(t *testing.T) {
	const budget = 14_000_000
	for _, milliseconds := range []time.Duration{2, 90, 180, 380} {
		for _, linkRate := range []float64{0, 10 * budget, 1.5 * budget} {
			t.Run(fmt.Sprint(milliseconds*time.Millisecond, linkRate), func(t *testing.T) {
				h := newHarness(t, 1<<40, budget).startWorker()
				h.advanceTime(2 * h.settings.Cycle)
				h.roundTrip, h.linkRate = milliseconds*time.Millisecond, linkRate
				duration := h.measureDownload(1, newOrder(1, 36*budget, reasonChange))
				t.Logf("%s, %d requests", duration, len(h.requests))
				// The budget idles for one round trip in each of the 36 cycles.
				assert.Less(t, duration, 40*time.Second+36*h.roundTrip)
			})
		}
	}
}

func TestLowBudgetNeedsOneConnection(t *testing.T) {
	h := newHarness(t, 1<<40, 55_000)
	h.roundTrip, h.config.ConnectionWindow = 300*time.Millisecond, efficientRangeSize
	h.startWorker().assignVersion(1, 1_000_000, reasonChange)
	h.advanceUntil(func() bool {
		require.LessOrEqual(t, len(h.fetches), 1)
		return h.completedAt[1] != 0
	})
}

func TestPlannedPeerSuppliesWholeCopyAtFullRate(t *testing.T) {
	h := startIdleWorker(t)
	assert.Less(t, h.measureDownload(1, newPeerOrder(1, 10*testRate)), 11*time.Second)
	for _, request := range h.requests {
		require.EqualValues(t, testPeerID, request.Peer.GetId())
		require.True(t, request.Proven)
	}
}

func TestOriginReplacesFaultyPeer(t *testing.T) {
	for fault, maxDuration := range map[Fault]time.Duration{FaultTransient: 4 * time.Second, FaultInvalidProof: 4 * time.Second, faultHang: 8 * time.Second} {
		h := startIdleWorker(t)
		h.getFetchFault = failOrigin(FaultNone, fault)
		assert.Less(t, h.measureDownload(1, newPeerOrder(1, 3*testRate)), maxDuration, fault)
		assert.Empty(t, h.report.Failures)
		if fault != FaultInvalidProof {
			assert.Empty(t, h.report.PeerFaults)
			continue
		}
		require.Len(t, h.report.PeerFaults, 1)
		assert.EqualValues(t, testPeerID, h.report.PeerFaults[0].Worker)
		h.advanceTime(2 * h.settings.SilenceTimeout())
		assert.Empty(t, h.report.PeerFaults)
	}
}

func TestOriginReplacesSlowPeer(t *testing.T) {
	h := startIdleWorker(t)
	h.linkRate = testRate / 10
	h.assignOrder(1, newPeerOrder(1, 10*testRate))
	h.advanceTime(8 * time.Second)
	assert.Positive(t, h.countRequestedBytes(sourceOrigin))
	assert.Empty(t, h.deletes, "the peer's bytes are kept")
}

func TestBytesOfPeersNeverBlameObject(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = failOrigin(FaultTransient, FaultNone)
	h.getVerifyFault = func(VerifyRequest) Fault { return FaultObject }
	h.assignVersion(1, 100, reasonBalance)
	h.advanceTime(time.Minute)
	require.Len(t, h.report.Failures, 1)
	assert.Equal(t, pb.FailureKind_FAILURE_KIND_ACCESS, h.report.Failures[0].Kind)
}

func TestBudgetCoversEveryProof(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Int64Range(1, 1<<44).Draw(t, "size")
		start := rapid.Int64Range(0, size-1).Draw(t, "start")
		length := rapid.Int64Range(1, min(size-start, maxOutstandingBytes)).Draw(t, "length")
		require.LessOrEqual(t, proof.GetEncodedSize(size, start, start+length), length+getMaxProofSize(length))
	})
}

func TestUrgentDownloadPreemptsUploads(t *testing.T) {
	h := startIdleWorker(t)
	h.assignVersion(1, 10*testRate, reasonChange)
	for range 90 {
		require.Zero(t, h.uploadBytes(testRate))
		h.advanceTime(h.settings.Cycle / 10)
	}
	h.advanceTime(2 * h.settings.Cycle)
	assert.Equal(t, []uint64{1}, h.report.Complete)
	assert.EqualValues(t, testRate, h.uploadBytes(testRate))
}

func TestUndeliveredUploadKeepsItsBudget(t *testing.T) {
	h := startIdleWorker(t)
	granted, _ := h.core.ChargeUpload(testRate, h.now)
	h.advanceTime(3 * h.settings.Cycle)
	require.Zero(t, h.uploadBytes(1))
	h.core.FinishUpload(granted, h.now)
	h.advanceTime(h.settings.Cycle)
	require.Zero(t, h.uploadBytes(1))
	h.advanceTime(1)
	require.EqualValues(t, testRate, h.uploadBytes(testRate))
}

func TestUploadRetryTimeYieldsWholeBudget(t *testing.T) {
	h := startIdleWorker(t)
	for range 10 {
		granted, retryAt := h.core.ChargeUpload(2*testRate, h.now)
		h.core.FinishUpload(granted, h.now)
		require.EqualValues(t, testRate, granted)
		require.LessOrEqual(t, retryAt-h.now, h.settings.Cycle+1)
		h.advanceTime(retryAt - h.now)
	}
}
