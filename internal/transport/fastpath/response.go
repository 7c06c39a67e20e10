package fastpath

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fathom-archive/chunksched/internal/transport/socket"
)

// maxHeldSize is the longest body that gets a Content-Length without declaring one, as in net/http.
const maxHeldSize = 2 << 10

var lineBreakReplacer = strings.NewReplacer("\r", " ", "\n", " ")

// response is an http.ResponseWriter, and supports the Flush and the deadlines of http.ResponseController. It is reusable.
type response struct {
	connection *connection
	isHead     bool
	header     http.Header

	// status is zero until header has been copied to the output.
	status int
	// declaredSize is the Content-Length, or -1.
	declaredSize, writtenSize           int64
	mustSniff, mustClose, isBodyStarted bool
	// held is the start of a body of unknown size.
	held []byte
}

func (r *response) reset(c *connection, isHead bool) {
	clear(r.header)
	if r.header == nil {
		r.header = http.Header{}
	}
	*r = response{connection: c, isHead: isHead, header: r.header, declaredSize: -1}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status != 0 || status < http.StatusOK {
		return
	}
	r.status, r.mustSniff = status, true
	output := &r.connection.output
	output.appendStatusLine(status)
	for name, values := range r.header {
		r.mustSniff = r.mustSniff && name != "Content-Type"
		for _, value := range values {
			r.addField(name, value)
		}
	}
}

func (r *response) addField(name, value string) {
	switch name {
	case "Date", "Transfer-Encoding":
		return
	case "Content-Length":
		if size, err := strconv.ParseUint(value, 10, 63); err == nil {
			r.declaredSize = int64(size)
		}
		return
	case "Connection":
		r.mustClose = value == "close"
	}
	if !httpguts.ValidHeaderFieldValue(value) {
		value = lineBreakReplacer.Replace(value)
	}
	if httpguts.ValidHeaderFieldName(name) {
		r.connection.output.appendText(name, ": ", value, "\r\n")
	}
}

func (r *response) allowsBody() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func (r *response) isChunked() bool { return r.declaredSize < 0 && r.allowsBody() && !r.isHead }

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case len(data) == 0:
		return 0, nil
	case !r.allowsBody():
		return 0, http.ErrBodyNotAllowed
	case r.declaredSize >= 0 && int64(len(data)) > r.declaredSize-r.writtenSize:
		return 0, http.ErrContentLength
	}
	r.writtenSize += int64(len(data))
	if r.mustSniff && !r.isBodyStarted {
		r.addField("Content-Type", http.DetectContentType(data))
		r.mustSniff = false
	}
	if !r.isBodyStarted && r.declaredSize < 0 && r.writtenSize <= maxHeldSize {
		r.held = append(r.held, data...)
		return len(data), nil
	}
	r.startBody()
	r.writeBody(data)
	if err := r.connection.output.err; err != nil {
		return 0, err
	}
	return len(data), nil
}

// startBody ends the header.
func (r *response) startBody() {
	if r.isBodyStarted {
		return
	}
	r.WriteHeader(http.StatusOK)
	r.isBodyStarted = true
	output := &r.connection.output
	if r.isChunked() {
		output.appendText("Transfer-Encoding: chunked\r\n")
	} else if r.declaredSize >= 0 && r.allowsBody() {
		output.appendNumber("Content-Length: ", r.declaredSize, 10, "\r\n")
	}
	output.appendText("\r\n")
	r.writeBody(r.held)
	r.held = nil
}

func (r *response) writeBody(data []byte) {
	if len(data) > 0 && !r.isHead {
		r.connection.output.writeBody(r.connection, data, r.isChunked())
	}
}

// Flush implements http.Flusher.
func (r *response) Flush() { _ = r.FlushError() }

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error {
	r.startBody()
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

// finish follows the handler, and reports whether the connection can take another request.
func (r *response) finish() bool {
	isSizeKnown := !r.isHead || r.writtenSize > 0
	r.WriteHeader(http.StatusOK)
	if !r.isBodyStarted && r.declaredSize < 0 && isSizeKnown {
		r.declaredSize = r.writtenSize
	}
	r.startBody()
	if r.isChunked() {
		r.connection.output.appendText("0\r\n\r\n")
	}
	isTruncated := r.writtenSize < r.declaredSize && r.allowsBody() && !r.isHead
	return r.FlushError() == nil && !isTruncated && !r.mustClose
}
