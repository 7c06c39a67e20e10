package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Errors of peer verification, for errors.Is.
var (
	ErrOtherCluster  = errors.New("belongs to another cluster")
	ErrRevoked       = errors.New("is revoked")
	ErrSchedulerName = errors.New("has the name of a scheduler, which cannot be revoked: pass another --name to `chunksched token create`")
)

// ServerTLS returns the configuration of a server whose clients must have one of
// the roles, or any role if none is given, and must not be revoked.
func (c *Credentials) ServerTLS(roles ...Role) *tls.Config {
	config := c.PublicServerTLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	// Unlike VerifyPeerCertificate, VerifyConnection also runs on resumed sessions.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := c.Authorize(&state, roles...)
		return err
	}
	return config
}

// PublicServerTLS returns the configuration of a scheduler's port, which admits
// clients without a certificate so that they can join. It verifies a certificate
// against the CA and leaves role and revocation to Require or Authorize, which can
// tell the client why it is refused. Every other use of the port must call them.
func (c *Credentials) PublicServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		ClientAuth:     tls.VerifyClientCertIfGiven,
		ClientCAs:      c.roots,
		Time:           c.clock.getTime,
	}
}

// ClientTLS returns the configuration for dialing a server that has the role and,
// unless it is empty, the name. It is cheap to call for each connection: all
// configurations share one session cache.
func (c *Credentials) ClientTLS(role Role, name string) *tls.Config {
	config := &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		ClientSessionCache:   c.sessions,
		// VerifyConnection replaces the default verification, which needs a host name.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			// The cache holds only sessions whose chain was verified, and crypto/tls
			// does not resume one whose certificate has expired.
			if !state.DidResume {
				if err := verifyServerChain(state.PeerCertificates[0], c.roots); err != nil {
					return err
				}
			}
			identity, err := c.checkPeer(state.PeerCertificates[0], []Role{role})
			if err == nil && name != "" && identity.Name != name {
				return fmt.Errorf("the server is %s, expected %q", identity, name)
			}
			return err
		},
	}
	if name != "" {
		// ServerName is the session cache key. The default, the host, would be the
		// same for all nodes of a machine.
		config.ServerName = name + getServerNameSuffix(role)
	}
	return config
}

func getServerNameSuffix(role Role) string { return "." + string(role) }

// DeleteSessions removes the cached TLS session of each server that has the role and
// a name for which isDeleted is true.
func (c *Credentials) DeleteSessions(role Role, isDeleted func(name string) bool) {
	suffix := getServerNameSuffix(role)
	for _, key := range c.sessions.entries.Keys() {
		if name, hasRole := strings.CutSuffix(key, suffix); hasRole && isDeleted(name) {
			c.sessions.entries.Remove(key)
		}
	}
}

// QueryTLS is ClientTLS for reads of chunks from a worker. It selects P-256 instead of
// the hybrid post-quantum key exchange, which would take over a third of the CPU time
// of each of the many dials of a cold gateway or a join (journal/worker-connections.md).
func (c *Credentials) QueryTLS(workerName string) *tls.Config {
	config := c.ClientTLS(RoleWorker, workerName)
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	return config
}

// IsIssuerOf reports whether the certificate claims to come from the cluster CA.
// It verifies nothing.
func (c *Credentials) IsIssuerOf(certificate *x509.Certificate) bool {
	return slices.Equal(certificate.RawIssuer, c.ca.RawSubject)
}

func verifyServerChain(leaf *x509.Certificate, roots *x509.CertPool) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}})
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return fmt.Errorf("the server %q %w: its certificate is from %q", leaf.Subject.CommonName, ErrOtherCluster, leaf.Issuer.CommonName)
	}
	return err
}

// errNoCertificate is the result of Authorize for an anonymous client.
var errNoCertificate = errors.New("a client certificate of this cluster is required")

// Authorize returns the identity of the client of a server built with ServerTLS or
// PublicServerTLS, provided that it has one of the roles, or any role if none is
// given, and is neither revoked nor expired. state may be nil.
func (c *Credentials) Authorize(state *tls.ConnectionState, roles ...Role) (Identity, error) {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}, errNoCertificate
	}
	return c.checkPeer(state.VerifiedChains[0][0], roles)
}

func (c *Credentials) checkPeer(leaf *x509.Certificate, roles []Role) (Identity, error) {
	identity, err := readIdentity(leaf)
	switch {
	case err != nil:
		return Identity{}, err
	case len(roles) > 0 && !slices.Contains(roles, identity.Role):
		return Identity{}, fmt.Errorf("%s does not have the required role %s", identity, formatRoles(roles))
	}
	if err := cmp.Or(c.CheckRevocation(identity), checkClientLifetime(identity, leaf, c.clock.getExpiryTime())); err != nil {
		return Identity{}, err
	}
	return identity, nil
}

// sessionCache is a tls.ClientSessionCache that, unlike the standard one, does not
// allocate its whole capacity in advance and can be cleared.
type sessionCache struct {
	entries *lru.Cache[string, *tls.ClientSessionState]
}

func (s sessionCache) Get(key string) (*tls.ClientSessionState, bool) { return s.entries.Get(key) }

func (s sessionCache) Put(key string, session *tls.ClientSessionState) {
	if session == nil {
		s.entries.Remove(key)
	} else {
		s.entries.Add(key, session)
	}
}
