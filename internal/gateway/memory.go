package gateway

import (
	"context"
	"net/http"
	"net/netip"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
)

const (
	// A request takes requestMemory, and headerCopyCount times its header, which an error can repeat.
	requestMemory   = 16 << 10
	headerCopyCount = 4
	// maxUnreservedHeaderSize exempts an ordinary HTTP/1.1 request, since connections have their own limit.
	maxUnreservedHeaderSize = 4 << 10
	// maxUnreservedBufferSize is about what every query takes anyway.
	maxUnreservedBufferSize = 64 << 10
	// overtakingMargin exceeds the memory of the largest filter.
	overtakingMargin = 8 << 20

	// A refusal aborts an answer that has started, so that waits longer for memory, counted from
	// the last time that any waiting query got some.
	memoryTimeout, startedMemoryTimeout = time.Second, 30 * time.Second
	memoryPollInterval                  = 50 * time.Millisecond
	// shortResponseTimeout limits the write of every response but the answer of a query.
	shortResponseTimeout = 10 * time.Second
)

// listScopes gives one client 75% of what the others leave of total, because it may be a load balancer.
func listScopes(total memorybudget.Scope, client httpserver.Client) []memorybudget.Scope {
	return []memorybudget.Scope{{Description: total.Description + " of " + netip.Addr(client).String(), Limit: total.Limit, MaxHeldPerFree: 3}, total}
}

func measureHeader(request *http.Request) int {
	const fieldOverhead = 32
	size := len(request.Method) + len(request.Host) + len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			size += len(name) + len(value) + fieldOverhead
		}
	}
	return size
}

// setWriteDeadline cannot fail: every writer of net/http supports it. The zero time removes the deadline.
func setWriteDeadline(writer http.ResponseWriter, deadline time.Time) {
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline)
}

// limitRequests bounds the memory and the duration of requests of every kind, including those that are no query.
func (s *server) limitRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setWriteDeadline(writer, time.Now().Add(shortResponseTimeout))
		headerSize := measureHeader(request)
		if request.ProtoMajor == 1 && headerSize <= maxUnreservedHeaderSize {
			next.ServeHTTP(writer, request)
			return
		}
		client, size := s.config.identifyClient(request), requestMemory+headerCopyCount*headerSize
		if scopes := listScopes(s.shares.requests, client); s.memory.AddBytes(scopes, size) == nil {
			reservation := &requestReservation{scopes, size}
			defer func() { s.memory.RemoveBytes(reservation.scopes, size) }()
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), requestReservationKey{}, reservation)))
		} else if scopes := listScopes(s.shares.refusals, client); s.memory.AddBytes(scopes, size) == nil {
			defer s.memory.RemoveBytes(scopes, size)
			newMemoryProblem(s.shares.requests).write(writer)
		} else {
			panic(http.ErrAbortHandler)
		}
		// Otherwise net/http would wait for the client after the release.
		_ = http.NewResponseController(writer).Flush()
	})
}

// requestReservation is the memory that limitRequests has reserved for a request.
type requestReservation struct {
	scopes []memorybudget.Scope
	size   int
}

type requestReservationKey struct{}

// moveRequestMemory charges the rest of the request to total.
func (e *exchange) moveRequestMemory(total memorybudget.Scope) error {
	reservation, isReserved := e.request.Context().Value(requestReservationKey{}).(*requestReservation)
	if !isReserved {
		return nil
	}
	scopes := listScopes(total, e.client)
	if e.server.memory.AddBytes(scopes, reservation.size) != nil {
		return newMemoryProblem(total)
	}
	e.server.memory.RemoveBytes(reservation.scopes, reservation.size)
	reservation.scopes = scopes
	return nil
}

func newMemoryProblem(total memorybudget.Scope) *problem {
	return newProblem(codeTooManyQueries, "the gateway's %d MiB for %s, or this client's share of them, are in use", total.Limit>>20, total.Description)
}

// TryResizeBuffer implements memorybudget.Account. releaseSlots frees what remains.
func (e *exchange) TryResizeBuffer(oldSize, newSize int) bool {
	growth := max(newSize, maxUnreservedBufferSize) - max(oldSize, maxUnreservedBufferSize)
	if growth != 0 && e.server.memory.AddBytes(listScopes(e.server.shares.buffers, e.client), growth) != nil {
		return false
	}
	e.bufferBytes += growth
	return true
}

// reserveQueuedBuffer is ResizeBuffer(0, size) for a query that has not been admitted, and holds no buffer.
// It shares the queue timeout with admitQuery, and leaves overtakingMargin to earlier arrivals.
func (e *exchange) reserveQueuedBuffer(size int) error {
	if size <= maxUnreservedBufferSize {
		return nil
	}
	e.queueDeadline = time.Now().Add(e.server.config.QueueTimeout)
	queue, share := e.server.memory.GetQueue(e.server.shares.buffers), listScopes(e.server.shares.buffers, e.client)[0]
	ticket := queue.AddWaiter(share, 0)
	defer queue.RemoveWaiter(ticket)
	for {
		probedSize := size
		if queue.HasPrecedingWaiter(share, ticket) {
			probedSize += overtakingMargin
		}
		if e.TryResizeBuffer(0, probedSize) {
			return e.ResizeBuffer(probedSize, size)
		}
		if time.Now().After(e.queueDeadline) || !ctxtime.Sleep(e.request.Context(), memoryPollInterval) {
			return newMemoryProblem(e.server.shares.buffers)
		}
	}
}

// ResizeBuffer implements memorybudget.Account.
func (e *exchange) ResizeBuffer(oldSize, newSize int) error {
	if e.TryResizeBuffer(oldSize, newSize) {
		return nil
	}
	deadline, previousCount := time.Now().Add(memoryTimeout), int64(-1)
	for time.Now().Before(deadline) && ctxtime.Sleep(e.request.Context(), memoryPollInterval) {
		if e.TryResizeBuffer(oldSize, newSize) {
			e.server.delayedBufferCount.Add(1)
			return nil
		}
		if count := e.server.delayedBufferCount.Load(); e.headerSent && count != previousCount {
			previousCount, deadline = count, time.Now().Add(min(startedMemoryTimeout, time.Until(e.query.Deadline())))
		}
	}
	return newMemoryProblem(e.server.shares.buffers)
}
