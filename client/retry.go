package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/ctxtime"
	"github.com/fathom-archive/chunksched/internal/pki"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	initialBackoff = 20 * time.Millisecond
	maxBackoff     = 250 * time.Millisecond
	// An attempt must have its connection after this fraction of its timeout.
	connectTimeoutDivisor = 3
)

// ErrUnavailable means that every attempt failed for a transient reason. A change
// may have been committed all the same: submit it again with the same idempotency key.
var ErrUnavailable = errors.New("cluster unavailable")

// RefusalError is a scheduler's final answer to a request. Nothing was changed.
type RefusalError struct {
	Code    connect.Code
	Message string
}

func (e *RefusalError) Error() string { return e.Message }

// transientError marks a failure that another attempt may not have.
type transientError struct {
	error
	timedOut bool
	// isNodeUnusable means that only another node can succeed.
	isNodeUnusable bool
}

// retry calls attempt on the nodes in turn, from the preferred one, until it
// returns anything but a transientError. Every node gets at least one attempt.
func (c *Client) retry(ctx context.Context, nodes []string, preferred *atomic.Int64, attempt func(index int, timeout time.Duration) error) error {
	started := time.Now()
	timeout, backoff := c.config.AttemptTimeout, initialBackoff
	first, unusableCount := int(preferred.Load()), 0
	for count := 1; ; count++ {
		index := (first + count - 1) % len(nodes)
		err := attempt(index, timeout)
		failure, isTransient := errors.AsType[transientError](err)
		if !isTransient {
			preferred.Store(int64(index))
			return err
		}
		if unusableCount++; !failure.isNodeUnusable {
			unusableCount = 0
		} else if unusableCount == len(nodes) {
			return failure.error
		}
		if failure.timedOut {
			timeout *= 2
		}
		if count%len(nodes) == 0 {
			ctxtime.Sleep(ctx, backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, maxBackoff)
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w (last attempt, on %s: %w)", ctx.Err(), nodes[index], failure.error)
		}
		if count >= len(nodes) && time.Since(started) >= c.config.RetryTimeout {
			return fmt.Errorf("%w for %s; last attempt, on %s: %w",
				ErrUnavailable, time.Since(started).Round(100*time.Millisecond), nodes[index], failure.error)
		}
	}
}

type schedulerService = chunkschedv1connect.SchedulerServiceClient

// retryScheduler is retry over the schedulers, for an attempt that returns Connect errors.
func (c *Client) retryScheduler(ctx context.Context, attempt func(scheduler schedulerService, timeout time.Duration) error) error {
	if len(c.schedulers) == 0 {
		return errors.New("the client configuration names no scheduler")
	}
	if credentials := c.config.credentials; credentials != nil && credentials.IsExpired() {
		return &RefusalError{Code: connect.CodeUnauthenticated, Message: fmt.Sprintf(
			"the certificate of %s expired at %s: create new credentials with `chunksched token create`",
			credentials.Identity(), credentials.ExpiresAt().Format(time.RFC3339))}
	}
	c.renewCertificate(ctx)
	return c.retry(ctx, c.config.Schedulers, &c.schedulerIndex, func(index int, timeout time.Duration) error {
		return classifyError(attempt(c.schedulers[index], timeout))
	})
}

// renewCertificate ignores a failure: the certificate is still valid, and a later
// call tries again.
func (c *Client) renewCertificate(ctx context.Context) {
	if credentials := c.config.credentials; credentials != nil && credentials.IsRenewalDue() {
		c.renewal.Do(func() {
			ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
			defer cancel()
			_ = credentials.Renew(ctx)
		})
	}
}

// callScheduler makes a unary call that is safe to repeat.
func callScheduler[Request, Response any](ctx context.Context, c *Client,
	method func(schedulerService, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return callSchedulerWithTimeoutFactor(ctx, c, 1, method, request)
}

// callSchedulerWithTimeoutFactor multiplies each attempt's timeout for the answer, but not that for the connection.
func callSchedulerWithTimeoutFactor[Request, Response any](ctx context.Context, c *Client, timeoutFactor int,
	method func(schedulerService, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	err = c.retryScheduler(ctx, func(scheduler schedulerService, timeout time.Duration) (err error) {
		attemptContext, cancel := context.WithTimeout(ctx, time.Duration(timeoutFactor)*timeout)
		defer cancel()
		// A lost machine refuses no connection, and a handshake takes only two round trips.
		connectTimer := time.AfterFunc(timeout/connectTimeoutDivisor, cancel)
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connectTimer.Stop() }}
		defer connectTimer.Stop()
		response, err = method(scheduler, httptrace.WithClientTrace(attemptContext, trace), request)
		if err != nil && errors.Is(attemptContext.Err(), context.Canceled) && ctx.Err() == nil {
			return transientError{error: errors.New("no connection before the timeout"), timedOut: true}
		}
		return err
	})
	return response, err
}

// classifyError turns a Connect error into a transientError or a RefusalError.
func classifyError(err error) error {
	connectError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return err
	}
	if errors.Is(err, pki.ErrOtherCluster) {
		return &RefusalError{Code: connect.CodeUnauthenticated, Message: connectError.Message()}
	}
	switch code := connectError.Code(); code {
	case connect.CodeDeadlineExceeded:
		return transientError{error: errors.New("no answer before the timeout"), timedOut: true}
	case connect.CodeUnavailable, connect.CodeCanceled, connect.CodeUnknown, connect.CodeInternal:
		return transientError{error: err}
	default:
		// The transport reports a truncated response under other codes, too.
		if !connectError.IsRemote() && code == connect.CodeInvalidArgument {
			return transientError{error: err}
		}
		return &RefusalError{Code: code, Message: connectError.Message()}
	}
}
