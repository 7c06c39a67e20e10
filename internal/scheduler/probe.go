package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	maxConcurrentProbes = 128
	// Background probes mostly wait for their timeouts, so they have slots of their own.
	maxBackgroundProbes = 32
	maxProbeHeaderBytes = 4 << 10
)

// Probe implements schedulercore.Output. A probe that is still queued at the end of
// its period of leadership is dropped, as is the core's record of it.
func (s *server) Probe(probe schedulercore.Probe) {
	period, slots := s.leadership, s.probeSlots
	if probe.IsBackground {
		slots = s.backgroundProbeSlots
	}
	// The first failure of an incarnation is committed at once, so that the worker learns of a wrong address.
	worker := s.machine.State().WorkerByName(probe.Target.GetName())
	isRepeated := worker.IsReachable() || worker.ProbeError() != ""
	s.tasks.Go(func() {
		if slots.Acquire(s.ctx, 1) != nil {
			return
		}
		var isCurrent bool
		s.runQueuedEvent(&s.workerQueue, func(time.Duration) { isCurrent = s.leadership == period })
		if !isCurrent || s.workerGate.waitForHandshake(s.ctx) != nil {
			slots.Release(1)
			return
		}
		err := s.probeWorker(probe.Target)
		if err != nil && isRepeated && s.passesOnPeer(probe.Target, s.getTimeout()) {
			err = nil
		}
		slots.Release(1)
		if s.ctx.Err() == nil {
			s.runQueuedEvent(&s.workerQueue, func(now time.Duration) { s.core.ProbeFinished(probe, err, now) })
		}
	})
}

func (s *server) probeWorker(request *pb.InspectWorkerRequest) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.getTimeout())
	defer cancel()
	client := s.newWorkerClient(workerdial.Target{Name: request.GetName(), Address: request.GetAddress(), Relays: request.GetRelays(), Forwarders: request.GetForwarders()})
	client.transport.DisableKeepAlives = true
	response, err := client.sendRequest(ctx, workerapi.ProbePath)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered with status %d", response.Request.URL, response.StatusCode)
	}
	return nil
}

// passesOnPeer keeps a fault in this scheduler's own network path from counting against a worker.
func (s *server) passesOnPeer(request *pb.InspectWorkerRequest, timeout time.Duration) bool {
	return s.findSucceedingPeer(timeout, func(ctx context.Context, peer chunkschedv1connect.PeerServiceClient) error {
		_, err := peer.InspectWorker(ctx, request)
		return err
	}) != ""
}

func (s peerService) InspectWorker(_ context.Context, request *pb.InspectWorkerRequest) (*pb.InspectWorkerResponse, error) {
	if len(request.GetCopies()) == 0 {
		return &pb.InspectWorkerResponse{}, s.probeWorker(request)
	}
	audit := schedulercore.Audit{Name: request.GetName(), Address: request.GetAddress(), Relays: request.GetRelays()}
	for _, found := range request.GetCopies() {
		audit.Copies = append(audit.Copies, schedulercore.StoredChunk{Version: found.GetVersion(), Spec: found.GetOrder().GetChunk(), KeyField: found.GetOrder().GetKeyField()})
	}
	return &pb.InspectWorkerResponse{}, s.auditWorker(audit).Err
}

// workerClient sends a request only after the handshake has verified the worker's
// name, and follows no redirect: the worker chose the address.
type workerClient struct {
	transport *http.Transport
	target    workerdial.Target
	// responseTimeout limits the wait for the header of an audit's read.
	responseTimeout time.Duration
}

func (s *server) newWorkerClient(target workerdial.Target) workerClient {
	timeout := s.getTimeout()
	// A cached session would outlive its worker, and a restarted worker cannot resume it.
	clientTLS := s.credentials.ClientTLS(pki.RoleWorker, target.Name)
	clientTLS.ClientSessionCache = nil
	return workerClient{target: target, responseTimeout: responseTimeoutFactor * timeout, transport: &http.Transport{
		DialContext:            s.workerDialer.NewHTTPDialer(timeout),
		TLSClientConfig:        clientTLS,
		TLSHandshakeTimeout:    timeout,
		MaxResponseHeaderBytes: maxProbeHeaderBytes,
		DisableCompression:     true,
	}}
}

// sendRequest takes a path with its query.
func (c workerClient) sendRequest(ctx context.Context, target string) (*http.Response, error) {
	path, query, _ := strings.Cut(target, "?")
	host := cmp.Or(c.target.Address, nodeprotocol.GetRelayedAddress(c.target.Name))
	request, err := http.NewRequestWithContext(workerdial.WithTarget(ctx, c.target), http.MethodGet, (&url.URL{Scheme: "https", Host: host, Path: path, RawQuery: query}).String(), nil)
	if err != nil {
		return nil, err
	}
	return c.transport.RoundTrip(request)
}
