package router

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/workerapi"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/transport/httpcodec"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file sends the scans that one query starts together, for the chunks of one worker, as one request.

const (
	// batchDelay is how long the first scan of a batch waits for others.
	batchDelay = 2 * time.Millisecond
	// A longer answer has its own request, so that it delays no other.
	maxCombinedAnswerSize = 512 << 10
)

type batchKey struct {
	workerID uint32
	isDetour bool
}

// scanBatch is one request. IndexScanner.mutex guards attempts while it is open.
type scanBatch struct {
	*IndexScanner
	key      batchKey
	attempts []*scanAttempt
	// isAnswered means that the last answer has arrived.
	isAnswered atomic.Bool
}

func (c *chunkScan) isCombinable() bool {
	return c.combinesRequests && c.target.MaxSize <= maxCombinedAnswerSize
}

func (s *IndexScanner) hasOpenBatch(worker *Worker) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.openBatches[batchKey{workerID: worker.ID}] != nil
}

func (c *chunkScan) addToBatch(added *scanAttempt, isDetour bool) {
	batch := &scanBatch{IndexScanner: c.IndexScanner, key: batchKey{added.worker.ID, isDetour}}
	if !c.isCombinable() {
		batch.attempts = []*scanAttempt{added}
		go batch.runRequest()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if open := c.openBatches[batch.key]; open != nil {
		batch = open
	} else {
		c.openBatches[batch.key] = batch
		time.AfterFunc(batchDelay, func() {
			batch.closeBatch()
			batch.runRequest()
		})
	}
	if batch.attempts = append(batch.attempts, added); len(batch.attempts) == workerapi.MaxScanTargetCount {
		delete(c.openBatches, batch.key)
	}
}

func (b *scanBatch) closeBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatches[b.key] == b {
		delete(b.openBatches, b.key)
	}
}

// runRequest gives each attempt one result. It ends the request once no attempt is needed.
func (b *scanBatch) runRequest() {
	router := b.query.router
	ctx, abort := context.WithCancel(context.Background())
	defer abort()
	var targets []*pb.ScanTarget
	var neededCount atomic.Int64
	neededCount.Store(int64(len(b.attempts)))
	for _, pending := range b.attempts {
		targets = append(targets, pending.scan.target)
		context.AfterFunc(pending.ctx, func() {
			switch {
			case neededCount.Add(-1) > 0:
			case b.isAnswered.Load():
				// The end of the body follows the last answer, and keeps the connection.
				time.AfterFunc(router.selector.Snapshot().Settings().HeartbeatInterval, abort)
			default:
				abort()
			}
		})
	}
	request := &attempt{worker: b.attempts[0].worker, isDetour: b.key.isDetour, request: httpcodec.Request{
		Method: http.MethodPost, URI: workerapi.Request{Kind: workerapi.Scan, Targets: targets}.GetPath(), Body: b.body,
	}}
	b.requestCount.Add(1)
	group := &attemptGroup{
		pool:           router.pool,
		router:         router,
		rank:           b.query.rank,
		connectTimeout: b.query.snapshot.Settings().AttemptTimeout(),
	}
	if !group.runAttempt(ctx, request) {
		return
	}
	defer request.releaseConnection()
	if request.cause == nil {
		request.connection.AbortOnCancel(ctx)
		if err := router.runWatched(
			request,
			abort,
			func() error { return b.readAnswers(request.connection) },
		); err != nil {
			request.setFailure(gatewaycore.Broken, err)
		}
	}
	for _, pending := range b.attempts {
		if pending != nil {
			pending.outcome, pending.detail = request.outcome, request.detail
			pending.deliverResult()
		}
	}
}

// readAnswers removes the attempts that it answers.
func (b *scanBatch) readAnswers(body io.Reader) error {
	for count := range b.attempts {
		position, size, err := workerapi.ReadScanAnswerHeader(body)
		if err != nil {
			return err
		}
		if position >= len(b.attempts) || b.attempts[position] == nil ||
			size > b.attempts[position].scan.target.MaxSize {
			return fmt.Errorf("its answer of %d bytes for target %d is unexpected or too long", size, position)
		}
		answered := b.attempts[position]
		answered.encoded = make([]byte, size)
		if _, err := io.ReadFull(body, answered.encoded); err != nil {
			return err
		}
		b.receivedSize.Add(workerapi.ScanAnswerHeaderSize + size)
		b.isAnswered.Store(count+1 == len(b.attempts))
		b.attempts[position] = nil
		answered.deliverResult()
	}
	_, _ = io.ReadFull(body, make([]byte, 1)) // Unless that meets the end, the connection is not reused.
	return nil
}

func (a *scanAttempt) deliverResult() {
	select {
	case a.scan.results <- a:
	case <-a.ctx.Done():
	}
}
