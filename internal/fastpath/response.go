package fastpath

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fathom-archive/chunksched/internal/socket"
)

// maxBufferedSize is the payload of one TLS record.
const maxBufferedSize = 16 << 10

// response is an http.ResponseWriter, and supports the Flush and the deadlines of
// http.ResponseController. It is reusable.
type response struct {
	connection *connection
	isHead     bool
	header     http.Header

	// status is zero until the header has been encoded, without its last line.
	status int
	// declaredSize is the Content-Length, or negative.
	declaredSize, writtenSize int64
	mustSniff, mustClose      bool
	// isHeaderComplete is set once the body's framing has been decided.
	isHeaderComplete, isChunked bool
	// output holds the unsent bytes, of which those from bodyStart on have no framing yet.
	output    []byte
	bodyStart int
	err       error

	// date is the Date field for the Unix time dateSeconds.
	date        []byte
	dateSeconds int64
}

func (r *response) reset(c *connection, isHead bool) {
	if clear(r.header); r.header == nil {
		r.header = http.Header{}
	}
	*r = response{connection: c, isHead: isHead, header: r.header, declaredSize: -1, output: r.output[:0], date: r.date, dateSeconds: r.dateSeconds}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status != 0 || status < http.StatusOK {
		return
	}
	r.status, r.mustSniff = status, true
	r.output = strconv.AppendInt(append(r.output, "HTTP/1.1 "...), int64(status), 10)
	r.output = append(append(append(r.output, ' '), http.StatusText(status)...), "\r\n"...)
	mustAddDate := true
	for name, values := range r.header {
		switch name {
		case "Date":
			mustAddDate = false
		case "Content-Type":
			r.mustSniff = false
		case "Connection":
			r.mustClose = httpguts.HeaderValuesContainsToken(values, "close")
		case "Transfer-Encoding":
			continue
		case "Content-Length":
			if len(values) != 1 || !r.isBodyAllowed() {
				continue
			}
			size, err := strconv.ParseUint(values[0], 10, 63)
			if err != nil {
				continue
			}
			r.declaredSize = int64(size)
		}
		for _, value := range values {
			r.output = appendField(r.output, name, value)
		}
	}
	if mustAddDate {
		r.appendDate()
	}
	r.bodyStart = len(r.output)
}

// appendField omits a field that is invalid, and so could inject others.
func appendField(output []byte, name, value string) []byte {
	if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return output
	}
	return append(append(append(append(output, name...), ": "...), value...), "\r\n"...)
}

func (r *response) appendDate() {
	if now := time.Now(); now.Unix() != r.dateSeconds {
		r.date, r.dateSeconds = appendField(r.date[:0], "Date", now.UTC().Format(http.TimeFormat)), now.Unix()
	}
	r.output = append(r.output, r.date...)
}

func (r *response) isBodyAllowed() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	switch {
	case r.err != nil || len(data) == 0:
		return 0, r.err
	case !r.isBodyAllowed():
		return 0, http.ErrBodyNotAllowed
	case r.declaredSize >= 0 && int64(len(data)) > r.declaredSize-r.writtenSize:
		return 0, http.ErrContentLength
	}
	if r.writtenSize += int64(len(data)); r.mustSniff && !r.isHeaderComplete {
		r.output = appendField(r.output, "Content-Type", http.DetectContentType(data))
		r.mustSniff, r.bodyStart = false, len(r.output)
	}
	switch {
	case r.isHead:
	case len(r.output)+len(data) <= maxBufferedSize:
		r.output = append(r.output, data...)
	case r.send(data, false) != nil:
		return 0, r.err
	}
	return len(data), nil
}

// appendFraming appends what precedes the next byteCount bytes of the body.
func (r *response) appendFraming(framing []byte, byteCount int, isLast bool) []byte {
	if !r.isHeaderComplete {
		switch r.isHeaderComplete = true; {
		case r.declaredSize >= 0 || !r.isBodyAllowed():
		case isLast && (!r.isHead || r.writtenSize > 0):
			framing = append(strconv.AppendInt(append(framing, "Content-Length: "...), r.writtenSize, 10), "\r\n"...)
		case !r.isHead:
			framing, r.isChunked = append(framing, "Transfer-Encoding: chunked\r\n"...), true
		}
		framing = append(framing, "\r\n"...)
	}
	if r.isChunked && byteCount > 0 {
		framing = append(strconv.AppendInt(framing, int64(byteCount), 16), "\r\n"...)
	}
	return framing
}

// send sends the buffered bytes and then data, which is empty if isLast is set.
func (r *response) send(data []byte, isLast bool) error {
	if r.WriteHeader(http.StatusOK); r.err != nil {
		return r.err
	}
	var storage [64]byte
	byteCount := len(r.output) - r.bodyStart + len(data)
	r.output = slices.Insert(r.output, r.bodyStart, r.appendFraming(storage[:0], byteCount, isLast)...)
	var suffix []byte
	if r.isChunked && byteCount > 0 {
		suffix = append(suffix, "\r\n"...)
	}
	if r.isChunked && isLast {
		suffix = append(suffix, "0\r\n\r\n"...)
	}
	if len(data) == 0 {
		r.output = append(r.output, suffix...)
		r.err = r.writeParts(r.output)
	} else {
		r.err = r.writeBatch(r.output, data, suffix)
	}
	if r.output, r.bodyStart = r.output[:0], 0; r.err != nil {
		r.connection.abort()
	}
	return r.err
}

// writeBatch makes one system call for all parts and their TLS records.
func (r *response) writeBatch(prefix, data, suffix []byte) error {
	c := r.connection
	if len(data) > socket.MaxBatchSize || c.tlsState == nil && len(prefix) == 0 {
		return r.writeParts(prefix, data, suffix)
	}
	c.socket.BeginBatch()
	err := r.writeParts(prefix, data, suffix)
	if batchErr := c.socket.EndBatch(); err == nil {
		return batchErr
	}
	return err
}

func (r *response) writeParts(parts ...[]byte) error {
	for _, part := range parts {
		if len(part) == 0 {
			continue
		}
		if _, err := r.connection.stream.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Flush implements http.Flusher.
func (r *response) Flush() { _ = r.FlushError() }

// FlushError is called by http.ResponseController.
func (r *response) FlushError() error { return r.send(nil, false) }

// SetWriteDeadline is called by http.ResponseController, from any goroutine.
func (r *response) SetWriteDeadline(deadline time.Time) error {
	r.connection.setWriteDeadline(deadline)
	return nil
}

// SetReadDeadline has no effect, because the request has no body.
func (r *response) SetReadDeadline(time.Time) error { return nil }

// finish ends the response, and reports whether the connection can carry another.
// A body that is short of its Content-Length must end with the connection.
func (r *response) finish() bool {
	err := r.send(nil, true)
	return err == nil && !r.mustClose && (r.isHead || r.writtenSize >= r.declaredSize)
}
