package scheduler

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	// leaderPollInterval paces the check for a new leader, which reads memory only.
	leaderPollInterval = 20 * time.Millisecond
	// minLeaderlessTimeout is four of Raft's shortest election timeouts.
	minLeaderlessTimeout = time.Second
	maxQueuedBatches     = 1024
	// With maxBatchCalls in flight, further batches are merged.
	maxBatchCalls = 8
	// mergedBatchBytes is the size above which no further batch is merged into a call.
	mergedBatchBytes = 1 << 20
)

// leaderRoute is the path to one leader. A new leader gets a new route, with its
// own queue and connections, so a paused leader cannot delay its successor.
type leaderRoute struct {
	name, address string
	// ctx ends when another route replaces this one.
	ctx     context.Context
	cancel  context.CancelFunc
	batches chan *pb.ReportBatch
	// queuedBytes is the encoded size of the batches that are queued or in flight.
	queuedBytes atomic.Int64
	// failingSince is nil, or the time of the first of the consecutive batches that were lost.
	failingSince atomic.Pointer[time.Time]
	// api has its own connection, so that a large request cannot delay the batches.
	api *connect.Client
}

type leaderRouter struct {
	mutex sync.Mutex
	route *leaderRoute
}

// getLeaderRoute returns nil while no leader is known.
func (s *server) getLeaderRoute() *leaderRoute {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	name, address := s.node.GetLeader()
	if name == "" || s.ctx.Err() != nil {
		return nil
	}
	if current := s.router.route; current != nil {
		if current.name == name && current.address == address {
			return current
		}
		current.cancel()
	}
	route := &leaderRoute{name: name, address: address, batches: make(chan *pb.ReportBatch, maxQueuedBatches)}
	route.ctx, route.cancel = context.WithCancel(s.ctx)
	route.api = s.newPeerClient(route.ctx, route.name, route.address)
	s.tasks.Go(func() { s.sendBatches(route) })
	s.router.route = route
	return route
}

// watchLeader ends the route to a former leader even if nothing asks for a route.
//
// Without a leader for longer than an ordinary election, this scheduler is probably
// cut off from the others, and its gateways would wait for the silence timeout. So it
// sends them to the next one. Workers stay: their reconnects would delay a slow election.
func (s *server) watchLeader(ctx context.Context) {
	// leaderSeenAt is zero once the gateways have been released.
	var leaderSeenAt time.Time
	wasReady := false
	for ctxtime.Sleep(ctx, leaderPollInterval) {
		isReady := s.node.IsReady()
		if wasReady && !isReady {
			s.runEvent(func(time.Duration) {
				s.core.ReleaseNodes("this scheduler's disk has failed, or its state has diverged")
			})
		}
		wasReady = isReady
		if s.getLeaderRoute() != nil {
			leaderSeenAt = time.Now()
		} else if !leaderSeenAt.IsZero() && time.Since(leaderSeenAt) > max(s.getSettings().HeartbeatInterval/2, minLeaderlessTimeout) {
			leaderSeenAt = time.Time{}
			s.runEvent(func(time.Duration) { s.core.ReleaseGateways() })
		}
	}
}

// newPeerTransport closes its connections when ctx ends.
func (s *server) newPeerTransport(ctx context.Context, name string) *http.Transport {
	timeout := s.getTimeout()
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: timeout}).DialContext,
		TLSClientConfig:     s.credentials.ClientTLS(pki.RoleScheduler, name),
		TLSHandshakeTimeout: timeout,
		IdleConnTimeout:     time.Minute,
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout},
	}
	transport.Protocols.SetHTTP2(true)
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return transport
}

// newPeerClient closes its connections when ctx ends.
func (s *server) newPeerClient(ctx context.Context, name, address string) *connect.Client {
	transport := s.newPeerTransport(ctx, name)
	// The leader is trusted, and its answers are limited by the caller that they are relayed to.
	options := append(httpserver.ConnectOptions(), connecthttp.WithReadMaxBytes(0))
	return connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address, options...))
}

// Forward implements schedulercore.Output. Nodes repeat their reports, so a
// batch is dropped if there is no leader or its queue is full.
func (s *server) Forward(batch *pb.ReportBatch) {
	if route := s.getLeaderRoute(); route == nil || !route.queueBatch(batch) {
		s.metrics.lostBatches.Inc()
	}
}

// sendBatches overlaps its calls, so that a batch does not wait for the round trip of
// the last. The leader orders the reports by their sequence numbers.
func (s *server) sendBatches(route *leaderRoute) {
	var leader chunkschedv1connect.PeerServiceClient = peerService{s}
	if route.name != s.name {
		leader = chunkschedv1connect.NewPeerServiceClient(s.newPeerClient(route.ctx, route.name, route.address))
	}
	slots := semaphore.NewWeighted(maxBatchCalls)
	for {
		if err := slots.Acquire(route.ctx, 1); err != nil {
			return
		}
		select {
		case <-route.ctx.Done():
			return
		case first := <-route.batches:
			batch, queuedBytes := mergeBatches(first, route.batches)
			s.tasks.Go(func() {
				defer slots.Release(1)
				defer route.queuedBytes.Add(-int64(queuedBytes))
				ctx, cancel := context.WithTimeout(route.ctx, s.getTimeout())
				defer cancel()
				_, err := leader.ForwardReports(ctx, batch)
				s.observeForwarding(route, err)
			})
		}
	}
}

// observeForwarding releases the nodes of a follower that receives the log but cannot
// forward reports. Their heartbeats arrive, so they would stay, and count as silent.
func (s *server) observeForwarding(route *leaderRoute, err error) {
	if err == nil {
		route.failingSince.Store(nil)
		return
	}
	s.metrics.lostBatches.Inc()
	s.logger.Debug("cannot forward reports", "leader", route.name, "error", err)
	route.failingSince.CompareAndSwap(nil, new(time.Now()))
	since := route.failingSince.Load()
	isLasting := since != nil && time.Since(*since) > s.getTimeout() && route.ctx.Err() == nil
	if isLasting && route.failingSince.CompareAndSwap(since, nil) {
		s.logger.Error("cannot forward reports, so workers and gateways are sent to another scheduler", "leader", route.name, "error", err)
		s.runEvent(func(time.Duration) { s.core.ReleaseNodes("this scheduler cannot forward reports to the leader") })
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

// peerService implements PeerService.
type peerService struct{ *server }

func (s peerService) ForwardReports(_ context.Context, batch *pb.ReportBatch) (*pb.ForwardReportsResponse, error) {
	s.runEvent(func(now time.Duration) {
		s.core.ReceiveBatch(batch, now)
		if len(batch.GetGateways()) > 0 {
			s.notifyProgress()
		}
	})
	return &pb.ForwardReportsResponse{}, nil
}
