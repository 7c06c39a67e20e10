package pki

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// namesPerRequest keeps a request below maxIdentityRequestBytes.
	namesPerRequest = 400
	// The first timeout skips a paused scheduler; the second suits an overloaded one.
	shortPollTimeout = 2 * time.Second
	longPollTimeout  = 15 * time.Second
)

// RevocationPoller is the revocation predicate of the file origin, which has no
// stream. It asks the schedulers about the clients that it sees. While none
// answers, it refuses only the names that it already knows to be revoked.
type RevocationPoller struct {
	credentials *Credentials

	mutex   sync.Mutex
	revoked map[string]bool
	// active holds the names that were evaluated since the last poll.
	active map[string]bool
}

// NewRevocationPoller installs a poller as the predicate of an origin's credentials.
func NewRevocationPoller(credentials *Credentials) *RevocationPoller {
	poller := &RevocationPoller{credentials: credentials, revoked: map[string]bool{}, active: map[string]bool{}}
	credentials.SetRevoked(poller.isRevoked)
	return poller
}

func (p *RevocationPoller) isRevoked(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.active[name] = true
	return p.revoked[name]
}

// Run polls at the interval until ctx ends.
func (p *RevocationPoller) Run(ctx context.Context, interval time.Duration, logger *slog.Logger) {
	failing := false
	for ctxtime.Sleep(ctx, interval) {
		p.mutex.Lock()
		names := slices.Collect(maps.Keys(p.active))
		clear(p.active)
		p.mutex.Unlock()
		err := p.Refresh(ctx, names...)
		if err != nil && !failing && ctx.Err() == nil {
			logger.Warn("cannot check clients for revocation", "error", err)
		}
		failing = err != nil
		// This aborts the requests of revoked clients, and marks the others as active.
		p.credentials.SetRevoked(p.isRevoked)
	}
}

// Refresh asks a scheduler about the names now. It also asks if there is none,
// because the answer announces the schedulers' addresses.
func (p *RevocationPoller) Refresh(ctx context.Context, names ...string) error {
	config := p.credentials.ClientTLS(RoleScheduler, "")
	for start := 0; start == 0 || start < len(names); start += namesPerRequest {
		request := &pb.FindRevokedRequest{Names: names[start:min(start+namesPerRequest, len(names))]}
		response, err := callSchedulers(ctx, config, p.credentials.schedulers, shortPollTimeout, identityClient.FindRevoked, request)
		if errors.Is(err, context.DeadlineExceeded) {
			response, err = callSchedulers(ctx, config, p.credentials.schedulers, longPollTimeout, identityClient.FindRevoked, request)
		}
		if err != nil {
			return err
		}
		p.mutex.Lock()
		for _, name := range response.GetNames() {
			p.revoked[name] = true
		}
		p.mutex.Unlock()
	}
	return nil
}
