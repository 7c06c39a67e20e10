package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

// unreadWriter blocks each write until its deadline.
type unreadWriter struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (w *unreadWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *unreadWriter) Write([]byte) (int, error) {
	time.Sleep(time.Until(w.deadline))
	return 0, os.ErrDeadlineExceeded
}

func TestUnreadErrorsAreLimitedInNumberAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newServer(Config{}, newMemoryShares(1), nil, admission.NewGate(1, DefaultQueueTimeout), prometheus.NewRegistry()).buildHandler(httpserver.Monitoring{})
		path := "/" + strings.Repeat("&", 16000)
		var runningCount atomic.Int64
		startRequest := func(address string) (status int) {
			request := httptest.NewRequest(http.MethodGet, path, nil)
			request.ProtoMajor, request.RemoteAddr = 2, address
			writer := &unreadWriter{httptest.NewRecorder(), time.Now().Add(time.Hour)}
			runningCount.Add(1)
			go func() {
				defer runningCount.Add(-1)
				defer func() { assert.Contains(t, []any{nil, http.ErrAbortHandler}, recover()) }()
				handler.ServeHTTP(writer, request)
			}()
			synctest.Wait()
			return writer.Code
		}
		statusCounts := map[int]int{}
		for range 3000 {
			statusCounts[startRequest("192.0.2.1:1")]++
		}
		assert.Positive(t, statusCounts[http.StatusTooManyRequests])
		assert.Less(t, runningCount.Load(), int64(2700))
		assert.Equal(t, http.StatusNotFound, startRequest("192.0.2.2:1"))
		for range 1000 {
			startRequest("192.0.2.2:1")
		}
		assert.Equal(t, http.StatusNotFound, startRequest("192.0.2.3:1"), "two addresses must leave memory for a third")
		time.Sleep(11 * time.Second)
		assert.Zero(t, runningCount.Load())
		assert.Equal(t, http.StatusNotFound, startRequest("192.0.2.1:1"))
		time.Sleep(2 * time.Hour)
	})
}
