// Package queryserver implements the HTTP interface of package workerapi over a
// chunk store. The caller provides the listener and authenticates clients.
package queryserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// Config configures a Server. Only Store is required. The callbacks are called
// concurrently, and all but WaitPeerBudget must not block.
type Config struct {
	Store *chunkstore.Store
	// OnCorrupt is called, possibly several times, for a copy found corrupt.
	OnCorrupt func(version uint64, err error)
	// GetCaller returns the authenticated caller. A worker's reads are charged to WaitPeerBudget
	// and not to QueryCapacity. A scheduler's audits are never refused for overload.
	GetCaller func(request *http.Request) pki.Identity
	// WaitPeerBudget waits until some bytes may be sent to a peer, and charges
	// them. It returns their count, from 1 to maxByteCount.
	WaitPeerBudget func(ctx context.Context, maxByteCount int) (int, error)
	// FinishPeerUpload follows each WaitPeerBudget, once its bytes have been delivered or discarded.
	FinishPeerUpload func(byteCount int)
	// GetMaxQueryDuration bounds how long a response can pin its copy.
	GetMaxQueryDuration func() time.Duration
	// UploadLimit limits all response bodies, in bytes per second. Zero is unlimited.
	UploadLimit float64
	// QueryCapacity limits reads per second. Zero is unlimited.
	QueryCapacity float64
	// EngineURL is the HTTP endpoint of the worker's query engine, if it has one.
	EngineURL string
}

// Server is the http.Handler of a worker.
type Server struct {
	config Config
	// The limiters and the engine are nil if they are not configured.
	uploadLimiter atomic.Pointer[uploadLimiter]
	queryLimiter  *queryLimiter
	engine        *engine
	uplink        *uplinkMeter
	counters      counters
	responses     responseTable
	checksums     *checksumTable
	scans         *scanTable
	recentProofs  recentProofs
	startedAt     time.Time
}

// statusError is a failure with its own HTTP status.
type statusError struct {
	status  int
	message string
}

func (e *statusError) Error() string { return e.message }

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status, fmt.Sprintf(format, arguments...)}
}

// New returns a Server, or an error that names the invalid part of config.
func New(config Config) (*Server, error) {
	server := &Server{config: config, uplink: newUplinkMeter(), checksums: newChecksumTable(), scans: newScanTable(), startedAt: time.Now()}
	if config.UploadLimit < 0 || config.QueryCapacity < 0 {
		return nil, fmt.Errorf("upload limit %g and query capacity %g must not be negative", config.UploadLimit, config.QueryCapacity)
	}
	server.SetUploadLimit(config.UploadLimit)
	if config.QueryCapacity > 0 {
		server.queryLimiter = &queryLimiter{tokens: newLimiter(config.QueryCapacity), turn: semaphore.NewWeighted(1)}
	}
	var err error
	if config.EngineURL != "" {
		server.engine, err = newEngine(config.EngineURL)
	}
	if err != nil {
		return nil, err
	}
	return server, nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == workerapi.ProbePath {
		workerapi.ServeProbe(writer, request)
		return
	}
	response := &response{server: s, writer: writer, request: request, status: http.StatusOK}
	decoded, err := workerapi.DecodeRequest(request.Method, request.URL)
	if err == nil {
		err = s.serveRequest(response, decoded)
	} else {
		err = newStatusError(http.StatusBadRequest, "%v", err)
	}
	if err == nil {
		response.sendHeader()
		return
	}
	s.recordFailure(decoded.Version, err)
	response.sendError(err)
}

func (s *Server) recordFailure(version uint64, err error) {
	if errors.Is(err, chunkstore.ErrCorrupt) && s.config.OnCorrupt != nil {
		s.config.OnCorrupt(version, err)
	}
	if !errors.Is(err, errTooLong) && !errors.Is(err, errRedirected) {
		s.counters.failures.Add(1)
	}
}

func (s *Server) serveRequest(response *response, decoded workerapi.Request) error {
	request := response.request
	s.counters.requests.Add(1)
	if request.Header[workerapi.ExpiredLeaseField] != nil {
		return newStatusError(http.StatusGone, "the gateway's snapshot is older than grace_window: upgrade the gateway")
	}
	if s.config.GetCaller != nil {
		response.caller = s.config.GetCaller(request)
	}
	if response.isGateway() {
		response.gateway = getGatewayID(response.caller.Name, request.TLS)
	}
	if s.recentProofs.mustRedirect(decoded, response.gateway, s.getUptime()) {
		return errRedirected
	}
	response.isEngineQuery = decoded.Kind == workerapi.EngineQuery
	response.mayBeTestRead = decoded.Kind == workerapi.Scan ||
		decoded.Kind == workerapi.RowsProof && decoded.To-decoded.From == 1
	if s.queryLimiter != nil && response.isGateway() {
		if err := s.queryLimiter.admitQuery(request.Context(), response.gateway); err != nil {
			return err
		}
	}
	// A later deadline would undo a preemption.
	response.startDeadline()
	if err := response.admitResponse(); err != nil {
		return err
	}
	defer response.releaseMemory()
	switch decoded.Kind {
	case workerapi.Inventory:
		return s.serveInventory(response)
	case workerapi.Scan:
		// Its size is unknown until its work is done.
		if err := s.uplink.checkBacklog(response.gateway, frames.MaxBodySize, true); err != nil {
			return err
		}
		return s.serveScans(response, decoded.Targets)
	}
	pin, err := s.config.Store.Pin(decoded.Version)
	if err != nil {
		return err
	}
	defer pin.Release()
	switch decoded.Kind {
	case workerapi.BytesProof, workerapi.RowsProof:
		return sendProof(request.Context(), response, pin, decoded)
	case workerapi.Checksum:
		return s.checksums.serveChecksum(response, pin, decoded)
	case workerapi.RowCounts:
		return serveRowCounts(response, pin)
	case workerapi.EngineQuery:
		return s.serveEngineQuery(response, pin, decoded)
	}
	return serveBytes(response, pin)
}
