// Package workercheck dials workers for the core. A probe shows that a worker can be reached,
// and an audit that it serves the bytes of its copies.
package workercheck

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/handshake"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcore"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/scheduler/quarantine"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/workerdial"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// Inspector implements Probe and AuditWorker of schedulercore.Output, and PeerService.InspectWorker.
type Inspector struct {
	process      *process.Process
	driver       *driver.Driver
	peers        *peers.Client
	handshakes   *handshake.Limiter
	workerDialer *workerdial.Dialer
	audits       *prometheus.CounterVec

	probeSlots, backgroundProbeSlots, awaitedProbeSlots *semaphore.Weighted
}

// NewInspector registers its metric with owner.
func NewInspector(owner *process.Process, driver *driver.Driver, peers *peers.Client, handshakes *handshake.Limiter, dialer *workerdial.Dialer) *Inspector {
	return &Inspector{
		process: owner, driver: driver, peers: peers, handshakes: handshakes, workerDialer: dialer,
		probeSlots: semaphore.NewWeighted(maxConcurrentProbes), backgroundProbeSlots: semaphore.NewWeighted(maxBackgroundProbes),
		awaitedProbeSlots: semaphore.NewWeighted(maxAwaitedProbes),
		audits: promauto.With(owner.Registry).NewCounterVec(prometheus.CounterOpts{
			Name: process.MetricPrefix + "worker_audits_total",
			Help: "Samples of proven reads that this scheduler has taken from accused or quarantined workers.",
		}, []string{"result"}),
	}
}

// passesOnPeer keeps a fault in this scheduler's own network path from counting against a worker.
func (i *Inspector) passesOnPeer(request *pb.InspectWorkerRequest, timeout time.Duration) bool {
	return i.peers.FindSucceedingPeer(timeout, func(ctx context.Context, peer api.PeerServiceClient) error {
		_, err := peer.InspectWorker(ctx, request)
		return err
	}) != ""
}

// InspectWorker implements PeerService.
func (i *Inspector) InspectWorker(ctx context.Context, request *pb.InspectWorkerRequest) (*pb.InspectWorkerResponse, error) {
	if len(request.GetCopies()) == 0 {
		return &pb.InspectWorkerResponse{}, i.probeWorker(ctx, request)
	}
	audit := quarantine.Audit{Name: request.GetName(), Address: request.GetAddress(), Relays: request.GetRelays()}
	for _, found := range request.GetCopies() {
		audit.Copies = append(audit.Copies, objectcore.StoredChunk{Version: found.GetVersion(), Spec: found.GetOrder().GetChunk(), KeyField: found.GetOrder().GetKeyField()})
	}
	return &pb.InspectWorkerResponse{}, i.auditWorker(audit).Err
}

// workerClient sends a request only after the handshake has verified the worker's
// name, and follows no redirect: the worker chose the address.
type workerClient struct {
	transport *http.Transport
	target    workerdial.Target
	// responseTimeout limits the wait for the header of an audit's read.
	responseTimeout time.Duration
}

func (i *Inspector) newWorkerClient(target workerdial.Target) workerClient {
	timeout := i.process.GetTimeout()
	// A cached session would outlive its worker, and a restarted worker cannot resume it.
	clientTLS := i.process.Credentials.ClientTLS(pki.RoleWorker, target.Name)
	clientTLS.ClientSessionCache = nil
	return workerClient{target: target, responseTimeout: responseTimeoutFactor * timeout, transport: &http.Transport{
		DialContext:            i.workerDialer.NewHTTPDialer(timeout),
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
