package objectcheck

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
)

func TestLargeObjectIsReadInABoundedWindowOfRanges(t *testing.T) {
	content := make([]byte, 2*objectcore.ReadWindowBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	errOutput := errors.New("invalid row")
	for name, test := range map[string]struct {
		// status answers the first request for the third range.
		status                     int
		outputError, progressError error
		expected                   string
	}{
		"intact":         {},
		"throttled once": {status: http.StatusServiceUnavailable},
		"deleted":        {status: http.StatusNotFound, expected: "404"},
		"invalid":        {outputError: errOutput, expected: "invalid row"},
		"too slow":       {progressError: errors.New("too slow"), expected: "too slow"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var copied []byte
			var runningCount, peakCount int
			client := &origin.Client{
				HTTP: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
					mutex.Lock()
					runningCount++
					peakCount = max(peakCount, runningCount)
					mutex.Unlock()
					time.Sleep(100 * time.Millisecond)
					mutex.Lock()
					defer mutex.Unlock()
					runningCount--
					recorder := httptest.NewRecorder()
					if test.status != 0 &&
						strings.HasPrefix(request.Header.Get("Range"), fmt.Sprint("bytes=", 2*parallelRangeSize)) {
						recorder.WriteHeader(test.status)
						test.status = 0
					} else {
						http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(content))
					}
					response := recorder.Result()
					response.Request = request
					return response, nil
				})},
			}
			object := origin.ObjectReader{
				Context:      t.Context(),
				Client:       client,
				URL:          "http://origin.test/rows",
				Size:         int64(len(content)),
				StallTimeout: time.Minute,
				Progress:     writerFunc(func(data []byte) (int, error) { return len(data), test.progressError }),
			}
			err := new(Checker).copyObject(object, writerFunc(func(data []byte) (int, error) {
				copied = append(copied, data...)
				return len(data), test.outputError
			}), probeRetryTimeout)
			if test.expected != "" {
				assert.ErrorContains(t, err, test.expected, name)
				assert.Less(t, len(copied), len(content), name)
				return
			}
			require.NoError(t, err, name)
			assert.True(t, bytes.Equal(content, copied), name)
			assert.Equal(t, objectcore.ReadWindowBytes/parallelRangeSize, peakCount, name)
		})
	}
}
