package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/httpserver"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

type identityClient = chunkschedv1connect.IdentityServiceClient

var errNotScheduler = errors.New("expected a scheduler")

// refusedError is a failure that a retry cannot resolve.
type refusedError struct{ error }

func (e refusedError) Unwrap() error { return e.error }

// callSchedulers tries each scheduler once, in random order, until one answers.
func callSchedulers(ctx context.Context, config *tls.Config, addresses []string, timeout time.Duration, call func(context.Context, identityClient) error) error {
	if err := validateAddresses(addresses); err != nil {
		return refusedError{err}
	}
	// A dial outlives its request, so the transport needs timeouts of its own.
	httpClient := &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: timeout}).DialContext,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: timeout,
		DisableKeepAlives:   true,
	}}
	var failures []error
	wrongServerCount := 0
	for _, index := range rand.Perm(len(addresses)) {
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		err := call(callCtx, chunkschedv1connect.NewIdentityServiceClient(httpserver.NewConnectClient(httpClient, addresses[index])))
		cancel()
		if err == nil {
			return nil
		}
		err = fmt.Errorf("scheduler %s: %w", addresses[index], err)
		switch connect.CodeOf(err) {
		case connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeInvalidArgument:
			return refusedError{err}
		}
		if errors.Is(err, ErrOtherCluster) || errors.Is(err, errNotScheduler) {
			wrongServerCount++
		}
		failures = append(failures, err)
	}
	if wrongServerCount == len(addresses) {
		return refusedError{failures[0]}
	}
	return errors.Join(failures...)
}
