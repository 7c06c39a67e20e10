package gateway

import (
	"net/http"
	"time"
)

// recordLoad omits a request that waits for changes, because its duration is no latency.
func (e *exchange) recordLoad(startedAt time.Time, status int) {
	if !e.isWaiting() {
		hasFailed := status >= http.StatusInternalServerError || status == http.StatusTooManyRequests
		e.server.router.RecordQuery(time.Since(startedAt), e.sentBytes, hasFailed)
	}
}
