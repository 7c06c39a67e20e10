package gateway

import (
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/chunk/scan"
	"github.com/fathom-archive/chunksched/internal/gateway/admission"
	"github.com/fathom-archive/chunksched/internal/routing/blockcache"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/router"
)

// endpoint is one route of the API.
type endpoint struct {
	// name is the value of the metrics label.
	name, method, pattern string
	// parameters are the query parameters that it accepts besides commonParameters.
	parameters []string
	serve      func(*exchange) error
}

func listEndpoints() []endpoint {
	const dataset = "/v1/datasets/{dataset}"
	keyRange := []string{fromParameter, toParameter, allowGapsParameter}
	selection := append([]string{snapshotParameter, tableParameter}, keyRange...)
	return []endpoint{
		{"datasets", http.MethodGet, "/v1/datasets", nil, serveDatasets},
		{"dataset", http.MethodGet, dataset, nil, serveDataset},
		{"chunks", http.MethodGet, dataset + "/chunks", append([]string{cursorParameter, limitParameter}, selection...), serveChunks},
		{"bytes", http.MethodGet, dataset + "/snapshots/{snapshot}/versions/{version}", nil, serveVersion},
		{"bytes", http.MethodGet, dataset + "/snapshots/{snapshot}/versions/{version}/{sha256}", nil, serveVersion},
		{"bytes", http.MethodGet, dataset + "/snapshots/{snapshot}/versions/{version}/{sha256}/{file}", nil, serveVersion},
		{"changes", http.MethodGet, dataset + "/changes", []string{sinceParameter, cursorParameter, waitParameter}, serveChanges},
		{"rows", http.MethodGet, dataset + "/rows", rowsParameters, serveRows},
		{"rows", http.MethodPost, dataset + "/rows", rowsParameters, serveRows},
		{"query", http.MethodPost, dataset + "/query", append([]string{requireAgreementParameter}, keyRange...), serveEngineQuery},
	}
}

type server struct {
	config         Config
	router         *router.Router
	metrics        *metrics
	queryCount     atomic.Int64
	querySlots     *httpserver.ClientLimit
	memory         memorybudget.Budget
	shares         memoryShares
	directories    *blockcache.Cache
	verifiedTables *verifiedTableSet
	schemas        *schemaCache
	schemaReads    schemaReadLocks
	followers      *followers
	scanProcessors *scan.Processors
	// delayedBufferCount counts the reservations in shares.buffers that have succeeded after a wait.
	delayedBufferCount atomic.Int64
	gate               *admission.Gate
	isDraining         atomic.Bool
	// drainCount is the part of queryCount that started before isDraining was set.
	drainCount atomic.Int64
	// failureLog keeps an outage from logging every query.
	failureLog      rate.Sometimes
	proxyLog        rate.Sometimes
	ignoredIndexLog rate.Sometimes
}

func newServer(config Config, shares memoryShares, chunkRouter *router.Router, gate *admission.Gate, registry prometheus.Registerer) *server {
	s := &server{config: config, router: chunkRouter, gate: gate, shares: shares, verifiedTables: newVerifiedTableSet(), failureLog: rate.Sometimes{Interval: time.Second}}
	s.schemas, s.followers, s.scanProcessors = newSchemaCache(), newFollowers(chunkRouter, shares.followerCount), scan.NewProcessors(runtime.GOMAXPROCS(0))
	s.proxyLog.Interval, s.ignoredIndexLog.Interval = time.Minute, time.Minute
	s.directories = blockcache.New(directoryCacheSize)
	s.querySlots = httpserver.NewClientLimit(config.MaxConcurrentQueries)
	s.metrics = newMetrics(registry, &s.queryCount, &s.followers.count, gate)
	return s
}

