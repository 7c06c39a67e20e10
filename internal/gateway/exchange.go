package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// Response headers of the API.
const (
	snapshotHeader = "Chunksched-Snapshot"
	staleHeader    = "Chunksched-Stale"
	provenHeader   = "Chunksched-Proven"
	workerHeader   = "Chunksched-Worker"
	// newestSnapshotHeader has the gateway's snapshot for a replaced version, whose snapshotHeader is an earlier one.
	newestSnapshotHeader = "Chunksched-Newest-Snapshot"
	// endMarkerHeader is also a request header.
	endMarkerHeader = "Chunksched-End-Marker"
)

// Shared header values, which save an allocation for each answer.
var (
	trueValue    = []string{"true"}
	falseValue   = []string{"false"}
	noStoreValue = []string{"no-store"}
)

// writeGracePeriod is how long an answer may be sent after its query's deadline.
const writeGracePeriod = time.Second

// metadataGracePeriod replaces it for an answer that needs no worker, and so no retention.
const metadataGracePeriod = 30 * time.Second

// writeStallTimeout ends the query of a client that stops reading. It is long because
// the kernel accepts more bytes only after a third of the send buffer has been read.
const writeStallTimeout = 5 * time.Minute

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
	// exactSnapshot is the parameter snapshot once the history of query is known to have it, or zero.
	exactSnapshot uint64
	allowStale    bool
	query         *router.Query
	// releaseSnapshot is the result of Query.RetainSnapshot, or nil.
	releaseSnapshot func()
	// slot is valid once isAdmitted is set.
	slot       admission.Slot
	isAdmitted bool
	// queueDeadline ends the wait for admission after reserveQueuedBuffer. Otherwise it is zero.
	queueDeadline time.Time
	// firstVersion is the parameter of admitRead.
	firstVersion uint64
	// bufferBytes is reserved in shares.buffers.
	bufferBytes int

	status     int
	headerSent bool
	sentBytes  int64
	isMetadata bool
	// isFollowed marks a followed stream.
	isFollowed bool
	// needsEndMarker starts as the client's request for one. From headerSent on, it means that one is announced.
	needsEndMarker bool
	keepAlive      keepAlive
	// compressor is set with headerSent, and only if isCompressible.
	isCompressible bool
	compressor     *compressor
	// writeDeadline is set with headerSent.
	writeDeadline time.Time
}

// admitQuery must precede all work that costs more than a refusal. A second call has no effect.
func (e *exchange) admitQuery(class admission.Class) error {
	if e.isAdmitted {
		return nil
	}
	ctx := e.request.Context()
	if !e.queueDeadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, e.queueDeadline)
		defer cancel()
	}
	if err := e.server.gate.Acquire(ctx, &e.slot, class, e.client); err != nil {
		return cmp.Or(e.request.Context().Err(), admission.ErrOverloaded)
	}
	hasSlot := e.server.querySlots.Acquire(e.client)
	if !hasSlot {
		e.slot.Release()
		return newProblem(codeTooManyQueries, "this client has its share of the gateway's limit of %d concurrent queries", e.server.config.MaxConcurrentQueries)
	}
	e.isAdmitted = true
	return nil
}

// admitRead is admitQuery for a query whose first read is of firstVersion.
func (e *exchange) admitRead(class admission.Class, firstVersion uint64) error {
	e.slot.Target, e.firstVersion = e, firstVersion
	return e.admitQuery(class)
}

// IsBlocked implements admission.Target.
func (e *exchange) IsBlocked() bool { return e.server.router.IsVersionBlocked(e.firstVersion) }

func (e *exchange) releaseSlots() {
	if e.releaseSnapshot != nil {
		e.releaseSnapshot()
	}
	e.releaseBuffers()
	if e.compressor != nil {
		e.releaseCompressor()
	}
	e.releaseAdmission()
}

// isWaiting reports whether the request lasts until a change, so that its duration is no latency.
func (e *exchange) isWaiting() bool { return e.isFollowed || e.parameters.Has(waitParameter) }

func (e *exchange) releaseBuffers() {
	if e.bufferBytes > 0 {
		e.server.memory.RemoveBytes(listScopes(e.server.shares.buffers, e.client), e.bufferBytes)
		e.bufferBytes = 0
	}
}

func (e *exchange) releaseAdmission() {
	if e.isAdmitted {
		e.isAdmitted = false
		e.server.querySlots.Release(e.client)
		e.slot.Release()
	}
}

// pinSnapshot starts the query on a snapshot with at least the given number and min_snapshot.
func (e *exchange) pinSnapshot(minNumber uint64) error {
	ctx, pin := e.request.Context(), (*router.Router).Pin
	if e.allowStale {
		pin = (*router.Router).PinAllowingStale
	}
	query, err := pin(e.server.router, ctx, e.minSnapshot)
	// Only min_snapshot must not be a lost number, because the caller has its own error for that.
	if err == nil && query.Snapshot().Number() < minNumber {
		query, err = pin(e.server.router, ctx, minNumber)
	}
	if errors.Is(err, router.ErrStale) {
		// Clients that retry at once would otherwise take the CPU time that the renewal needs.
		e.server.gate.AwaitRefusal(ctx)
	}
	if errors.Is(err, router.ErrSnapshotBehind) || errors.Is(err, router.ErrStale) || errors.Is(err, router.ErrSnapshotLost) {
		// The refusal tells the client how far the gateway is.
		query, _ = e.server.router.PinAllowingStale(ctx, 0)
	}
	if query != nil {
		e.setQuery(query)
	}
	return err
}

