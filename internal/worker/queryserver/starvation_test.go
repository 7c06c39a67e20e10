package queryserver_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

func TestSaturatedWorkerServesAStarvedGatewayWithinItsCapacity(t *testing.T) {
	for name, flood := range map[string]struct{ method, path, gatewayName string }{
		"reads of another gateway": {http.MethodGet, "1", "partitioned"},
		"engine queries":           {http.MethodPost, "1/query?from=0&to=1", "starved"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, capacity := range []float64{workerapi.MinQueryCapacity, 1} {
				synctest.Test(t, func(t *testing.T) {
					const secondCount = 300
					f := newFixture(t, queryserver.Config{QueryCapacity: capacity, GetCaller: getCaller}, "data")
					servedCount := 0
					for range secondCount {
						f.sendRequest(flood.method, flood.path, "", "Name", flood.gatewayName)
						if f.sendRequest(http.MethodGet, "1", "", "Name", "starved").Code == http.StatusOK {
							servedCount++
						}
						time.Sleep(time.Second)
					}
					statistics := f.GetStatistics()
					assert.GreaterOrEqual(t, servedCount, secondCount/30, "capacity %g", capacity)
					assert.LessOrEqual(t, float64(statistics.Requests-statistics.Overloads), capacity*secondCount+1)
				})
			}
		})
	}
}

func TestRareReadsAreServedDuringAFloodOfEngineQueries(t *testing.T) {
	for _, intervalSeconds := range []int{15, 35, 45, 300} {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 2 * workerapi.MinQueryCapacity
			f := newFixture(t, queryserver.Config{QueryCapacity: capacity, GetCaller: getCaller}, "data")
			for round := range 10 {
				for range intervalSeconds {
					time.Sleep(time.Second)
					f.sendRequest(http.MethodPost, "1/query?from=0&to=1", "", "Name", "first")
				}
				statuses := []int{f.sendRequest(http.MethodGet, "1", "", "Name", "first").Code, f.sendRequest(http.MethodGet, "1", "", "Name", "second").Code}
				assert.Contains(t, statuses, http.StatusOK, "round %d of reads every %d s", round, intervalSeconds)
			}
			statistics := f.GetStatistics()
			assert.LessOrEqual(t, float64(statistics.Requests-statistics.Overloads), capacity*float64(10*intervalSeconds)+2)
		})
	}
}

// countServedRareReads returns the number of rounds, of roundCount, in which a read of one of two gateways is
// served. Between the rounds, floodCount other gateways saturate the worker for intervalSeconds.
func countServedRareReads(f fixture, floodCount, intervalSeconds, roundCount int) (servedCount int) {
	for range roundCount {
		for range intervalSeconds {
			time.Sleep(time.Second)
			for index := range 3 * floodCount {
				f.sendRequest(http.MethodGet, "1", "", "Name", fmt.Sprint("partitioned-", index%floodCount))
			}
		}
		statuses := []int{f.sendRequest(http.MethodGet, "1", "", "Name", "first").Code, f.sendRequest(http.MethodGet, "1", "", "Name", "second").Code}
		if slices.Contains(statuses, http.StatusOK) {
			servedCount++
		}
	}
	return servedCount
}

func TestRareReadsAreServedDuringAFloodOfOtherGateways(t *testing.T) {
	for _, capacity := range []float64{workerapi.MinQueryCapacity, 1} {
		for _, floodCount := range []int{1, 5} {
			for _, intervalSeconds := range []int{15, 25, 31, 35, 41, 45, 120} {
				synctest.Test(t, func(t *testing.T) {
					const roundCount = 12
					f := newFixture(t, queryserver.Config{QueryCapacity: capacity, GetCaller: getCaller}, "data")
					description := fmt.Sprintf("capacity %g, %d flooding gateways, reads every %d s", capacity, floodCount, intervalSeconds)
					assert.GreaterOrEqual(t, countServedRareReads(f, floodCount, intervalSeconds, roundCount), roundCount/3, description)
					statistics := f.GetStatistics()
					assert.LessOrEqual(t, float64(statistics.Requests-statistics.Overloads), capacity*float64(roundCount*intervalSeconds)+3, description)
				})
			}
		}
	}
}

func TestRareReadsOfManyGatewaysStarveNoOtherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secondCount, rareGatewayCount = 1200, 8
		f := newFixture(t, queryserver.Config{QueryCapacity: workerapi.MinQueryCapacity, GetCaller: getCaller}, "data")
		servedCount := 0
		for second := range secondCount {
			if second%5 == 0 {
				f.sendRequest(http.MethodGet, "1", "", "Name", fmt.Sprint("rare-", second/5%rareGatewayCount))
			}
			if f.sendRequest(http.MethodGet, "1", "", "Name", "starved").Code == http.StatusOK {
				servedCount++
			}
			time.Sleep(time.Second)
		}
		statistics := f.GetStatistics()
		assert.GreaterOrEqual(t, servedCount, secondCount/200)
		assert.LessOrEqual(t, float64(statistics.Requests-statistics.Overloads), workerapi.MinQueryCapacity*secondCount+3)
	})
}

