package fastpath

import (
	"crypto/tls"
	"net"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// replayConn returns unread before the bytes of its connection.
type replayConn struct {
	net.Conn
	socket *socket.Conn
	unread []byte
}

// replayTLSConn has the method from which net/http sets Request.TLS.
type replayTLSConn struct {
	*replayConn
	state *tls.ConnectionState
}

func (c replayTLSConn) ConnectionState() tls.ConnectionState { return *c.state }

func (c *connection) prependBytes(received []byte) net.Conn {
	replay := &replayConn{Conn: c.Conn, socket: c.socket, unread: received}
	if c.tlsState != nil {
		return replayTLSConn{replay, c.tlsState}
	}
	return replay
}

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	if len(c.unread) == 0 {
		c.unread = nil
	}
	return count, nil
}

// CloseWrite lets net/http deliver its last response before it closes the connection.
func (c *replayConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// NetConn returns the *socket.Conn, as a *tls.Conn over it does.
func (c *replayConn) NetConn() net.Conn { return c.socket }
