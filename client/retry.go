package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	initialBackoff = 20 * time.Millisecond
	maxBackoff     = 250 * time.Millisecond
	// The delay after each refusal for overload doubles from maxBackoff up to this.
	maxOverloadBackoff = 4 * time.Second
	// maxConcurrentSubmissions is below a scheduler's limit on the calls of one name. Further ones wait in the client.
	maxConcurrentSubmissions = 896
	// renewalCheckInterval is the period of StartRenewal.
	renewalCheckInterval = time.Second
	// requestBytesPerTimeout is the size of a log entry. A scheduler commits a larger request
	// one entry at a time, and each commit may take as long as a small call. At
	// DefaultAttemptTimeout, the first attempt thus also allows for a link of 0.7 Mbit/s.
	requestBytesPerTimeout = 256 << 10
	// requestBytesPerProbeTimeout lengthens the wait for a silent scheduler, because decoding
	// a request pauses it, and sending the request again costs more than the wait.
	requestBytesPerProbeTimeout = 4 << 20
)

// ErrUnavailable means that every attempt failed for a transient reason, or that
// the credentials were refused after such an attempt. A change may have been
// committed all the same: submit it again with the same options.
var ErrUnavailable = errors.New("cluster unavailable")

// ErrResponseTooLarge means that a scheduler's answer exceeded the client's limit
// of 64 MiB. The call may have taken effect.
var ErrResponseTooLarge = errors.New("the call may have taken effect, but its response is too large")

// ErrConflict means that a change would alter keys that were decided after its base, or that have a
// pending change, or that its ExpectedVersions are wrong. The same request should not be retried.
var ErrConflict = errors.New("conflict with another change")

// RefusalError is a scheduler's final answer to a request. Nothing was changed, unless the
// message says that the call has taken effect and is not yet durable.
type RefusalError struct {
	Code    connect.Code
	Message string

	isConflict bool
}

func (e *RefusalError) Error() string { return e.Message }

// Is matches ErrConflict or ErrShrink if that is the scheduler's reason.
func (e *RefusalError) Is(target error) bool {
	return target == ErrConflict && e.isConflict || target == ErrShrink && strings.HasSuffix(e.Message, ErrShrink.Error())
}

func hasRefusalCode(err error, code connect.Code) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.Code == code
}

// transientError marks a failure that another attempt may not have.
type transientError struct {
	error
	timedOut bool
	// isOverload means that the node works, and has refused the call for a limit.
	isOverload bool
	// isDeferred means that the cluster works, and that the request waits for a pending change. That can take any time.
	isDeferred bool
	// isNodeUnusable means that only another node can succeed.
	isNodeUnusable bool
	// node is set if the attempt went to another node than the one that it was given.
	node string
	// commitDelay lengthens the retries.
	commitDelay time.Duration
}

// retry calls attempt on the nodes in turn, from the preferred one, until it
// returns anything but a transientError. Every node gets at least one attempt.
func (c *Client) retry(ctx context.Context, nodes []string, preferred *atomic.Int64, attempt func(index int, timeout time.Duration) error) error {
	started := time.Now()
	deadline := started.Add(c.config.RetryTimeout)
	timeout, backoff := c.config.AttemptTimeout, initialBackoff
	first, unusableCount := int(preferred.Load()), 0
	var commonReason string
	var overloadBackoff time.Duration
	reasonCounts := map[string]int{}
	for count := 1; ; count++ {
		index := (first + count - 1) % len(nodes)
		attemptEnd := time.Now().Add(timeout)
		err := attempt(index, timeout)
		// Only a large request or a transfer may outlast timeout. That must not use up its retries.
		deadline = deadline.Add(max(0, time.Since(attemptEnd)))
		failure, isTransient := errors.AsType[transientError](err)
		if !isTransient {
			preferred.Store(int64(index))
			return err
		}
		unusableCount++
		if !failure.isNodeUnusable {
			unusableCount = 0
		} else if unusableCount == len(nodes) {
			return failure.error
		}
		if failure.timedOut {
			timeout *= 2
		}
		if failure.isDeferred {
			deadline = time.Now().Add(c.config.RetryTimeout)
		}
		if failure.isOverload {
			overloadBackoff = min(max(2*overloadBackoff, maxBackoff), maxOverloadBackoff)
			ctxtime.Sleep(ctx, min(overloadBackoff/2+rand.N(overloadBackoff/2), time.Until(deadline)))
		} else if count%len(nodes) == 0 {
			ctxtime.Sleep(ctx, backoff/2+rand.N(backoff/2))
			backoff = min(2*backoff, maxBackoff)
		}
		reason := failure.Error()
		if reasonCounts[reason]++; reasonCounts[reason] > reasonCounts[commonReason] {
			commonReason = reason
		}
		if ctx.Err() != nil {
			if reason != commonReason {
				// The end of ctx may be all that failed the last attempt.
				failure.error = fmt.Errorf("%w; earlier: %s", failure.error, commonReason)
			}
			return fmt.Errorf("%w (last attempt, on %s: %w)", ctx.Err(), cmp.Or(failure.node, nodes[index]), failure.error)
		}
		if count >= len(nodes) && !time.Now().Before(deadline.Add(failure.commitDelay)) {
			return fmt.Errorf("%w for %s; last attempt, on %s: %w",
				ErrUnavailable, time.Since(started).Round(100*time.Millisecond), cmp.Or(failure.node, nodes[index]), failure.error)
		}
	}
}

type schedulerService = chunkschedv1connect.SchedulerServiceClient

