package queryserver

import (
	"container/list"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/base/memorybudget"
	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
)

const (
	// responseMemory estimates the buffers of one response.
	responseMemory = 256 << 10
	// maxPeerMemory exceeds the 64 ranges that a worker requests at once.
	maxPeerMemory     = 80 * responseMemory
	maxOperatorMemory = 2 * maxPeerMemory
)

var (
	gatewayScopes = []memorybudget.Scope{{Description: "all gateways", Limit: 1024 * responseMemory}}
	peerScope     = memorybudget.Scope{Description: "all workers", Limit: 256 * responseMemory}
	// engineResponseScopes leaves 128 responses to other reads, because an engine can compute for minutes.
	engineResponseScopes = []memorybudget.Scope{{Description: "all engine queries", Limit: 896 * responseMemory}, gatewayScopes[0]}
	// engineScopes has the bodies of queries, and the first batchIncrement of their output.
	engineScopes = []memorybudget.Scope{{Description: "the engine", Limit: 96 << 20}}
	// largeBatchScopes has the rest of the output, which a query can do without.
	largeBatchScopes = []memorybudget.Scope{{Description: "large batches", Limit: 64 << 20}}
)

// responseTable holds the memory of the running responses.
type responseTable struct {
	budget memorybudget.Budget
	mutex  sync.Mutex
	// gatewayResponses has a *response for each, the oldest first.
	gatewayResponses list.List
}

// memoryUse is the part of a response that other goroutines read.
type memoryUse struct {
	// writeStartedAt is the server's uptime, or zero between writes.
	writeStartedAt atomic.Int64
	engineBytes    atomic.Int64
}

// listScopes is empty for a scheduler: an audit is never refused, and the leader limits their number.
func (r *response) listScopes() []memorybudget.Scope {
	switch {
	case r.isGateway() && r.isEngineQuery:
		return engineResponseScopes
	case r.isGateway():
		return gatewayScopes
	case r.isPeer():
		return []memorybudget.Scope{
			{Description: r.caller.String(), Limit: maxPeerMemory}, {Description: "operator " + r.caller.Operator, Limit: maxOperatorMemory}, peerScope,
		}
	}
	return nil
}

// admitResponse precedes every buffer of the response. If it succeeds, releaseMemory must follow.
func (r *response) admitResponse() error {
	table := &r.server.responses
	if err := r.reserveMemory(r.listScopes(), responseMemory); err != nil || !r.isGateway() {
		return err
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	r.element = table.gatewayResponses.PushBack(r)
	return nil
}

func (r *response) releaseMemory() {
	table := &r.server.responses
	table.budget.RemoveBytes(r.listScopes(), responseMemory)
	table.budget.RemoveBytes(engineScopes, int(r.engineBytes.Load()))
	if r.element != nil {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		table.gatewayResponses.Remove(r.element)
	}
}

// reserveEngineMemory holds byteCount until the end of the response.
func (r *response) reserveEngineMemory(byteCount int) error {
	err := r.reserveMemory(engineScopes, byteCount)
	if err == nil {
		r.engineBytes.Add(int64(byteCount))
	}
	return err
}

func (r *response) reserveMemory(scopes []memorybudget.Scope, byteCount int) error {
	refusal, isRefused := errors.AsType[*memorybudget.LimitError](r.server.responses.budget.AddBytes(scopes, byteCount))
	if !isRefused {
		return nil
	}
	if r.isGateway() {
		r.server.preemptStalledResponse(refusal.Scope == engineScopes[0] || refusal.Scope == engineResponseScopes[0])
	}
	return newStatusError(workerapi.StatusOverloaded, "%v", refusal)
}

// preemptStalledResponse makes room for the retry of a refused request. A worker cannot tell a gateway's
// clients apart, so those that do not read must yield. The gateway resumes their answers if they read again.
func (s *Server) preemptStalledResponse(needsEngineMemory bool) {
	table, now := &s.responses, s.getUptime()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// The longest stall is the least likely to be that of a slow but steady client.
	var stalled *response
	earliestStart := now - workerapi.MinPreemptedStall + 1
	for element := table.gatewayResponses.Front(); element != nil; element = element.Next() {
		r := element.Value.(*response)
		startedAt := time.Duration(r.writeStartedAt.Load())
		if startedAt != 0 && startedAt < earliestStart && (!needsEngineMemory || r.engineBytes.Load() > 0) {
			stalled, earliestStart = r, startedAt
		}
	}
	if stalled != nil {
		table.gatewayResponses.Remove(stalled.element)
		_ = http.NewResponseController(stalled.writer).SetWriteDeadline(time.Now()) // Only writers without a connection lack deadlines.
	}
}

// getUptime is positive.
func (s *Server) getUptime() time.Duration { return time.Since(s.startedAt) + 1 }
