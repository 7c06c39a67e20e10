package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	gatewaycore "github.com/fathom-archive/chunksched/internal/gateway/core"
	workerclient "github.com/fathom-archive/chunksched/internal/gateway/pool"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

const (
	// maxMessageBytes limits the error text taken from a worker.
	maxMessageBytes = 1 << 10
	// maxDrainBytes is the longest unused answer that is read to keep its
	// connection. That costs less than the handshake of a new one.
	maxDrainBytes = 64 << 10
)

// readTarget is the part of a chunk that a Reader asks for.
type readTarget struct {
	// suffix selects the worker's endpoint. It is empty for bytes.
	suffix string
	// [from, to) are byte offsets if suffix is empty, and otherwise keys.
	from, to int64
	engine   *EngineRequest
}

// attempt is one request to one worker. It runs on the Reader's goroutine or
// in a backgroundRun, which sets the result fields and then passes it to the Reader.
type attempt struct {
	worker  *Worker
	index   int
	request httpcodec.Request
	// staleQuery is the query if it is stale, and otherwise nil.
	staleQuery *Query
	// contentRange is the expected Content-Range, or empty if request has no Range.
	contentRange string
	// remaining is the expected length of the answer, or negative if unknown.
	remaining int64
	// run is nil while the attempt is on the Reader's goroutine, to which it and cancelled belong.
	run       *backgroundRun
	cancelled bool

	// request has been sent on connection, unless that is nil. response is valid until its release.
	connection *workerclient.Connection
	response   *httpcodec.Response

	outcome gatewaycore.Outcome
	// cause is nil if the attempt succeeded. Otherwise it is one of the package's
	// errors, and detail describes the failure.
	cause  error
	detail string
	// dialErr is nil unless a dial failed.
	dialErr *workerclient.DialError
}

// newAttempt asks for the answer from the Reader's offset on.
func (r *Reader) newAttempt(index int, worker *Worker) *attempt {
	target := &r.target
	a := &attempt{worker: worker, index: index, remaining: r.size - r.offset, request: httpcodec.Request{Method: http.MethodGet}}
	if r.query.stale {
		a.staleQuery = r.query
	}
	uri := append(append(make([]byte, 0, 128), workerapi.GetVersionPath(r.chunk.Version)...), target.suffix...)
	if target.suffix == "" {
		byteRange := strconv.FormatInt(target.from+r.offset, 10) + "-" + strconv.FormatInt(target.to-1, 10)
		a.request.Fields = []httpcodec.Field{{Name: "Range", Value: "bytes=" + byteRange}}
		a.contentRange = "bytes " + byteRange + "/" + strconv.FormatInt(r.chunk.Size, 10)
	} else {
		uri = strconv.AppendInt(append(uri, "?"+workerapi.FromParameter+"="...), target.from, 10)
		uri = strconv.AppendInt(append(uri, "&"+workerapi.ToParameter+"="...), target.to, 10)
		if r.offset > 0 {
			uri = strconv.AppendInt(append(uri, "&"+workerapi.SkipParameter+"="...), r.offset, 10)
		}
	}
	if engine := target.engine; engine != nil {
		a.request.Method, a.request.Body = http.MethodPost, engine.Body
		a.request.Fields = []httpcodec.Field{{Name: "Content-Type", Value: engine.ContentType}, {Name: "Accept", Value: engine.Accept}}
	}
	a.request.URI = string(uri)
	return a
}

func (a *attempt) sendRequest(connection *workerclient.Connection) error {
	request := a.request
	if a.staleQuery != nil {
		// The value includes the query's age, so it is computed at the last moment.
		request.Fields = append(request.Fields, httpcodec.Field{Name: workerapi.RefuseReplacedHeader, Value: a.staleQuery.describeStaleness().String()})
	}
	a.connection = connection
	return connection.Send(&request)
}

