package server

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	chunkstore "github.com/fathom-archive/chunksched/internal/worker/store"
)

// response writes one answer within the server's limits. It withholds the status
// until the first verified byte, so that an early failure gets an error status.
type response struct {
	server     *Server
	writer     http.ResponseWriter
	request    *http.Request
	status     int
	headerSent bool
	isPeer     bool
	// deadline is zero if there is none.
	deadline time.Time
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
	if status != http.StatusRequestedRangeNotSatisfiable {
		r.writer.Header().Del("Content-Range")
	}
	http.Error(r.writer, err.Error(), status)
}

func (r *response) Write(data []byte) (int, error) {
	if r.server.uploadLimiter == nil && !r.isPeer {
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
	limiter, waitPeerBudget := r.server.uploadLimiter, r.server.config.WaitPeerBudget
	if limiter != nil {
		count = min(count, limiter.Burst())
		if err := limiter.WaitN(ctx, count); err != nil {
			return 0, err
		}
	}
	if r.isPeer && waitPeerBudget != nil {
		return waitPeerBudget(ctx, count)
	}
	return count, nil
}

// sendBytes buffers nothing, because buffered bytes would leave later than they were charged.
func (r *response) sendBytes(data []byte) (int, error) {
	r.sendHeader()
	count, err := httpserver.WriteAndFlush(r.writer, r.request, data)
	if r.isPeer {
		r.server.counters.peerBytes.Add(uint64(count))
	} else {
		r.server.counters.queryBytes.Add(uint64(count))
	}
	return count, err
}
