// Package httporigin is the benchmark's origin: it serves generated objects and
// their patches, reports what each worker downloads, and injects download faults.
// It is also the workers' download proxy.
package httporigin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
)

const (
	userAgentPrefix = "chunksched-worker/"
	objectPattern   = "GET /objects/{seed}/{id}"
	patchSuffix     = "/patch"
	// Above maxKeptConnections, each response closes its connection. The idle ones of a
	// large fleet would otherwise use up the process's file descriptors.
	maxKeptConnections = 4096
	// writeSize is the granularity at which faults affect a response.
	writeSize = 16 << 10
	// partitionPollInterval is how soon a held response notices the end of a partition.
	partitionPollInterval = 10 * time.Millisecond
)

// Download is one response body to a worker.
type Download struct {
	Worker string
	Object uint64
	// IsPatch means that the bytes are of the object's patch.
	IsPatch bool
	// Started is when the response began. It lies between the worker's
	// request and its receipt, so arrival jitter cannot look like an excess.
	Started time.Time
	Offset  int64
	Bytes   int64
}

// Conditions are the faults of one worker's link. The zero value is a healthy link.
type Conditions struct {
	// Partitioned holds every response.
	Partitioned bool
	// Denied answers every request with 403.
	Denied bool
	// BytesPerSecond limits the responses together, unless it is zero.
	BytesPerSecond float64
}

type link struct {
	Conditions
	limiter *rate.Limiter
}

// Origin is safe for concurrent use.
type Origin struct {
	store          *chunkdata.Store
	onDownload     func(Download)
	firstByteDelay time.Duration
	routes         *http.ServeMux
	// patches maps an object's ID to the bytes of its patch.
	patches sync.Map
	server  *http.Server
	url     string

	connectionCount atomic.Int64

	mutex       sync.Mutex
	links       map[string]link
	outageCount int
	tunnels     http.Handler
}

// Start serves the store's objects over plain HTTP on address. Each answer starts after firstByteDelay.
func Start(address string, store *chunkdata.Store, firstByteDelay time.Duration, onDownload func(Download)) (*Origin, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start the origin: %w", err)
	}
	origin := &Origin{
		store: store, onDownload: onDownload, firstByteDelay: firstByteDelay, routes: http.NewServeMux(),
		url: "http://" + listener.Addr().String(), links: map[string]link{}, tunnels: http.NotFoundHandler(),
	}
	origin.routes.HandleFunc(objectPattern, origin.serveObject)
	origin.routes.HandleFunc(objectPattern+patchSuffix, origin.serveObject)
	origin.acceptMirrors()
	origin.server = &http.Server{
		Handler: http.HandlerFunc(origin.routeRequest), ConnState: origin.countConnection,
		ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
	}
	go func() { _ = origin.server.Serve(listener) }() // It returns after Close.
	return origin, nil
}

// URL returns the base URL.
func (o *Origin) URL() string { return o.url }

// GetObjectPath returns the path of an object below the base URL.
func GetObjectPath(object chunkdata.Object) string {
	return fmt.Sprintf("/objects/%d/%d", object.Seed, object.Object)
}

// AddPatch stores the patch of an object, and returns its path below the base URL.
func (o *Origin) AddPatch(object chunkdata.Object, patch []byte) string {
	o.patches.Store(object.Object, patch)
	return GetObjectPath(object) + patchSuffix
}

// SetTunnelHandler passes the CONNECT requests of a proxy's clients to handler.
func (o *Origin) SetTunnelHandler(handler http.Handler) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tunnels = handler
}

func (o *Origin) countConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		o.connectionCount.Add(1)
	case http.StateClosed, http.StateHijacked:
		o.connectionCount.Add(-1)
	}
}

func (o *Origin) routeRequest(response http.ResponseWriter, request *http.Request) {
	if o.connectionCount.Load() > maxKeptConnections {
		response.Header().Set("Connection", "close")
	}
	var handler http.Handler = o.routes
	if request.Method == http.MethodConnect {
		o.mutex.Lock()
		handler = o.tunnels
		o.mutex.Unlock()
	}
	handler.ServeHTTP(response, request)
}

