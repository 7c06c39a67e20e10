package queryserver_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

// startFlood sends a read as the gateway name in each interval, until the test ends. It returns the number of complete answers.
func (f fixture) startFlood(t *testing.T, name string, interval time.Duration, onWrite func(context.Context)) *atomic.Int64 {
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	servedCount := new(atomic.Int64)
	requests.Go(func() {
		for range ctxtime.Tick(t.Context(), interval) {
			requests.Go(func() {
				if f.observeRequest(t.Context(), http.MethodGet, "1", "gateway "+name, onWrite) == http.StatusOK {
					servedCount.Add(1)
				}
			})
		}
	})
	return servedCount
}

func readPromptly(context.Context) {}

// readSlowly never stalls for workerapi.MinPreemptedStall.
func readSlowly(ctx context.Context) { ctxtime.Sleep(ctx, time.Second) }

func TestNoFloodRefusesTheOnlyReadOfAnotherGateway(t *testing.T) {
	for name, test := range map[string]struct {
		config   queryserver.Config
		rowCount int
		interval time.Duration
		onWrite  func(context.Context)
	}{
		"query capacity": {queryserver.Config{QueryCapacity: 5}, 1, 20 * time.Millisecond, readPromptly},
		"upload limit":   {queryserver.Config{UploadLimit: 20_000}, 10_000, 100 * time.Millisecond, readPromptly},
		"responses":      {queryserver.Config{}, 1, 800 * time.Microsecond, readSlowly},
	} {
		for _, floodCount := range []int{1, 12} {
			synctest.Test(t, func(t *testing.T) {
				test.config.GetCaller, test.config.GetMaxQueryDuration = getCaller, func() time.Duration { return 5 * time.Minute }
				f := newFixture(t, test.config, generateRows(0, test.rowCount))
				for index := range floodCount {
					f.startFlood(t, fmt.Sprint("flood-", index), time.Duration(floodCount)*test.interval, test.onWrite)
				}
				for range 10 {
					time.Sleep(700 * time.Millisecond)
					startedAt := time.Now()
					require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1/proof?start=0&end=1", "", "Name", "other").Code, "%s, %d floods", name, floodCount)
					require.Less(t, time.Since(startedAt), 3*time.Second, "%s, %d floods", name, floodCount)
				}
				require.Positive(t, f.GetStatistics().Overloads, "%s, %d floods", name, floodCount)
			})
		}
	}
}

func TestGatewaysWithUnequalExcessGetEqualShares(t *testing.T) {
	for name, config := range map[string]queryserver.Config{"query capacity": {QueryCapacity: 200}, "upload limit": {UploadLimit: 200 * 10 * rowSize}} {
		synctest.Test(t, func(t *testing.T) {
			config.GetCaller = getCaller
			f := newFixture(t, config, generateRows(0, 10))
			heavyCount, lightCount := f.startFlood(t, "heavy", 500*time.Microsecond, readPromptly), f.startFlood(t, "light", 4*time.Millisecond, readPromptly)
			time.Sleep(5 * time.Second)
			assert.InDelta(t, 500, heavyCount.Load(), 50, name)
			assert.InDelta(t, 500, lightCount.Load(), 50, name)
		})
	}
}

func TestGatewayBelowItsShareDisplacesResponsesOfTheLargest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{GetCaller: getCaller}, "data")
		assert.Equal(t, 1024, f.stallRequests(t, 1100, http.MethodGet, "1", "gateway a"))
		assert.Equal(t, 512, f.stallRequests(t, 1100, http.MethodGet, "1", "gateway b"))
		synctest.Wait()
		assert.EqualValues(t, 512, f.GetStatistics().Failures-f.GetStatistics().Overloads, "aborted responses")
		assert.Zero(t, f.stallRequests(t, 1, http.MethodGet, "1", "gateway a"), "a displaced response must free no memory")
	})
}

func TestEngineQueriesOfOneGatewayLeaveRoomForOthers(t *testing.T) {
	var runningCount atomic.Int64
	engine := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		runningCount.Add(1)
		<-t.Context().Done()
	}))
	t.Cleanup(engine.Close)
	f := newFixture(t, queryserver.Config{GetCaller: getCaller, EngineURL: engine.URL}, "data")
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	var sentCount int64
	sendQueries := func(caller string, count int64) {
		for range count {
			requests.Go(func() { f.observeRequest(t.Context(), http.MethodPost, enginePath, caller, readPromptly) })
		}
		sentCount += count
		require.Eventually(t, func() bool { return runningCount.Load()+int64(f.GetStatistics().Failures) == sentCount }, time.Minute, 10*time.Millisecond)
	}
	sendQueries("gateway a", 1100)
	sendQueries("gateway b", 10)
	assert.EqualValues(t, 784+10, runningCount.Load())
	assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "", "Name", "a").Code)
}

func TestProcessesWithOneNameHaveTheirOwnShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{QueryCapacity: 5, GetCaller: getCaller}, "data")
		f.startFlood(t, "shared", time.Millisecond, readPromptly)
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, workerapi.StatusOverloaded, f.sendRequest(http.MethodGet, "1", "", "Name", "shared").Code)
		request, recorder := httptest.NewRequest(http.MethodGet, workerapi.GetVersionPath(1), nil), httptest.NewRecorder()
		request.Header.Set("Name", "shared")
		request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{RawSubjectPublicKeyInfo: []byte("another key")}}}
		f.ServeHTTP(recorder, request)
		assert.Equal(t, http.StatusOK, recorder.Code)
	})
}
