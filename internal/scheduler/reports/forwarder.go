// Package reports carries the reports of a scheduler's workers and gateways to the leader, in
// batches. While it cannot, it sends those nodes to another scheduler.
package reports

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// minLeaderlessTimeout is four of Raft's shortest election timeouts.
	minLeaderlessTimeout = time.Second
	maxQueuedBatches     = 1024
	// With maxBatchCalls in flight, further batches are merged.
	maxBatchCalls = 8
	// mergedBatchBytes is the size above which no further batch is merged into a call.
	mergedBatchBytes = 1 << 20
	// A queue of batches takes no large reports above a quarter of maxQueuedBatchBytes.
	maxQueuedBatchBytes = 32 << 20
)

// Forwarder implements schedulercore.Output.Forward, and PeerService.ForwardReports.
type Forwarder struct {
	process     *process.Process
	driver      *driver.Driver
	peers       *peers.Client
	lostBatches prometheus.Counter
	// queue is guarded by the driver's mutex. It is nil before the first batch.
	queue *leaderQueue
}

// NewForwarder registers its metric with process.
func NewForwarder(process *process.Process, driver *driver.Driver, peers *peers.Client) *Forwarder {
	return &Forwarder{process: process, driver: driver, peers: peers, lostBatches: process.NewCounter("lost_report_batches_total", "Batches of reports that did not reach a leader.")}
}

// leaderQueue has the batches for one leader, so a paused leader cannot delay its successor.
type leaderQueue struct {
	*peers.LeaderRoute
	batches chan *pb.ReportBatch
	// queuedBytes is the encoded size of the batches that are queued or in flight.
	queuedBytes atomic.Int64
	// failingSince is nil, or the time of the first of the consecutive batches that were lost.
	failingSince atomic.Pointer[time.Time]
}

// WatchLeader ends the route to a former leader even if nothing asks for a route.
//
// Without a leader for longer than an ordinary election, this scheduler is probably
// cut off from the others, and its gateways would wait for the silence timeout. So it
// sends them to the next one. Workers stay: their reconnects would delay a slow election.
func (f *Forwarder) WatchLeader(ctx context.Context) {
	// leaderSeenAt is zero once the gateways have been released.
	var leaderSeenAt time.Time
	wasReady := false
	for ctxtime.Sleep(ctx, peers.LeaderPollInterval) {
		isReady := f.process.Node.IsReady()
		if wasReady && !isReady {
			f.driver.RunEvent(func(view driver.View) {
				view.Core.ReleaseNodes("this scheduler's disk has failed, or its state has diverged")
			})
		}
		wasReady = isReady
		if f.peers.GetLeaderRoute() != nil {
			leaderSeenAt = time.Now()
		} else if !leaderSeenAt.IsZero() && time.Since(leaderSeenAt) > max(f.process.GetSettings().HeartbeatInterval/2, minLeaderlessTimeout) {
			leaderSeenAt = time.Time{}
			f.driver.RunEvent(func(view driver.View) { view.Core.ReleaseGateways() })
		}
	}
}

// Forward implements schedulercore.Output. Nodes repeat their reports, so a
// batch is dropped if there is no leader or its queue is full.
func (f *Forwarder) Forward(batch *pb.ReportBatch) {
	route := f.peers.GetLeaderRoute()
	if route != nil && (f.queue == nil || f.queue.LeaderRoute != route) {
		queue := &leaderQueue{LeaderRoute: route, batches: make(chan *pb.ReportBatch, maxQueuedBatches)}
		f.queue = queue
		f.process.Go(func() { f.sendBatches(queue) })
	}
	if route == nil || !f.queue.queueBatch(batch) {
		f.lostBatches.Inc()
	}
}

