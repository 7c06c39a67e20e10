package client

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// newSilentScanClient returns a client whose gateway continues a scan only after two health checks, or hangs in them.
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
		instance       string
		sendsHeader    bool
		attemptTimeout time.Duration
	}{
		"known instance":    {"hanging", true, 100 * time.Millisecond},
		"gateway of v0.4.0": {"", true, 10 * time.Millisecond},
		"before the header": {"", false, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/healthz" {
					response.Header().Set("Chunksched-Instance", "other")
					return
				}
				response.Header().Set("Chunksched-Snapshot", "5")
				response.Header().Set("Chunksched-Instance", testCase.instance)
				if testCase.sendsHeader {
					_ = http.NewResponseController(response).Flush()
				}
				<-request.Context().Done()
			})
			client.config.AttemptTimeout, client.config.RetryTimeout = testCase.attemptTimeout, 3*testCase.attemptTimeout
			// With a known instance, this precedes the limit on any silence.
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

func TestSilentScanLastsWhileItsGatewayAnswersSomeHealthChecks(t *testing.T) {
	t.Parallel()
	var checkCount atomic.Int64
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Chunksched-Instance", "scanning")
		if request.URL.Path == "/healthz" {
			if checkCount.Add(1)%40 != 0 {
				response.Header().Set("Chunksched-Instance", "other")
			}
			return
		}
		response.Header().Set("Chunksched-Snapshot", "5")
		_ = http.NewResponseController(response).Flush()
		for checkCount.Load() < 130 {
			if !ctxtime.Sleep(request.Context(), 10*time.Millisecond) {
				return
			}
		}
		_, _ = io.WriteString(response, sortedRows)
	})
	client.config.AttemptTimeout = 300 * time.Millisecond
	answer, err := client.QueryRows(t.Context(), Query{Dataset: "blocks", Where: []string{"key:1"}})
	require.NoError(t, err)
	defer answer.Close()
	rows, err := io.ReadAll(answer)
	require.NoError(t, err)
	assert.Equal(t, sortedRows, string(rows))
}
