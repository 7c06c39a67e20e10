package pki

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
)

// SetRevoked replaces the revocation predicate, and aborts the requests of
// revoked nodes that are in progress behind Require. Call it again whenever the
// predicate's answers change. isRevoked is called concurrently, for every
// handshake and request, and by SetRevoked itself.
func (c *Credentials) SetRevoked(isRevoked func(name string) bool) {
	c.isRevoked.Store(&isRevoked)
	c.abortRevokedRequests()
}

func (c *Credentials) abortRevokedRequests() {
	for _, request := range c.requests.list() {
		if err := c.CheckRevocation(request.identity); err != nil {
			c.requests.abort(request, err)
		}
	}
}

// SetRevokedNames is SetRevoked for a complete list of names.
func (c *Credentials) SetRevokedNames(names []string) {
	sortedNames := slices.Clone(names)
	slices.Sort(sortedNames)
	sortedNames = slices.Compact(sortedNames)
	c.SetRevoked(func(name string) bool {
		_, isRevoked := slices.BinarySearch(sortedNames, name)
		return isRevoked
	})
	c.revokedList.Store(new(sync.OnceValues(func() ([]string, []byte) {
		digest := sha256.Sum256([]byte(strings.Join(sortedNames, "\n")))
		return sortedNames, digest[:]
	})))
}

// SetSchedulerNames refuses these names in every other role, since they cannot be revoked.
func (c *Credentials) SetSchedulerNames(names []string) {
	c.schedulerNames.Store(&names)
	c.abortRevokedRequests()
}

// GetSchedulerNames returns the argument of SetSchedulerNames, which must not be modified.
func (c *Credentials) GetSchedulerNames() []string {
	if names := c.schedulerNames.Load(); names != nil {
		return *names
	}
	return nil
}

// IsRevoked evaluates the revocation predicate.
func (c *Credentials) IsRevoked(name string) bool {
	isRevoked := c.isRevoked.Load()
	return isRevoked != nil && (*isRevoked)(name)
}

// CheckRevocation repeats the part of Authorize whose result can change during the connection of a node.
func (c *Credentials) CheckRevocation(identity Identity) error {
	if c.IsRevoked(identity.Name) {
		return fmt.Errorf("%s %w", identity, ErrRevoked)
	}
	if identity.Operator != "" && c.IsRevoked(nodeprotocol.FormatRevokedOperator(identity.Operator)) {
		return fmt.Errorf("operator %q of %s %w", identity.Operator, identity, ErrRevoked)
	}
	if identity.Role != RoleScheduler && slices.Contains(c.GetSchedulerNames(), identity.Name) {
		return fmt.Errorf("%s %w", identity, ErrSchedulerName)
	}
	return nil
}

type activeRequest struct {
	certificate *x509.Certificate
	identity    Identity
	writer      http.ResponseWriter
	cancel      context.CancelCauseFunc
	// expiry aborts a client's request at expiresAt. It is nil for a node. requestSet.mutex guards both.
	expiry    *time.Timer
	expiresAt time.Time
}

// requestSet holds the requests whose handlers have not returned.
type requestSet struct {
	mutex    sync.Mutex
	requests map[*activeRequest]struct{}
	// clientRequests is the subset that has an expiry.
	clientRequests map[*activeRequest]struct{}
}

func (s *requestSet) add(request *activeRequest, clock *medianClock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requests == nil {
		s.requests, s.clientRequests = map[*activeRequest]struct{}{}, map[*activeRequest]struct{}{}
	}
	s.requests[request] = struct{}{}
	if request.identity.Role.isClient() {
		s.scheduleExpiry(request, clock.getExpiryTime())
	}
}

// scheduleExpiry also extends the client's other requests, because a connection cannot
// present a renewed certificate. The caller holds the mutex.
func (s *requestSet) scheduleExpiry(request *activeRequest, now time.Time) {
	request.expiresAt = getLifetimeEnd(request.certificate)
	request.expiry = time.AfterFunc(request.expiresAt.Sub(now), func() {
		s.abort(request, checkClientLifetime(request.identity, request.certificate, getLifetimeEnd(request.certificate)))
	})
	for other := range s.clientRequests {
		if other.expiresAt.Before(request.expiresAt) && other.identity.equal(request.identity) {
			other.expiresAt = request.expiresAt
			other.expiry.Reset(other.expiresAt.Sub(now))
		}
	}
	s.clientRequests[request] = struct{}{}
}

func (s *requestSet) remove(request *activeRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.requests, request)
	if request.expiry != nil {
		request.expiry.Stop()
		delete(s.clientRequests, request)
	}
}

func (s *requestSet) list() []*activeRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.requests))
}

// abort holds the mutex because a ResponseWriter must not be used after its
// handler has returned.
func (s *requestSet) abort(request *activeRequest, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, active := s.requests[request]; !active {
		return
	}
	request.cancel(cause)
	// Expired deadlines unblock a handler that is reading or writing.
	controller, expired := http.NewResponseController(request.writer), time.Unix(1, 0)
	_ = controller.SetReadDeadline(expired)
	_ = controller.SetWriteDeadline(expired)
}
