package pki

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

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
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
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

// Refresh asks a scheduler about the names now.
func (p *RevocationPoller) Refresh(ctx context.Context, names ...string) error {
	config := p.credentials.ClientTLS(RoleScheduler, "")
	for page := range slices.Chunk(names, namesPerRequest) {
		findRevoked := func(ctx context.Context, client identityClient) error {
			response, err := client.FindRevoked(ctx, &pb.FindRevokedRequest{Names: page})
			p.mutex.Lock()
			defer p.mutex.Unlock()
			for _, name := range response.GetNames() {
				p.revoked[name] = true
			}
			return err
		}
		err := callSchedulers(ctx, config, p.credentials.schedulers, shortPollTimeout, findRevoked)
		if errors.Is(err, context.DeadlineExceeded) {
			err = callSchedulers(ctx, config, p.credentials.schedulers, longPollTimeout, findRevoked)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
