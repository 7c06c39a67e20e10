// Package httporigin is the benchmark's origin: an S3 mock that also serves generated objects
// and their patches, reports what each worker downloads, and injects download faults. A cluster can
// use it as BucketURL, or as a plain HTTP origin, which attests nothing. It is also the workers' download proxy.
package httporigin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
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
	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

// BucketURL is the origin's name for a scheduler that has s3mock.ListClientVariables.
const BucketURL = "s3:/" + bucketPath

const (
	bucketPath      = "/objects"
	userAgentPrefix = "chunksched-worker/"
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

// Config describes an origin. Store and OnDownload are required.
type Config struct {
	Store *chunkdata.Store
	// FirstByteDelay precedes each answer.
	FirstByteDelay time.Duration
	// Directory and Checksums are those of s3mock.Config.
	Directory, Checksums string
	OnDownload           func(Download)
	// OnCheck receives the size of each response with the bytes of an object that does not go to a worker.
	OnCheck func(byteCount int64)
}

// Origin is safe for concurrent use.
type Origin struct {
	Uploads Uploads
	config  Config
	bucket  *s3mock.Server
	routes  *http.ServeMux
	// patches and checksums map an object's ID to the bytes of its patch, and to its Checksums.
	patches, checksums sync.Map
	server             *http.Server
	url                string

	connectionCount atomic.Int64

	mutex       sync.Mutex
	links       map[string]link
	outageCount int
	tunnels     http.Handler
}

// Checksums are those that a store computes during an upload.
type Checksums struct {
	// CRC is the CRC-64/NVME.
	CRC    uint64
	SHA256 []byte
}

func newOrigin(config Config) (_ *Origin, err error) {
	o := &Origin{config: config, routes: http.NewServeMux(), links: map[string]link{}, tunnels: http.NotFoundHandler()}
	o.Uploads.files = map[string]Download{}
	o.routes.HandleFunc("/", o.serveBucket)
	o.bucket, err = s3mock.New(
		s3mock.Config{Directory: config.Directory, Checksums: config.Checksums, FindObject: o.findObject},
	)
	return o, err
}

// Start serves the origin over plain HTTP on address.
func Start(address string, config Config) (*Origin, error) {
	origin, err := newOrigin(config)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the origin: %w", err), origin.bucket.Close())
	}
	origin.url = "http://" + listener.Addr().String()
	origin.acceptMirrors()
	origin.server = &http.Server{
		Handler: http.HandlerFunc(origin.routeRequest), ConnState: origin.countConnection,
		ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
	}
	go func() { _ = origin.server.Serve(listener) }() // It returns after Close.
	return origin, nil
}

// URL returns the HTTP server's URL.
func (o *Origin) URL() string { return o.url }

// GetObjectURL returns the URL of an object for a cluster whose origin is BucketURL or an HTTP server's URL.
func GetObjectURL(originURL string, object chunkdata.Object) string {
	if originURL = strings.TrimRight(originURL, "/"); originURL != BucketURL {
		originURL += bucketPath
	}
	return fmt.Sprintf("%s/%d/%d", originURL, object.Seed, object.Object)
}

// AddPatch stores the patch of an object, and returns the suffix of its URL after the object's.
func (o *Origin) AddPatch(object chunkdata.Object, patch []byte) string {
	o.patches.Store(object.Object, patch)
	return patchSuffix
}

// SetChecksums stands for the upload of a generated object.
func (o *Origin) SetChecksums(object chunkdata.Object, checksums Checksums) {
	if o.config.Checksums != scenario.ChecksumsSHA256 {
		checksums.SHA256 = nil
	}
	o.checksums.Store(object.Object, checksums)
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
func (o *Origin) Close() { _, _ = o.server.Close(), o.bucket.Close() }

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

// objectPath is the parsed path of a generated object or of its patch.
type objectPath struct {
	seed, id uint64
	isPatch  bool
}

// parsePath returns the zero value for any other path.
func parsePath(path string) objectPath {
	name, isPatch := strings.CutSuffix(strings.TrimPrefix(path, bucketPath+"/"), patchSuffix)
	seedText, idText, _ := strings.Cut(name, "/")
	seed, seedErr := strconv.ParseUint(seedText, 10, 64)
	id, idErr := strconv.ParseUint(idText, 10, 64)
	if seedErr != nil || idErr != nil {
		return objectPath{}
	}
	return objectPath{seed, id, isPatch}
}

// findObject implements s3mock.Config.FindObject.
func (o *Origin) findObject(path string) *s3mock.Object {
	parsed := parsePath(path)
	object := o.config.Store.Get(parsed.id)
	if object == nil || object.Seed != parsed.seed {
		return nil
	}
	etag := fmt.Sprintf("%d-%d", parsed.seed, parsed.id)
	if !parsed.isPatch {
		stored, _ := o.checksums.Load(parsed.id)
		checksums, _ := stored.(Checksums)
		return &s3mock.Object{
			Content: object,
			Size:    object.Size,
			CRC:     checksums.CRC,
			SHA256:  checksums.SHA256,
			ETag:    etag,
		}
	}
	if stored, exists := o.patches.Load(parsed.id); exists {
		patch := bytes.NewReader(stored.([]byte))
		return &s3mock.Object{Content: patch, Size: patch.Size(), ETag: etag}
	}
	return nil
}

// serveBucket applies the delay and the faults to each request, and reports the bytes of objects that it sends.
func (o *Origin) serveBucket(response http.ResponseWriter, request *http.Request) {
	worker, isWorker := strings.CutPrefix(request.UserAgent(), userAgentPrefix)
	if o.waitForLink(request.Context(), worker, 0) != nil {
		return
	}
	parsed := parsePath(request.URL.Path)
	download := Download{Object: parsed.id, IsPatch: parsed.isPatch}
	if parsed.id == 0 {
		download = o.Uploads.findFile(request.URL.Path)
	}
	download.Worker, download.Started = worker, time.Now()
	time.Sleep(o.config.FirstByteDelay)
	link, hasOutage := o.getLink(worker)
	switch {
	case hasOutage:
		s3mock.WriteError(response, http.StatusServiceUnavailable, "ServiceUnavailable")
		return
	case link.Denied:
		s3mock.WriteError(response, http.StatusForbidden, "AccessDenied")
		return
	}
	writer := &linkWriter{ResponseWriter: response, wait: func(byteCount int) error { return o.waitForLink(request.Context(), worker, byteCount) }}
	o.bucket.ServeHTTP(writer, request)
	o.Uploads.observeRequest(request)
	_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &download.Offset) // Without a range it stays zero.
	switch download.Bytes = writer.byteCount; {
	case request.Method != http.MethodGet || download.Bytes == 0 || o.config.Store.Get(download.Object) == nil:
	case isWorker:
		o.config.OnDownload(download)
	case o.config.OnCheck != nil:
		o.config.OnCheck(download.Bytes)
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
		// If the first write fails, the worker had closed the connection, and count is only what was buffered.
		if err == nil || w.byteCount > 0 {
			w.byteCount += int64(count)
		}
	}
	return written, err
}
