package queryserver_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/worker/queryserver"
)

// observedWriter discards the body, after onWrite has returned.
type observedWriter struct {
	*httptest.ResponseRecorder
	ctx     context.Context
	cancel  context.CancelFunc
	onWrite func(ctx context.Context)
}

func (w *observedWriter) Write(data []byte) (int, error) {
	if w.Code == http.StatusOK {
		w.onWrite(w.ctx)
	}
	if w.ctx.Err() != nil {
		return 0, os.ErrDeadlineExceeded
	}
	return len(data), nil
}

func (w *observedWriter) SetWriteDeadline(deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		w.cancel()
	}
	return nil
}

// observeRequest returns the status, or zero if the response is aborted. caller is a role and a name.
func (f fixture) observeRequest(ctx context.Context, method, path, caller string, onWrite func(context.Context)) int {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() {
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // net/http compares likewise.
			panic(value)
		}
	}()
	request := httptest.NewRequestWithContext(ctx, method, workerapi.VersionPrefix+path, nil)
	role, name, _ := strings.Cut(caller, " ")
	request.Header = http.Header{"Role": {role}, "Name": {name}}
	writer := &observedWriter{httptest.NewRecorder(), ctx, cancel, onWrite}
	f.ServeHTTP(writer, request)
	return writer.Code
}

// stallRequests reads no response until the test ends, and returns the number that were not refused.
func (f fixture) stallRequests(t *testing.T, count int, method, path, caller string) (admittedCount int) {
	var requests sync.WaitGroup
	t.Cleanup(requests.Wait)
	for range count {
		statuses := make(chan int, 2)
		requests.Go(func() {
			statuses <- f.observeRequest(t.Context(), method, path, caller, func(ctx context.Context) {
				statuses <- http.StatusOK
				<-ctx.Done()
			})
		})
		if status := <-statuses; status == http.StatusOK {
			admittedCount++
		} else {
			require.Equal(t, workerapi.StatusOverloaded, status)
		}
	}
	return admittedCount
}

func TestUploadLimitFinishesAdmittedReadsAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{UploadLimit: 1e6, GetCaller: getCaller}, generateRows(0, 1000))
		var requests sync.WaitGroup
		var completeCount atomic.Int64
		burstAt := time.Now()
		for range 300 {
			requests.Go(func() {
				writtenAt := time.Now()
				checkPause := func(context.Context) {
					assert.Less(t, time.Since(writtenAt), 220*time.Millisecond, "a pause exceeds two rounds")
					writtenAt = time.Now()
				}
				status := f.observeRequest(t.Context(), http.MethodGet, "1", "gateway", checkPause)
				checkPause(t.Context())
				assert.Contains(t, []int{http.StatusOK, workerapi.StatusOverloaded}, status)
				if status == http.StatusOK {
					assert.Less(t, time.Since(burstAt), 2*time.Second, "an admitted read is slow")
					completeCount.Add(1)
				}
			})
		}
		// The admitted reads have a second left, so an audit that waits for them exceeds its bound.
		time.Sleep(200 * time.Millisecond)
		startedAt := time.Now()
		assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "", "Role", "scheduler").Code)
		assert.Less(t, time.Since(startedAt), 250*time.Millisecond, "the audit has less than half of the limit")
		requests.Wait()
		// A read of 100 kB is admitted behind 0.5 s of the limit and seven times its own size, which are 12 others.
		assert.GreaterOrEqual(t, completeCount.Load(), int64(13))
	})
}

func TestCancelledReadsAndPeersDoNotDelayAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{UploadLimit: 1e6, GetCaller: getCaller}, generateRows(0, 1000))
		var requests sync.WaitGroup
		for index := range 600 {
			caller, timeout := "gateway", time.Second
			if index%2 == 0 {
				caller, timeout = "worker a", 10*time.Second
			}
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(timeout, cancel)
			requests.Go(func() { f.observeRequest(ctx, http.MethodGet, "1", caller, func(context.Context) {}) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "").Code)
		assert.Less(t, time.Since(startedAt), time.Second)
		requests.Wait()
	})
}

func TestUploadLimitAppliesToRunningResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := newFixture(t, queryserver.Config{}, generateRows(0, 100_000)), time.Now()
		lowerLimit := sync.OnceFunc(func() { f.SetUploadLimit(1e5) })
		assert.Equal(t, http.StatusOK, f.observeRequest(t.Context(), http.MethodGet, "1", "gateway", func(context.Context) { lowerLimit() }))
		assert.InDelta(t, 95, time.Since(startedAt).Seconds(), 6)
	})
}

func TestUnreadPeerResponsesAreLimited(t *testing.T) {
	f := newFixture(t, queryserver.Config{GetCaller: getCaller}, "data")
	assert.Equal(t, 80, f.stallRequests(t, 300, http.MethodGet, "1", "worker a"))
	assert.Equal(t, 80, f.stallRequests(t, 300, http.MethodGet, "1", "worker b"))
	assert.Zero(t, f.stallRequests(t, 1, http.MethodGet, "1", "worker c"), "all three have one operator")
	assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "").Code)
}

func TestUnreadGatewayResponsesYieldToNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, queryserver.Config{}, "data")
		assert.Equal(t, 1024, f.stallRequests(t, 1100, http.MethodGet, "1", "gateway"))
		time.Sleep(2 * time.Second)
		assert.Equal(t, workerapi.StatusOverloaded, f.sendRequest(http.MethodGet, "1", "").Code)
		synctest.Wait()
		assert.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "1", "").Code)
	})
}

func TestUnreadEngineOutputHasBoundedMemory(t *testing.T) {
	output := strings.Repeat("x", 17<<20)
	f := newEngineFixture(t, func(writer http.ResponseWriter, _ string) { _, _ = io.WriteString(writer, output) })
	for range 15 {
		f.stallRequests(t, 10, http.MethodPost, enginePath, "gateway")
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		require.Less(t, statistics.HeapAlloc, uint64(256<<20))
	}
}