// stalledWriter is a gateway that reads no byte of its response until released is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	released chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	if w.Code == http.StatusOK {
		<-w.released
	}
	return w.ResponseRecorder.Write(data)
}

func TestLongExemptReadStarvesNoOtherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{QueryCapacity: 1, GetCaller: getCaller}, "data")
		released, servedCount := make(chan struct{}), 0
		for second := range 200 {
			for range 3 {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, workerapi.GetVersionPath(1), nil)
				request.Header.Set("Name", "partitioned")
				go f.ServeHTTP(stalledWriter{httptest.NewRecorder(), released}, request)
				synctest.Wait()
			}
			// The first exempt read goes to the partitioned gateway.
			if second > 15 && f.sendRequest(http.MethodGet, "1", "", "Name", "starved").Code == http.StatusOK {
				servedCount++
			}
			time.Sleep(time.Second)
		}
		close(released)
		synctest.Wait()
		assert.GreaterOrEqual(t, servedCount, 200/60)
	})
}

func TestLongExemptReadsStarveNoRareRead(t *testing.T) {
	const roundCount, intervalSeconds = 12, 41
	servedCount := 0
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{QueryCapacity: 1, GetCaller: getCaller}, "data")
		released := make(chan struct{})
		for second := 1; second <= roundCount*intervalSeconds; second++ {
			time.Sleep(time.Second)
			for range 2 {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, workerapi.GetVersionPath(1), nil)
				request.Header.Set("Name", "partitioned")
				go f.ServeHTTP(stalledWriter{httptest.NewRecorder(), released}, request)
				synctest.Wait()
			}
			if second%intervalSeconds == 0 && f.sendRequest(http.MethodGet, "1", "", "Name", "rare").Code == http.StatusOK {
				servedCount++
			}
		}
		close(released)
		synctest.Wait()
	})
	assert.GreaterOrEqual(t, servedCount, roundCount/2, "most rare reads are refused")
}

// measureLongFlood saturates a worker with stalled responses to floodCount gateways, which send staleQuery. Another
// gateway reads every intervalSeconds. The result is the longest time between two of its served reads.
func measureLongFlood(t *testing.T, floodCount, intervalSeconds int, staleQuery string) (maxGapSeconds int) {
	synctest.Test(t, func(t *testing.T) {
		const secondCount = 600
		f := newFixture(t, queryserver.Config{QueryCapacity: 1, GetCaller: getCaller, GetContactAge: func() time.Duration { return 0 }}, "data")
		released, servedSecond := make(chan struct{}), 0
		for second := 1; second <= secondCount; second++ {
			time.Sleep(time.Second)
			for index := range floodCount + 1 {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, workerapi.GetVersionPath(1), nil)
				request.Header.Set("Name", fmt.Sprint("partitioned-", index%floodCount))
				request.Header.Set(workerapi.RefuseReplacedHeader, staleQuery)
				go f.ServeHTTP(stalledWriter{httptest.NewRecorder(), released}, request)
				synctest.Wait()
			}
			maxGapSeconds = max(maxGapSeconds, second-servedSecond)
			if second%intervalSeconds == 0 && f.sendRequest(http.MethodGet, "1", "", "Name", "reporting").Code == http.StatusOK {
				servedSecond = second
			}
		}
		close(released)
		synctest.Wait()
		statistics := f.GetStatistics()
		assert.LessOrEqual(t, statistics.Requests-statistics.Overloads, uint64(secondCount+3))
	})
	return maxGapSeconds
}

func TestLongReadsOfManyStaleGatewaysStarveNoReportingGateway(t *testing.T) {
	for _, intervalSeconds := range []int{1, 15, 20, 29, 41} {
		assert.Less(t, measureLongFlood(t, 8, intervalSeconds, workerapi.StaleQuery{Snapshot: 1}.String()), 120, "reads every %d s", intervalSeconds)
	}
}

func TestLongReadsOfManyGatewaysStarveNoReportingGateway(t *testing.T) {
	testenv.ExpectFailure(t, "no read is served for a repair delay")
	assert.Less(t, measureLongFlood(t, 8, 1, ""), 120, "no read is served for a repair delay")
}

