package reports

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// This file limits the rate of each node's reports.

const (
	// reportsPerHeartbeat is the rate, and the burst, at which one node's reports
	// reach the core. Above it, a report replaces the one that is waiting.
	reportsPerHeartbeat = 100
	// A report counts once more for each largeReportBytes.
	largeReportBytes  = 16 << 10
	maxReportLimiters = 1 << 16
)

// Limiters outlive the streams, so that a new stream gets no new burst.
type Limiters struct {
	byIdentity *lru.Cache[string, *rate.Limiter]
}

// NewLimiters returns an empty set.
func NewLimiters() Limiters {
	cache, _ := lru.New[string, *rate.Limiter](maxReportLimiters) // The size is positive.
	return Limiters{cache}
}

// GetLimiter returns the limiter of the node's reports.
func (l Limiters) GetLimiter(identity pki.Identity, heartbeatInterval time.Duration) *rate.Limiter {
	limiter := rate.NewLimiter(rate.Every(heartbeatInterval/reportsPerHeartbeat), reportsPerHeartbeat)
	if earlier, found, _ := l.byIdentity.PeekOrAdd(identity.String(), limiter); found {
		earlier.SetLimit(limiter.Limit())
		return earlier
	}
	return limiter
}

// ChargeReport delays the node's next report by at most one heartbeat interval, so it never makes the node silent.
func ChargeReport(limiter *rate.Limiter, report proto.Message) {
	limiter.ReserveN(time.Now(), min(proto.Size(report)/largeReportBytes, reportsPerHeartbeat-1))
}