// Close closes the listener and every connection.
func (o *Origin) Close() { _ = o.server.Close() }

// StartOutage answers 503 until the returned function is called. Outages may overlap.
func (o *Origin) StartOutage() (end func()) {
	addOutages := func(count int) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.outageCount += count
	}
	addOutages(1)
	return func() { addOutages(-1) }
}

// SetConditions replaces the conditions of a worker's link.
func (o *Origin) SetConditions(worker string, conditions Conditions) {
	limit := cmp.Or(rate.Limit(conditions.BytesPerSecond), rate.Inf)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.links[worker] = link{conditions, rate.NewLimiter(limit, writeSize)}
}

func (o *Origin) getLink(worker string) (_ link, hasOutage bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.links[worker], o.outageCount > 0
}

// waitForLink returns once the worker's link can carry byteCount bytes.
func (o *Origin) waitForLink(ctx context.Context, worker string, byteCount int) error {
	for ctx.Err() == nil {
		link, _ := o.getLink(worker)
		switch {
		case link.Partitioned:
			time.Sleep(partitionPollInterval)
		case link.limiter != nil:
			return link.limiter.WaitN(ctx, byteCount)
		default:
			return nil
		}
	}
	return ctx.Err()
}

func (o *Origin) serveObject(response http.ResponseWriter, request *http.Request) {
	id, _ := strconv.ParseUint(request.PathValue("id"), 10, 64)
	objectPath, isPatch := strings.CutSuffix(request.URL.Path, patchSuffix)
	o.serveDownload(response, request, Download{Object: id, IsPatch: isPatch}, func(response http.ResponseWriter, request *http.Request) {
		object := o.store.Get(id)
		patch, hasPatch := o.patches.Load(id)
		if object == nil || GetObjectPath(*object) != objectPath || isPatch && !hasPatch {
			http.NotFound(response, request)
			return
		}
		var content io.ReadSeeker = object.NewReader()
		if isPatch {
			content = bytes.NewReader(patch.([]byte))
		}
		response.Header().Set("Content-Type", "application/octet-stream")
		response.Header().Set("ETag", fmt.Sprintf(`"%d-%d"`, object.Seed, id))
		http.ServeContent(response, request, "", time.Time{}, content)
	})
}

// serveDownload applies the delay and the faults to the response of serve, and reports
// its body as a part of download.
func (o *Origin) serveDownload(response http.ResponseWriter, request *http.Request, download Download, serve http.HandlerFunc) {
	worker, isWorker := strings.CutPrefix(request.UserAgent(), userAgentPrefix)
	if o.waitForLink(request.Context(), worker, 0) != nil {
		return
	}
	download.Worker, download.Started = worker, time.Now()
	time.Sleep(o.firstByteDelay)
	link, hasOutage := o.getLink(worker)
	switch {
	case hasOutage:
		http.Error(response, "injected origin outage", http.StatusServiceUnavailable)
		return
	case link.Denied:
		http.Error(response, "injected denial of access", http.StatusForbidden)
		return
	}
	writer := &linkWriter{ResponseWriter: response, wait: func(byteCount int) error { return o.waitForLink(request.Context(), worker, byteCount) }}
	// A reverse proxy ends a broken response with a panic, and its bytes count too.
	defer func() {
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &download.Offset) // Without a range it stays zero.
		download.Bytes = writer.byteCount
		if isWorker && download.Bytes > 0 && o.store.Get(download.Object) != nil {
			o.onDownload(download)
		}
	}()
	serve(writer, request)
}

// linkWriter applies a link's conditions to a response body and counts its bytes.
type linkWriter struct {
	http.ResponseWriter
	wait      func(byteCount int) error
	byteCount int64
}

func (w *linkWriter) Write(data []byte) (written int, err error) {
	for count := 0; written < len(data) && err == nil; written += count {
		part := data[written:min(len(data), written+writeSize)]
		if err := w.wait(len(part)); err != nil {
			return written, err
		}
		count, err = w.ResponseWriter.Write(part)
		// If the first write fails, the worker had closed the connection, and count is only what was buffered.
		if err == nil || w.byteCount > 0 {
			w.byteCount += int64(count)
		}
	}
	return written, err
}
