package consensus

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// This file sends entries and commit notices to a follower that is in step, without waiting for its earlier
// responses. After any failure Raft closes the pipeline, and returns to the single requests of replication.go.

const (
	// maxPipelinedRequests bounds the queue of a follower with a slow disk, which syncs once for each request.
	maxPipelinedRequests = 32
	// Beyond maxUnpacedRequests in flight, the rest of that limit is spread over a round trip. A steady load would
	// otherwise use it up in a burst, and then send nothing until the first response.
	maxUnpacedRequests = 8
	// maxRequestEntries is raft.Config.MaxAppendEntries.
	maxRequestEntries = 64
)

// appendPipeline implements raft.AppendPipeline.
type appendPipeline struct {
	node      *Node
	follower  *peer
	inner     raft.AppendPipeline
	responses chan raft.AppendFuture
	cancel    context.CancelFunc
	// sendSlot is held during each request, which can block. It keeps a notice behind the entries that it names.
	sendSlot chan struct{}
	// sentAt is the time of the last request. sendSlot guards it.
	sentAt time.Time
	// inFlightCount counts the requests without a response. minRoundTrip is zero before the first response.
	inFlightCount, minRoundTrip atomic.Int64
}

func (t *transport) AppendEntriesPipeline(id raft.ServerID, target raft.ServerAddress) (raft.AppendPipeline, error) {
	inner, err := t.NetworkTransport.AppendEntriesPipeline(id, target)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.node.ctx)
	pipeline := &appendPipeline{
		node: t.node, follower: t.node.peers[string(id)], inner: inner, cancel: cancel,
		responses: make(chan raft.AppendFuture), sendSlot: make(chan struct{}, 1),
	}
	pipeline.follower.pipeline.Store(pipeline)
	go pipeline.forwardResponses(ctx)
	return pipeline, nil
}

func (p *appendPipeline) AppendEntries(request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	if err := p.node.checkCanReplicate(request.Term); err != nil {
		return nil, err
	}
	// Raft takes the follower's next index from the shortened request.
	entryCount := len(request.Entries)
	if request.Entries = limitEntries(request.Entries); len(request.Entries) < entryCount || entryCount == maxRequestEntries {
		// Raft sends the rest only after the next append, or after CommitTimeout.
		p.node.proposeBarrier()
	}
	p.acquireSendSlot()
	defer func() { <-p.sendSlot }()
	p.follower.progress.recordRequest(request)
	return p.sendRequest(request, response)
}

// acquireSendSlot returns once the next request may be sent.
func (p *appendPipeline) acquireSendSlot() {
	p.sendSlot <- struct{}{}
	if p.inFlightCount.Load() >= maxUnpacedRequests {
		interval := time.Duration(p.minRoundTrip.Load()) / (maxPipelinedRequests - maxUnpacedRequests)
		time.Sleep(interval - time.Since(p.sentAt))
	}
}

// sendRequest requires sendSlot. An error ends the pipeline.
func (p *appendPipeline) sendRequest(
	request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) (raft.AppendFuture, error) {
	p.sentAt = time.Now()
	p.inFlightCount.Add(1)
	return p.inner.AppendEntries(request, response)
}

func (p *appendPipeline) sendCommitNotice() {
	p.acquireSendSlot()
	defer func() { <-p.sendSlot }()
	if notice := p.follower.progress.takeCommitNotice(); notice != nil {
		// Raft's next request fails too.
		_, _ = p.sendRequest(notice, new(raft.AppendEntriesResponse))
	}
}

// forwardResponses closes the connection after a failure, because Raft may be blocked in a request.
func (p *appendPipeline) forwardResponses(ctx context.Context) {
	defer p.inner.Close()
	for hasSucceeded := true; hasSucceeded; {
		var future raft.AppendFuture
		select {
		case <-ctx.Done():
			return
		case future = <-p.inner.Consumer():
		}
		p.inFlightCount.Add(-1)
		roundTrip := int64(time.Since(future.Start()))
		p.minRoundTrip.Store(min(cmp.Or(p.minRoundTrip.Load(), roundTrip), roundTrip))
		if hasSucceeded = future.Error() == nil && future.Response().Success; hasSucceeded {
			p.follower.progress.recordAcknowledgement(future.Request())
		}
		select {
		case <-ctx.Done():
			return
		case p.responses <- future:
		}
	}
}

func (p *appendPipeline) Consumer() <-chan raft.AppendFuture { return p.responses }

func (p *appendPipeline) Close() error {
	p.follower.pipeline.CompareAndSwap(p, nil)
	p.cancel()
	return nil
}
