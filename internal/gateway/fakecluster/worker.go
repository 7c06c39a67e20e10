package fakecluster

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// Fault describes how a worker answers one read. The zero value is a correct answer.
type Fault struct {
	// Delay precedes the answer.
	Delay time.Duration
	// Status, if not zero, replaces the answer by an error.
	Status int
	// BreakAfter, if not zero, aborts a longer answer after that many bytes.
	BreakAfter int
	// Stall keeps the connection open and silent instead of aborting it.
	Stall bool
	// TrickleInterval, if not zero, precedes each byte of the body.
	TrickleInterval time.Duration
}

// Worker implements package workerapi for the versions of the newest snapshot.
// Its engine answers one line with the version, the range and the request body.
type Worker struct {
	Name, Address string
	// ReadCount counts the requests for versions.
	ReadCount atomic.Int64
	// Replaced holds the versions that the worker knows to be replaced, as uint64 keys.
	Replaced sync.Map

	cluster     *Cluster
	chooseFault atomic.Pointer[func(version uint64) Fault]
}

func (c *Cluster) startWorker(name string) *Worker {
	worker := &Worker{Name: name, cluster: c}
	mux := http.NewServeMux()
	mux.HandleFunc(workerapi.ProbePath, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc(workerapi.VersionPrefix+"{version}", worker.serveRead)
	mux.HandleFunc(workerapi.VersionPrefix+"{version}/{operation}", worker.serveRead)
	worker.Address = pkitest.Serve(c.t, c.identities.Issue(pki.RoleWorker, name).ServerTLS(pki.RoleGateway), mux)
	return worker
}

// SetFaults makes every worker call choose, concurrently, for each read.
func (c *Cluster) SetFaults(choose func(worker *Worker, version uint64) Fault) {
	for _, worker := range c.Workers {
		worker.chooseFault.Store(new(func(version uint64) Fault { return choose(worker, version) }))
	}
}

func (w *Worker) serveRead(writer http.ResponseWriter, request *http.Request) {
	w.ReadCount.Add(1)
	version, _ := strconv.ParseUint(request.PathValue("version"), 10, 64)
	body, _ := io.ReadAll(request.Body)
	var fault Fault
	if choose := w.chooseFault.Load(); choose != nil {
		fault = (*choose)(version)
	}
	if fault.Delay > 0 {
		select {
		case <-time.After(fault.Delay):
		case <-request.Context().Done():
			return
		}
	}
	chunk := w.cluster.Snapshot().Version(version)
	_, isReplaced := w.Replaced.Load(version)
	switch {
	case fault.Status != 0:
		http.Error(writer, "injected fault", fault.Status)
	case chunk == nil:
		http.Error(writer, "not held", workerapi.StatusNotHeld)
	case isReplaced && request.Header.Get(workerapi.RefuseReplacedHeader) != "":
		http.Error(writer, "replaced", workerapi.StatusReplaced)
	default:
		w.serveChunk(&faultyWriter{writer, request, fault}, request, chunk, body)
	}
}

func (w *Worker) serveChunk(writer http.ResponseWriter, request *http.Request, chunk *snapshot.Chunk, body []byte) {
	content, parameters := w.cluster.getContent(chunk), request.URL.Query()
	getParameter := func(name string) int64 {
		value, _ := strconv.ParseInt(parameters.Get(name), 10, 64)
		return value
	}
	from, to := getParameter(workerapi.FromParameter), getParameter(workerapi.ToParameter)
	switch "/" + request.PathValue("operation") {
	case workerapi.RowsSuffix:
		rows := content[(from-chunk.Start)*RowSize+getParameter(workerapi.SkipParameter) : (to-chunk.Start)*RowSize]
		writer.Header().Set("Content-Type", "application/x-ndjson")
		writer.Header().Set("Content-Length", strconv.Itoa(len(rows)))
		_, _ = writer.Write(rows)
	case workerapi.QuerySuffix:
		writer.Header().Set("Content-Type", request.Header.Get("Accept"))
		fmt.Fprintf(writer, "%d %d %d %s\n", chunk.Version, from, to, body)
	default:
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	}
}

// faultyWriter counts Fault.BreakAfter down.
type faultyWriter struct {
	http.ResponseWriter
	request *http.Request
	fault   Fault
}

func (w *faultyWriter) Write(data []byte) (int, error) {
	if w.fault.TrickleInterval > 0 {
		for index := range data {
			time.Sleep(w.fault.TrickleInterval)
			_, _ = w.ResponseWriter.Write(data[index : index+1])
			if err := http.NewResponseController(w.ResponseWriter).Flush(); err != nil {
				return index, err
			}
		}
		return len(data), nil
	}
	if w.fault.BreakAfter == 0 {
		return w.ResponseWriter.Write(data)
	}
	if len(data) < w.fault.BreakAfter {
		w.fault.BreakAfter -= len(data)
		return w.ResponseWriter.Write(data)
	}
	_, _ = w.ResponseWriter.Write(data[:w.fault.BreakAfter])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	if w.fault.Stall {
		<-w.request.Context().Done()
	}
	panic(http.ErrAbortHandler)
}