// countServedStaleReads returns how many of roundCount rare reads of a stale gateway are served while another
// saturates the worker. A reporting gateway adds reportingReadCount reads in each second.
func countServedStaleReads(t *testing.T, roundCount, reportingReadCount int) (servedCount int) {
	synctest.Test(t, func(t *testing.T) {
		const intervalSeconds = 41
		f := newFixture(t, queryserver.Config{QueryCapacity: 1, GetCaller: getCaller, GetContactAge: func() time.Duration { return 0 }}, "data")
		sendStaleRead := func(name string) int {
			return f.sendRequest(http.MethodGet, "1", "", "Name", name, workerapi.RefuseReplacedHeader, workerapi.StaleQuery{Snapshot: 1}.String()).Code
		}
		for range roundCount {
			for range intervalSeconds {
				time.Sleep(time.Second)
				for range 3 {
					sendStaleRead("flooding")
				}
				for range reportingReadCount {
					f.sendRequest(http.MethodGet, "1", "", "Name", "reporting")
				}
			}
			if sendStaleRead("rare") == http.StatusOK {
				servedCount++
			}
		}
		statistics := f.GetStatistics()
		assert.LessOrEqual(t, statistics.Requests-statistics.Overloads, uint64(roundCount*intervalSeconds+3))
	})
	return servedCount
}

func TestStaleGatewayStarvesNoRareReadOfAnother(t *testing.T) {
	assert.Equal(t, 12, countServedStaleReads(t, 12, 0))
}

func TestStaleAndReportingGatewaysStarveNoRareStaleRead(t *testing.T) {
	testenv.ExpectFailure(t, "most rare reads are refused")
	assert.GreaterOrEqual(t, countServedStaleReads(t, 12, 1), 6, "most rare reads are refused")
}

func TestRareReadsOfManyStaleGatewaysStarveNoReportingGateway(t *testing.T) {
	for _, duration := range []time.Duration{0, 9 * time.Second, 29 * time.Second, 5 * time.Minute} {
		for _, intervalSeconds := range []int{1, 15, 29, 41} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, queryserver.Config{QueryCapacity: 1, GetCaller: getCaller, GetContactAge: func() time.Duration { return 0 }}, "data")
				servedSecond, maxGapSeconds := 0, 0
				for second := 1; second <= 600; second++ {
					time.Sleep(time.Second)
					synctest.Wait()
					for _, name := range []string{"flooding", "flooding", fmt.Sprint("rare-", second%50)} {
						request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, workerapi.GetVersionPath(1), nil)
						request.Header.Set("Name", name)
						request.Header.Set(workerapi.RefuseReplacedHeader, workerapi.StaleQuery{Snapshot: 1}.String())
						released := make(chan struct{})
						time.AfterFunc(duration, func() { close(released) })
						go f.ServeHTTP(stalledWriter{httptest.NewRecorder(), released}, request)
						synctest.Wait()
					}
					maxGapSeconds = max(maxGapSeconds, second-servedSecond)
					if second%intervalSeconds == 0 && f.sendRequest(http.MethodGet, "1", "", "Name", "reporting").Code == http.StatusOK {
						servedSecond = second
					}
				}
				time.Sleep(duration)
				synctest.Wait()
				assert.Less(t, maxGapSeconds, 120, "responses of %v, reads every %d s", duration, intervalSeconds)
			})
		}
	}
}

func TestPendingEngineQueriesLeaveMemoryForOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// No body arrives, so the engine is never called.
		f := newFixture(t, queryserver.Config{EngineURL: "http://127.0.0.1:0", GetCaller: getCaller}, "data")
		body, writer := io.Pipe()
		for range 1100 {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, workerapi.GetKeyRangePath(1, workerapi.QuerySuffix, 0, 1), body)
			request.ContentLength = 2
			go f.ServeHTTP(httptest.NewRecorder(), request)
		}
		synctest.Wait()
		assert.EqualValues(t, 1100-896, f.GetStatistics().Overloads)
		assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "").Code)
		writer.CloseWithError(io.ErrUnexpectedEOF)
		synctest.Wait()
	})
}

func TestStaleGatewayStarvesNoPeriodicReadOfAnother(t *testing.T) {
	testenv.ExpectFailure(t, "the periodic reads are refused")
	for _, intervalSeconds := range []int{5, 15, 29} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, queryserver.Config{QueryCapacity: 1, GetCaller: getCaller, GetContactAge: func() time.Duration { return 0 }}, "data")
			sendStaleRead := func(name string) int {
				return f.sendRequest(http.MethodGet, "1", "", "Name", name, workerapi.RefuseReplacedHeader, workerapi.StaleQuery{Snapshot: 1}.String()).Code
			}
			servedCount := 0
			for second := 1; second <= 24*intervalSeconds; second++ {
				time.Sleep(time.Second)
				for range 3 {
					sendStaleRead("flooding")
				}
				if second%intervalSeconds == 0 && sendStaleRead("periodic") == http.StatusOK {
					servedCount++
				}
			}
			t.Logf("reads every %d s: %d of 24 served", intervalSeconds, servedCount)
			assert.GreaterOrEqual(t, servedCount, 4, "the periodic reads are refused")
		})
	}
}
