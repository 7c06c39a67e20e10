package scheduler

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const (
	maxConcurrentProbes = 128
	maxProbeHeaderBytes = 4 << 10
)

// Probe implements schedulercore.Output. A probe that is still queued at the end of
// its period of leadership is dropped, as is the core's record of it.
func (s *server) Probe(name, address string, session uint64) {
	period := s.leadership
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

// workerClient sends a request only after the handshake has verified the worker's
// name, and follows no redirect: the worker chose the address.
type workerClient struct {
	transport *http.Transport
	address   string
}

func (s *server) newWorkerClient(name, address string) workerClient {
	timeout := s.getTimeout()
	// A cached session would outlive its worker, and a restarted worker cannot resume it.
	clientTLS := s.credentials.ClientTLS(pki.RoleWorker, name)
	clientTLS.ClientSessionCache = nil
	return workerClient{address: address, transport: &http.Transport{
		DialContext:            (&net.Dialer{Timeout: timeout}).DialContext,
		TLSClientConfig:        clientTLS,
		TLSHandshakeTimeout:    timeout,
		MaxResponseHeaderBytes: maxProbeHeaderBytes,
		DisableCompression:     true,
	}}
}

// sendRequest takes a path with its query.
func (c workerClient) sendRequest(ctx context.Context, target string) (*http.Response, error) {
	path, query, _ := strings.Cut(target, "?")
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: "https", Host: c.address, Path: path, RawQuery: query}).String(), nil)
	if err != nil {
		return nil, err
	}
	return c.transport.RoundTrip(request)
}
