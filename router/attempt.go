package router

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
)

const (
	// maxMessageBytes limits the error text taken from a worker.
	maxMessageBytes = 1 << 10
	// maxDrainBytes is the longest unused answer that is read to keep its
	// connection. That costs less than the handshake of a new one.
	maxDrainBytes = 64 << 10
)

// attempt is one request to one worker. It runs on the stream's goroutine or
// in a backgroundRun, which sets the result fields and then passes it to the stream.
type attempt struct {
	worker *Worker
	index  int
	// request is sent unless proof has a Kind.
	request httpcodec.Request
	proof   workerapi.Request
	// isShort means that the proof is expected to fit one frame.
	isShort bool
	// isDetour is that of workerclient.Target.
	isDetour bool
	// onStalledPath, which must not block, is called instead of an abort while the worker answers only through other nodes.
	onStalledPath func(*Worker)
	// run is nil while the attempt is on the stream's goroutine, to which it and cancelled belong.
	run       *backgroundRun
	cancelled bool

	// request has been sent on connection, unless that is nil. response is valid until its release.
	connection workerclient.Exchange
	response   *httpcodec.Response

	outcome gatewaycore.Outcome
	// cause is nil if the attempt succeeded. Otherwise it is one of the package's
	// errors, and detail describes the failure.
	cause  error
	detail string
}

func (a *attempt) isEngineRequest() bool { return a.request.Method == http.MethodPost }

func (a *attempt) isRedirected() bool {
	return a.proof.MayRedirect && a.response != nil && a.response.StatusCode == workerapi.StatusRedirected
}

func (a *attempt) getTarget() workerclient.Target { return a.getTargetOfSize(a.isShort) }

func (a *attempt) getTargetOfSize(isShort bool) workerclient.Target {
	target := getTarget(a.worker, isShort)
	target.IsDetour = a.isDetour
	return target
}

func (a *attempt) sendRequest(connection workerclient.Exchange) error {
	a.connection = connection
	if a.proof.Kind != 0 {
		return connection.SendProofRequest(a.proof)
	}
	return connection.(*workerclient.Connection).Send(&a.request)
}

func (a *attempt) receiveResponse(awaitHeader func(workerclient.Exchange) error) (err error) {
	if a.response != nil {
		return nil
	}
	err = awaitHeader(a.connection)
	if err == nil {
		a.response, err = a.connection.ReadResponse()
	}
	return err
}

// tryExchange runs the attempt on an idle connection, and reports whether it
// succeeded before deadline. Otherwise a backgroundRun continues from where it stopped.
func (a *attempt) tryExchange(pool *workerclient.Pool, deadline time.Time) bool {
	connection := pool.TakeIdle(a.getTarget())
	if connection == nil {
		return false
	}
	err := a.sendRequest(connection)
	if err == nil {
		connection.SetDeadline(deadline)
		err = a.receiveResponse(workerclient.Exchange.AwaitHeader)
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
	response := a.response
	a.outcome, a.cause = gatewaycore.Missing, ErrUnavailable
	switch {
	case response.StatusCode != http.StatusOK:
		a.outcome, a.cause = a.classifyStatus()
		a.detail = "status " + strconv.Itoa(response.StatusCode)
	case response.ContentLength < 0 && (!a.isEngineRequest() || !response.IsChunked):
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

// classifyStatus treats a status that cannot apply to the request as a plain refusal.
func (a *attempt) classifyStatus() (outcome gatewaycore.Outcome, cause error) {
	status, isEngine := a.response.StatusCode, a.isEngineRequest()
	switch {
	case status == workerapi.StatusOverloaded:
		return gatewaycore.Overloaded, ErrOverloaded
	case status == http.StatusServiceUnavailable:
		return gatewaycore.Broken, ErrUnavailable
	case status == workerapi.StatusNotRows:
		return gatewaycore.Missing, ErrNotRows
	case status == workerapi.StatusNoEngine && isEngine:
		return gatewaycore.Rejected, ErrNoEngine
	case status == http.StatusBadRequest && isEngine:
		return gatewaycore.Missing, ErrRejected
	case status == http.StatusBadGateway && isEngine:
		// Not Broken: a query that crashes every engine must not eject the workers.
		return gatewaycore.Missing, ErrEngineFailed
	}
	return gatewaycore.Missing, ErrUnavailable
}
