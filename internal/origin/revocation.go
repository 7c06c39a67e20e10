package origin

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptrace"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// revocationTransport sends no request on a connection whose file origin was revoked after the handshake.
type revocationTransport struct {
	*http.Transport
	credentials *pki.Credentials
}

func (t revocationTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := &httptrace.ClientTrace{GotConn: t.closeIfRevoked}
	return t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
}

// closeIfRevoked makes the request fail, or start a handshake, which reports the revocation.
func (t revocationTransport) closeIfRevoked(info httptrace.GotConnInfo) {
	connection, isTLS := info.Conn.(*tls.Conn)
	if !isTLS {
		return
	}
	if chain := connection.ConnectionState().PeerCertificates; len(chain) > 0 && t.credentials.IsIssuerOf(chain[0]) {
		if _, err := t.credentials.Authorize(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{chain}}); errors.Is(err, pki.ErrRevoked) {
			connection.NetConn().Close()
		}
	}
}
