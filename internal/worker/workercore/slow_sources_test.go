package workercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// runWithDegradedOrigin runs check on workers whose pending changes come from a silent or a trickling origin.
func runWithDegradedOrigin(t *testing.T, check func(t *testing.T, h *harness)) {
	for _, originRate := range []int64{0, testRate / 1000} {
		for _, changeCount := range []uint64{0, 1, 20} {
			for _, outage := range []time.Duration{time.Second, 5 * time.Minute} {
				t.Run(fmt.Sprintf("%d B/s for %s, %d changes", originRate, outage, changeCount), func(t *testing.T) {
					h := newHarness(t, 1<<40, testRate)
					h.roundTrip, h.originConnectionRate, h.config.ConnectionWindow = 80*time.Millisecond, originRate, efficientRangeSize
					h.getFetchFault = func(request FetchRequest) Fault {
						if request.Source == sourceOrigin && originRate == 0 {
							return faultHang
						}
						if request.Source == sourcePeer && !request.Order.Published {
							return FaultNoPeer
						}
						return FaultNone
					}
					h.startWorker().advanceTime(2 * h.settings.Cycle)
					for index := range changeCount {
						h.assignVersion(100+index, 36*testRate, reasonChange)
					}
					h.advanceTime(outage)
					check(t, h)
				})
			}
		}
	}
}

func TestDegradedOriginDoesNotStopRepairs(t *testing.T) {
	for name, peer := range map[string]*pb.RoutingWorker{"planned peer": {Id: testPeerID}, "planned origin": nil} {
		t.Run(name, func(t *testing.T) {
			runWithDegradedOrigin(t, func(t *testing.T, h *harness) {
				order := newPeerOrder(1, 10*testRate)
				order.Reason, order.Published, order.Source = pb.Reason_REASON_REPAIR, true, peer
				assert.Less(t, h.measureDownload(1, order), 30*time.Second)
			})
		})
	}
}

func TestDegradedOriginDoesNotStopUploads(t *testing.T) {
	runWithDegradedOrigin(t, func(t *testing.T, h *harness) {
		var uploaded int64
		for range 300 {
			h.advanceTime(h.settings.Cycle / 10)
			uploaded += h.uploadBytes(testRate)
		}
		assert.Greater(t, uploaded, int64(8*testRate))
	})
}

func TestSlowOriginCompletesAChunkWithoutPeers(t *testing.T) {
	h := startIdleWorker(t)
	h.originConnectionRate, h.getFetchFault = testRate/100, failOrigin(FaultNone, FaultNoPeer)
	order := newOrder(1, testRate, pb.Reason_REASON_UNAVAILABLE)
	order.Published = true
	assert.Less(t, h.measureDownload(1, order), 110*time.Second)
}

func TestLateBytesTakeTheBudgetOfOneCycle(t *testing.T) {
	h := startIdleWorker(t)
	budget := h.core.getCycleBudget()
	h.core.ChargeLateBytes(budget/4, h.now)
	assert.Equal(t, budget-budget/4, h.uploadBytes(budget))
	h.advanceTime(h.settings.Cycle + 1)
	assert.Equal(t, budget, h.uploadBytes(budget))
}

// A network can deliver its packets at any later time, so no finite reservation covers them.
func TestAbandonedRangeReleasesItsBudget(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = func(FetchRequest) Fault { return faultHang }
	h.assignVersion(1, 1000, reasonChange)
	h.advanceTime(h.settings.Cycle)
	h.setState(1, stateCancelling)
	h.advanceTime(time.Minute)
	budget := h.core.getCycleBudget()
	assert.Equal(t, budget, h.uploadBytes(budget))
}
