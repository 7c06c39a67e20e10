package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/fathom-archive/chunksched/internal/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/workerapi"
)

// maxMessageBytes limits the error text taken from a worker.
const maxMessageBytes = 1 << 10

// readTarget is the part of a chunk that a Reader asks for.
type readTarget struct {
	// suffix selects the worker's endpoint. It is empty for bytes.
	suffix string
	// [from, to) are byte offsets if suffix is empty, and otherwise keys.
	from, to int64
	engine   *EngineRequest
}

// attempt is one request to one worker. Its goroutine sets the result fields,
// and then passes it to the Reader.
type attempt struct {
	worker *Worker
	index  int
	cancel context.CancelFunc
	// cancelled belongs to the Reader's goroutine.
	cancelled bool

	outcome gatewaycore.Outcome
	// response is set if the attempt succeeded. Otherwise cause is one of the
	// package's errors, and detail describes the failure.
	response *http.Response
	cause    error
	detail   string
}

// buildRequest asks for the answer from the Reader's current offset on.
func (r *Reader) buildRequest(ctx context.Context, worker *Worker) *http.Request {
	target := &r.target
	request := newWorkerRequest(ctx, worker, workerapi.GetVersionPath(r.chunk.Version)+target.suffix)
	if r.query.stale {
		request.Header.Set(workerapi.RefuseReplacedHeader, r.query.describeStaleness().String())
	}
	if target.suffix == "" {
		request.Header.Set("Range", "bytes="+strconv.FormatInt(target.from+r.offset, 10)+"-"+strconv.FormatInt(target.to-1, 10))
		return request
	}
	request.URL.RawQuery = workerapi.FromParameter + "=" + strconv.FormatInt(target.from, 10) +
		"&" + workerapi.ToParameter + "=" + strconv.FormatInt(target.to, 10)
	if r.offset > 0 {
		request.URL.RawQuery += "&" + workerapi.SkipParameter + "=" + strconv.FormatInt(r.offset, 10)
	}
	if engine := target.engine; engine != nil {
		request.Method = http.MethodPost
		if len(engine.Body) > 0 {
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(engine.Body)), int64(len(engine.Body))
		}
		for name, value := range map[string]string{"Content-Type": engine.ContentType, "Accept": engine.Accept} {
			if value != "" {
				request.Header.Set(name, value)
			}
		}
	}
	return request
}

// sendRequest performs the attempt. remaining is the expected length of the answer, or negative if unknown.
func (a *attempt) sendRequest(transport http.RoundTripper, request *http.Request, remaining int64) {
	a.cause = ErrUnavailable
	response, err := transport.RoundTrip(request)
	if err != nil {
		a.outcome, a.detail = gatewaycore.Broken, err.Error()
		if _, isDialError := errors.AsType[dialError](err); isDialError {
			a.outcome = gatewaycore.Unreachable
		}
		return
	}
	expectedStatus := http.StatusOK
	if request.Header.Get("Range") != "" {
		expectedStatus = http.StatusPartialContent
	}
	switch {
	case response.StatusCode != expectedStatus:
		a.outcome, a.cause = classifyStatus(response.StatusCode)
		a.detail = "status " + strconv.Itoa(response.StatusCode)
		if response.StatusCode >= http.StatusBadRequest {
			a.detail += ": " + readMessage(response)
		}
	case remaining >= 0 && response.ContentLength != remaining:
		a.outcome, a.detail = gatewaycore.Missing, fmt.Sprintf("Content-Length is %d, expected %d", response.ContentLength, remaining)
	case response.ContentLength < 0 && (request.Method != http.MethodPost || len(response.TransferEncoding) == 0):
		// The end of such a body could not be told from a broken connection.
		a.outcome, a.detail = gatewaycore.Missing, "the answer has no Content-Length"
	default:
		a.outcome, a.response, a.cause = gatewaycore.Succeeded, response, nil
		return
	}
	response.Body.Close()
}

// releaseResources ends the request, and frees its connection.
func (a *attempt) releaseResources() {
	if a.response != nil {
		a.response.Body.Close()
	}
	a.cancel()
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

func readMessage(response *http.Response) string {
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
	return string(bytes.TrimSpace(message))
}
