package workerclient

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

const (
	// MaxRecordSize is the largest TLS 1.3 record on the wire.
	MaxRecordSize = 5 + 16<<10 + 256
	// readAheadSize is the body size from which the socket is read in large units.
	readAheadSize = 64 << 10
	// acknowledgementTimeout allows three retransmissions at a round trip of 80 ms.
	acknowledgementTimeout = 2 * time.Second
)

var codecs = sync.Pool{New: func() any { return new(httpcodec.Codec) }}

// Connection carries one request at a time: Send, AwaitHeader, ReadResponse,
// Read and Release, in that order. Only Abort and GetReceivedCount may be called concurrently.
type Connection struct {
	// IsForwarded is for the dial function to set, if another node has dialed the worker.
	IsForwarded bool
	// IsLasting, which it also sets, gives the worker's last idle connection workerapi.LastingIdleTimeout.
	IsLasting bool

	socket  countingSocket
	secured *tls.Conn
	plain   net.Conn
	// multiplexer, if not nil, replaces the methods for an exchange.
	multiplexer *multiplexer
	// Both are measured by Handshake.
	handshakeDuration, roundTrip time.Duration

	pool        *Pool
	worker      *workerPool
	busySince   time.Time
	idleSince   time.Time
	idleElement *list.Element
	mayBeClosed bool

	// codec is nil between exchanges.
	codec *httpcodec.Codec
	// bodySent, if not nil, receives the result of writing a request with a body.
	bodySent chan error
	// stopWatching, if not nil, undoes AbortOnCancel.
	stopWatching  func() bool
	hasDeadline   bool
	writeDeadline time.Time
}

// countingSocket counts the bytes that crypto/tls has read.
type countingSocket struct {
	*socket.Conn
	receivedCount atomic.Int64
}

func (s *countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.receivedCount.Add(int64(count))
	return count, err
}

// GetReceivedCount returns the number of bytes from the socket, including those of an incomplete TLS record.
func (c *Connection) GetReceivedCount() int64 { return c.socket.receivedCount.Load() }

// Handshake takes ownership of a connection from package workerdial.
func Handshake(ctx context.Context, plain net.Conn, target Target, config *tls.Config) (*Connection, error) {
	c, connectedAt := &Connection{socket: countingSocket{Conn: socket.Wrap(plain)}, plain: plain}, time.Now()
	if target.IsShort {
		config = config.Clone()
		config.NextProtos = []string{frames.RedirectProtocol, frames.Protocol, "http/1.1"}
	}
	c.secured = tls.Client(&c.socket, config)
	if err := c.secured.HandshakeContext(ctx); err != nil {
		c.Abort()
		return nil, err
	}
	c.handshakeDuration = time.Since(connectedAt)
	c.roundTrip = c.getRoundTrip()
	if protocol := c.secured.ConnectionState().NegotiatedProtocol; frames.IsProtocol(protocol) {
		c.multiplexer = newMultiplexer(c.secured)
		c.multiplexer.hasRedirects = protocol == frames.RedirectProtocol
		socket.SetAcknowledgementTimeout(c.plain, acknowledgementTimeout)
	}
	return c, nil
}

// DidResume reports whether the handshake resumed a TLS session.
func (c *Connection) DidResume() bool { return c.secured.ConnectionState().DidResume }

// MayBeStale reports whether a failure can mean that the worker closed the
// connection while it was idle, so that the request should be repeated.
func (c *Connection) MayBeStale() bool { return c.mayBeClosed && !c.codec.HasBufferedBytes() }

// Send writes the request. One without a body fits the socket buffer, unless the worker
// has answered earlier ones without reading them; Send then times out. A body is written concurrently.
func (c *Connection) Send(request *httpcodec.Request) error {
	c.codec = codecs.Get().(*httpcodec.Codec)
	c.codec.Reset(c.secured)
	header := c.codec.EncodeHeader(c.worker.target.Name, request)
	if len(request.Body) == 0 {
		c.extendWriteDeadline()
		_, err := c.secured.Write(header)
		return err
	}
	c.setWriteDeadline(time.Time{})
	// The write can outlast the codec, which owns header.
	bodySent, parts := make(chan error, 1), net.Buffers{slices.Clone(header), request.Body}
	c.bodySent = bodySent
	go func() {
		_, err := parts.WriteTo(c.secured)
		bodySent <- err
	}()
	return nil
}

