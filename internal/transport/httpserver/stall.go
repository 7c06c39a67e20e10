package httpserver

import (
	"io"
	"net/http"
	"time"
)

// LimitStalls aborts a request when one read of its body or one write of its
// response blocks for the timeout. A slow transfer that progresses continues.
func LimitStalls(timeout time.Duration, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limit := stallLimit{http.NewResponseController(writer), timeout}
		limited := *request
		if request.ContentLength != 0 {
			limited.Body = &stallReader{ReadCloser: request.Body, stallLimit: limit}
			// net/http reads a body that the handler ignores before it responds.
			_ = limit.controller.SetReadDeadline(limit.getDeadline())
		}
		next.ServeHTTP(&stallWriter{writer, limit}, &limited)
		// net/http flushes the rest of the response after the handler returns.
		_ = limit.controller.SetWriteDeadline(limit.getDeadline())
	})
}

// limitBodyTime sets a default deadline for an HTTP/1.1 body. net/http reads a
// body that the handler ignores before it responds, and would wait forever for
// one that is announced and never sent. It clears the deadline at the body's end.
func limitBodyTime(timeout time.Duration, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 && request.ContentLength != 0 {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout))
		}
		next.ServeHTTP(writer, request)
	})
}

// stallLimit sets deadlines. Doing so fails only on a closed connection, which
// the following read or write reports.
type stallLimit struct {
	controller *http.ResponseController
	timeout    time.Duration
}

func (l stallLimit) getDeadline() time.Time { return time.Now().Add(l.timeout) }

type stallReader struct {
	io.ReadCloser
	stallLimit
}

func (r *stallReader) Read(buffer []byte) (int, error) {
	_ = r.controller.SetReadDeadline(r.getDeadline())
	byteCount, err := r.ReadCloser.Read(buffer)
	if err == nil || err == io.EOF {
		_ = r.controller.SetReadDeadline(time.Time{})
	}
	return byteCount, err
}

type stallWriter struct {
	http.ResponseWriter
	stallLimit
}

func (w *stallWriter) Write(data []byte) (int, error) {
	defer w.armDeadline()()
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *stallWriter) Flush() { _ = w.FlushError() }

// FlushError is called by http.ResponseController.
func (w *stallWriter) FlushError() error {
	defer w.armDeadline()()
	return w.controller.Flush()
}

// Unwrap is called by http.ResponseController.
func (w *stallWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// armDeadline returns the function that clears the deadline again. HTTP/2 resets
// a stream at its deadline even when no write is in progress.
func (w *stallWriter) armDeadline() func() {
	_ = w.controller.SetWriteDeadline(w.getDeadline())
	return func() { _ = w.controller.SetWriteDeadline(time.Time{}) }
}
