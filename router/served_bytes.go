package router

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file reports the verified bytes of each worker to the schedulers (journal/accounting.md).

const (
	servedShardCount = 32
	// A batch is followed by a pause of servedPausePerWorker for each of its workers, which limits the
	// leader's load from a gateway. The pause is within minServedHeartbeats and maxServedPause.
	servedPausePerWorker = time.Second / 32
	minServedHeartbeats  = 3
	maxServedPause       = 10 * time.Minute
	// finalReportTimeout limits the delay of a shutdown.
	finalReportTimeout = time.Second
)

// servedCounter sums bytes by the worker's name, which outlasts a recovery.
type servedCounter [servedShardCount]struct {
	mutex      sync.Mutex
	byteCounts map[string]int64
	_          cpu.CacheLinePad
}

func (c *servedCounter) addBytes(worker *Worker, byteCount int64) {
	shard := &c[worker.ID%servedShardCount]
	shard.mutex.Lock()
	if shard.byteCounts == nil {
		shard.byteCounts = map[string]int64{}
	}
	shard.byteCounts[worker.Name] += byteCount
	shard.mutex.Unlock()
}

// takeBatch resets the counter, and returns the batch that follows previous.
func (c *servedCounter) takeBatch(previous *pb.ServedBatch) *pb.ReportServedBytesRequest {
	request := &pb.ReportServedBytesRequest{Batch: &pb.ServedBatch{Process: previous.GetProcess(), Sequence: previous.GetSequence() + 1}}
	for index := range c {
		shard := &c[index]
		shard.mutex.Lock()
		byteCounts := shard.byteCounts
		shard.byteCounts = nil
		shard.mutex.Unlock()
		for name, byteCount := range byteCounts {
			request.Workers, request.ByteCounts = append(request.Workers, name), append(request.ByteCounts, byteCount)
		}
	}
	return request
}

// reportServedBytes repeats each batch unchanged until it is committed, so that it counts once.
func (r *Router) reportServedBytes(ctx context.Context, report func(context.Context, *pb.ReportServedBytesRequest) error) {
	request, isCommitted := &pb.ReportServedBytesRequest{Batch: &pb.ServedBatch{Process: rand.Uint64()}}, true
	for {
		minPause := minServedHeartbeats * r.selector.Snapshot().Settings().HeartbeatInterval
		pause := min(max(time.Duration(len(request.Workers))*servedPausePerWorker, minPause), maxServedPause)
		if !ctxtime.Sleep(ctx, pause-rand.N(pause/4)) {
			break
		}
		if isCommitted {
			request = r.served.takeBatch(request.Batch)
		}
		isCommitted = len(request.Workers) == 0 || report(ctx, request) == nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalReportTimeout)
	defer cancel()
	requests := []*pb.ReportServedBytesRequest{request, r.served.takeBatch(request.Batch)}
	if isCommitted {
		requests = requests[1:]
	}
	for _, request := range requests {
		if request.IsFinal = true; len(request.Workers) > 0 {
			if err := report(ctx, request); err != nil {
				r.logger.Info("the last served bytes are not counted in the workers' usage", "error", err)
			}
		}
	}
}