// SendProofRequest is Send for a proven read.
func (c *Connection) SendProofRequest(request workerapi.Request) error {
	return c.Send(&httpcodec.Request{Method: http.MethodGet, URI: request.GetPath()})
}

// extendWriteDeadline leaves at least acknowledgementTimeout, without a timer update for each request.
func (c *Connection) extendWriteDeadline() {
	if time.Until(c.writeDeadline) < acknowledgementTimeout {
		c.setWriteDeadline(time.Now().Add(2 * acknowledgementTimeout))
	}
}

func (c *Connection) setWriteDeadline(deadline time.Time) {
	c.writeDeadline = deadline
	_ = c.socket.SetWriteDeadline(deadline) // It fails only on a closed socket, which the write reports.
}

// SetDeadline limits AwaitHeader and Read. The zero time removes the limit.
func (c *Connection) SetDeadline(deadline time.Time) {
	if c.hasDeadline || !deadline.IsZero() {
		// It fails only on a closed socket, which the next read reports.
		_ = c.socket.SetReadDeadline(deadline)
	}
	c.hasDeadline = !deadline.IsZero()
}

// AbortOnCancel calls Abort when ctx ends, until Release or the next StopWatching.
// It has no effect while another context is being watched.
func (c *Connection) AbortOnCancel(ctx context.Context) {
	if c.stopWatching == nil {
		c.stopWatching = context.AfterFunc(ctx, c.Abort)
	}
}

// StopWatching undoes AbortOnCancel, and returns false if that has come too late.
func (c *Connection) StopWatching() bool {
	if c.stopWatching != nil && !c.stopWatching() {
		return false
	}
	c.stopWatching = nil
	return true
}

// AwaitHeader waits until the whole response header is buffered. It can be called
// again after os.ErrDeadlineExceeded.
func (c *Connection) AwaitHeader() error { return c.codec.AwaitHeader() }

// AwaitHeaderOrLoss is AwaitHeader for a request that can be repeated. On a reused
// connection it fails, with MayBeStale set, if the worker's host does not acknowledge
// the request in time. TCP's own backoff would wait as long again as an outage lasted.
func (c *Connection) AwaitHeaderOrLoss() error {
	// A long body that the worker is slow to read also counts as unacknowledged, so a repeat uses AwaitHeader.
	if c.mayBeClosed {
		clearTimeout := startAcknowledgementTimeout(c.plain)
		defer clearTimeout()
	}
	return c.AwaitHeader()
}

// ReadResponse parses that header. The result is valid until Release.
func (c *Connection) ReadResponse() (*httpcodec.Response, error) { return c.codec.DecodeHeader() }

// GetField returns a field of the response header, or "".
func (c *Connection) GetField(name string) string { return c.codec.GetField(name) }

// HasBufferedBody reports whether the next Read is certain not to block.
func (c *Connection) HasBufferedBody() bool { return c.codec.HasBufferedBody() }

// Read reads the response's body. It blocks once at most, and then takes all the
// TLS records that have arrived.
func (c *Connection) Read(buffer []byte) (byteCount int, err error) {
	if c.codec.GetContentLength() >= readAheadSize {
		c.socket.BeginReadAhead()
	}
	for {
		count, err := c.codec.Read(buffer[byteCount:])
		byteCount += count
		if err != nil || byteCount == len(buffer) || c.socket.Buffered() < MaxRecordSize {
			return byteCount, err
		}
	}
}

// Abort closes the socket, which ends any blocked call.
func (c *Connection) Abort() { _ = c.socket.Close() }

// isRetired reports whether the connection passes through a relay that is about to stop.
func (c *Connection) isRetired() bool {
	relayed, isRelayed := c.plain.(interface{ IsRetired() bool })
	return isRelayed && relayed.IsRetired()
}

// Release returns the connection to its pool if the exchange is complete, and
// otherwise closes it.
func (c *Connection) Release() {
	isOpen := c.StopWatching()
	isReusable := isOpen && !c.isRetired() && c.codec != nil && c.codec.IsReusable() && c.socket.Buffered() == 0
	if c.bodySent != nil {
		isReusable = isReusable && len(c.bodySent) > 0 && <-c.bodySent == nil
	}
	c.socket.EndReadAhead()
	if c.codec != nil {
		c.codec.Reset(nil)
		codecs.Put(c.codec)
	}
	c.codec, c.bodySent = nil, nil
	if isReusable {
		c.SetDeadline(time.Time{})
		c.mayBeClosed = true
	} else {
		c.Abort()
	}
	c.pool.releaseConnection(c, isReusable)
}
