package queryserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// The engine receives a POST with the client's body and Content-Type, and with
// these query parameters besides from, to and key_field.
const (
	EnginePathParameter    = "path"
	EngineVersionParameter = "version"
)

const (
	// MaxQuerySize is the limit on the body of an engine query, in bytes.
	MaxQuerySize = 4 << 20

	maxEngineErrorSize    = 4 << 10
	maxIdleEngineRequests = 64
	engineIdleTimeout     = time.Minute
)

type engine struct {
	url url.URL
	// transport follows no redirect and uses no proxy: the request names a local path.
	transport *http.Transport
}

func newEngine(text string) (*engine, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("invalid engine URL %q: expected an http or https URL, such as http://127.0.0.1:9000/query", text)
	}
	return &engine{*parsed, &http.Transport{MaxIdleConnsPerHost: maxIdleEngineRequests, IdleConnTimeout: engineIdleTimeout}}, nil
}

func (e *engine) buildURL(path, keyField string, version uint64, from, to int64) string {
	target := e.url
	parameters := target.Query()
	parameters.Set(EnginePathParameter, path)
	parameters.Set(EngineVersionParameter, strconv.FormatUint(version, 10))
	parameters.Set(workerapi.FromParameter, strconv.FormatInt(from, 10))
	parameters.Set(workerapi.ToParameter, strconv.FormatInt(to, 10))
	if keyField != "" {
		parameters.Set(workerapi.KeyFieldParameter, keyField)
	}
	target.RawQuery = parameters.Encode()
	return target.String()
}

func (s *Server) serveEngineQuery(response *response, pin *chunkstore.Pin, request workerapi.Request) error {
	if s.engine == nil {
		return newStatusError(workerapi.StatusNoEngine, "the worker was started without --engine-url")
	}
	if response.isPeer() {
		return newStatusError(http.StatusForbidden, "a worker cannot run engine queries")
	}
	body, err := readQuery(response)
	if err != nil {
		return err
	}
	ctx, cancel := response.newContext()
	defer cancel()
	output := newVerifiedWriter(response, func() error { return pin.Verify(ctx) })
	target := s.engine.buildURL(pin.Path(), request.KeyField, request.Version, request.From, request.To)
	return output.finish(s.engine.runQuery(ctx, target, body, response, output))
}

// sendQuery repeats a request once if it fails on a reused connection, which the
// engine may have closed as idle. net/http does not repeat a POST.
func (e *engine) sendQuery(ctx context.Context, target string, body []byte, clientHeader http.Header) (*http.Response, error) {
	var isReused atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused.Store(info.Reused) }})
	for mayRepeat := true; ; mayRepeat = false {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		request.Header = http.Header{"Content-Type": clientHeader["Content-Type"], "Accept": clientHeader["Accept"], "Accept-Encoding": {"identity"}}
		answer, err := e.transport.RoundTrip(request)
		if err == nil || !mayRepeat || !isReused.Load() || ctx.Err() != nil {
			return answer, err
		}
		e.transport.CloseIdleConnections()
	}
}

// runQuery copies the body of the engine's answer to output.
func (e *engine) runQuery(ctx context.Context, target string, body []byte, response *response, output io.Writer) error {
	answer, err := e.sendQuery(ctx, target, body, response.request.Header)
	if err != nil {
		return newStatusError(http.StatusBadGateway, "call the engine: %v", err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusNoContent {
		return convertEngineError(answer)
	}
	if httpserver.IsCloseDelimited(answer) {
		return newStatusError(http.StatusBadGateway, "the engine's answer has neither a Content-Length nor chunked encoding, so a truncation would go undetected")
	}
	response.writer.Header()["Content-Type"] = answer.Header["Content-Type"]
	if _, err := io.Copy(output, answer.Body); err != nil {
		return newStatusError(http.StatusBadGateway, "read the engine's answer: %v", err)
	}
	return nil
}

func readQuery(response *response) ([]byte, error) {
	size := response.request.ContentLength
	if size < 0 || size > MaxQuerySize {
		size = MaxQuerySize
	}
	if size > blockSize {
		if err := response.reserveEngineMemory(int(size)); err != nil {
			return nil, err
		}
	}
	// Only writers without a connection lack deadlines.
	_ = http.NewResponseController(response.writer).SetReadDeadline(response.deadline)
	body, err := io.ReadAll(http.MaxBytesReader(response.writer, response.request.Body, MaxQuerySize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newStatusError(http.StatusBadRequest, "the query exceeds the limit of %d MiB", MaxQuerySize>>20)
	}
	return body, err
}

// convertEngineError keeps the engine's statuses apart from those of workerapi,
// where 404 and 410 are statements about the version.
func convertEngineError(answer *http.Response) error {
	status := http.StatusBadGateway
	switch answer.StatusCode {
	case http.StatusBadRequest, http.StatusUnprocessableEntity:
		status = http.StatusBadRequest
	case http.StatusTooManyRequests:
		status = workerapi.StatusOverloaded
	}
	message, _ := io.ReadAll(io.LimitReader(answer.Body, maxEngineErrorSize))
	return newStatusError(status, "the engine answered %s: %s", answer.Status, bytes.TrimSpace(message))
}
