package router

import (
	"context"
	"errors"
	"time"

	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/routing/workerclient"
	"github.com/fathom-archive/chunksched/internal/transport/frames"
)

// attemptGroup is what the background attempts of one read share.
type attemptGroup struct {
	pool *workerclient.Pool
	// router is nil unless its selector receives the timeouts of dials, and it checks the paths of silent attempts.
	router *Router
	// rank orders the attempts that wait for a connection.
	rank time.Duration
	// connectTimeout is the time for which a dial that times out is repeated. Dials are shared,
	// so those to all replicas can time out together, while a read can still wait for a repair.
	connectTimeout time.Duration
	// results is unbuffered. Whoever receives an attempt must release its connection.
	results chan *attempt
}

// backgroundRun completes an attempt while its read waits for several events. It has a goroutine
// only while it has a connection, because thousands wait in an outage (journal/worker-connections.md).
type backgroundRun struct {
	*attemptGroup
	attempt *attempt
	waiter  workerclient.Waiter
	// startedAt is the start of the attempt, or of its repetition.
	startedAt time.Time
	isRepeat  bool
	// abandon ends needed once nobody needs the result. abort also ends ctx, which interrupts I/O.
	needed, ctx    context.Context
	abandon, abort context.CancelFunc
}

// startRun continues the attempt from where tryExchange, if it was called, has stopped.
func (g *attemptGroup) startRun(started *attempt) *backgroundRun {
	run := &backgroundRun{attemptGroup: g, attempt: started, startedAt: time.Now()}
	run.ctx, run.abort = context.WithCancel(context.Background())
	run.needed, run.abandon = context.WithCancel(run.ctx)
	run.waiter = workerclient.Waiter{Receiver: run, Rank: g.rank, RedialUntil: run.startedAt.Add(g.connectTimeout)}
	// The pool retains the function, which must therefore not reference the attempt.
	if router, workerID := g.router, started.worker.ID; router != nil {
		run.waiter.OnDialTimeout = func() { router.selector.RecordDialTimeout(workerID, router.getTime()) }
	}
	if started.connection == nil {
		run.requestConnection()
	} else {
		go run.finishExchange(nil)
	}
	return run
}

func (b *backgroundRun) requestConnection() {
	if b.needed.Err() == nil {
		b.pool.AddWaiter(b.attempt.getTarget(), &b.waiter)
	} else {
		b.abort()
	}
}

// TakeConnection implements workerclient.Receiver.
func (b *backgroundRun) TakeConnection(connection workerclient.Exchange) bool {
	if b.needed.Err() != nil {
		return false
	}
	go func() { b.finishExchange(b.attempt.sendRequest(connection)) }()
	return true
}

// HandleDialError implements workerclient.Receiver.
func (b *backgroundRun) HandleDialError(err error) {
	go func() {
		b.attempt.setFailure(gatewaycore.Unreachable, err)
		b.deliverResult()
	}()
}

// finishExchange takes the result of sending the request.
func (b *backgroundRun) finishExchange(err error) {
	a, awaitHeader := b.attempt, workerclient.Exchange.AwaitHeaderOrLoss
	if b.isRepeat {
		awaitHeader = workerclient.Exchange.AwaitHeader
	}
	if err == nil {
		ctx, cancel := context.WithCancel(b.ctx)
		defer cancel()
		a.connection.AbortOnCancel(ctx)
		err = b.router.runWatched(a, cancel, func() error { return a.receiveResponse(awaitHeader) })
	}
	switch {
	case errors.Is(err, errStalledPath):
		a.releaseConnection()
		a.setFailure(gatewaycore.Unreachable, err)
	case err == nil && a.isShort && a.response.StatusCode == frames.StatusTooLong:
		a.releaseConnection()
		a.isShort = false
		b.requestConnection()
		return
	case err == nil:
		if !a.checkResponse() {
			a.readErrorMessage()
		}
		a.connection.StopWatching()
	case !b.isRepeat && a.connection.MayBeStale() && b.needed.Err() == nil:
		a.releaseConnection()
		// The worker has probably restarted, which closed its other connections too.
		b.pool.CloseIdle(a.getTargetOfSize(true), b.startedAt)
		b.pool.CloseIdle(a.getTargetOfSize(false), b.startedAt)
		// The repeat avoids frames, whose acknowledgement timeout a slow link may never meet.
		b.isRepeat, b.startedAt, a.isShort = true, time.Now(), false
		b.requestConnection()
		return
	default:
		a.releaseConnection()
		a.setFailure(gatewaycore.Broken, err)
	}
	b.deliverResult()
}

func (b *backgroundRun) deliverResult() {
	defer b.abort()
	select {
	case b.results <- b.attempt:
	case <-b.needed.Done():
		b.attempt.drainBody(b.ctx)
		b.attempt.releaseConnection()
	}
}

// cancelAfter sends no further request, and interrupts one that has been sent after gracePeriod.
// It calls onTimeout if the request is still running after a gracePeriod other than zero.
func (b *backgroundRun) cancelAfter(gracePeriod time.Duration, onTimeout func()) {
	b.abandon()
	wasQueued := b.pool.RemoveWaiter(&b.waiter)
	if wasQueued || gracePeriod == 0 {
		b.abort()
		return
	}
	time.AfterFunc(gracePeriod, func() {
		if b.ctx.Err() == nil {
			onTimeout()
			b.abort()
		}
	})
}

// runExchange completes an attempt that belongs to no read. If ctx ends first, it
// returns false, and the caller must not use the attempt again.
func (a *attempt) runExchange(ctx context.Context, pool *workerclient.Pool) bool {
	return (&attemptGroup{pool: pool}).runAttempt(ctx, a)
}

// runAttempt is attempt.runExchange for a group that has no other attempt.
func (g *attemptGroup) runAttempt(ctx context.Context, a *attempt) bool {
	g.results = make(chan *attempt)
	run := g.startRun(a)
	select {
	case <-g.results:
		return true
	case <-ctx.Done():
		run.cancelAfter(0, nil)
		return false
	}
}
