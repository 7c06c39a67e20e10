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
	// validityCheckInterval bounds the time to notice that a step of the clock has made the certificate invalid.
	validityCheckInterval = 10 * time.Second
)

// IsRenewalDue reports whether a third of the certificate's lifetime has passed, or its
// validity has not begun. The other two thirds are the time that a node may stay offline.
func (c *Credentials) IsRenewalDue() bool {
	leaf := c.certificate.Load().Leaf
	_, lifetime := getLifetime(leaf)
	// A local clock that is behind understates the time since the issue, but not that since the receipt.
	return isRenewalDue(leaf) || c.identity.Role.isClient() && time.Since(*c.receivedAt.Load()) > lifetime/3
}

// ClaimRenewal reports whether the caller should call Renew now. While the certificate
// is valid, it does so at most once in each renewal interval.
func (c *Credentials) ClaimRenewal() bool {
	previous := c.renewalClaimedAt.Load()
	isEarly := previous != nil && time.Since(*previous) < c.getRenewalInterval() && isValidNow(c.certificate.Load().Leaf)
	return c.IsRenewalDue() && !isEarly && c.renewalClaimedAt.CompareAndSwap(previous, new(time.Now()))
}

func (c *Credentials) getRenewalInterval() time.Duration {
	_, lifetime := getLifetime(c.certificate.Load().Leaf)
	return min(max(lifetime/10, minCheckInterval), maxCheckInterval)
}

// RunRenewal renews the certificate whenever that is due, until ctx ends. It logs
// failures and retries. logger may be nil, for slog.Default.
func (c *Credentials) RunRenewal(ctx context.Context, logger *slog.Logger) {
	logger = cmp.Or(logger, slog.Default())
	for {
		if c.ClaimRenewal() {
			if err := c.Renew(ctx); err == nil {
				logger.Info("renewed the certificate", "expires_at", c.ExpiresAt())
			} else if ctx.Err() == nil {
				logger.Warn("certificate renewal failed; retrying later", "error", err, "expires_at", c.ExpiresAt())
			}
		}
		interval := min(c.getRenewalInterval(), validityCheckInterval)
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
	current := c.certificate.Load().Leaf
	if c.authority != nil {
		hosts := slices.Clone(current.DNSNames)
		for _, address := range current.IPAddresses {
			hosts = append(hosts, address.String())
		}
		keyPair.Leaf, err = c.authority.signIdentity(c.identity, &key.PublicKey, hosts, c.clock.getTime())
		return keyPair, err
	}
	var response interface{ GetCertificate() []byte }
	if !isValidNow(current) && c.joinToken != "" {
		// The node was offline past its expiry, or a clock was wrong. Renew would fail at the handshake.
		response, err = callSchedulers(ctx, newPinnedTLS(c.CAFingerprint()), c.schedulers, renewalTimeout,
			requestJoin, &pb.JoinRequest{Token: c.joinToken, Name: c.identity.Name, CertificateRequest: certificateRequest})
	} else {
		response, err = callSchedulers(ctx, c.ClientTLS(RoleScheduler, ""), c.schedulers, renewalTimeout,
			c.requestRenewal, &pb.RenewRequest{CertificateRequest: certificateRequest})
	}
	if err == nil {
		keyPair.Leaf, err = x509.ParseCertificate(response.GetCertificate())
	}
	return keyPair, err
}

func (c *Credentials) requestRenewal(client identityClient, ctx context.Context, request *pb.RenewRequest) (*pb.RenewResponse, error) { //nolint:revive // It has the signature of identityClient.Renew.
	response, err := client.Renew(ctx, request)
	if err != nil {
		return nil, err
	}
	var minNotAfter time.Time
	if c.identity.Role.isClient() {
		// A client's lifetime may be shorter than a tolerated clock error, and it cannot join again.
		minNotAfter = c.ExpiresAt()
	}
	return response, checkIssuedCertificate(response.Certificate, minNotAfter)
}