// pinDataset is pinSnapshot and findDataset.
func (e *exchange) pinDataset(minNumber uint64) (*router.Dataset, error) {
	if err := e.pinSnapshot(minNumber); err != nil {
		return nil, err
	}
	return e.findDataset()
}

func (e *exchange) setQuery(query *router.Query) {
	e.query = query
	if httpguts.HeaderValuesContainsToken(e.request.Header["Cache-Control"], "no-cache") {
		query.BypassCache()
	}
	e.setSnapshotHeader(query.Snapshot().Number())
	if query.IsStale() {
		e.writer.Header()[staleHeader] = trueValue
	} else {
		delete(e.writer.Header(), staleHeader)
	}
}

// describeSource follows a Read, and has no effect once the header is sent.
func (e *exchange) describeSource(reader *router.Reader) {
	if e.headerSent {
		return
	}
	header := e.writer.Header()
	header[workerHeader] = []string{reader.WorkerName()}
	if reader.ContentType() != "" {
		header["Content-Type"] = []string{reader.ContentType()}
	}
}

func (e *exchange) setSnapshotHeader(number uint64) {
	e.writer.Header()[snapshotHeader] = []string{strconv.FormatUint(number, 10)}
}

func (e *exchange) findDataset() (*router.Dataset, error) {
	name := e.request.PathValue("dataset")
	dataset := e.query.Snapshot().Dataset(name)
	if dataset == nil || dataset.Deleted && !e.precedesDeletion(dataset) {
		return nil, newProblem(codeUnknownDataset, "dataset %q does not exist in snapshot %d", name, e.query.Snapshot().Number())
	}
	if e.exactSnapshot != 0 && e.exactSnapshot < dataset.CreatedAt && !e.selectsPredecessor(dataset) {
		return nil, newProblem(codeUnknownDataset, "dataset %q was created in snapshot %d, after snapshot %d", name, dataset.CreatedAt, e.exactSnapshot)
	}
	return dataset, nil
}

func (e *exchange) sendHeader() {
	if e.headerSent {
		return
	}
	e.headerSent = true
	if e.isAdmitted {
		e.slot.RecordProgress()
	}
	e.writeDeadline = getWriteDeadline(e.query.Deadline(), time.Now())
	if e.isMetadata {
		e.writeDeadline = e.writeDeadline.Add(metadataGracePeriod - writeGracePeriod)
	}
	setWriteDeadline(e.writer, e.writeDeadline)
	e.writer.WriteHeader(e.status)
}

// getWriteDeadline leaves time to send bytes that were read just before queryDeadline.
// Otherwise the connection would close without any response.
func getWriteDeadline(queryDeadline, now time.Time) time.Time {
	return now.Add(max(queryDeadline.Sub(now), 0) + writeGracePeriod)
}

// Write implements io.Writer by sendBody.
func (e *exchange) Write(data []byte) (int, error) {
	if err := e.sendBody(nil, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// sendBody sends a short prefix and data at once, and before the first bytes the header.
func (e *exchange) sendBody(prefix, data []byte) (err error) {
	e.keepAlive.mutex.Lock()
	defer e.keepAlive.mutex.Unlock()
	defer e.scheduleKeepAlive()
	if !e.headerSent {
		e.startCompression()
		e.announceEndMarker()
	}
	if e.compressor != nil {
		if data, err = e.compressor.compress(prefix, data); err != nil {
			return err
		}
		prefix = nil
	}
	return e.sendEncoded(prefix, data)
}

func (e *exchange) sendEncoded(prefix, data []byte) error {
	if e.isAdmitted {
		e.slot.StartWrite()
		defer func() { e.slot.RecordWrite(e.sentBytes) }()
	}
	e.sendHeader()
	byteCount, err := e.writeAndFlush(prefix, data)
	e.sentBytes += int64(byteCount)
	return err
}

func (e *exchange) writeAndFlush(prefix, data []byte) (byteCount int, err error) {
	if deadline := time.Now().Add(writeStallTimeout); deadline.Before(e.writeDeadline) {
		setWriteDeadline(e.writer, deadline)
		defer setWriteDeadline(e.writer, e.writeDeadline)
	}
	if len(prefix) > 0 {
		_, _ = e.writer.Write(prefix) // The flush repeats an error.
	}
	byteCount, err = httpserver.WriteAndFlush(e.writer, e.request, data)
	return len(prefix) + byteCount, e.convertWriteError(err)
}

func (e *exchange) flush() error {
	return e.convertWriteError(http.NewResponseController(e.writer).Flush())
}

func (e *exchange) convertWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return newProblem(codeQueryTimeout, "the client did not read the answer within max_query_duration, or read nothing for %s", writeStallTimeout)
	}
	return newProblem(codeClientClosed, "write to the client: %v", err)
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
	return e.writeEncodedJSON(append(body, '\n'))
}

func (e *exchange) writeEncodedJSON(body []byte) error {
	e.isMetadata = true
	if err := e.ResizeBuffer(0, cap(body)); err != nil {
		return err
	}
	e.writer.Header().Set("Content-Type", "application/json")
	e.setContentLength(int64(len(body)))
	_, err := e.Write(body)
	return err
}
