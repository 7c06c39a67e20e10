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
		if err != nil {
			// The message is committed, so it has to be short, valid UTF-8.
			err = fmt.Errorf("%.300s", strings.ToValidUTF8(err.Error(), "?"))
		}
		if s.ctx.Err() == nil {
			s.runQueuedEvent(&s.workerQueue, func(now time.Duration) { s.core.ProbeFinished(name, session, err, now) })
		}
	})
}

// probeWorker sends its request only after the handshake has verified the
// worker's name, and follows no redirect: the worker chose the address.
func (s *server) probeWorker(name, address string) error {
	timeout := s.getTimeout()
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: "https", Host: address, Path: workerapi.ProbePath}).String(), nil)
	if err != nil {
		return err
	}
	// A cached session would outlive its worker, and a restarted worker cannot resume it.
	clientTLS := s.credentials.ClientTLS(pki.RoleWorker, name)
	clientTLS.ClientSessionCache = nil
	transport := &http.Transport{
		DialContext:            (&net.Dialer{Timeout: timeout}).DialContext,
		TLSClientConfig:        clientTLS,
		TLSHandshakeTimeout:    timeout,
		MaxResponseHeaderBytes: maxProbeHeaderBytes,
		DisableKeepAlives:      true,
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered with status %d", request.URL, response.StatusCode)
	}
	return nil
}
