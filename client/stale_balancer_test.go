package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

func TestStaleGatewayBehindALoadBalancerIsRetried(t *testing.T) {
	for _, serveStale := range []http.HandlerFunc{serveStaleRows, serveProblem(http.StatusServiceUnavailable, "5", true)} {
		var requestCount atomic.Int64
		client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) <= 2 {
				serveStale(response, request)
			} else {
				serveRows("6")(response, request)
			}
		})
		client.config.AttemptTimeout, client.config.RetryTimeout = time.Minute, time.Minute
		_, snapshot, err := client.ReadRows(t.Context(), testQuery)
		require.NoError(t, err)
		assert.EqualValues(t, 6, snapshot)
	}
}

func TestFollowerDoesNotWaitOnAStaleGateway(t *testing.T) {
	allowStale := make(chan string, 1)
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		allowStale <- request.URL.Query().Get("allow_stale")
		http.NotFound(response, request)
	})
	client.config.AttemptTimeout = time.Minute
	_, err := client.ReadFeed(t.Context(), FeedQuery{Dataset: "events", Since: 1, Wait: time.Minute})
	require.Error(t, err)
	assert.Equal(t, "false", <-allowStale)
}

func TestAllowStaleFollowsTheRefusalOfAnotherGatewayBehindALoadBalancer(t *testing.T) {
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("allow_stale") {
			serveStaleRows(response, request)
		} else {
			http.Error(response, `{"code":"not_ready","detail":"the gateway is starting"}`, http.StatusServiceUnavailable)
		}
	})
	client.config.AttemptTimeout, client.config.RetryTimeout = time.Minute, time.Nanosecond
	_, snapshot, err := client.ReadRows(t.Context(), Query{AllowStale: true})
	require.NoError(t, err)
	assert.EqualValues(t, 5, snapshot)
}

func TestTimeoutOfARequestWithAllowStaleIsDoubled(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 100 * time.Millisecond
	client := newGatewayClient(t, func(response http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("allow_stale") {
			response.Header().Set("Chunksched-Snapshot", "5")
			response.Header().Set("Chunksched-Stale", "true")
			http.Error(response, `{"code":"stale_snapshot","detail":"set allow_stale=true"}`, http.StatusServiceUnavailable)
		} else if ctxtime.Sleep(request.Context(), 10*attemptTimeout) {
			serveStaleRows(response, request)
		}
	})
	client.config.AttemptTimeout, client.config.RetryTimeout = attemptTimeout, 20*time.Second
	_, snapshot, err := client.ReadRows(t.Context(), Query{AllowStale: true})
	require.NoError(t, err)
	assert.EqualValues(t, 5, snapshot)
}
