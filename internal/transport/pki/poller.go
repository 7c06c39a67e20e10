package pki

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// The first timeout skips a paused scheduler; the second suits an overloaded one.
	shortPollTimeout = 2 * time.Second
	longPollTimeout  = 15 * time.Second
)

// RevocationPoller is the revocation predicate of the file origin, which has no stream. It
// copies the schedulers' list, and stores it beside the credentials. While no scheduler
// answers, it refuses the names that it already knows.
type RevocationPoller struct {
	credentials *Credentials
	path        string
	// listDigest and storedCount belong to Poll. listDigest is never nil.
	listDigest  []byte
	storedCount int

	mutex   sync.Mutex
	revoked map[string]bool
}

// NewRevocationPoller installs a poller as the predicate of an origin's credentials, which must have a directory.
func NewRevocationPoller(credentials *Credentials) (*RevocationPoller, error) {
	poller := &RevocationPoller{
		credentials: credentials, path: filepath.Join(credentials.directory, revokedFile),
		listDigest: []byte{}, revoked: map[string]bool{},
	}
	content, err := os.ReadFile(poller.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	poller.addNames(strings.Fields(string(content)))
	poller.storedCount = len(poller.revoked)
	credentials.SetRevoked(poller.isRevoked)
	return poller, nil
}

func (p *RevocationPoller) isRevoked(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.revoked[name]
}

func (p *RevocationPoller) addNames(names []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, name := range names {
		p.revoked[name] = true
	}
}

// Run calls Poll at the interval until ctx ends.
func (p *RevocationPoller) Run(ctx context.Context, interval time.Duration, logger *slog.Logger) {
	failing := false
	for ctxtime.Sleep(ctx, interval) {
		err := p.Poll(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			logger.Warn("cannot update the revoked names", "error", err)
		}
		failing = err != nil
	}
}

// Poll updates and stores the revoked names. Its calls must not overlap.
func (p *RevocationPoller) Poll(ctx context.Context) error {
	err := p.fetchList(ctx)
	// This aborts the requests of revoked clients.
	p.credentials.SetRevoked(p.isRevoked)
	return errors.Join(err, p.storeNames())
}

// fetchList begins again if the list changes between two pages.
func (p *RevocationPoller) fetchList(ctx context.Context) error {
	var digest []byte
	for lastName := ""; ; {
		response, err := p.findRevoked(ctx, &pb.FindRevokedRequest{KnownListDigest: p.listDigest, ListAfter: lastName})
		if err != nil {
			return err
		}
		if lastName != "" && !bytes.Equal(digest, response.ListDigest) {
			lastName = ""
			continue
		}
		digest = response.ListDigest
		if len(response.ListPage) == 0 {
			p.listDigest = append([]byte{}, digest...)
			return nil
		}
		lastName = response.ListPage[len(response.ListPage)-1]
	}
}

func (p *RevocationPoller) storeNames() error {
	var names []string
	p.mutex.Lock()
	if len(p.revoked) > p.storedCount {
		names = slices.Collect(maps.Keys(p.revoked))
	}
	p.mutex.Unlock()
	if names == nil {
		return nil
	}
	if err := writeFile(p.path, []byte(strings.Join(names, "\n")+"\n")); err != nil {
		return err
	}
	p.storedCount = len(names)
	return nil
}

// Refresh asks a scheduler about the name now.
func (p *RevocationPoller) Refresh(ctx context.Context, name string) error {
	_, err := p.findRevoked(ctx, &pb.FindRevokedRequest{Names: []string{name}})
	return err
}

// findRevoked makes one call, and records the names of its response.
func (p *RevocationPoller) findRevoked(ctx context.Context, request *pb.FindRevokedRequest) (*pb.FindRevokedResponse, error) {
	config := p.credentials.ClientTLS(RoleScheduler, "")
	response, err := callSchedulers(ctx, config, p.credentials.schedulers, shortPollTimeout, identityClient.FindRevoked, request)
	if errors.Is(err, context.DeadlineExceeded) {
		response, err = callSchedulers(ctx, config, p.credentials.schedulers, longPollTimeout, identityClient.FindRevoked, request)
	}
	if err != nil {
		return nil, err
	}
	p.addNames(slices.Concat(response.Names, response.ListPage))
	if len(response.SchedulerNames) > 0 {
		p.credentials.SetSchedulerNames(response.SchedulerNames)
	}
	return response, nil
}
