package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	renewalTimeout   = 10 * time.Second
	maxCheckInterval = time.Hour
	minCheckInterval = 100 * time.Millisecond
)

// getLifetime returns when the certificate was issued and for how long, without
// the allowance for clock skew.
func getLifetime(leaf *x509.Certificate) (issuedAt time.Time, lifetime time.Duration) {
	return leaf.NotBefore.Add(clockSkew), max(leaf.NotAfter.Sub(leaf.NotBefore)-2*clockSkew, time.Second)
}

// IsRenewalDue reports whether a third of the certificate's lifetime has passed.
// The other two thirds are the time that a node may stay offline.
func (c *Credentials) IsRenewalDue() bool {
	issuedAt, lifetime := getLifetime(c.certificate.Load().Leaf)
	return time.Since(issuedAt) > lifetime/3
}

// RunRenewal renews the certificate whenever that is due, until ctx ends. It logs
// failures and retries. logger may be nil, for slog.Default.
func (c *Credentials) RunRenewal(ctx context.Context, logger *slog.Logger) {
	logger = cmp.Or(logger, slog.Default())
	for {
		if c.IsRenewalDue() {
			if err := c.Renew(ctx); err == nil {
				logger.Info("renewed the certificate", "expires_at", c.ExpiresAt())
			} else if ctx.Err() == nil {
				logger.Warn("certificate renewal failed; retrying later", "error", err, "expires_at", c.ExpiresAt())
			}
		}
		_, lifetime := getLifetime(c.certificate.Load().Leaf)
		interval := min(max(lifetime/10, minCheckInterval), maxCheckInterval)
		if !ctxtime.Sleep(ctx, interval/2+rand.N(interval/2)) {
			return
		}
	}
}

// Renew replaces the key and the certificate for all later handshakes, and stores
// them if the credentials have a directory. If only storing fails, the new ones
// are in use nonetheless: a full disk must not take a node offline.
func (c *Credentials) Renew(ctx context.Context) error {
	c.renewalMutex.Lock()
	defer c.renewalMutex.Unlock()
	keyPair, err := c.requestKeyPair(ctx)
	if err == nil {
		err = c.checkKeyPair(keyPair)
	}
	if err != nil {
		return fmt.Errorf("renew the certificate of %s: %w", c.identity, err)
	}
	c.installKeyPair(keyPair)
	if c.directory == "" {
		return nil
	}
	return writeKeyPair(filepath.Join(c.directory, NodeFile), keyPair.Leaf, keyPair.PrivateKey)
}

func (c *Credentials) requestKeyPair(ctx context.Context) (*tls.Certificate, error) {
	key, certificateRequest, err := createCertificateRequest()
	if err != nil {
		return nil, err
	}
	keyPair := &tls.Certificate{PrivateKey: key}
	if c.authority != nil {
		current := c.certificate.Load().Leaf
		hosts := slices.Clone(current.DNSNames)
		for _, address := range current.IPAddresses {
			hosts = append(hosts, address.String())
		}
		keyPair.Leaf, err = c.authority.signIdentity(c.identity, &key.PublicKey, hosts)
		return keyPair, err
	}
	var response interface{ GetCertificate() []byte }
	if c.IsExpired() && c.joinToken != "" {
		// The node was suspended or cut off past its expiry, so Renew would fail at the handshake.
		response, err = callSchedulers(ctx, newPinnedTLS(c.CAFingerprint()), c.schedulers, renewalTimeout,
			identityClient.Join, &pb.JoinRequest{Token: c.joinToken, CertificateRequest: certificateRequest})
	} else {
		response, err = callSchedulers(ctx, c.ClientTLS(RoleScheduler, ""), c.schedulers, renewalTimeout,
			identityClient.Renew, &pb.RenewRequest{CertificateRequest: certificateRequest})
	}
	if err == nil {
		keyPair.Leaf, err = x509.ParseCertificate(response.GetCertificate())
	}
	return keyPair, err
}
