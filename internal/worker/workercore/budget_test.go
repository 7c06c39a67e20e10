package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// advanceUntil steps by a millisecond, for at most ten minutes.
func (h *harness) advanceUntil(condition func() bool) {
	for deadline := h.now + 10*time.Minute; !condition(); h.advanceTime(time.Millisecond) {
		require.Less(h.t, h.now, deadline)
	}
}

// The harness counts a cancelled range's bytes until one cycle after their arrival.
func TestLateBytesOfACancelledRangeStayCharged(t *testing.T) {
	for name, isCancellationDue := range map[string]func(h *harness) bool{
		"before the first byte": func(h *harness) bool { return len(h.requests) == 1 },
		"within a range":        func(h *harness) bool { return h.files[1] != nil && h.files[1].length > 0 },
		"before a later range":  func(h *harness) bool { return len(h.requests) == 2 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1<<20, 10_000)
			h.roundTrip, h.linkRate = 3*h.settings.Cycle, 50_000
			h.startWorker().assignVersion(1, 50_000, reasonChange)
			h.advanceUntil(func() bool { return isCancellationDue(h) })
			h.setState(1, stateCancelling)
			// The next source is near, so its bytes could arrive together with the late ones.
			h.roundTrip = time.Millisecond
			h.assignVersion(2, 50_000, reasonChange)
			h.advanceUntil(func() bool { return h.completedAt[2] != 0 })
		})
	}
}

func TestLateBytesDoNotHoldTheRestOfTheBudget(t *testing.T) {
	h := newHarness(t, 1<<20, 10_000)
	h.roundTrip = time.Millisecond
	h.startWorker().assignVersion(1, 1000, reasonChange)
	h.getFetchFault = func(FetchRequest) Fault { return faultHang }
	h.advanceUntil(func() bool { return len(h.requests) == 1 })
	h.setState(1, stateCancelling)
	h.getFetchFault = func(FetchRequest) Fault { return FaultNone }
	h.assignVersion(2, 27_000, reasonChange)
	h.advanceTime(3 * h.settings.Cycle)
	require.NotZero(t, h.completedAt[2], "each cycle has 9,000 free bytes")
}

func TestLowerLimitEndsARangeAboveIt(t *testing.T) {
	const oldBudget, newBudget = 100_000, 10_000
	for name, lowerLimit := range map[string]func(h *harness){
		"cycle":  func(h *harness) { h.setCycle(h.settings.Cycle * newBudget / oldBudget) },
		"budget": func(h *harness) { h.setBudget(newBudget) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1<<20, oldBudget)
			h.roundTrip, h.linkRate = 10*time.Millisecond, 2*oldBudget
			h.startWorker().assignVersion(1, 3*oldBudget, reasonChange)
			h.advanceUntil(func() bool { return h.files[1] != nil && h.files[1].length > 0 })
			lowerLimit(h)
			h.advanceTime(h.roundTrip)
			lengthAtChange := h.files[1].length
			h.advanceTime(h.settings.Cycle)
			require.LessOrEqual(t, h.files[1].length-lengthAtChange, int64(newBudget))
			h.advanceUntil(func() bool { return h.completedAt[1] != 0 })
		})
	}
}

func TestOnlyLongRepairsAndDrainsStartAtARandomPhase(t *testing.T) {
	for _, test := range []struct {
		reason             pb.Reason
		size               int64
		expectedPhaseCount int
	}{
		{pb.Reason_REASON_REPAIR, 50_000, 4}, {pb.Reason_REASON_DRAIN, 50_000, 4},
		{pb.Reason_REASON_REPAIR, 1_000, 1}, {pb.Reason_REASON_LAST_COPY, 50_000, 1}, {reasonChange, 50_000, 1},
	} {
		startQuarters := map[time.Duration]bool{}
		for seed := range uint64(50) {
			h := newHarness(t, 1<<20, 10_000)
			h.config.Seed = seed
			h.startWorker().advanceTime(2 * h.settings.Cycle)
			h.assignVersion(1, test.size, test.reason)
			assignedAt := h.now
			h.advanceUntil(func() bool { return len(h.requests) > 0 })
			require.LessOrEqual(t, h.now-assignedAt, h.settings.Cycle)
			startQuarters[4*(h.now-assignedAt)/(h.settings.Cycle+1)] = true
		}
		require.Len(t, startQuarters, test.expectedPhaseCount, "%s of %d bytes", test.reason, test.size)
	}
}

// The harness checks each request as if the server answered it at once.
func TestBudgetDoesNotRelyOnServerDelay(t *testing.T) {
	for _, serverDelay := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond} {
		h := startIdleWorker(t)
		h.roundTrip = serverDelay
		require.Less(t, h.measureDownload(1, newOrder(1, 36*testRate, reasonChange)), 37*(h.settings.Cycle+serverDelay))
	}
}

func TestBudgetHoldsWhenServerDelayVanishes(t *testing.T) {
	h := startIdleWorker(t)
	h.roundTrip = 380 * time.Millisecond
	h.assignVersion(1, 36*testRate, reasonChange)
	h.advanceTime(18 * h.settings.Cycle)
	h.roundTrip = 80 * time.Millisecond
	h.advanceUntil(func() bool { return h.completedAt[1] != 0 })
}

// Each request is checked as if the round trip fell to zero at that moment.
func TestBudgetHoldsWhenTheRouteShortens(t *testing.T) {
	const budget = 14_000_000
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 90 * time.Millisecond, 180 * time.Millisecond} {
		for _, linkRate := range []float64{0, 10 * budget, 1.5 * budget} {
			h := newHarness(t, 1<<40, budget)
			h.roundTrip, h.linkRate, h.config.ConnectionWindow = roundTrip, linkRate, efficientRangeSize
			h.getFetchFault = func(FetchRequest) Fault {
				require.LessOrEqual(t, h.countChargedBytes(), int64(budget))
				require.LessOrEqual(t, len(h.fetches), 16)
				return FaultNone
			}
			h.startWorker().advanceTime(2 * h.settings.Cycle)
			require.Less(t, h.measureDownload(1, newOrder(1, 36*budget, reasonChange)), 38*time.Second+36*roundTrip)
		}
	}
}

func TestLowBudgetNeedsOneRequestPerCycle(t *testing.T) {
	const budget, cycleCount = 55_000, 18
	h := newHarness(t, 1<<40, budget)
	h.roundTrip, h.linkRate, h.config.ConnectionWindow = 100*time.Millisecond, 25*budget, efficientRangeSize
	h.startWorker().measureDownload(1, newOrder(1, cycleCount*budget, reasonChange))
	require.Len(t, h.requests, cycleCount)
}
