package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// maxFrameSize includes a frame's header.
	maxFrameSize = 64 << 10
	// maxRecordSize is the payload of a TLS record.
	maxRecordSize = 16 << 10
	// minTimeout keeps a short heartbeat interval from ending the sessions of a busy process.
	minTimeout = 4 * time.Second
)

// windowRange holds the first and the greatest size of a stream's receive window.
type windowRange struct{ initial, maximum uint32 }

var (
	// requestWindow is the least that yamux allows.
	requestWindow = windowRange{256 << 10, 256 << 10}
	// answerWindow is for what a worker sends. When yamux v5.1.0 doubles a window, it omits the consumed bytes from that
	// update, so only half of the initial size is ever in flight while an update travels (journal/relays.md).
	answerWindow = windowRange{512 << 10, 16 << 20}
)

// Node is what each end of a session needs.
type Node struct {
	Credentials *pki.Credentials
	// GetSettings is called concurrently.
	GetSettings func() settings.Settings
}

// getTimeout limits a handshake, a write and the wait for a ping's answer.
func (n Node) getTimeout() time.Duration { return max(n.GetSettings().SilenceTimeout(), minTimeout) }

// newSessionConfig pings after an idle heartbeat interval. That keeps a NAT's mapping, and finds that it has changed.
func (n Node) newSessionConfig(window windowRange, maxIncomingStreams uint32) *yamux.Config {
	config := yamux.DefaultConfig()
	config.KeepAliveInterval, config.ConnectionWriteTimeout = n.GetSettings().HeartbeatInterval, n.getTimeout()
	config.InitialStreamWindowSize, config.MaxStreamWindowSize = window.initial, window.maximum
	config.MaxIncomingStreams, config.MaxMessageSize = maxIncomingStreams, maxFrameSize
	config.LogOutput = io.Discard
	return config
}

func (n Node) dialSession(ctx context.Context, relay *pb.Relay, protocol string, config *yamux.Config) (*yamux.Session, error) {
	secured, err := n.dialRelay(ctx, relay, protocol)
	if err != nil {
		return nil, err
	}
	return yamux.Client(sessionConn{secured}, config, nil)
}

// dialRelay connects to a gateway or, if relay has no name, to a scheduler.
func (n Node) dialRelay(ctx context.Context, relay *pb.Relay, protocol string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, n.getTimeout())
	defer cancel()
	plain, err := socket.Connect(ctx, relay.GetAddress())
	if err != nil {
		return nil, err
	}
	role := pki.RoleGateway
	if relay.GetName() == "" {
		role = pki.RoleScheduler
	}
	clientTLS := n.Credentials.ClientTLS(role, relay.GetName())
	clientTLS.NextProtos, clientTLS.DynamicRecordSizingDisabled = []string{protocol}, true
	secured := tls.Client(socket.Wrap(plain), clientTLS)
	if err = secured.HandshakeContext(ctx); err == nil && secured.ConnectionState().NegotiatedProtocol != protocol {
		err = fmt.Errorf("the server does not support %s", protocol)
	}
	if err != nil {
		_ = plain.Close()
		return nil, err
	}
	return secured, nil
}

// sessionConn is the connection below a session.
type sessionConn struct{ *tls.Conn }

// Write sends all TLS records of a frame with one system call.
func (c sessionConn) Write(frame []byte) (int, error) {
	plain, canBatch := c.NetConn().(*socket.Conn)
	if !canBatch || len(frame) <= maxRecordSize {
		return c.Conn.Write(frame)
	}
	plain.BeginBatch()
	count, err := c.Conn.Write(frame)
	if batchErr := plain.EndBatch(); err == nil {
		err = batchErr
	}
	return count, err
}

// Close omits the TLS alert, whose write blocks on a failed link.
func (c sessionConn) Close() error { return c.NetConn().Close() }

// startStream sends request, and returns the stream once the other end has accepted it.
func startStream(ctx context.Context, connection *stream, request []byte) (net.Conn, error) {
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	_, err := connection.Write(request)
	if err == nil {
		err = readAnswer(connection)
	}
	if !stopWatching() {
		return nil, ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}
