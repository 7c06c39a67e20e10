package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// Response headers of the API.
const (
	snapshotHeader = "Chunksched-Snapshot"
	staleHeader    = "Chunksched-Stale"
)

const writeGracePeriod = time.Second

// copyBuffer takes eight TLS records. Only the part that an answer uses is ever touched.
type copyBuffer [128 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

// exchange is one API request and its answer. It withholds the status until the
// first byte of the body, so that any earlier failure is a problem document.
type exchange struct {
	server     *server
	writer     http.ResponseWriter
	request    *http.Request
	client     httpserver.Client
	parameters url.Values
	// minSnapshot is the parameter min_snapshot, or zero.
	minSnapshot uint64
	queueTime   time.Duration
	query       *router.Query

	status     int
	headerSent bool
	sentBytes  int64
	// yieldedBytes is sentBytes at the last call of Yield.
	yieldedBytes int64
}

// pinSnapshot waits for admission, and starts the query on a snapshot with at least the given number and min_snapshot.
func (e *exchange) pinSnapshot(minNumber uint64) error {
	ctx := e.request.Context()
	queueTime, err := e.server.gate.Admit(ctx, e.client, e.server.router.MaxQueryDuration())
	if e.queueTime = queueTime; err != nil {
		return err
	}
	query, err := e.server.router.Pin(ctx, max(minNumber, e.minSnapshot))
	if errors.Is(err, router.ErrSnapshotBehind) {
		// The refusal tells the client how far the gateway is.
		query, _ = e.server.router.Pin(ctx, 0)
	}
	if query != nil {
		query.Backdate(queueTime)
		e.setQuery(query)
	}
	return err
}

func (e *exchange) setQuery(query *router.Query) {
	e.query = query
	e.setSnapshotHeader(query.Snapshot().Number())
	if header := e.writer.Header(); query.IsStale() {
		header.Set(staleHeader, "true")
	} else {
		delete(header, staleHeader)
	}
}

func (e *exchange) setSnapshotHeader(number uint64) {
	e.writer.Header()[snapshotHeader] = []string{strconv.FormatUint(number, 10)}
}

func (e *exchange) findDataset() (*router.Dataset, error) {
	name := e.request.PathValue("dataset")
	dataset := e.query.Snapshot().Dataset(name)
	if dataset == nil {
		return nil, newProblem(codeUnknownDataset, "dataset %q does not exist in snapshot %d", name, e.query.Snapshot().Number())
	}
	return dataset, nil
}

func (e *exchange) sendHeader() {
	if e.headerSent {
		return
	}
	e.headerSent = true
	// The deadline ends the query of a client that stops reading. Every writer of net/http supports it.
	_ = http.NewResponseController(e.writer).SetWriteDeadline(getWriteDeadline(e.query.Deadline(), time.Now()))
	e.writer.WriteHeader(e.status)
}

// getWriteDeadline leaves time to send bytes that were read just before queryDeadline.
// Otherwise the connection would close without any response.
func getWriteDeadline(queryDeadline, now time.Time) time.Time {
	return now.Add(max(queryDeadline.Sub(now), 0) + writeGracePeriod)
}

// Write sends body bytes at once, and before the first ones the header.
func (e *exchange) Write(data []byte) (int, error) {
	if e.sentBytes-e.yieldedBytes >= admission.QuantumBytes {
		e.yieldedBytes = e.sentBytes
		if err := e.server.gate.Yield(e.request.Context(), e.client, e.sentBytes); err != nil {
			return 0, err
		}
	}
	e.sendHeader()
	byteCount, err := httpserver.WriteAndFlush(e.writer, e.request, data)
	e.sentBytes += int64(byteCount)
	return byteCount, e.convertWriteError(err)
}

func (e *exchange) flush() error {
	return e.convertWriteError(http.NewResponseController(e.writer).Flush())
}

func (e *exchange) convertWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return newProblem(codeQueryTimeout, "the client did not read the answer within max_query_duration")
	}
	return newProblem(codeClientClosed, "write to the client: %v", err)
}

func copyAnswer(destination io.Writer, reader *router.Reader) error {
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	_, err := io.CopyBuffer(destination, reader, buffer[:])
	return err
}

func (e *exchange) setContentLength(length int64) {
	e.writer.Header()["Content-Length"] = []string{strconv.FormatInt(length, 10)}
}

// writeJSON sets a Content-Length, so that HTTP/1.0 clients detect a truncation too.
func (e *exchange) writeJSON(document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return err
	}
	body = append(body, '\n')
	e.writer.Header().Set("Content-Type", "application/json")
	e.setContentLength(int64(len(body)))
	_, err = e.Write(body)
	return err
}
