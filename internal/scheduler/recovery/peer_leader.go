package recovery

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
)

// This file distinguishes a cluster without a leader from one scheduler without a leader.
// It uses /readyz, because schedulers of different epochs refuse each other's status queries.

const (
	// hasLeaderHeader is present if the sender knows a leader.
	hasLeaderHeader = "Chunksched-Has-Leader"
	// leaderProbeTimeout bounds the delay that a silent peer adds to an authorization.
	leaderProbeTimeout = 2 * time.Second
)

// AnnounceLeader adds hasLeaderHeader to the responses of next.
func (m *Manager) AnnounceLeader(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if leader, _ := m.process.Node.GetLeader(); leader != "" {
			writer.Header().Set(hasLeaderHeader, "true")
		}
		next.ServeHTTP(writer, request)
	})
}

// checkPeersHaveNoLeader fails with CodeUnavailable, so that the caller tries its next scheduler.
// An authorization has no effect while a peer has a leader, and that leader may be waiting for a waiver.
func (m *Manager) checkPeersHaveNoLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	for name, address := range m.process.GetSchedulerAddresses() {
		probes.Go(func() error {
			if header, isReady := m.probeReadiness(ctx, name, address); !isReady || header.Get(hasLeaderHeader) == "" {
				return nil
			}
			return connect.Errorf(connect.CodeUnavailable,
				"scheduler %q had no leader for this call, but %q at %s has one", m.process.Name, name, address)
		})
	}
	return probes.Wait()
}