// retryScheduler is retry over the schedulers, for an attempt that returns Connect errors.
// attempt gets the addresses and the index of its scheduler.
func (c *Client) retryScheduler(ctx context.Context, attempt func(addresses []string, index int, timeout time.Duration) error) error {
	addresses := c.schedulers.GetAll()
	if len(addresses) == 0 {
		return errors.New("the client configuration names no scheduler")
	}
	if credentials := c.config.credentials; credentials != nil && credentials.IsExpired() {
		return &RefusalError{Code: connect.CodeUnauthenticated, Message: fmt.Sprintf(
			"the certificate of %s expired at %s: create new credentials with `chunksched token create`",
			credentials.Identity(), credentials.ExpiresAt().Format(time.RFC3339))}
	}
	c.renewCertificate(ctx)
	// retry would store the index that it chose, and not the one that answered.
	var firstIndex atomic.Int64
	firstIndex.Store(c.schedulerIndex.Load())
	needsSelection := !c.lastAttemptAnswered.Load()
	var hasUnknownOutcome bool
	var credentialsError error
	err := c.retry(ctx, addresses, &firstIndex, func(index int, timeout time.Duration) (err error) {
		if needsSelection && len(addresses) > 1 {
			index, err = c.selectScheduler(ctx, addresses, index, timeout)
		}
		if err == nil {
			err = classifyError(attempt(addresses, index, timeout))
			hasUnknownOutcome = hasUnknownOutcome || errors.As(err, new(transientError))
		}
		if isCredentialsRefusal(err) {
			credentialsError = err
		}
		if hasRefusalCode(err, connect.CodeUnauthenticated) {
			// An expiry depends on that scheduler's clock.
			needsSelection = false
			return transientError{error: err, isNodeUnusable: true}
		}
		failure, isTransient := errors.AsType[transientError](err)
		needsSelection = isTransient && !failure.isOverload
		c.lastAttemptAnswered.Store(!needsSelection)
		if isTransient {
			failure.node, failure.commitDelay = addresses[index], c.commitDelay.GetDelay()
			return failure
		}
		// The answer may have changed the list.
		c.schedulerIndex.Store(int64(max(0, slices.Index(c.schedulers.GetAll(), addresses[index]))))
		return err
	})
	switch {
	case hasUnknownOutcome && isCredentialsRefusal(err):
		// This refusal precedes the lookup of the call ID, so the result must not wrap a RefusalError.
		return fmt.Errorf("%w: an earlier attempt may have been committed: %s", cmp.Or(ctx.Err(), ErrUnavailable), credentialsError.Error())
	case credentialsError != nil && errors.Is(err, ErrUnavailable) && !errors.Is(err, credentialsError):
		return fmt.Errorf("%w; another attempt was refused: %s", err, credentialsError.Error())
	}
	return err
}

// isCredentialsRefusal reports whether err refuses the certificate, as after its expiry or revocation.
func isCredentialsRefusal(err error) bool {
	return hasRefusalCode(err, connect.CodeUnauthenticated) ||
		hasRefusalCode(err, connect.CodePermissionDenied) && strings.HasSuffix(err.Error(), pki.ErrRevoked.Error())
}

// callScheduler makes a unary call. All its attempts have one call ID, so it takes effect once.
func callScheduler[Request proto.Message, Response any](ctx context.Context, c *Client,
	method func(schedulerService, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	return callSchedulerWithTimeoutFactor(ctx, c, 1, method, request)
}

// callSchedulerWithTimeoutFactor multiplies each attempt's timeout for the answer, but not those of the probes.
func callSchedulerWithTimeoutFactor[Request proto.Message, Response any](ctx context.Context, c *Client, timeoutFactor int,
	method func(schedulerService, context.Context, Request) (*Response, error), request Request,
) (response *Response, err error) {
	if _, isSubmission := any(request).(*pb.SubmitChangeRequest); isSubmission {
		select {
		case c.submissionSlots <- struct{}{}:
			defer func() { <-c.submissionSlots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	c.identifyRequest(request)
	requestBytes := proto.Size(request)
	timeoutFactor += requestBytes / requestBytesPerTimeout
	probeFactor := 1 + requestBytes/requestBytesPerProbeTimeout
	err = c.retryScheduler(ctx, func(addresses []string, index int, timeout time.Duration) error {
		attemptContext, cancel := context.WithTimeout(ctx, time.Duration(timeoutFactor)*(timeout+c.commitDelay.GetDelay()))
		defer cancel()
		return c.runWatched(attemptContext, addresses, index, time.Duration(probeFactor)*timeout, func(ctx context.Context) (err error) {
			response, err = method(c.newSchedulerService(addresses[index]), ctx, request)
			return err
		})
	})
	if err != nil {
		return response, err
	}
	return response, c.bindCluster(response)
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
		return transientError{
			error: err, isOverload: slices.ContainsFunc(connectError.Details(), isDetailOfType[*pb.Overload]),
			isDeferred: slices.ContainsFunc(connectError.Details(), isDetailOfType[*pb.Conflict]),
		}
	default:
		switch {
		case !connectError.IsRemote() && code == connect.CodeInvalidArgument:
			// The transport reports a truncated response under other codes, too.
			return transientError{error: err}
		case !connectError.IsRemote() && code == connect.CodeResourceExhausted:
			return fmt.Errorf("%w: %s", ErrResponseTooLarge, connectError.Message())
		}
		return &RefusalError{Code: code, Message: connectError.Message(), isConflict: slices.ContainsFunc(connectError.Details(), isDetailOfType[*pb.Conflict])}
	}
}

func isDetailOfType[Message proto.Message](detail *connect.ErrorDetail) bool {
	message, _ := connectproto.UnmarshalErrorDetail(detail) // A detail of an unknown type matches none.
	_, matches := message.(Message)
	return matches
}
