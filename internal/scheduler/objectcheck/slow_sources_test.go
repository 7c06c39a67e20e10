package objectcheck

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
)

// slowBody delivers 10 kB after each interval.
type slowBody struct {
	ctx      context.Context
	source   io.Reader
	interval time.Duration
	onClose  func()
}

func (b slowBody) Read(buffer []byte) (int, error) {
	if !ctxtime.Sleep(b.ctx, b.interval) {
		return 0, b.ctx.Err()
	}
	return b.source.Read(buffer[:min(len(buffer), 10e3)])
}

func (b slowBody) Close() error {
	b.onClose()
	return nil
}

func TestReadOfACopyIsHedgedOnlyIfItsHolderIsSilent(t *testing.T) {
	object, builder := bytes.Repeat([]byte("x"), maxCopyReadSize), &proof.Builder{}
	_, _ = builder.Write(object)
	root, tree := builder.Finish()
	var encoded bytes.Buffer
	require.NoError(t, proof.Encode(&encoded, bytes.NewReader(object), bytes.NewReader(tree), maxCopyReadSize, 0, maxCopyReadSize))
	for firstInterval, expectedCount := range map[time.Duration]int64{100 * time.Millisecond: 1, time.Hour: 2} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			client := &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
				assert.NotEmpty(t, request.Header.Get(workerapi.CopyReadField))
				body := slowBody{request.Context(), bytes.NewReader(encoded.Bytes()), 100 * time.Millisecond, func() {}}
				if requestCount.Add(1) == 1 {
					body.interval = firstInterval
				}
				return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
			})}
			checker := &Checker{process: &process.Process{}, openCopy: func(workerdial.Target, uint64) (*http.Client, string) { return client, "http://worker.test" }}
			checker.process.SetSettings(settings.Settings{})
			held := objectcore.Copy{Version: 1, Root: root, Size: maxCopyReadSize}
			reader := &copyReader{ctx: t.Context(), checker: checker, copies: []objectcore.Copy{held, held, held}, clients: make([]copyClient, 3)}
			_, err := reader.ReadAt(make([]byte, maxCopyReadSize), 0)
			require.NoError(t, err)
			assert.Equal(t, expectedCount, requestCount.Load())
		})
	}
}

func TestCountsWaitForLongCountsAtAnOriginThatLimitsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount, maxRunningCount, objectURL = 8, 2, "http://origin.test/rows"
		rows := strings.Repeat("x", 1600e3)
		var runningCount, servedCount atomic.Int64
		client := &origin.Client{HTTP: &http.Client{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
			if runningCount.Add(1) > maxRunningCount {
				runningCount.Add(-1)
				return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody, Request: request}, nil
			}
			servedCount.Add(1)
			recorder := httptest.NewRecorder()
			http.ServeContent(recorder, request, "", time.Time{}, strings.NewReader(rows))
			response := recorder.Result()
			response.Request, response.Body = request, slowBody{request.Context(), response.Body, 100 * time.Millisecond, sync.OnceFunc(func() { runningCount.Add(-1) })}
			return response, nil
		})}}
		var checker Checker
		var counts sync.WaitGroup
		for range objectCount {
			counts.Go(func() {
				object := origin.ObjectReader{Context: t.Context(), Client: client, URL: objectURL, Size: int64(len(rows)), StallTimeout: time.Minute}
				assert.NoError(t, checker.copyWithRetries(object, io.Discard, 0, object.Size, countRetryTimeout))
			})
		}
		time.Sleep(minCheckHedgeDelay)
		assert.True(t, checker.getHost(objectURL).isLimitingRequests(), "another scheduler would repeat the counts")
		counts.Wait()
		assert.EqualValues(t, objectCount, servedCount.Load())
		assert.False(t, checker.getHost(objectURL).isLimitingRequests())
	})
}
