package gateway

import (
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// endpoint is one route of the API.
type endpoint struct {
	// name is the value of the metrics label.
	name, method, pattern string
	// parameters are the query parameters that it accepts besides min_snapshot.
	parameters []string
	serve      func(*exchange) error
}

func listEndpoints() []endpoint {
	const dataset = "/v1/datasets/{dataset}"
	keyRange := []string{fromParameter, toParameter, allowGapsParameter}
	return []endpoint{
		{"datasets", http.MethodGet, "/v1/datasets", nil, serveDatasets},
		{"chunks", http.MethodGet, dataset + "/chunks", append([]string{cursorParameter, limitParameter}, keyRange...), serveChunks},
		{"bytes", http.MethodGet, dataset + "/snapshots/{snapshot}/versions/{version}", nil, serveVersion},
		{"rows", http.MethodGet, dataset + "/rows", keyRange, serveRows},
		{"query", http.MethodPost, dataset + "/query", keyRange, serveEngineQuery},
	}
}

type server struct {
	config     Config
	router     *router.Router
	metrics    *metrics
	queryCount atomic.Int64
	querySlots *httpserver.ClientLimit
	gate       *admission.Gate
	// failureLog keeps an outage from logging every query.
	failureLog rate.Sometimes
}

func newServer(config Config, chunkRouter *router.Router, gate *admission.Gate, registry prometheus.Registerer) *server {
	s := &server{config: config, router: chunkRouter, gate: gate, failureLog: rate.Sometimes{Interval: time.Second}}
	s.querySlots = httpserver.NewClientLimit(config.MaxConcurrentQueries)
	s.metrics = newMetrics(registry, &s.queryCount)
	return s
}

func (s *server) buildHandler(monitoring httpserver.Monitoring) http.Handler {
	mux := http.NewServeMux()
	monitoring.Mount(mux)
	var patterns []string
	for _, route := range listEndpoints() {
		mux.Handle(route.method+" "+route.pattern, s.newEndpointHandler(route))
		mux.Handle(route.pattern, newMethodRefusal(route.method))
		patterns = append(patterns, route.pattern)
	}
	for _, path := range []string{"/healthz", "/readyz", "/metrics"} {
		mux.Handle(path, newMethodRefusal(http.MethodGet))
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		newProblem(codeUnknownRoute, "unknown path %q: expected one of %s", request.URL.Path, strings.Join(patterns, ", ")).write(writer)
	})
	return mux
}

func newMethodRefusal(allowed string) http.HandlerFunc {
	if allowed == http.MethodGet {
		allowed += ", " + http.MethodHead
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Allow", allowed)
		newProblem(codeMethodNotAllowed, "method %s is not allowed: expected %s", request.Method, allowed).write(writer)
	}
}

func (s *server) newEndpointHandler(route endpoint) http.HandlerFunc {
	observe := s.metrics.newObserver(route.name)
	return func(writer http.ResponseWriter, request *http.Request) {
		startedAt := time.Now()
		current := &exchange{server: s, writer: writer, request: request, client: httpserver.ParseClient(request.RemoteAddr), status: http.StatusOK}
		err := s.serveExchange(route, current)
		if err == nil {
			observe(codeOK, startedAt, current.sentBytes)
			return
		}
		failure := convertError(err)
		if request.Context().Err() != nil && failure.Code != codeQueryTimeout {
			failure = newProblem(codeClientClosed, "the client closed the connection")
		}
		if failure.Code == codeClientClosed {
			s.gate.RecordCancellation(current.client, current.queueTime)
		}
		observe(failure.Code, startedAt, current.sentBytes)
		// A client can poll for a snapshot with min_snapshot.
		if failure.Status >= http.StatusInternalServerError && failure.Code != codeSnapshotBehind {
			s.failureLog.Do(func() {
				s.config.Logger.Warn("query failed", "path", request.URL.Path, "code", failure.Code, "error", failure.Detail, "sent_bytes", current.sentBytes)
			})
		}
		if !current.headerSent && failure.Code != codeClientClosed {
			failure.write(writer)
			return
		}
		// The body ends without its last chunk or its full Content-Length, or the
		// HTTP/2 stream is reset. Returning would mark it complete.
		if current.headerSent {
			_ = current.flush()
		}
		panic(http.ErrAbortHandler)
	}
}

func (s *server) serveExchange(route endpoint, current *exchange) error {
	if !s.querySlots.Acquire(current.client) {
		return newProblem(codeTooManyQueries, "this client has its share of the gateway's limit of %d concurrent queries", s.config.MaxConcurrentQueries)
	}
	defer s.querySlots.Release(current.client)
	s.queryCount.Add(1)
	defer s.queryCount.Add(-1)
	if err := current.parseParameters(route.parameters); err != nil {
		return err
	}
	if err := route.serve(current); err != nil {
		return err
	}
	current.sendHeader()
	return nil
}
