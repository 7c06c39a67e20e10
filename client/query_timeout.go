package client

import (
	"context"
	"encoding/json"
	"net/url"
	"sync/atomic"
	"time"
)

// headerTimer limits the wait for a response header. A scan, which may find no row for
// a long time, gets stallTimeoutFactor times as long as a request that only copies bytes.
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
	t.isScan.Store(query.Table != "" || len(query.Where) > 0 || len(query.Fields) > 0)
	if query.metadata != nil {
		t.timeout += query.metadata.wait
	} else if !t.isScan.Load() {
		t.timers = append(t.timers, time.AfterFunc(timeout/2, func() { t.isScan.Store(c.startsWithParquet(ctx, gatewayIndex, query, timeout/2)) }))
	}
	for _, factor := range []time.Duration{1, stallTimeoutFactor} {
		t.timers = append(t.timers, time.AfterFunc(factor*t.timeout, func() {
			if factor >= t.getFactor() && t.isSettled.CompareAndSwap(false, true) {
				cancel()
			}
		}))
	}
	return t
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
