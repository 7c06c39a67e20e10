// Package nodeserver serves workers and gateways from one scheduler's own state: their streams, the
// sources of chunks, and the reads of a gateway that reaches no replica.
package nodeserver

import (
	"context"
	"net/http"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/handshake"
	"github.com/fathom-archive/chunksched/internal/scheduler/objectcache"
	"github.com/fathom-archive/chunksched/internal/scheduler/process"
	"github.com/fathom-archive/chunksched/internal/scheduler/reports"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
)

// Service implements NodeService, and the methods of schedulercore.Output that send to a stream.
type Service struct {
	process        *process.Process
	driver         *driver.Driver
	handshakes     *handshake.Limiter
	origins        *origin.Set
	objectCache    *objectcache.Cache
	reportLimiters reports.Limiters
	transfers      transferTable
	fullSnapshots  prometheus.Counter

	pageSlots, scanSlots *semaphore.Weighted

	// The driver's mutex guards the remaining fields.
	streams      map[schedulercore.StreamID]*outbox
	lastStreamID schedulercore.StreamID
	// lastGatewayUpdate lets the streams of one broadcast share an encoding.
	lastGatewayUpdate *sharedUpdate
}

// NewService registers its metric with process.
func NewService(process *process.Process, driver *driver.Driver, handshakes *handshake.Limiter, origins *origin.Set, objectCache *objectcache.Cache) *Service {
	return &Service{
		process: process, driver: driver, handshakes: handshakes, origins: origins, objectCache: objectCache,
		reportLimiters: reports.NewLimiters(), streams: map[schedulercore.StreamID]*outbox{},
		pageSlots: semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxPageSlots))), scanSlots: semaphore.NewWeighted(1),
		fullSnapshots: process.NewCounter("full_snapshots_total", "Full snapshots sent to gateways."),
	}
}

// CountStreams returns the number of streams that are attached to the core.
func (s *Service) CountStreams() int {
	defer s.driver.Lock().Unlock()
	return len(s.streams)
}

// controllerKey is the context key of a stream's *http.ResponseController.
type controllerKey struct{}

// ExposeController must wrap the handlers of StreamWorker and StreamGateway.
func ExposeController(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), controllerKey{}, http.NewResponseController(writer))))
	})
}
