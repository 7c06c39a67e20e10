// Package pkitest creates clusters of credentials, and servers, for tests.
package pkitest

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// Cluster is a CA in memory whose methods fail the test on an error.
type Cluster struct {
	Authority *pki.Authority
	t         testing.TB
}

// New creates a CA whose credentials and tokens carry the scheduler addresses.
func New(t testing.TB, schedulers ...string) *Cluster {
	t.Helper()
	authority, err := pki.NewAuthority(schedulers)
	require.NoError(t, err)
	return &Cluster{Authority: authority, t: t}
}

// NewIdentity returns a valid identity: a worker is its own operator, and a
// publisher has every dataset.
func NewIdentity(role pki.Role, name string) pki.Identity {
	identity := pki.Identity{Role: role, Name: name}
	switch role {
	case pki.RoleWorker:
		identity.Operator = name
	case pki.RolePublisher:
		identity.Datasets = []string{pki.AllDatasets}
	}
	return identity
}

// Issue returns credentials for NewIdentity(role, name).
func (c *Cluster) Issue(role pki.Role, name string) *pki.Credentials {
	c.t.Helper()
	return c.IssueIdentity(NewIdentity(role, name))
}

// IssueIdentity returns credentials for the identity.
func (c *Cluster) IssueIdentity(identity pki.Identity) *pki.Credentials {
	c.t.Helper()
	credentials, err := c.Authority.Issue(identity)
	require.NoError(c.t, err)
	return credentials
}

// IssueDirectory returns a temporary directory with credentials, for pki.Load.
func (c *Cluster) IssueDirectory(role pki.Role, name string) string {
	c.t.Helper()
	directory := c.t.TempDir()
	require.NoError(c.t, c.Issue(role, name).Save(directory))
	return directory
}

// CreateToken returns a join token for NewIdentity(role, name). If schedulers are
// given, they replace the cluster's addresses.
func (c *Cluster) CreateToken(role pki.Role, name string, schedulers ...string) string {
	c.t.Helper()
	token, err := c.Authority.CreateToken(NewIdentity(role, name), 0, schedulers...)
	require.NoError(c.t, err)
	return token
}

// ServeScheduler serves IdentityService, beside the routes already in mux, until
// the test ends. It returns the scheduler's credentials and address.
func (c *Cluster) ServeScheduler(name string, mux *http.ServeMux) (*pki.Credentials, string) {
	c.t.Helper()
	credentials := c.Issue(pki.RoleScheduler, name)
	credentials.MountIdentityService(mux, nil)
	return credentials, Serve(c.t, credentials.PublicServerTLS(), mux)
}

// Serve serves on a free loopback port until the test ends, and returns host:port.
func Serve(t testing.TB, config *tls.Config, handler http.Handler) string {
	t.Helper()
	return ServeConfigured(t, config, handler, nil)
}

// ServeConfigured is Serve with httpserver.Config.Configure.
func ServeConfigured(t testing.TB, config *tls.Config, handler http.Handler, configure func(*http.Server)) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() {
		stopped <- httpserver.Serve(ctx, listener, httpserver.Config{Handler: handler, TLS: config, Configure: configure, GetShutdownTimeout: func() time.Duration { return time.Millisecond }})
	}()
	t.Cleanup(func() {
		cancel()
		assert.NoError(t, <-stopped)
	})
	return listener.Addr().String()
}

// NewHTTPClient returns a client of servers with the role and, unless it is empty,
// the name. Its connections are closed when the test ends.
func NewHTTPClient(t testing.TB, credentials *pki.Credentials, role pki.Role, name string) *http.Client {
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(role, name), ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}