func (s *server) buildHandler(monitoring httpserver.Monitoring) http.Handler {
	mux := http.NewServeMux()
	monitoring.Mount(mux)
	var patterns []string
	methodsByPattern := map[string][]string{}
	for _, route := range listEndpoints() {
		mux.Handle(
			route.method+" "+route.pattern,
			allowCrossOrigin(s.config.CORSOrigin, nil, s.newEndpointHandler(route)),
		)
		if methodsByPattern[route.pattern] == nil {
			patterns = append(patterns, route.pattern)
		}
		methodsByPattern[route.pattern] = append(methodsByPattern[route.pattern], route.method)
	}
	for pattern, methods := range methodsByPattern {
		mux.Handle(pattern, allowCrossOrigin(s.config.CORSOrigin, methods, newMethodRefusal(methods...)))
	}
	mux.Handle("/healthz", newMethodRefusal(http.MethodGet))
	mux.Handle("/readyz", newMethodRefusal(http.MethodGet))
	if monitoring.Registry != nil {
		mux.Handle("/metrics", newMethodRefusal(http.MethodGet))
	} else {
		mux.HandleFunc("/metrics", func(writer http.ResponseWriter, _ *http.Request) {
			newProblem(codeUnknownRoute, "this port is not on loopback and serves no metrics: set --metrics-listen or --public-metrics").write(writer)
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		newProblem(codeUnknownRoute, "unknown path %.200q: expected one of %s", request.URL.Path, strings.Join(patterns, ", ")).write(writer)
	})
	return s.limitRequests(mux)
}

func listAllowedMethods(methods []string) string {
	return strings.Replace(strings.Join(methods, ", "), http.MethodGet, http.MethodGet+", "+http.MethodHead, 1)
}

func newMethodRefusal(methods ...string) http.HandlerFunc {
	allowed := listAllowedMethods(methods)
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Allow", allowed)
		newProblem(codeMethodNotAllowed, "method %s is not allowed: expected %s", request.Method, allowed).write(writer)
	}
}

func (s *server) newEndpointHandler(route endpoint) http.HandlerFunc {
	observeQuery, observeStream := s.metrics.newObserver(route.name), s.metrics.newObserver(followParameter)
	return func(writer http.ResponseWriter, request *http.Request) {
		startedAt := time.Now()
		// HTTP/2 resets a stream at its deadline even when no write is in progress.
		setWriteDeadline(writer, time.Time{})
		current := &exchange{server: s, writer: writer, request: request, client: s.config.identifyClient(request), status: http.StatusOK}
		s.reportUnnamedClient(request)
		err := s.serveExchange(route, current)
		observe := observeQuery
		if current.isFollowed {
			observe = observeStream
		}
		if err == nil {
			observe(codeOK, startedAt, current.sentBytes)
			current.recordLoad(startedAt, current.status)
			if s.config.AccessLog {
				current.logAccess(route.name, nil, startedAt)
			}
			return
		}
		failure := convertError(err)
		if request.Context().Err() != nil && failure.Code != codeQueryTimeout {
			failure = newProblem(codeClientClosed, "the client closed the connection")
		}
		observe(failure.Code, startedAt, current.sentBytes)
		current.recordLoad(startedAt, failure.Status)
		if failure.Code == codeClientClosed && !current.headerSent && !current.isWaiting() {
			s.metrics.abandonedRequests.Inc()
		}
		if s.config.AccessLog {
			current.logAccess(route.name, failure, startedAt)
		}
		// A client can poll for a snapshot with min_snapshot.
		if failure.Status >= http.StatusInternalServerError && failure.Code != codeSnapshotBehind {
			s.failureLog.Do(func() {
				s.config.Logger.Warn("query failed", "path", request.URL.Path, "code", failure.Code, "error", failure.Detail, "sent_bytes", current.sentBytes)
			})
		}
		if !current.headerSent && failure.Code != codeClientClosed {
			if failure.Code == codeBodyTooLarge {
				refuseLargeBody(writer, request, failure)
			} else {
				failure.write(writer)
			}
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
	defer current.releaseSlots()
	// Only describeVersion lets a cache keep an answer.
	current.writer.Header()["Cache-Control"] = noStoreValue
	if s.isDraining.Load() {
		current.writer.Header().Set("Connection", "close")
	} else {
		s.drainCount.Add(1)
		defer s.drainCount.Add(-1)
	}
	s.queryCount.Add(1)
	defer s.queryCount.Add(-1)
	// The bytes of a version keep their ETag and their offsets.
	current.isCompressible = route.name != "bytes"
	if err := current.serveRoute(route); err != nil {
		return err
	}
	if current.compressor != nil {
		return current.finishCompression()
	}
	current.sendHeader()
	return nil
}
