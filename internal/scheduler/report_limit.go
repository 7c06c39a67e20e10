package scheduler

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file keeps large reports from displacing the other nodes' on the way to the leader.

const (
	// reportsPerHeartbeat is the rate, and the burst, at which one node's reports
	// reach the core. Above it, a report replaces the one that is waiting.
	reportsPerHeartbeat = 100
	// A report counts once more for each largeReportBytes.
	largeReportBytes  = 16 << 10
	maxReportLimiters = 1 << 16
	// A queue of batches takes no large reports above a quarter of maxQueuedBatchBytes.
	maxQueuedBatchBytes = 32 << 20
)

// reportLimiters outlive the streams, so that a new stream gets no new burst.
type reportLimiters struct {
	byIdentity *lru.Cache[string, *rate.Limiter]
}

func newReportLimiters() reportLimiters {
	cache, _ := lru.New[string, *rate.Limiter](maxReportLimiters) // The size is positive.
	return reportLimiters{cache}
}

func (l reportLimiters) getLimiter(identity pki.Identity, heartbeatInterval time.Duration) *rate.Limiter {
	limiter := rate.NewLimiter(rate.Every(heartbeatInterval/reportsPerHeartbeat), reportsPerHeartbeat)
	if earlier, found, _ := l.byIdentity.PeekOrAdd(identity.String(), limiter); found {
		earlier.SetLimit(limiter.Limit())
		return earlier
	}
	return limiter
}

// chargeReport delays the node's next report by at most one heartbeat interval, so it never makes the node silent.
func chargeReport(limiter *rate.Limiter, report proto.Message) {
	limiter.ReserveN(time.Now(), min(proto.Size(report)/largeReportBytes, reportsPerHeartbeat-1))
}

// queueBatch reports whether the whole batch was queued.
func (r *leaderRoute) queueBatch(batch *pb.ReportBatch) bool {
	size := int64(proto.Size(batch))
	isWhole := true
	if r.queuedBytes.Load()+size > maxQueuedBatchBytes/4 {
		batch.Workers = slices.DeleteFunc(batch.Workers, isLargeReport)
		batch.Gateways = slices.DeleteFunc(batch.Gateways, isLargeReport)
		remainingSize := int64(proto.Size(batch))
		size, isWhole = remainingSize, remainingSize == size
	}
	if r.queuedBytes.Add(size) <= maxQueuedBatchBytes {
		select {
		case r.batches <- batch:
			return isWhole
		default:
		}
	}
	r.queuedBytes.Add(-size)
	return false
}

func isLargeReport[Report proto.Message](report Report) bool {
	return proto.Size(report) > largeReportBytes
}
