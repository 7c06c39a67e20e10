// Package httporigin is the benchmark's origin: it serves generated objects,
// reports what each worker downloads, and injects download faults.
package httporigin

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
)

const (
	userAgentPrefix = "chunksched-worker/"
	// writeSize is the granularity at which faults affect a response.
	writeSize = 16 << 10
	// partitionPollInterval is how soon a held response notices the end of a partition.
	partitionPollInterval = 10 * time.Millisecond
)

// Download is one response body to a worker.
type Download struct {
	Worker string
	Object uint64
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
	// BytesPerSecond limits the responses together, unless it is zero.
	BytesPerSecond float64
}

type link struct {
	isPartitioned bool
	limiter       *rate.Limiter
}

// Origin is safe for concurrent use.
type Origin struct {
	store      *chunkdata.Store
	onDownload func(Download)
	server     *http.Server
	url        string

	mutex       sync.Mutex
	links       map[string]link
	outageCount int
}

// Start serves the store's objects over plain HTTP on address.
func Start(address string, store *chunkdata.Store, onDownload func(Download)) (*Origin, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start the origin: %w", err)
	}
	origin := &Origin{store: store, onDownload: onDownload, url: "http://" + listener.Addr().String(), links: map[string]link{}}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /objects/{seed}/{id}", origin.serveObject)
	origin.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = origin.server.Serve(listener) }() // It returns after Close.
	return origin, nil
}

// URL returns the base URL.
func (o *Origin) URL() string { return o.url }

// GetObjectPath returns the path of an object below the base URL.
func GetObjectPath(object chunkdata.Object) string {
	return fmt.Sprintf("/objects/%d/%d", object.Seed, object.Object)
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
	o.links[worker] = link{conditions.Partitioned, rate.NewLimiter(limit, writeSize)}
}

func (o *Origin) getLink(worker string) (_ link, hasOutage bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.links[worker], o.outageCount > 0
}

// waitForLink returns once the worker's link can carry byteCount bytes.
func (o *Origin) waitForLink(ctx context.Context, worker string, byteCount int) error {
	for ctx.Err() == nil {
		switch link, _ := o.getLink(worker); {
		case link.isPartitioned:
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
	worker, isWorker := strings.CutPrefix(request.UserAgent(), userAgentPrefix)
	if o.waitForLink(request.Context(), worker, 0) != nil {
		return
	}
	if _, hasOutage := o.getLink(worker); hasOutage {
		http.Error(response, "injected origin outage", http.StatusServiceUnavailable)
		return
	}
	id, _ := strconv.ParseUint(request.PathValue("id"), 10, 64)
	object := o.store.Get(id)
	if object == nil || GetObjectPath(*object) != request.URL.Path {
		http.NotFound(response, request)
		return
	}
	response.Header().Set("Content-Type", "application/jsonl")
	response.Header().Set("ETag", fmt.Sprintf(`"%d-%d"`, object.Seed, id))
	download := Download{Worker: worker, Object: id, Started: time.Now()}
	writer := &linkWriter{ResponseWriter: response, wait: func(byteCount int) error { return o.waitForLink(request.Context(), worker, byteCount) }}
	http.ServeContent(writer, request, "", time.Time{}, object.NewReader())
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &download.Offset) // Without a range it stays zero.
	if download.Bytes = writer.byteCount; isWorker && download.Bytes > 0 {
		o.onDownload(download)
	}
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
		w.byteCount += int64(count)
	}
	return written, err
}
