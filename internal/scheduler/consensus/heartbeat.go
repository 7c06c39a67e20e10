package consensus

import (
	"time"

	"github.com/hashicorp/raft"
)

// maxHeartbeatsInFlight are spread over one election timeout.
const maxHeartbeatsInFlight = 4

type heartbeatResult struct {
	response raft.AppendEntriesResponse
	err      error
}

// heartbeatPipeline overlaps the heartbeats of one term to one follower. Raft waits for
// each response, so at a round trip near the election timeout its leader would step down.
// Only Raft's heartbeat goroutine of that term uses it.
type heartbeatPipeline struct {
	term          uint64
	results       chan heartbeatResult
	inFlightCount int
	lastSentAt    time.Time
}

func (p *peer) getHeartbeatPipeline(term uint64) *heartbeatPipeline {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.heartbeats == nil || p.heartbeats.term != term {
		p.heartbeats = &heartbeatPipeline{term: term, results: make(chan heartbeatResult, maxHeartbeatsInFlight)}
	}
	return p.heartbeats
}

// exchangeHeartbeat returns the next response to any heartbeat of the request's term.
func (t *transport) exchangeHeartbeat(id raft.ServerID, request raft.AppendEntriesRequest) (raft.AppendEntriesResponse, error) {
	pipeline := t.node.peers[string(id)].getHeartbeatPipeline(request.Term)
	send := func() {
		pipeline.inFlightCount++
		pipeline.lastSentAt = time.Now()
		go func() {
			var result heartbeatResult
			result.err = t.NetworkTransport.AppendEntries(id, raft.ServerAddress(id), &request, &result.response)
			pipeline.results <- result
		}()
	}
	if pipeline.inFlightCount == 0 {
		send()
	}
	for {
		var isDue <-chan time.Time
		if pipeline.inFlightCount < maxHeartbeatsInFlight {
			delay := t.node.getTimeouts().election/maxHeartbeatsInFlight - time.Since(pipeline.lastSentAt)
			if delay <= 0 {
				send()
				continue
			}
			isDue = time.After(delay)
		}
		select {
		case <-isDue:
		case result := <-pipeline.results:
			pipeline.inFlightCount--
			return result.response, result.err
		}
	}
}
