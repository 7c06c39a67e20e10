package fastpath

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxHeldSize is the longest body that gets a Content-Length without declaring one, as in net/http.
const maxHeldSize = 2 << 10

// response is an http.ResponseWriter over fasthttp, and supports the Flush and the
// deadlines of http.ResponseController. It is reusable.
type response struct {
	connection *connection
	isHead     bool
	header     http.Header
	fastHeader *fasthttp.ResponseHeader
	// awaitBody suspends the handler until fasthttp has written the header and body is set.
	awaitBody func()
	body      io.Writer

	// status is zero until header has been copied to fastHeader.
	status int
	// declaredSize is the Content-Length, or -1.
	declaredSize, writtenSize int64
	mustSniff                 bool
	// held is the start of a body of unknown size.
	held []byte
}

func (r *response) reset(c *connection, fastHeader *fasthttp.ResponseHeader, isHead bool) {
	clear(r.header)
	if r.header == nil {
		r.header = http.Header{}
	}
	*r = response{connection: c, isHead: isHead, header: r.header, fastHeader: fastHeader, awaitBody: r.awaitBody, declaredSize: -1, held: r.held[:0]}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status != 0 || status < http.StatusOK {
		return
	}
	_, hasContentType := r.header["Content-Type"]
	r.status, r.mustSniff = status, !hasContentType
	r.fastHeader.SetStatusCode(status)
	// net/http also sends the names as they are in the map.
	r.fastHeader.DisableNormalizing()
	for name, values := range r.header {
		for _, value := range values {
			if name == "Content-Length" {
				if size, err := strconv.ParseUint(value, 10, 63); err == nil {
					r.declaredSize = int64(size)
				}
			} else if httpguts.ValidHeaderFieldName(name) {
				r.fastHeader.Add(name, value)
			}
		}
	}
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case len(data) == 0:
		return 0, nil
	case r.status == http.StatusNoContent || r.status == http.StatusNotModified:
		return 0, http.ErrBodyNotAllowed
	case r.declaredSize >= 0 && int64(len(data)) > r.declaredSize-r.writtenSize:
		return 0, http.ErrContentLength
	}
	r.writtenSize += int64(len(data))
	if r.mustSniff && r.body == nil {
		r.fastHeader.SetContentType(http.DetectContentType(data))
		r.mustSniff = false
	}
	if r.body == nil && r.declaredSize < 0 && r.writtenSize <= maxHeldSize {
		r.held = append(r.held, data...)
		return len(data), nil
	}
	if err := r.startBody(); err != nil {
		return 0, err
	}
	return r.connection.output.writeBatch(r.connection, r.body, data, r.declaredSize < 0)
}

// startBody makes the header final.
func (r *response) startBody() error {
	if r.body == nil {
		r.WriteHeader(http.StatusOK)
		r.awaitBody()
		if len(r.held) > 0 {
			_, _ = r.body.Write(r.held) // Only the connection can fail.
		}
	}
	return r.connection.output.err
}

// Flush implements http.Flusher.
func (r *response) Flush() { _ = r.FlushError() }

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	if err := r.startBody(); err != nil {
		return err
	}
	return r.connection.output.flush(r.connection, nil)
}

// SetWriteDeadline is called by http.ResponseController, from any goroutine.
func (r *response) SetWriteDeadline(deadline time.Time) error {
	r.connection.setWriteDeadline(deadline)
	return nil
}

// GetSocket returns the connection below TLS.
func (r *response) GetSocket() *socket.Conn { return r.connection.socket }

// SetReadDeadline has no effect, because the request has no body.
func (r *response) SetReadDeadline(time.Time) error { return nil }

// finish follows the handler. fasthttp ends the connection after a body that is short of its size.
func (r *response) finish() {
	r.WriteHeader(http.StatusOK)
	isSizeKnown := !r.isHead || r.writtenSize > 0
	if r.body == nil && r.declaredSize < 0 && isSizeKnown {
		r.declaredSize = r.writtenSize
	}
	_ = r.startBody() // exchange.WriteTo returns the error.
}
