package fakecluster

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// Fault describes how a worker answers one read. The zero value is a correct answer.
type Fault struct {
	// Delay precedes the answer.
	Delay time.Duration
	// Status, if not zero, replaces the answer by an error.
	Status int
	// Redirects answers each request that permits it with workerapi.StatusRedirected.
	Redirects bool
	// BreakAfter, if not zero, aborts a longer answer after that many bytes.
	BreakAfter int
	// Stall keeps the connection open and silent instead of aborting it.
	Stall bool
	// TrickleInterval, if not zero, precedes each byte of the body.
	TrickleInterval time.Duration
	// TrickleSize, if not zero, is the number of bytes after each TrickleInterval.
	TrickleSize int
	// Alter, if not nil, modifies a copy of the chunk's bytes, from which the worker then
	// builds its tree and its answer. For an engine, it modifies the answer.
	Alter func(data []byte) []byte
	// These omit rows at either end of a rows answer, whose proof remains valid.
	DroppedFirstRows, DroppedLastRows int64
	// AlterScan, if not nil, returns the answer to a scan. computeAnswer gives the honest one to any filter.
	AlterScan func(filter *pb.ScanRequest, computeAnswer func(*pb.ScanRequest) *pb.ScanAnswer) *pb.ScanAnswer
}

// Worker implements package workerapi for the versions of the newest snapshot.
// Its engine answers one line with the version, the range and the request body.
type Worker struct {
	Name, Address string
	// ReadCount counts the requests for versions.
	ReadCount atomic.Int64
	// ScanRequestCount counts the requests for scans, each of which may have several chunks.
	ScanRequestCount atomic.Int64
	// InventoryMutex delays the answers with the inventory while a test holds it.
	InventoryMutex sync.Mutex
	// IgnoresProbes leaves probes unanswered, as a paused process does.
	IgnoresProbes atomic.Bool

	cluster     *Cluster
	chooseFault atomic.Pointer[func(version uint64) Fault]
	altered     atomic.Pointer[content]
}

func (c *Cluster) startWorker(name string) *Worker {
	worker := &Worker{Name: name, cluster: c}
	mux := http.NewServeMux()
	mux.HandleFunc(workerapi.ProbePath, worker.serveProbe)
	mux.HandleFunc(workerapi.InventoryPath, worker.serveInventory)
	mux.HandleFunc(workerapi.ScanPath, worker.serveScans)
	mux.HandleFunc(workerapi.VersionPrefix+"{version}/{operation}", worker.serveRead)
	worker.Address = pkitest.ServeConfigured(c.t, c.identities.Issue(pki.RoleWorker, name).ServerTLS(pki.RoleGateway), mux, func(server *http.Server) { frames.Register(server, nil) })
	return worker
}

// SetFaults makes every worker call choose, concurrently, for each read.
func (c *Cluster) SetFaults(choose func(worker *Worker, version uint64) Fault) {
	for _, worker := range c.Workers {
		worker.chooseFault.Store(new(func(version uint64) Fault { return choose(worker, version) }))
	}
}

func (w *Worker) serveProbe(writer http.ResponseWriter, request *http.Request) {
	if w.IgnoresProbes.Load() {
		<-request.Context().Done()
	}
	workerapi.ServeProbe(writer, request)
}

func (w *Worker) serveInventory(writer http.ResponseWriter, _ *http.Request) {
	w.InventoryMutex.Lock()
	defer w.InventoryMutex.Unlock()
	var inventory []byte
	for chunk := range w.cluster.Snapshot().Versions() {
		inventory = binary.BigEndian.AppendUint64(inventory, chunk.Version)
	}
	_, _ = writer.Write(inventory) // The gateway reports the failure.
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
	switch {
	case fault.Redirects && request.URL.Query().Has(workerapi.RedirectParameter):
		http.Error(writer, "redirected", workerapi.StatusRedirected)
	case fault.Status != 0:
		http.Error(writer, "injected fault", fault.Status)
	case chunk == nil:
		http.Error(writer, "not held", workerapi.StatusNotHeld)
	default:
		w.serveChunk(&faultyWriter{writer, request, fault}, request, chunk, body)
	}
}

// getAlteredContent reuses the last tree. A forger that hashed for each read would lose every hedge, and go unchecked.
func (w *Worker) getAlteredContent(data []byte) *content {
	altered := w.altered.Load()
	if altered == nil || !bytes.Equal(altered.data, data) {
		altered = newContent(data)
		w.altered.Store(altered)
	}
	return altered
}

func (w *Worker) serveChunk(writer *faultyWriter, request *http.Request, chunk *snapshot.Chunk, body []byte) {
	parameters, fault, suffix := request.URL.Query(), writer.fault, "/"+request.PathValue("operation")
	getParameter := func(name string) int64 {
		value, _ := strconv.ParseInt(parameters.Get(name), 10, 64)
		return value
	}
	from, to := getParameter(workerapi.FromParameter), getParameter(workerapi.ToParameter)
	stored := w.cluster.getContent(chunk.Version, chunk.Start, chunk.End)
	if suffix == workerapi.QuerySuffix {
		stored = &content{data: fmt.Appendf(nil, "%d %d %d %s\n", chunk.Version, from, to, body)}
	}
	if fault.Alter != nil {
		stored = w.getAlteredContent(fault.Alter(bytes.Clone(stored.data)))
	}
	rowsStart, rowsEnd := (from+fault.DroppedFirstRows-chunk.Start)*RowSize, (to-fault.DroppedLastRows-chunk.Start)*RowSize
	if to-fault.DroppedLastRows == chunk.End {
		rowsEnd = chunk.Size
	}
	data, tree := bytes.NewReader(stored.data), bytes.NewReader(stored.tree)
	var answer bytes.Buffer
	switch suffix {
	case workerapi.ProofSuffix:
		_ = proof.Encode(&answer, data, tree, data.Size(), getParameter(workerapi.StartParameter), getParameter(workerapi.EndParameter))
	case workerapi.RowsProofSuffix:
		start := cmp.Or(getParameter(workerapi.StartParameter), max(0, rowsStart-RowSize-1))
		_ = proof.EncodeWithRange(&answer, data, tree, data.Size(), start, min(data.Size(), rowsEnd+RowSize))
	case workerapi.ChecksumSuffix:
		covered := stored.data[getParameter(workerapi.StartParameter):getParameter(workerapi.EndParameter)]
		answer.Write(binary.BigEndian.AppendUint32(nil, crc32.Update(uint32(getParameter(workerapi.SeedParameter)), crc32.IEEETable, covered)))
	case workerapi.QuerySuffix:
		writer.Header().Set("Content-Type", request.Header.Get("Accept"))
		_, _ = writer.Write(stored.data)
		return
	}
	writer.Header().Set("Content-Length", strconv.Itoa(answer.Len()))
	_, _ = writer.Write(answer.Bytes())
}

// faultyWriter counts Fault.BreakAfter down.
type faultyWriter struct {
	http.ResponseWriter
	request *http.Request
	fault   Fault
}

func (w *faultyWriter) Write(data []byte) (int, error) {
	if w.fault.TrickleInterval > 0 {
		for part := range slices.Chunk(data, max(w.fault.TrickleSize, 1)) {
			time.Sleep(w.fault.TrickleInterval)
			_, _ = w.ResponseWriter.Write(part)
			if err := http.NewResponseController(w.ResponseWriter).Flush(); err != nil {
				return 0, err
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
