package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"time"
)

const (
	// clockSkew extends both ends of a certificate's validity: the issuer's clock
	// and the verifier's may each be a day off, in opposite directions.
	clockSkew = 48 * time.Hour

	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year
	nodeLifetime      = 90 * 24 * time.Hour
	// clientLifetime is longer because a client renews only while it is in use.
	clientLifetime = 2 * year
)

// Authority is a cluster's CA with its private key.
type Authority struct {
	// CertificateLifetime, if not zero, replaces the default lifetime of the
	// certificates issued. Set it before the first use.
	CertificateLifetime time.Duration
	// CopyID is that of the tokens of CreateToken.
	CopyID string

	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	schedulers  []string
}

// NewAuthority creates a CA in memory. Its tokens and credentials carry the
// given scheduler addresses.
func NewAuthority(schedulers []string) (*Authority, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "chunksched CA " + rand.Text()[:10]},
		NotBefore:             now.Add(-clockSkew),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	certificate, err := signCertificate(template, template, &key.PublicKey, key)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key, schedulers: schedulers}, nil
}

// Schedulers returns the scheduler addresses that tokens carry by default.
func (a *Authority) Schedulers() []string { return a.schedulers }

// Issue creates credentials in memory. hosts are DNS names and IP addresses for
// clients that verify a host name, such as curl. A scheduler's credentials
// include the CA key.
func (a *Authority) Issue(identity Identity, hosts ...string) (*Credentials, error) {
	return a.IssueAt(time.Now(), identity, hosts...)
}

// IssueAt is Issue with a lifetime that starts at issuedAt.
func (a *Authority) IssueAt(issuedAt time.Time, identity Identity, hosts ...string) (*Credentials, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	leaf, err := a.signIdentity(identity, &key.PublicKey, hosts, issuedAt)
	if err != nil {
		return nil, err
	}
	credentials, err := newCredentials(a.certificate, &tls.Certificate{Leaf: leaf, PrivateKey: key}, directoryMetadata{Schedulers: a.schedulers}, "")
	if err == nil && identity.Role == RoleScheduler {
		credentials.authority = a
	}
	return credentials, err
}

func (a *Authority) signIdentity(identity Identity, publicKey *ecdsa.PublicKey, hosts []string, now time.Time) (*x509.Certificate, error) {
	if err := identity.Validate(); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
		NotBefore:             now.Add(-clockSkew),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	lifetime := clientLifetime
	if !identity.Role.isClient() {
		lifetime = nodeLifetime
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	template.NotAfter = now.Add(cmp.Or(a.CertificateLifetime, lifetime) + clockSkew)
	if identity.Operator != "" {
		template.Subject.Organization = []string{identity.Operator}
	}
	for _, dataset := range identity.Datasets {
		template.URIs = append(template.URIs, &url.URL{Scheme: datasetScheme, Opaque: dataset})
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return signCertificate(template, a.certificate, publicKey, a.key)
}

func signCertificate(template, issuer *x509.Certificate, publicKey *ecdsa.PublicKey, issuerKey *ecdsa.PrivateKey) (*x509.Certificate, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}

func generateKey() (*ecdsa.PrivateKey, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}
