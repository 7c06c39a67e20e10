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
	maxPeerMemory       = 80 * responseMemory
	maxOperatorMemory   = 2 * maxPeerMemory
	maxGatewayResponses = 1024
	// An engine query cannot be resumed, and so is not displaced. Instead, a gateway holds
	// at most maxEngineResponsesPerFree times as many as remain free.
	maxEngineResponsesPerFree = 7
)

var (
	gatewayScopes = []memorybudget.Scope{{Description: "all gateways", Limit: maxGatewayResponses * responseMemory}}
	peerScope     = memorybudget.Scope{Description: "all workers", Limit: 256 * responseMemory}
	// engineResponseScope leaves 128 responses to other reads, because an engine can compute for minutes.
	engineResponseScope = memorybudget.Scope{Description: "all engine queries", Limit: 896 * responseMemory}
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
	// reads counts those that are no engine queries.
	reads shareTable
}

// memoryUse is the part of a response that other goroutines read.
type memoryUse struct {
	// writeStartedAt is the server's uptime, or zero between writes.
	writeStartedAt atomic.Int64
	engineBytes    atomic.Int64
}

// listScopes is empty for an audit, which is never refused: the leader limits their number.
func (r *response) listScopes() []memorybudget.Scope {
	switch {
	case r.isGateway() && r.isEngineQuery:
		ownScope := memorybudget.Scope{Description: r.caller.String(), Limit: engineResponseScope.Limit, MaxHeldPerFree: maxEngineResponsesPerFree}
		return []memorybudget.Scope{ownScope, gatewayScopes[0], engineResponseScope}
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
	if !r.isEngineQuery {
		table.reads.addSlot(r.gateway)
	}
	return nil
}

func (r *response) releaseMemory() {
	table := &r.server.responses
	table.budget.RemoveBytes(engineScopes, int(r.engineBytes.Load()))
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeResponse(r)
	if !r.isDisplaced {
		table.budget.RemoveBytes(r.listScopes(), responseMemory)
	}
}

// removeResponse requires the mutex. A second call has no effect.
func (t *responseTable) removeResponse(r *response) {
	if r.element == nil {
		return
	}
	t.gatewayResponses.Remove(r.element)
	r.element = nil
	if !r.isEngineQuery {
		t.reads.removeSlot(r.gateway)
	}
}

// abortResponse requires the mutex.
func (t *responseTable) abortResponse(r *response) {
	t.removeResponse(r)
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now()) // Only writers without a connection lack deadlines.
}

// displaceRead gives a gateway below its share the reservation of the oldest read of the gateway
// that has most, which resumes that read. It reports whether it has done so.
func (t *responseTable) displaceRead(gateway gatewayID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reads.totalCount == 0 || !t.reads.isBelowShare(gateway, t.reads.totalCount) {
		return false
	}
	var displaced *response
	maxCount := 0
	for element := t.gatewayResponses.Front(); element != nil; element = element.Next() {
		r := element.Value.(*response)
		if count := t.reads.counts[r.gateway]; !r.isEngineQuery && count > maxCount {
			displaced, maxCount = r, count
		}
	}
	displaced.isDisplaced = true
	t.abortResponse(displaced)
	return true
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
	if !isRefused || r.isGateway() && !r.isEngineQuery && r.server.responses.displaceRead(r.gateway) {
		return nil
	}
	if r.isGateway() {
		r.server.preemptStalledResponse(refusal.Scope != gatewayScopes[0])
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
		table.abortResponse(stalled)
	}
}

// getUptime is positive.
func (s *Server) getUptime() time.Duration { return time.Since(s.startedAt) + 1 }
