package pki

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
)

// sessionCacheSize covers one TLS session with each worker of a large fleet.
// The cache grows on demand.
const sessionCacheSize = 32768

// Credentials are one node's certificate, key and trust in the cluster CA. They
// are safe for concurrent use.
type Credentials struct {
	identity   Identity
	ca         *x509.Certificate
	roots      *x509.CertPool
	schedulers *addresslist.List
	// authority is nil except on a scheduler.
	authority *Authority
	// directory is empty if the credentials are in memory only.
	directory string
	// joinToken, if not empty, replaces a certificate that is not valid.
	joinToken string

	certificate  atomic.Pointer[tls.Certificate]
	renewalMutex sync.Mutex
	sessions     sessionCache
	isRevoked    atomic.Pointer[func(name string) bool]
	requests     requestSet
	clock        medianClock
	// receivedAt is when this machine got the certificate, by its own clock.
	receivedAt atomic.Pointer[time.Time]
	// renewalClaimedAt is the time at which ClaimRenewal last returned true.
	renewalClaimedAt atomic.Pointer[time.Time]
	// revokedList and schedulerNames are nil until SetRevokedNames and SetSchedulerNames.
	revokedList    atomic.Pointer[func() (sortedNames []string, digest []byte)]
	schedulerNames atomic.Pointer[[]string]
}

func newCredentials(ca *x509.Certificate, keyPair *tls.Certificate, metadata directoryMetadata, directory string) (*Credentials, error) {
	identity, err := readIdentity(keyPair.Leaf)
	if err != nil {
		return nil, err
	}
	sessions, err := lru.New[string, *tls.ClientSessionState](sessionCacheSize)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{identity: identity, ca: ca, roots: newPool(ca), directory: directory, sessions: sessionCache{sessions}}
	credentials.schedulers = openAddressList(directory, metadata.Schedulers, nil, metadata.CopyID)
	if err := credentials.checkKeyPair(keyPair); err != nil {
		return nil, err
	}
	credentials.installKeyPair(keyPair)
	return credentials, nil
}

func newPool(ca *x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(ca)
	return pool
}

// checkKeyPair ignores expiry, so that expired credentials can be identified and replaced.
func (c *Credentials) checkKeyPair(keyPair *tls.Certificate) error {
	if keyPair.Leaf.CheckSignatureFrom(c.ca) != nil {
		return fmt.Errorf("the certificate of %s %w", c.identity, ErrOtherCluster)
	}
	if key, ok := keyPair.PrivateKey.(*ecdsa.PrivateKey); !ok || !key.PublicKey.Equal(keyPair.Leaf.PublicKey) {
		return errors.New("the certificate does not match the private key")
	}
	if identity, err := readIdentity(keyPair.Leaf); err != nil || !identity.equal(c.identity) {
		return fmt.Errorf("the certificate names %s, expected %s", identity, c.identity)
	}
	return nil
}

func (c *Credentials) installKeyPair(keyPair *tls.Certificate) {
	keyPair.Certificate = [][]byte{keyPair.Leaf.Raw}
	if c.identity.Role == RoleScheduler {
		// A joining node knows only the CA's fingerprint.
		keyPair.Certificate = append(keyPair.Certificate, c.ca.Raw)
	}
	c.receivedAt.Store(new(time.Now()))
	c.certificate.Store(keyPair)
	// A resumed session keeps the client certificate of its first handshake.
	c.sessions.entries.Purge()
}

// Identity returns the node's own identity, which never changes.
func (c *Credentials) Identity() Identity { return c.identity }

// Authority returns the CA, or nil unless the node is a scheduler.
func (c *Credentials) Authority() *Authority { return c.authority }

// CAFingerprint returns the SHA-256 of the CA certificate.
func (c *Credentials) CAFingerprint() [sha256.Size]byte { return sha256.Sum256(c.ca.Raw) }

// GetCACreationTime returns when the cluster's CA was created, by the clock of its creator.
func (c *Credentials) GetCACreationTime() time.Time { return c.ca.NotBefore.Add(clockSkew) }

// ExpiresAt returns the end of the current certificate's validity.
func (c *Credentials) ExpiresAt() time.Time { return c.certificate.Load().Leaf.NotAfter }

// IsExpired reports whether TLS refuses the current certificate.
func (c *Credentials) IsExpired() bool { return time.Now().After(c.ExpiresAt()) }

// Collector returns the metric chunksched_certificate_expiry_timestamp_seconds.
func (c *Credentials) Collector() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "chunksched_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which this node's certificate expires.",
	}, func() float64 { return float64(c.ExpiresAt().Unix()) })
}
