package queryserver

import (
	"container/list"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

// response writes one answer within the server's limits. It withholds the status
// until the first verified byte, so that an early failure gets an error status.
type response struct {
	server     *Server
	writer     http.ResponseWriter
	request    *http.Request
	status     int
	headerSent bool
	caller     pki.Identity
	// gateway is zero for peers and schedulers.
	gateway       gatewayID
	isEngineQuery bool
	// mayBeTestRead holds for a scan and for the rows of one key, whose size a gateway cannot know.
	mayBeTestRead bool
	// remainingSize is the unsent part of the Content-Length, or zero if there is none.
	remainingSize int64
	// deadline is zero if there is none.
	deadline time.Time
	memoryUse
	// element is in responseTable.gatewayResponses, or nil.
	element *list.Element
	// isDisplaced means that another response has taken over its reservation. responseTable.mutex guards it.
	isDisplaced bool
}

// isPeer also holds for a scheduler that reads a copy to check a change.
func (r *response) isPeer() bool {
	return r.caller.Role == pki.RoleWorker || r.caller.Role == pki.RoleScheduler && r.request.Header[workerapi.CopyReadField] != nil
}

func (r *response) isGateway() bool { return !r.isPeer() && r.caller.Role != pki.RoleScheduler }

// isShort holds for whatever a test read can request. It precedes the first byte.
func (r *response) isShort() bool { return r.remainingSize <= frames.MaxBodySize || r.mayBeTestRead }

// isFrame reports whether the response shares its connection with others.
func (r *response) isFrame() bool {
	_, isFrame := r.writer.(interface{ GetMaxBodySize() int64 })
	return isFrame
}

// startDeadline keeps a client that stops reading from blocking a delete forever.
func (r *response) startDeadline() {
	if getDuration := r.server.config.GetMaxQueryDuration; getDuration != nil {
		r.deadline = time.Now().Add(getDuration())
		// Only writers without a connection lack deadlines.
		_ = http.NewResponseController(r.writer).SetWriteDeadline(r.deadline)
	}
}

func (r *response) newContext() (context.Context, context.CancelFunc) {
	if r.deadline.IsZero() {
		return context.WithCancel(r.request.Context())
	}
	return context.WithDeadline(r.request.Context(), r.deadline)
}

// describeBody sets the headers of the body, and reports whether to send it.
func (r *response) describeBody(contentType []string, size int64) bool {
	r.remainingSize = size
	header := r.writer.Header()
	header["Content-Type"] = contentType
	header["Content-Length"] = []string{strconv.FormatInt(size, 10)}
	return size > 0 && r.request.Method != http.MethodHead
}

func (r *response) sendHeader() {
	if !r.headerSent {
		r.headerSent = true
		r.writer.WriteHeader(r.status)
	}
}

func (r *response) sendError(err error) {
	if r.headerSent {
		panic(http.ErrAbortHandler)
	}
	status := http.StatusServiceUnavailable
	if known, ok := errors.AsType[*statusError](err); ok {
		status = known.status
	} else if errors.Is(err, chunkstore.ErrNotHeld) {
		status = workerapi.StatusNotHeld
	} else if errors.Is(err, chunkstore.ErrCorrupt) {
		status = workerapi.StatusCorrupt
	}
	if status == workerapi.StatusOverloaded {
		r.server.counters.overloads.Add(1)
	}
	// An error holds no reservation, so its reader must not hold it for long.
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(deliveryTimeout))
	if status != http.StatusRequestedRangeNotSatisfiable {
		r.writer.Header().Del("Content-Range")
	}
	http.Error(r.writer, err.Error(), status)
}

func (r *response) Write(data []byte) (int, error) {
	if r.server.uploadLimiter.Load() == nil && !r.isPeer() {
		return r.sendBytes(data)
	}
	ctx, cancel := r.newContext()
	defer cancel()
	sentCount := 0
	for sentCount < len(data) {
		count, err := r.waitForAllowance(ctx, len(data)-sentCount)
		if err == nil {
			count, err = r.sendBytes(data[sentCount : sentCount+count])
			sentCount += count
		}
		if err != nil {
			return sentCount, err
		}
	}
	return sentCount, nil
}

// waitForAllowance returns how many of count bytes may be sent now. The budget
// comes last, because its grant is for the current cycle.
func (r *response) waitForAllowance(ctx context.Context, count int) (int, error) {
	limiter, waitPeerBudget := r.server.uploadLimiter.Load(), r.server.config.WaitPeerBudget
	if limiter != nil {
		var err error
		if count, err = limiter.waitForTokens(ctx, r, count); err != nil {
			return 0, err
		}
	}
	if r.isPeer() && waitPeerBudget != nil {
		return waitPeerBudget(ctx, count)
	}
	return count, nil
}

// sendBytes buffers nothing, because buffered bytes would leave later than they were charged.
func (r *response) sendBytes(data []byte) (int, error) {
	r.sendHeader()
	connection, size := httpserver.GetSocket(r.writer, r.request), int64(len(data))
	r.server.uplink.recordWrite(connection, backlogEntry{r.gateway, size, r.isFrame()}, max(r.remainingSize-size, 0))
	if r.isPeer() {
		defer r.server.watchDelivery(connection, len(data), r.deadline)()
	}
	r.writeStartedAt.Store(int64(r.server.getUptime()))
	count, err := httpserver.WriteAndFlush(r.writer, r.request, data)
	r.writeStartedAt.Store(0)
	r.remainingSize = max(r.remainingSize-int64(count), 0)
	if r.isPeer() {
		r.server.counters.peerBytes.Add(uint64(count))
	} else {
		r.server.counters.queryBytes.Add(uint64(count))
	}
	return count, err
}
