package scheduler

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	maxConcurrentProbes = 128
	maxProbeHeaderBytes = 4 << 10
)

// Probe implements schedulercore.Output. A probe that is still queued at the end of
// its period of leadership is dropped, as is the core's record of it.
func (s *server) Probe(name, address string, session uint64) {
	period := s.leadership
	// The first failure of an incarnation is committed at once, so that the worker learns of a wrong address.
	worker := s.machine.State().WorkerByName(name)
	isRepeated := worker.IsReachable() || worker.ProbeError() != ""
	s.tasks.Go(func() {
		if s.probeSlots.Acquire(s.ctx, 1) != nil {
			return
		}
		var isCurrent bool
		s.runQueuedEvent(&s.workerQueue, func(time.Duration) { isCurrent = s.leadership == period })
		if !isCurrent || s.workerGate.waitForHandshake(s.ctx) != nil {
			s.probeSlots.Release(1)
			return
		}
		err := s.probeWorker(name, address)
		if err != nil && isRepeated && s.passesOnPeer(&pb.InspectWorkerRequest{Name: name, Address: address}, s.getTimeout()) {
			err = nil
		}
		s.probeSlots.Release(1)
		if s.ctx.Err() == nil {
			s.runQueuedEvent(&s.workerQueue, func(now time.Duration) { s.core.ProbeFinished(name, session, err, now) })
		}
	})
}

func (s *server) probeWorker(name, address string) error {
	ctx, cancel := context.WithTimeout(s.ctx, s.getTimeout())
	defer cancel()
	client := s.newWorkerClient(name, address)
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
		return &pb.InspectWorkerResponse{}, s.probeWorker(request.GetName(), request.GetAddress())
	}
	audit := schedulercore.Audit{Name: request.GetName(), Address: request.GetAddress()}
	for _, found := range request.GetCopies() {
		audit.Copies = append(audit.Copies, schedulercore.StoredChunk{Version: found.GetVersion(), Spec: found.GetOrder().GetChunk(), KeyField: found.GetOrder().GetKeyField()})
	}
	return &pb.InspectWorkerResponse{}, s.auditWorker(audit).Err
}

// workerClient sends a request only after the handshake has verified the worker's
// name, and follows no redirect: the worker chose the address.
type workerClient struct {
	transport     *http.Transport
	name, address string
	// responseTimeout limits the wait for the header of an audit's read.
	responseTimeout time.Duration
}

func (s *server) newWorkerClient(name, address string) workerClient {
	timeout := s.getTimeout()
	// A cached session would outlive its worker, and a restarted worker cannot resume it.
	clientTLS := s.credentials.ClientTLS(pki.RoleWorker, name)
	clientTLS.ClientSessionCache = nil
	return workerClient{name: name, address: address, responseTimeout: responseTimeoutFactor * timeout, transport: &http.Transport{
		DialContext:            workerdial.NewHTTPDialer(timeout),
		TLSClientConfig:        clientTLS,
		TLSHandshakeTimeout:    timeout,
		MaxResponseHeaderBytes: maxProbeHeaderBytes,
		DisableCompression:     true,
	}}
}

// sendRequest takes a path with its query.
func (c workerClient) sendRequest(ctx context.Context, target string) (*http.Response, error) {
	path, query, _ := strings.Cut(target, "?")
	request, err := http.NewRequestWithContext(workerdial.WithName(ctx, c.name), http.MethodGet, (&url.URL{Scheme: "https", Host: c.address, Path: path, RawQuery: query}).String(), nil)
	if err != nil {
		return nil, err
	}
	return c.transport.RoundTrip(request)
}
