package fastpath

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxRequestSize is the longest request header that stays on this path.
const maxRequestSize = 4 << 10

var errHandover = errors.New("the request is left to net/http")

// connection is one client's connection as fasthttp sees it, until the http.Server takes it over.
type connection struct {
	// Conn is socket, or TLS over it.
	net.Conn
	listener      *Listener
	socket        *socket.Conn
	tlsState      *tls.ConnectionState
	remoteAddress string
	// ctx is that of every request, so that none allocates a context, its channel or its set of children.
	ctx    context.Context
	cancel context.CancelFunc

	// unaccepted is the request that fasthttp has read, until the handler is called. If
	// fasthttp reads or writes before that, it wants a body or refuses the request.
	unaccepted []byte
	hasRead    bool
	output     outputBuffer

	mutex      sync.Mutex
	hasRequest bool
	// backgroundRead, if not nil, receives the result of a read that watchRequest has started.
	backgroundRead chan []byte
	// writeDeadline is the handler's. The socket has it only if hasWriteDeadline is set.
	writeDeadline    time.Time
	hasWriteDeadline bool

	buffer [maxRequestSize]byte
}

func newConnection(listener *Listener, accepted net.Conn) *connection {
	c := &connection{listener: listener, socket: socket.Wrap(accepted), remoteAddress: accepted.RemoteAddr().String()}
	c.Conn = c.socket
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// serveRequests returns the connection for the http.Server, or nil if it must be
// closed. Setting a deadline fails only on a closed socket, which the next read reports.
func (c *connection) serveRequests() net.Conn {
	defer c.cancel()
	if c.listener.tlsConfig != nil {
		secured := tls.Server(c.socket, c.listener.tlsConfig)
		_ = secured.SetDeadline(time.Now().Add(c.listener.server.ReadHeaderTimeout))
		err := secured.Handshake()
		_ = secured.SetDeadline(time.Time{})
		c.Conn, c.tlsState = secured, new(secured.ConnectionState())
		if errors.Is(err, net.ErrClosed) {
			// A refused connection must not compete for a slot again.
			return nil
		}
		// The server's own Handshake call returns the same error, which it then reports.
		if protocol := c.tlsState.NegotiatedProtocol; err != nil || protocol != "" && protocol != "http/1.1" {
			return secured
		}
	}
	// An error is a disconnect, an aborted response or errHandover.
	_ = c.listener.fastServer.ServeConn(c)
	if c.unaccepted != nil {
		return c.prependBytes(c.unaccepted)
	}
	_ = c.finishRequest()
	return nil
}

// Read gives fasthttp the next request, whole. It does so only after the previous response.
func (c *connection) Read(destination []byte) (int, error) {
	if c.unaccepted != nil {
		return 0, errHandover
	}
	if err := c.finishRequest(); err != nil {
		return 0, err
	}
	received := c.awaitRequest()
	if len(received) == 0 {
		return 0, io.EOF
	}
	c.unaccepted = received
	if len(received) > len(destination) || !isSingleGetOrHead(received) {
		return 0, errHandover
	}
	return copy(destination, received), nil
}

// Write buffers the bytes of a response.
func (c *connection) Write(data []byte) (int, error) {
	if c.unaccepted != nil {
		return 0, errHandover
	}
	if err := c.output.write(c, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close leaves the connection to the Listener, which may hand it over.
func (c *connection) Close() error { return nil }

// readOnce returns no bytes at the end of the connection, which also ends its request.
func (c *connection) readOnce() []byte {
	// An error that comes with bytes is repeated by the next read.
	count, _ := c.Conn.Read(c.buffer[:])
	return c.buffer[:count]
}

// awaitRequest returns the next bytes from the client.
func (c *connection) awaitRequest() []byte {
	if c.listener.isClosed() {
		return nil
	}
	timeout := c.listener.server.IdleTimeout
	if !c.hasRead {
		timeout, c.hasRead = c.listener.server.ReadHeaderTimeout, true
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(timeout))
	// watchRequest sets backgroundRead only during a request.
	if c.backgroundRead == nil {
		return c.readOnce()
	}
	received := <-c.backgroundRead
	c.backgroundRead = nil
	return received
}

func (c *connection) acceptRequest() {
	c.unaccepted = nil
	c.setRequest(true)
	c.listener.scheduleWatch()
}

// finishRequest sends the rest of the response, if there is one.
func (c *connection) finishRequest() error {
	defer c.setRequest(false)
	return c.output.flush(c, nil)
}

func (c *connection) setRequest(hasRequest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasRequest, c.writeDeadline = hasRequest, time.Time{}
	if c.hasWriteDeadline {
		c.applyWriteDeadline()
	}
}

// setWriteDeadline leaves a distant deadline to watchRequest, so that a short request needs no timer.
func (c *connection) setWriteDeadline(deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	if c.hasWriteDeadline || c.backgroundRead != nil || time.Until(deadline) < watchInterval {
		c.applyWriteDeadline()
	}
}

func (c *connection) applyWriteDeadline() {
	_ = c.socket.SetWriteDeadline(c.writeDeadline)
	c.hasWriteDeadline = !c.writeDeadline.IsZero()
}

// watchRequest starts the connection's next read early and applies the write deadline, if a request is running.
func (c *connection) watchRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasRequest || c.backgroundRead != nil {
		return
	}
	result := make(chan []byte, 1)
	c.backgroundRead = result
	c.applyWriteDeadline()
	_ = c.socket.SetReadDeadline(time.Time{})
	go func() {
		received := c.readOnce()
		if len(received) == 0 {
			c.cancel()
		}
		result <- received
	}()
}

// abort ends the request and all blocked calls.
func (c *connection) abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The close comes first, so that a cancelled handler cannot complete its response.
	_ = c.socket.Close()
	c.cancel()
}

func (c *connection) abortIfIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasRequest {
		_ = c.socket.Close()
	}
}
