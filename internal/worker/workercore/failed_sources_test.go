package workercore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// receiveErrorPages answers each request to the origin with an error page of budget / pagesPerCycle bytes.
func receiveErrorPages(t *testing.T, pagesPerCycle int64, cycleCount int) (bytesByCycle []int64, budget int64) {
	const stepsPerCycle = 100
	h := startIdleWorker(t)
	h.getFetchFault = func(FetchRequest) Fault { return faultHang }
	budget = h.core.getCycleBudget()
	for version := range uint64(120) {
		h.assignVersion(1+version, budget/100, reasonChange)
	}
	bytesByCycle = make([]int64, cycleCount)
	for step := range cycleCount * stepsPerCycle {
		h.advanceTime(h.settings.Cycle / stepsPerCycle)
		for _, fetch := range slices.Clone(h.fetches) {
			result := FetchResult{Rejected: true, Fault: FaultNoPeer}
			if fetch.Source == sourceOrigin {
				result = FetchResult{Rejected: true, Fault: FaultTransient, ErrorResponseBytes: budget / pagesPerCycle}
			}
			bytesByCycle[step/stepsPerCycle] += result.ErrorResponseBytes
			h.finishFetch(fetch, result)
		}
	}
	return bytesByCycle, budget
}

func TestErrorResponsesStayWithinTheBudget(t *testing.T) {
	const cycleCount = 40
	for _, pagesPerCycle := range []int64{3, 12} {
		bytesByCycle, budget := receiveErrorPages(t, pagesPerCycle, cycleCount)
		// The first requests precede any knowledge of the page's size.
		assert.LessOrEqual(t, slices.Max(bytesByCycle[1:]), budget)
		assert.Positive(t, slices.Max(bytesByCycle[cycleCount/2:]))
	}
}

func TestFirstErrorResponsesStayWithinTheBudget(t *testing.T) {
	testenv.ExpectFailure(t, "the first error pages exceed the budget")
	bytesByCycle, budget := receiveErrorPages(t, 3, 1)
	assert.LessOrEqual(t, bytesByCycle[0], budget, "the first error pages exceed the budget")
}

func TestRepairLeavesATricklingPeer(t *testing.T) {
	h := startIdleWorker(t)
	h.getFetchFault = func(request FetchRequest) Fault {
		switch {
		case request.Source == sourceOrigin:
			return FaultTransient
		case request.peerFailureCount == 0:
			return faultHang
		}
		return FaultNone
	}
	order := newOrder(1, 4*testRate, pb.Reason_REASON_REPAIR)
	order.Published = true
	h.assignOrder(1, order)
	for second := 0; h.completedAt[1] == 0; second++ {
		require.Less(t, second, 30, "the repair still reads from the trickling peer")
		h.advanceTime(time.Second)
		for _, fetch := range slices.Clone(h.fetches) {
			if fetch.hangs {
				fetch.received++
				h.files[1].length++
				h.core.RangeProgressed(1, fetch.Offset, fetch.received, h.now)
			}
		}
	}
}

func TestLatePacketsOfAnAbandonedRangeFitTheBudget(t *testing.T) {
	testenv.ExpectFailure(t, "late bytes have no room")
	h := startIdleWorker(t)
	h.getFetchFault = func(FetchRequest) Fault { return faultHang }
	budget := h.core.getCycleBudget()
	h.assignVersion(1, budget/2, reasonChange)
	h.advanceTime(h.settings.Cycle)
	h.setState(1, stateCancelling)
	h.advanceTime(30 * time.Second)
	assert.LessOrEqual(t, h.uploadBytes(budget)+budget/2, budget, "late bytes have no room")
}
