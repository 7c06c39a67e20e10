package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

var errExpired = errors.New("expired")

func (r Role) isClient() bool { return r == RoleAdmin || r == RolePublisher }

// getLifetime returns when the certificate was issued and for how long, without
// the allowance for clock skew.
func getLifetime(leaf *x509.Certificate) (issuedAt time.Time, lifetime time.Duration) {
	return leaf.NotBefore.Add(clockSkew), max(leaf.NotAfter.Sub(leaf.NotBefore)-2*clockSkew, time.Second)
}

// getLifetimeEnd adds the second that X.509 may have truncated.
func getLifetimeEnd(leaf *x509.Certificate) time.Time {
	return leaf.NotAfter.Add(time.Second - clockSkew)
}

// checkClientLifetime enforces --ttl, which TLS would extend by clockSkew.
func checkClientLifetime(identity Identity, leaf *x509.Certificate, now time.Time) error {
	if end := getLifetimeEnd(leaf); identity.Role.isClient() && !now.Before(end) {
		return fmt.Errorf("the certificate of %s %w at %s: create new credentials with `chunksched token create`", identity, errExpired, end.Format(time.RFC3339))
	}
	return nil
}

// isValidNow reports whether TLS accepts the certificate, by the local clock.
func isValidNow(leaf *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter)
}

func isRenewalDue(leaf *x509.Certificate) bool {
	issuedAt, lifetime := getLifetime(leaf)
	return time.Since(issuedAt) > lifetime/3 || !isValidNow(leaf)
}

// checkIssuedCertificate refuses the result of a scheduler's wrong clock, which would lock
// the node out. minNotAfter may be zero.
func checkIssuedCertificate(encoded []byte, minNotAfter time.Time) error {
	leaf, err := x509.ParseCertificate(encoded)
	if err == nil && (!isValidNow(leaf) || leaf.NotAfter.Before(minNotAfter)) {
		issuedAt, _ := getLifetime(leaf)
		return fmt.Errorf("its certificate was issued at %s, and the local time is %s: correct the wrong clock",
			issuedAt.Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
	}
	return err
}
