package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

const keepAliveDocument = `{"status":102}`

// newSilentScanClient returns a client whose gateway continues a scan only after two health checks, or hangs in them.
// After its header, a healthy one sends keep-alive markers instead, for longer than the timeout of a scan.
func newSilentScanClient(t *testing.T, sendsHeader, isHealthy bool) *Client {
	var checkCount atomic.Int64
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			if !isHealthy {
				<-request.Context().Done()
			}
			checkCount.Add(1)
			return
		}
		response.Header().Set("Chunksched-Snapshot", "5")
		if sendsHeader {
			_ = http.NewResponseController(response).Flush()
		}
		for range 320 {
			if sendsHeader && isHealthy && request.Header.Get(keepAliveHeader) != "" && ctxtime.Sleep(request.Context(), 100*time.Millisecond) {
				_, _ = io.WriteString(response, "\x1e"+keepAliveDocument)
				_ = http.NewResponseController(response).Flush()
				checkCount.Add(1)
			}
		}
		for !isHealthy || checkCount.Load() < 2 {
			if !ctxtime.Sleep(request.Context(), 10*time.Millisecond) {
				return
			}
		}
		_, _ = io.WriteString(response, sortedRows)
	})
	client.config.AttemptTimeout, client.config.RetryTimeout = 300*time.Millisecond, 3*time.Second
	if !isHealthy {
		client.config.AttemptTimeout, client.config.RetryTimeout = 10*time.Millisecond, 50*time.Millisecond
	}
	return client
}

func TestSilentScanLastsWhileItsGatewayIsHealthy(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ sendsHeader, isHealthy bool }{
		"before the first row": {false, true}, "between two rows": {true, true},
		"hang before the header": {false, false}, "hang after the header": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var rows []byte
			answer, err := newSilentScanClient(t, testCase.sendsHeader, testCase.isHealthy).QueryRows(t.Context(), Query{Dataset: "blocks", Where: []string{"key:1"}})
			if err == nil {
				defer answer.Close()
				rows, err = io.ReadAll(answer)
			}
			if !testCase.isHealthy {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			assert.Equal(t, sortedRows, string(rows))
		})
	}
}

func TestSilentScanEndsIfOnlyOtherGatewaysAreHealthy(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		sendsHeader    bool
		attemptTimeout time.Duration
	}{
		"after the header":  {true, 100 * time.Millisecond},
		"before the header": {false, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/healthz" {
					return
				}
				response.Header().Set("Chunksched-Snapshot", "5")
				if testCase.sendsHeader {
					_ = http.NewResponseController(response).Flush()
				}
				<-request.Context().Done()
			})
			client.config.AttemptTimeout, client.config.RetryTimeout = testCase.attemptTimeout, 3*testCase.attemptTimeout
			// After the header, this precedes the limit on any silence.
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
			defer cancel()
			answer, err := client.QueryRows(ctx, Query{Dataset: "blocks", Where: []string{"key:1"}})
			if err == nil {
				defer answer.Close()
				_, err = io.ReadAll(answer)
			}
			require.Error(t, err)
			assert.NoError(t, ctx.Err())
		})
	}
}

func TestKeepAliveMarkersAreRemovedAtAnyReadBoundary(t *testing.T) {
	t.Parallel()
	marker := string(rune(problemSeparator)) + keepAliveDocument
	interrupted := marker + sortedRows[:5] + marker + marker + sortedRows[5:] + marker
	for body, expectedErr := range map[string]error{
		interrupted + "\x1e{\"status\":200}": nil,
		interrupted:                          ErrIncomplete,
		interrupted + marker[:9]:             ErrIncomplete,
		interrupted + "\x1e{\"status\":422,\"code\":\"scan_limit\"}": ErrIncomplete,
	} {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
			for bufferSize := 1; bufferSize <= len(body); bufferSize++ {
				answer := &Answer{body: io.NopCloser(wrap(strings.NewReader(body))), cancel: func() {}, stallTimeout: time.Minute, needsEndMarker: true}
				var rows strings.Builder
				_, err := io.CopyBuffer(&rows, answer, make([]byte, bufferSize))
				require.ErrorIs(t, err, expectedErr)
				require.Equal(t, sortedRows, rows.String())
			}
		}
	}
}

// A gateway of v0.4.0, or a proxy that buffers, delivers no markers.
func TestScanWithoutKeepAliveMarkersOutlastsTheStallTimeoutOfACopy(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 400 * time.Millisecond
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			return
		}
		response.Header().Set("Chunksched-Snapshot", "5")
		_, _ = io.WriteString(response, sortedRows[:5])
		_ = http.NewResponseController(response).Flush()
		ctxtime.Sleep(request.Context(), 30*attemptTimeout)
		_, _ = io.WriteString(response, sortedRows[5:])
	})
	client.config.AttemptTimeout = attemptTimeout
	answer, err := client.QueryRows(t.Context(), Query{Dataset: "blocks", Where: []string{"key:1"}})
	require.NoError(t, err)
	defer answer.Close()
	assert.GreaterOrEqual(t, answer.stallTimeout, 100*attemptTimeout)
	rows, err := io.ReadAll(answer)
	require.NoError(t, err)
	assert.Equal(t, sortedRows, string(rows))
}
