package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

// maxSilenceFactor, times Config.AttemptTimeout, limits the health checks before a
// header. With DefaultAttemptTimeout, that is the default of max_query_duration.
const maxSilenceFactor = 600

// headerTimer limits the wait for a response header. A scan, which may find no row for
// a long time, gets stallTimeoutFactor times as long as a request that only copies bytes, and after one
// timeout as long as its gateway is healthy. The first attempt does not, because behind a load balancer
// another gateway may answer the health checks.
type headerTimer struct {
	timeout time.Duration
	// isScan may also be set later, because every read of Parquet is a scan.
	isScan atomic.Bool
	// isSettled is set by the expiry or by stop, whichever is first.
	isSettled atomic.Bool
	timers    []*time.Timer
}

// startHeaderTimer calls cancel at the expiry. If a plain query has no header after half of
// timeout, it asks for the format. A gateway that hangs does not answer that either.
func (c *Client) startHeaderTimer(ctx context.Context, gatewayIndex int, query Query, timeout time.Duration, cancel func()) *headerTimer {
	t := &headerTimer{timeout: timeout}
	t.isScan.Store(
		query.Table != "" || len(query.Where) > 0 || len(query.Fields) > 0 || query.Alternatives != nil ||
			query.explains || query.isArrow,
	)
	if query.metadata != nil {
		t.timeout += query.metadata.wait
	} else if !t.isScan.Load() {
		t.timers = append(t.timers, time.AfterFunc(timeout/2, func() { t.isScan.Store(c.startsWithParquet(ctx, gatewayIndex, query, timeout/2)) }))
	}
	for _, factor := range []time.Duration{1, stallTimeoutFactor} {
		t.timers = append(t.timers, time.AfterFunc(factor*t.timeout, func() {
			if factor > 1 && t.isScan.Load() && timeout > c.config.AttemptTimeout {
				c.waitForGatewayFailure(ctx, gatewayIndex, &t.isSettled)
			}
			if factor >= t.getFactor() && t.isSettled.CompareAndSwap(false, true) {
				cancel()
			}
		}))
	}
	return t
}

// waitForGatewayFailure returns once the gateway fails a health check, isSettled is set, ctx ends, or maxSilenceFactor is reached.
func (c *Client) waitForGatewayFailure(ctx context.Context, gatewayIndex int, isSettled *atomic.Bool) {
	ctx, cancel := context.WithTimeout(ctx, maxSilenceFactor*c.config.AttemptTimeout)
	defer cancel()
	for !isSettled.Load() && c.isGatewayHealthy(ctx, gatewayIndex) {
		ctxtime.Sleep(ctx, c.config.AttemptTimeout)
	}
}

// isGatewayHealthy also accepts a refused connection, because a gateway that shuts down finishes its queries.
func (c *Client) isGatewayHealthy(ctx context.Context, gatewayIndex int) bool {
	ctx, cancel := context.WithTimeout(ctx, stallTimeoutFactor*c.config.AttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(c.config.Gateways[gatewayIndex], "/")+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.gatewayHTTP.Do(request)
	if err != nil {
		return errors.Is(err, syscall.ECONNREFUSED)
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (t *headerTimer) getFactor() time.Duration {
	if t.isScan.Load() {
		return stallTimeoutFactor
	}
	return 1
}

// stop reports whether it is the first call, and precedes the expiry.
func (t *headerTimer) stop() bool {
	for _, timer := range t.timers {
		timer.Stop()
	}
	return t.isSettled.CompareAndSwap(false, true)
}

// startsWithParquet reports false unless the gateway lists the query's first chunk in that format.
func (c *Client) startsWithParquet(ctx context.Context, gatewayIndex int, query Query, timeout time.Duration) bool {
	query.metadata = &metadataRequest{suffix: "/chunks", parameters: url.Values{"limit": {"1"}}}
	response := c.requestRows(ctx, gatewayIndex, query, timeout)
	if response.err != nil {
		return false
	}
	defer response.answer.Close()
	var listing struct{ Chunks []struct{ Format string } }
	return json.NewDecoder(response.answer).Decode(&listing) == nil && len(listing.Chunks) > 0 && listing.Chunks[0].Format == "parquet"
}
