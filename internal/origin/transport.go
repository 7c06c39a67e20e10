package origin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

const dialTimeout = 30 * time.Second

// NewHTTPClient returns a client for downloads and uploads. It accepts the
// cluster's file origin, the only server to which it presents the credentials, and
// any server that the system's roots certify for its host name. It follows no
// redirect and decompresses nothing. credentials may be nil.
func NewHTTPClient(credentials *pki.Credentials) *http.Client {
	dialer := &net.Dialer{Timeout: dialTimeout}
	sessions := tls.NewLRUClientSessionCache(8)
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		// The custom dialers select HTTP/1.1, where cancelling a request stops its transfer.
		Transport: &http.Transport{
			DialContext: dialer.DialContext,
			DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				host, _, err := net.SplitHostPort(address)
				if err != nil {
					return nil, err
				}
				config := &tls.Config{ServerName: host, ClientSessionCache: sessions}
				if credentials != nil {
					addClusterTrust(config, credentials)
				}
				return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, network, address)
			},
			DisableCompression:     true,
			MaxIdleConnsPerHost:    8,
			IdleConnTimeout:        90 * time.Second,
			MaxResponseHeaderBytes: 64 << 10,
		},
	}
}

// addClusterTrust adapts the configuration of one connection. crypto/tls verifies
// the server before it asks for the client's certificate.
func addClusterTrust(config *tls.Config, credentials *pki.Credentials) {
	cluster, isClusterOrigin := credentials.ClientTLS(pki.RoleOrigin, ""), false
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		if credentials.IsIssuerOf(leaf) {
			err := cluster.VerifyConnection(state)
			isClusterOrigin = err == nil
			return err
		}
		options := x509.VerifyOptions{DNSName: config.ServerName, Intermediates: x509.NewCertPool()}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		_, err := leaf.Verify(options)
		return err
	}
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if !isClusterOrigin {
			return &tls.Certificate{}, nil
		}
		return cluster.GetClientCertificate(request)
	}
}
