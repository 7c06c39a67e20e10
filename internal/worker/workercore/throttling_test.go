package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

const throttledTestBudget = 14_000_000

// throttlingOrigin admits requestsPerSecond, and no peer has a copy.
type throttlingOrigin struct {
	*harness
	limiter                     *rate.Limiter
	admittedCount, refusedCount int
}

func startThrottledWorker(t *testing.T, requestsPerSecond float64) *throttlingOrigin {
	o := &throttlingOrigin{harness: newHarness(t, 1<<40, throttledTestBudget), limiter: rate.NewLimiter(rate.Limit(requestsPerSecond), 3)}
	o.roundTrip, o.config.ConnectionWindow = 150*time.Millisecond, 256<<10
	o.getFetchFault = func(request FetchRequest) Fault {
		switch {
		case request.Source == sourcePeer:
			return FaultNoPeer
		case o.limiter.AllowN(time.Unix(0, int64(o.now)), 1):
			o.admittedCount++
			return FaultNone
		}
		o.refusedCount++
		return faultThrottled
	}
	o.startWorker().advanceTime(2 * o.settings.Cycle)
	return o
}

func TestThrottledDownloadSpendsItsBudgetInLongRanges(t *testing.T) {
	const cycleCount = 400
	o := startThrottledWorker(t, 2.75)
	duration := o.measureDownload(1, newOrder(1, cycleCount*throttledTestBudget, reasonBalance))
	assert.Less(t, duration.Seconds(), cycleCount/0.75)
	assert.Less(t, o.refusedCount, o.admittedCount/20)
}

func TestThrottledWorkerSpacesSmallDownloadsButNoChange(t *testing.T) {
	const chunkCount = 2000
	o := startThrottledWorker(t, 10)
	for version := range uint64(chunkCount) {
		o.assignVersion(version+1, 1000, reasonBalance)
	}
	o.advanceTime(10 * time.Second)
	o.admittedCount, o.refusedCount = 0, 0
	o.advanceTime(100 * time.Second)
	assert.Greater(t, o.admittedCount, 500)
	assert.Less(t, o.refusedCount, o.admittedCount/20)

	o.limiter.SetLimit(rate.Inf)
	assert.LessOrEqual(t, o.measureDownload(chunkCount+1, newOrder(chunkCount+1, 1000, reasonChange)), o.roundTrip)
}

func TestRequestLimitEndsAfterTheThrottling(t *testing.T) {
	o := startThrottledWorker(t, 0)
	o.assignVersion(1, 1000*throttledTestBudget, reasonBalance)
	o.advanceTime(5 * time.Minute)
	require.Greater(t, o.refusedCount, 10)
	o.limiter.SetLimit(rate.Inf)
	o.advanceTime((maxDoublingCount + 1) * cyclesPerDoubling * o.settings.Cycle)
	assert.LessOrEqual(t, o.requests[len(o.requests)-1].Length, int64(throttledTestBudget/8))
}

func TestThrottledDownloadProceedsBesideUploads(t *testing.T) {
	o := startThrottledWorker(t, 2)
	o.assignVersion(1, 20*throttledTestBudget, reasonBalance)
	for range 900 {
		o.uploadBytes(throttledTestBudget)
		o.advanceTime(o.settings.Cycle / 10)
	}
	assert.NotZero(t, o.completedAt[1])
}
