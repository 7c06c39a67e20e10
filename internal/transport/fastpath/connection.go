package fastpath

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// A request header stays on this path only within these limits, which bound the memory of a connection.
const maxRequestSize, maxFieldCount = 4 << 10, 48

// connection is one client's connection, until the http.Server takes it over.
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

	parser   requestParser
	response response
	hasRead  bool
	output   outputBuffer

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
	for received := c.awaitRequest(); len(received) > 0; received = c.awaitRequest() {
		request := c.parser.parseRequest(c.ctx, received)
		if request == nil {
			return c.prependBytes(received)
		}
		if isReusable := c.serveRequest(request); !isReusable {
			break
		}
	}
	return nil
}

// serveRequest sends no further byte after a panic, so that the answer cannot look complete.
func (c *connection) serveRequest(request *http.Request) (isReusable bool) {
	request.RemoteAddr, request.TLS = c.remoteAddress, c.tlsState
	c.setRequest(true)
	c.listener.scheduleWatch()
	defer func() {
		c.setRequest(false)
		if value := recover(); value != nil && value != http.ErrAbortHandler { //nolint:errorlint // net/http compares likewise.
			c.listener.server.ErrorLog.Printf("http: panic serving %s: %v\n%s", c.remoteAddress, value, debug.Stack())
		}
	}()
	c.response.reset(c, request.Method == http.MethodHead)
	c.listener.server.Handler.ServeHTTP(&c.response, request)
	return c.response.finish()
}

// readOnce returns no bytes at the end of the connection, which also ends its request.
func (c *connection) readOnce() []byte {
	// An error that comes with bytes is repeated by the next read.
	count, _ := c.Read(c.buffer[:])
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