func (a *attempt) receiveResponse(awaitHeader func(*workerclient.Connection) error) (err error) {
	if a.response != nil {
		return nil
	}
	if err = awaitHeader(a.connection); err == nil {
		a.response, err = a.connection.ReadResponse()
	}
	return err
}

// tryExchange runs the attempt on an idle connection, and reports whether it
// succeeded before deadline. Otherwise a backgroundRun continues from where it stopped.
func (a *attempt) tryExchange(pool *workerclient.Pool, deadline time.Time) bool {
	connection := pool.TakeIdle(getTarget(a.worker))
	if connection == nil {
		return false
	}
	err := a.sendRequest(connection)
	if err == nil {
		connection.SetDeadline(deadline)
		err = a.receiveResponse((*workerclient.Connection).AwaitHeader)
		connection.SetDeadline(time.Time{})
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		a.releaseConnection()
	}
	return err == nil && a.checkResponse()
}

func (a *attempt) setFailure(outcome gatewaycore.Outcome, err error) {
	a.outcome, a.cause, a.detail = outcome, ErrUnavailable, err.Error()
}

// readErrorMessage appends the body of an error response to detail.
func (a *attempt) readErrorMessage() {
	if a.response.StatusCode >= http.StatusBadRequest {
		message, _ := io.ReadAll(io.LimitReader(a.connection, maxMessageBytes))
		a.detail += ": " + string(bytes.TrimSpace(message))
	}
}

// checkResponse sets the result fields from the header, and reports success.
func (a *attempt) checkResponse() bool {
	response, expectedStatus := a.response, http.StatusOK
	if a.contentRange != "" {
		expectedStatus = http.StatusPartialContent
	}
	a.outcome, a.cause = gatewaycore.Missing, ErrUnavailable
	switch {
	case response.StatusCode != expectedStatus:
		a.outcome, a.cause = classifyStatus(response.StatusCode)
		a.detail = "status " + strconv.Itoa(response.StatusCode)
	case a.remaining >= 0 && response.ContentLength != a.remaining:
		a.detail = fmt.Sprintf("Content-Length is %d, expected %d", response.ContentLength, a.remaining)
	case response.ContentRange != a.contentRange:
		a.detail = fmt.Sprintf("Content-Range is %q, expected %q", response.ContentRange, a.contentRange)
	case response.ContentLength < 0 && (a.request.Method != http.MethodPost || !response.IsChunked):
		// The end of such a body could not be told from a broken connection.
		a.detail = "the answer has no Content-Length"
	default:
		a.outcome, a.cause = gatewaycore.Succeeded, nil
	}
	return a.cause == nil
}

// drainBody reads a short answer to its end, so that its connection can be reused.
func (a *attempt) drainBody(ctx context.Context) {
	if a.response != nil && a.response.ContentLength > 0 && a.response.ContentLength <= maxDrainBytes {
		a.connection.AbortOnCancel(ctx)
		_, _ = io.Copy(io.Discard, a.connection) // After an error, the connection is not reused.
	}
}

func (a *attempt) releaseConnection() {
	if a.connection != nil {
		a.connection.Release()
	}
	a.connection, a.response = nil, nil
}

func classifyStatus(status int) (outcome gatewaycore.Outcome, cause error) {
	switch status {
	case workerapi.StatusReplaced:
		return gatewaycore.Rejected, ErrReplaced
	case workerapi.StatusNotRows:
		return gatewaycore.Rejected, ErrNotRows
	case http.StatusBadRequest:
		return gatewaycore.Rejected, ErrRejected
	case workerapi.StatusOverloaded:
		return gatewaycore.Overloaded, ErrOverloaded
	case workerapi.StatusNoEngine:
		return gatewaycore.Missing, ErrNoEngine
	case http.StatusBadGateway:
		// Not Broken: a query that crashes every engine must not eject the workers.
		return gatewaycore.Missing, ErrEngineFailed
	case http.StatusServiceUnavailable:
		return gatewaycore.Broken, ErrUnavailable
	}
	return gatewaycore.Missing, ErrUnavailable
}