// sendBatches overlaps its calls, so that a batch does not wait for the round trip of
// the last. The leader orders the reports by their sequence numbers.
func (f *Forwarder) sendBatches(queue *leaderQueue) {
	forwardReports := f.ForwardReports
	if queue.Name != f.process.Name {
		forwardReports = f.peers.NewPeerService(queue.Context, queue.Name, queue.Address).ForwardReports
	}
	slots := semaphore.NewWeighted(maxBatchCalls)
	for {
		if err := slots.Acquire(queue.Context, 1); err != nil {
			return
		}
		select {
		case <-queue.Context.Done():
			return
		case first := <-queue.batches:
			batch, queuedBytes := mergeBatches(first, queue.batches)
			f.process.Go(func() {
				defer slots.Release(1)
				defer queue.queuedBytes.Add(-int64(queuedBytes))
				ctx, cancel := context.WithTimeout(queue.Context, f.process.GetTimeout())
				defer cancel()
				_, err := forwardReports(ctx, batch)
				f.observeForwarding(queue, err)
			})
		}
	}
}

// observeForwarding releases the nodes of a follower that receives the log but cannot
// forward reports. Their heartbeats arrive, so they would stay, and count as silent.
func (f *Forwarder) observeForwarding(queue *leaderQueue, err error) {
	if err == nil {
		queue.failingSince.Store(nil)
		return
	}
	f.lostBatches.Inc()
	f.process.Logger.Debug("cannot forward reports", "leader", queue.Name, "error", err)
	queue.failingSince.CompareAndSwap(nil, new(time.Now()))
	since := queue.failingSince.Load()
	isLasting := since != nil && time.Since(*since) > f.process.GetTimeout() && queue.Context.Err() == nil
	if isLasting && queue.failingSince.CompareAndSwap(since, nil) {
		f.process.Logger.Error("cannot forward reports, so workers and gateways are sent to another scheduler", "leader", queue.Name, "error", err)
		f.driver.RunEvent(func(view driver.View) { view.Core.ReleaseNodes("this scheduler cannot forward reports to the leader") })
	}
}

// mergeBatches appends the queued batches to first, under the newest ID, so that
// the round-trip time does not limit the rate of batches. It also returns the sum of their sizes.
func mergeBatches(first *pb.ReportBatch, queue <-chan *pb.ReportBatch) (*pb.ReportBatch, int) {
	merged := &pb.ReportBatch{}
	for batch, size := first, 0; ; batch = <-queue {
		merged.Id, merged.Overloaded = batch.GetId(), merged.Overloaded || batch.GetOverloaded()
		merged.Workers = append(merged.Workers, batch.GetWorkers()...)
		merged.Gateways = append(merged.Gateways, batch.GetGateways()...)
		merged.Objects = append(merged.Objects, batch.GetObjects()...)
		size += proto.Size(batch)
		if len(queue) == 0 || size >= mergedBatchBytes {
			return merged, size
		}
	}
}

// ForwardReports implements PeerService.
func (f *Forwarder) ForwardReports(_ context.Context, batch *pb.ReportBatch) (*pb.ForwardReportsResponse, error) {
	f.driver.RunEvent(func(view driver.View) {
		view.Core.ReceiveBatch(batch, view.Now)
		if len(batch.GetGateways()) > 0 {
			view.NotifyProgress()
		}
	})
	return &pb.ForwardReportsResponse{}, nil
}

// queueBatch reports whether the whole batch was queued.
func (q *leaderQueue) queueBatch(batch *pb.ReportBatch) bool {
	size := int64(proto.Size(batch))
	isWhole := true
	if q.queuedBytes.Load()+size > maxQueuedBatchBytes/4 {
		batch.Workers = slices.DeleteFunc(batch.Workers, isLargeReport)
		batch.Gateways = slices.DeleteFunc(batch.Gateways, isLargeReport)
		remainingSize := int64(proto.Size(batch))
		size, isWhole = remainingSize, remainingSize == size
	}
	if q.queuedBytes.Add(size) <= maxQueuedBatchBytes {
		select {
		case q.batches <- batch:
			return isWhole
		default:
		}
	}
	q.queuedBytes.Add(-size)
	return false
}

func isLargeReport[Report proto.Message](report Report) bool {
	return proto.Size(report) > largeReportBytes
}
