package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/base/hedge"
	"github.com/fathom-archive/chunksched/internal/transport/addresslist"
	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

type identityClient = chunkschedv1connect.IdentityServiceClient

var errNotScheduler = errors.New("expected a scheduler")

// refusedError is a failure that a retry cannot resolve.
type refusedError struct{ error }

func (e refusedError) Unwrap() error { return e.error }

// minStagger allows for a call on a new connection at 80 ms round trips.
const minStagger = 250 * time.Millisecond

// callSchedulers tries each scheduler once, in random order, until one answers.
// Attempts overlap, so the method must be idempotent.
func callSchedulers[Request, Response any](ctx context.Context, config *tls.Config, list *addresslist.List, timeout time.Duration,
	method func(identityClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	addresses := list.GetShuffled()
	if err := validateAddresses(addresses); err != nil {
		return nil, refusedError{err}
	}
	// A dial outlives its request, so the transport needs timeouts of its own.
	httpClient := &http.Client{Transport: addresslist.Transport{List: list, RoundTripper: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: timeout}).DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: timeout,
		DisableKeepAlives:   true,
	}}}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	var wrongServerCount, unauthenticatedCount atomic.Int64
	response, err := hedge.Race(ctx, len(addresses), max(timeout/8, minStagger), func(ctx context.Context, index int, _ func()) (*Response, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := method(chunkschedv1connect.NewIdentityServiceClient(httpserver.NewConnectClient(httpClient, addresses[index])), ctx, request)
		if err == nil {
			return response, nil
		}
		err = fmt.Errorf("scheduler %s: %w", addresses[index], err)
		switch connect.CodeOf(err) {
		case connect.CodeUnauthenticated:
			// An expiry depends on the scheduler's clock, so only a majority's is final.
			if 2*unauthenticatedCount.Add(1) > int64(len(addresses)) {
				abort(refusedError{err})
			}
		case connect.CodePermissionDenied, connect.CodeInvalidArgument:
			abort(refusedError{err})
		}
		if (errors.Is(err, ErrOtherCluster) || errors.Is(err, errNotScheduler)) && wrongServerCount.Add(1) == int64(len(addresses)) {
			abort(refusedError{err})
		}
		return nil, err
	}, nil)
	if refusal, isRefused := errors.AsType[refusedError](context.Cause(ctx)); isRefused {
		return nil, refusal
	}
	return response, err
}
