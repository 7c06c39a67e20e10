package objectcheck

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/origin"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestCountsOfManyObjectsShareTheLimitOfTheirHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount, maxRunningCount = 16, 8
		rows := strings.Repeat(`{"key":0}`+strings.Repeat(" ", 1000)+"\n", 5000)
		var runningCount, requestCount, refusalCount atomic.Int64
		client := &origin.Client{HTTP: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
			recorder := httptest.NewRecorder()
			requestCount.Add(1)
			if runningCount.Add(1) > maxRunningCount {
				refusalCount.Add(1)
				recorder.WriteHeader(http.StatusServiceUnavailable)
			} else {
				time.Sleep(20 * time.Millisecond)
				http.ServeContent(recorder, request, "", time.Time{}, strings.NewReader(rows))
			}
			runningCount.Add(-1)
			response := recorder.Result()
			response.Request = request
			return response, nil
		})}}
		var checker Checker
		var counts sync.WaitGroup
		for range objectCount {
			counts.Go(func() {
				object := origin.ObjectReader{Context: t.Context(), Client: client, URL: "http://origin.test/rows", Size: int64(len(rows)), StallTimeout: time.Minute}
				var output strings.Builder
				assert.NoError(t, checker.copyWithRetries(object, &output, 0, object.Size, countRetryTimeout))
				assert.Equal(t, len(rows), output.Len())
			})
		}
		counts.Wait()
		assert.Less(t, refusalCount.Load(), requestCount.Load()/4)
	})
}
