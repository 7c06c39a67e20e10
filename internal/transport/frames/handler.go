package frames

import (
	"cmp"
	"context"
	"errors"
	"log"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

var errTooLong = errors.New("the answer does not fit one frame")

var bufferedAnswers = sync.Pool{New: func() any { return &bufferedAnswer{header: http.Header{}, frame: make([]byte, AnswerHeaderSize)} }}

// bufferedAnswer is an http.ResponseWriter that collects one frame.
type bufferedAnswer struct {
	ctx    context.Context
	cancel context.CancelFunc
	// connection is nil unless the server has wrapped it.
	connection *socket.Conn
	header     http.Header
	status     int
	// frame starts with room for the AnswerHeader.
	frame []byte
}

func (c *serverConnection) callHandler(
	ctx context.Context,
	cancel context.CancelFunc,
	request workerapi.Request,
) (answer *bufferedAnswer) {
	answer = bufferedAnswers.Get().(*bufferedAnswer)
	answer.ctx, answer.cancel = ctx, cancel
	answer.connection, _ = c.writer.Connection.NetConn().(*socket.Conn)
	defer func() {
		value := recover()
		if value != nil && answer.status != StatusTooLong {
			answer.replaceByError(http.StatusServiceUnavailable)
		}
		if value != nil && value != http.ErrAbortHandler { //nolint:errorlint // net/http compares likewise.
			cmp.Or(c.server.ErrorLog, log.Default()).Printf("http: panic serving %s: %v\n%s", c.writer.Connection.RemoteAddr(), value, debug.Stack())
		}
	}()
	converted, _ := http.NewRequestWithContext(ctx, http.MethodGet, request.GetPath(), http.NoBody) // The path is always valid.
	converted.TLS = &c.state
	c.handler.ServeHTTP(answer, converted)
	return answer
}

func (a *bufferedAnswer) Header() http.Header { return a.header }

// GetSocket serves httpserver.GetSocket.
func (a *bufferedAnswer) GetSocket() *socket.Conn { return a.connection }

// GetMaxBodySize lets a handler answer StatusTooLong before it reads or charges any byte.
func (a *bufferedAnswer) GetMaxBodySize() int64 { return MaxBodySize }

func (a *bufferedAnswer) WriteHeader(status int) {
	if a.status != 0 {
		return
	}
	a.status = status
	if size, _ := strconv.ParseInt(a.header.Get("Content-Length"), 10, 64); size > MaxBodySize {
		a.replaceByError(StatusTooLong)
	}
}

func (a *bufferedAnswer) Write(data []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	if a.status == StatusTooLong || len(a.frame)+len(data) > AnswerHeaderSize+MaxBodySize {
		a.replaceByError(StatusTooLong)
		return 0, errTooLong
	}
	if err := a.ctx.Err(); err != nil {
		a.replaceByError(http.StatusServiceUnavailable)
		return 0, err
	}
	a.frame = append(a.frame, data...)
	return len(data), nil
}

// Flush implements http.Flusher. A frame is sent only whole.
func (a *bufferedAnswer) Flush() {}

// SetWriteDeadline aborts the answer if deadline has passed. A later one is ignored, because no Write blocks.
func (a *bufferedAnswer) SetWriteDeadline(deadline time.Time) error {
	if !deadline.IsZero() && time.Until(deadline) <= 0 {
		a.cancel()
	}
	return nil
}

func (a *bufferedAnswer) replaceByError(status int) {
	a.status, a.frame = status, a.frame[:AnswerHeaderSize]
}

func (a *bufferedAnswer) finishFrame(slot uint8) []byte {
	a.WriteHeader(http.StatusOK)
	AnswerHeader{Slot: slot, Status: a.status, Size: len(a.frame) - AnswerHeaderSize}.appendTo(a.frame[:0])
	return a.frame
}

func (a *bufferedAnswer) release() {
	clear(a.header)
	*a = bufferedAnswer{header: a.header, frame: a.frame[:AnswerHeaderSize]}
	bufferedAnswers.Put(a)
}
