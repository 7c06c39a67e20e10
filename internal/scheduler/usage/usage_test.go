package usage

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var firstHour = time.Date(2027, time.January, 9, 20, 0, 0, 0, time.UTC).Unix()

func addPeriod(ledger Ledger, operator, worker string, period Period, now int64) {
	ledger.AddAccount(&pb.UsageAccount{Operator: operator, Worker: worker, Periods: EncodePeriods(period)}, GetResolution(now))
}

func TestSumsEqualThoseOfAllHoursInBoundedSpace(t *testing.T) {
	ledger, random := NewLedger(), rand.New(rand.NewPCG(1, 2))
	var hours []Period
	for now := firstHour; now < firstHour+800*secondsPerDay; now += secondsPerHour {
		// The worker is absent for weeks, in which its account is not compacted.
		if now/(40*secondsPerDay)%4 != 0 {
			hours = append(hours, Period{now, random.Int64N(200e9), random.Int64N(3601), random.Int64N(1e10)})
			addPeriod(ledger, "alice", "w", hours[len(hours)-1], now+secondsPerHour)
			require.Less(t, len(ledger.FindAccount("alice", "w").GetPeriods()), 2000)
		}
		if random.IntN(20) > 0 {
			continue
		}
		since, end := int64(math.Exp(random.Float64()*18))+1, now+secondsPerHour+random.Int64N(secondsPerHour)
		page := ledger.BuildPage(&pb.GetUsageRequest{SinceMilliseconds: since * 1000}, end*1000)
		start := page.GetStartUnixMilliseconds() / 1000
		require.LessOrEqual(t, start, end-since)
		for maxSince, maxRounding := range map[int64]int64{secondsPerDay: secondsPerHour, 31 * secondsPerDay: secondsPerDay, 365 * secondsPerDay: 31 * secondsPerDay} {
			require.True(t, since > maxSince || end-since-start < maxRounding, "since %d s starts %d s early", since, end-since-start)
		}
		var expected, actual Period
		for _, hour := range hours {
			if hour.Start >= start {
				expected.addPeriod(hour)
			}
		}
		for _, entry := range page.GetEntries() {
			actual = Period{0, int64(entry.GetStoredByteHours()), int64(entry.GetUptimeSeconds()), int64(entry.GetServedBytes())}
		}
		require.Equal(t, expected, actual)
	}
}

func TestWrongClockLosesNoUsage(t *testing.T) {
	ledger := NewLedger()
	for _, now := range []int64{firstHour, firstHour + 50*365*secondsPerDay, 0, firstHour} {
		addPeriod(ledger, "alice", "w", Period{Start: now, UptimeSeconds: 1}, now)
	}
	assert.InDelta(t, 4, ledger.BuildPage(&pb.GetUsageRequest{}, firstHour*1000).GetEntries()[0].GetUptimeSeconds(), 0)
}

func TestEvictionKeepsTheSumsOfOperators(t *testing.T) {
	const maxCount, workerCount = 100, 1000
	ledger, now := NewLedger(), firstHour
	for index := range workerCount {
		now += secondsPerHour
		addPeriod(ledger, fmt.Sprint("operator-", index%5), fmt.Sprint("w", index), Period{Start: now, UptimeSeconds: 1}, now)
		ledger.EvictAccounts(maxCount, GetResolution(now))
		require.LessOrEqual(t, ledger.accounts.Len(), maxCount)
	}
	assert.NotNil(t, ledger.FindAccount("operator-4", fmt.Sprint("w", workerCount-1)))
	entries := ledger.BuildPage(&pb.GetUsageRequest{ByOperator: true}, now*1000).GetEntries()
	require.Len(t, entries, 5)
	for _, entry := range entries {
		assert.InDelta(t, workerCount/5, entry.GetUptimeSeconds(), 0)
	}

	for index := range workerCount {
		addPeriod(ledger, fmt.Sprint("single-", index), "w", Period{Start: now, UptimeSeconds: 1}, now)
		ledger.EvictAccounts(maxCount, GetResolution(now))
		require.LessOrEqual(t, ledger.accounts.Len(), maxCount)
	}
}

func TestPagesHaveEachEntryOnce(t *testing.T) {
	const operatorCount = 50_000
	ledger := NewLedger()
	for index := range 2 * operatorCount {
		addPeriod(ledger, fmt.Sprintf("%064d", index/2), fmt.Sprint("w", index), Period{Start: firstHour, UptimeSeconds: 1}, firstHour)
	}
	for byOperator, uptimeSeconds := range map[bool]float64{false: 1, true: 2} {
		pageCount := 0
		response, err := nodeprotocol.CollectUsage(time.Hour, byOperator, func(request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
			pageCount++
			return ledger.BuildPage(request, firstHour*1000), nil
		})
		require.NoError(t, err)
		assert.Greater(t, pageCount, 1)
		require.Len(t, response.GetEntries(), 2*operatorCount/int(uptimeSeconds))
		for _, entry := range response.GetEntries() {
			require.InDelta(t, uptimeSeconds, entry.GetUptimeSeconds(), 0)
		}
	}
}
