package origin

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	dialTimeout = 30 * time.Second
	// MaxIdleConnections covers the ranges that a worker has in flight at one host.
	MaxIdleConnections = 32
	// maxIdleConnectionsPerHost also covers the small objects that a scheduler checks at once.
	maxIdleConnectionsPerHost = 1024
)

// NewHTTPClient returns a client for downloads and uploads. It accepts the
// cluster's file origin, the only server to which it presents the credentials, and
// any server that the system's roots certify for its host name. It follows no
// redirect and decompresses nothing. credentials may be nil.
func NewHTTPClient(credentials *pki.Credentials) *http.Client {
	return NewProxiedHTTPClient(credentials, nil)
}

// NewProxiedHTTPClient is NewHTTPClient through an HTTP proxy, unless proxy is nil.
func NewProxiedHTTPClient(credentials *pki.Credentials, proxy *url.URL) *http.Client {
	dialer := &net.Dialer{Timeout: dialTimeout, Control: socket.WidenReceiveWindow}
	sessions := tls.NewLRUClientSessionCache(8)
	// The custom dialers select HTTP/1.1, where cancelling a request stops its transfer.
	transport := &http.Transport{
		Proxy: func(request *http.Request) (*url.URL, error) {
			if request.URL.Scheme == "https" {
				// The transport's own tunnel would bypass DialTLSContext.
				return nil, nil
			}
			return proxy, nil
		},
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
			if proxy != nil {
				return dialTunnel(ctx, dialer, proxy, address, config)
			}
			return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, network, address)
		},
		DisableCompression:     true,
		MaxIdleConnsPerHost:    maxIdleConnectionsPerHost,
		IdleConnTimeout:        90 * time.Second,
		MaxResponseHeaderBytes: 64 << 10,
	}
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if credentials != nil {
		client.Transport = revocationTransport{transport, credentials}
	}
	return client
}

// dialTunnel opens a TLS connection to address through a CONNECT request.
func dialTunnel(ctx context.Context, dialer *net.Dialer, proxy *url.URL, address string, config *tls.Config) (net.Conn, error) {
	connection, err := dialer.DialContext(ctx, "tcp", proxy.Host)
	if err != nil {
		return nil, err
	}
	secured := tls.Client(connection, config)
	err = errors.Join(connection.SetDeadline(time.Now().Add(dialTimeout)), requestTunnel(connection, proxy, address))
	if err == nil {
		err = errors.Join(secured.HandshakeContext(ctx), connection.SetDeadline(time.Time{}))
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return secured, nil
}

func requestTunnel(connection net.Conn, proxy *url.URL, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := request.Write(connection); err != nil {
		return err
	}
	// A TLS server sends nothing before the client does, so the buffer holds only the response.
	response, err := http.ReadResponse(bufio.NewReader(connection), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		return fmt.Errorf("the proxy %s answered CONNECT with status %d", proxy.Host, response.StatusCode)
	}
	return err
}

// addClusterTrust adapts the configuration of one connection. crypto/tls verifies
// the server before it asks for the client's certificate.
func addClusterTrust(config *tls.Config, credentials *pki.Credentials) {
	cluster, isClusterOrigin := credentials.ClientTLS(pki.RoleOrigin, ""), false
	if role := credentials.Identity().Role; role == pki.RoleAdmin || role == pki.RolePublisher {
		// A resumed session keeps the certificate of its first handshake, whose --ttl may have ended.
		config.ClientSessionCache = nil
	}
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
