package frames

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	answerWriteTimeout = 30 * time.Second
	// maxHandlerCount also counts cancelled requests, whose handlers a hung disk can keep from returning.
	maxHandlerCount = 2 * SlotCount
)

// outputBuffer holds MaxBodySize bytes of answers, and one more answer.
type outputBuffer [2*MaxBodySize + AnswerHeaderSize]byte

var outputBuffers = sync.Pool{New: func() any { return new(outputBuffer) }}

// InlineFunc appends the body of a successful answer, of at most MaxBodySize bytes. It runs on the
// connection's reading goroutine, so it returns false instead of waiting for anything, or of failing.
type InlineFunc func(output []byte, request workerapi.Request) (extended []byte, isAnswered bool)

// Register lets server, which must have a TLSConfig, accept Protocol. Its Handler gets each request that is not
// answered inline, as the equivalent GET. accept returns a connection's InlineFunc, or nil to close the connection.
// If accept is nil, the Handler gets every request.
func Register(server *http.Server, accept func(*tls.Conn) InlineFunc) {
	serverCtx, stopServing := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stopServing)
	server.TLSConfig.NextProtos = append([]string{RedirectProtocol, Protocol}, server.TLSConfig.NextProtos...)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){Protocol: func(_ *http.Server, secured *tls.Conn, handler http.Handler) {
		c := &serverConnection{server: server, handler: handler, state: secured.ConnectionState(), writer: Writer{Connection: secured, Timeout: answerWriteTimeout}}
		if accept != nil {
			if c.answerInline = accept(secured); c.answerInline == nil {
				return
			}
		}
		ctx, cancel := context.WithCancel(serverCtx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = secured.NetConn().Close() })
		c.readRequests(ctx)
	}}
	server.TLSNextProto[RedirectProtocol] = server.TLSNextProto[Protocol]
}

type serverConnection struct {
	server       *http.Server
	handler      http.Handler
	state        tls.ConnectionState
	answerInline InlineFunc
	writer       Writer
	// running holds the handlers' requests by slot. Whoever removes an entry sends its answer.
	running      [SlotCount]atomic.Pointer[context.CancelFunc]
	handlerCount atomic.Int32
}

// readRequests returns at the end of the connection, or at a violation of the protocol.
func (c *serverConnection) readRequests(ctx context.Context) {
	const maxBatchLength = 32
	input := make([]byte, maxBatchLength*RequestSize)
	var deadline time.Time
	for size := 0; ; {
		if timeout := c.server.IdleTimeout; timeout > 0 && time.Until(deadline) < timeout {
			deadline = time.Now().Add(2 * timeout)
			_ = c.writer.Connection.SetReadDeadline(deadline) // It fails only on a closed socket.
		}
		count, err := c.writer.Connection.Read(input[size:])
		size += count
		wholeSize := size - size%RequestSize
		if err != nil || !c.serveBatch(ctx, input[:wholeSize]) {
			return
		}
		size = copy(input, input[wholeSize:size])
	}
}

// serveBatch sends the inline answers of requests that arrived together in one write.
func (c *serverConnection) serveBatch(ctx context.Context, input []byte) (isValid bool) {
	buffer := outputBuffers.Get().(*outputBuffer)
	defer outputBuffers.Put(buffer)
	output := buffer[:0]
	for len(input) > 0 {
		slot, request, isValid := decodeRequest(input)
		if !isValid || request.Kind != 0 && c.running[slot].Load() != nil {
			return false
		}
		input, output = input[RequestSize:], c.serveRequest(ctx, output, slot, request)
		if len(output) > MaxBodySize || len(input) == 0 && len(output) > 0 {
			c.writer.WriteFrames(output)
			output = buffer[:0]
		}
	}
	return true
}

// serveRequest appends the answer, or starts the handler that will send it.
func (c *serverConnection) serveRequest(
	ctx context.Context,
	output []byte,
	slot uint8,
	request workerapi.Request,
) []byte {
	if request.Kind == 0 {
		if cancel := c.running[slot].Swap(nil); cancel != nil {
			(*cancel)()
			return AnswerHeader{Slot: slot, Status: http.StatusServiceUnavailable}.appendTo(output)
		}
		return output
	}
	if c.answerInline != nil {
		bodyStart := len(output) + AnswerHeaderSize
		if extended, isAnswered := c.answerInline(output[:bodyStart], request); isAnswered {
			AnswerHeader{Slot: slot, Status: http.StatusOK, Size: len(extended) - bodyStart}.appendTo(extended[:len(output)])
			return extended
		}
	}
	if c.handlerCount.Load() >= maxHandlerCount {
		return AnswerHeader{Slot: slot, Status: workerapi.StatusOverloaded}.appendTo(output)
	}
	c.startHandler(ctx, slot, request)
	return output
}

func (c *serverConnection) startHandler(ctx context.Context, slot uint8, request workerapi.Request) {
	ctx, cancel := context.WithCancel(ctx)
	c.running[slot].Store(&cancel)
	c.handlerCount.Add(1)
	go func() {
		defer c.handlerCount.Add(-1)
		defer cancel()
		answer := c.callHandler(ctx, cancel, request)
		defer answer.release()
		if c.running[slot].CompareAndSwap(&cancel, nil) {
			c.writer.WriteFrames(answer.finishFrame(slot))
		}
	}()
}
