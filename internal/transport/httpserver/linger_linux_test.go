package httpserver_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// slowConnection receives at most 400 kB/s.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 4000)])
}

func TestShutdownDeliversTheEndOfAnHTTP2Response(t *testing.T) {
	const size = 2 << 20
	cluster := pkitest.New(t)
	address, stop := startServer(t, httpserver.Config{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, size)) }),
		TLS:     cluster.Issue(pki.RoleWorker, "server").ServerTLS(pki.RoleGateway), FastPath: true,
		GetShutdownTimeout: func() time.Duration { return time.Minute },
	})
	transport := &http.Transport{
		TLSClientConfig: cluster.Issue(pki.RoleGateway, "client").ClientTLS(pki.RoleWorker, "server"), ForceAttemptHTTP2: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return slowConnection{connection}, err
		},
	}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + address)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 2, response.ProtoMajor)
	go stop()
	receivedSize, err := io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	assert.EqualValues(t, size, receivedSize)
}
