package fastpath_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/fastpath"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// writeOnlyConn makes a TLS client fail right after its ClientHello.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, net.ErrClosed }

func TestAbandonedDialsCostNoHandshake(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	credentials := pkitest.New(t).Issue(pki.RoleWorker, "worker")
	clientTLS, serverTLS := credentials.ClientTLS(pki.RoleWorker, ""), credentials.ServerTLS()
	for range 10 {
		abandoned, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		require.Error(t, tls.Client(writeOnlyConn{abandoned}, clientTLS).Handshake())
		require.NoError(t, abandoned.Close())
	}

	var handshakeCount atomic.Int32
	serverTLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeCount.Add(1)
		return nil, nil
	}
	listener := fastpath.NewListener(inner, &http.Server{
		TLSConfig: serverTLS, ReadHeaderTimeout: waitTimeout, IdleTimeout: waitTimeout, ConnState: func(net.Conn, http.ConnState) {},
	})
	live, err := tls.Dial("tcp", inner.Addr().String(), clientTLS)
	require.NoError(t, err)
	require.NoError(t, live.Close())
	listener.Shutdown(context.Background())
	require.EqualValues(t, 1, handshakeCount.Load())
}
