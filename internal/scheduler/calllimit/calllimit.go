// Package calllimit bounds what callers can take from a scheduler: the size of a message, the
// memory of the messages in progress, and the number of concurrent calls.
package calllimit

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/fathom-archive/chunksched/internal/transport/httpserver"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	// maxSubmitBytes limits a submission and a batch of reports. Other messages
	// are limited to httpserver.MaxMessageBytes.
	maxSubmitBytes = 64 << 20
	// maxIdentityCalls lets a fleet of 2,000 workers join at once from one address.
	maxIdentityCalls = 4096
)

// NewHandler serves server, and refuses a message above the size limit of its procedure.
func NewHandler(server *connect.Server, extraOptions ...connecthttp.Option) http.Handler {
	mux := http.NewServeMux()
	connecthttp.Mount(mux, server, append(slices.Concat(httpserver.ConnectOptions(), extraOptions), connecthttp.WithConditionalOptions(func(spec connect.Spec) []connecthttp.Option {
		options := []connecthttp.Option{connecthttp.WithReadMaxBytes(getMessageLimit(spec.Procedure))}
		switch spec.Procedure {
		case api.NodeServiceStreamGatewayProcedure, api.NodeServiceStreamWorkerProcedure, api.SchedulerServiceBackupProcedure:
			// A delta would be compressed once for each gateway, a full assignment costs more
			// to compress than to send, and a backup is compressed already.
			options = append(options, connecthttp.WithCompressMinBytes(math.MaxInt32))
		}
		return options
	}))...)
	errorWriter := connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Connect would buffer a message up to the limit before it refuses it.
		isRestore := request.URL.Path == api.SchedulerServiceRestoreProcedure || request.URL.Path == api.SchedulerServiceRestoreAsCopyProcedure
		if limit := getMessageLimit(request.URL.Path); request.ContentLength > int64(limit) && !isRestore {
			refusal := connect.Errorf(connect.CodeResourceExhausted, "the request has %d bytes, above the limit of %d MiB", request.ContentLength, limit>>20)
			_ = errorWriter.Write(writer, request, refusal) // The client is gone.
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

func getMessageLimit(procedure string) int {
	switch procedure {
	case api.SchedulerServiceSubmitChangeProcedure, api.SchedulerServiceSubmitChangesProcedure, api.PeerServiceForwardReportsProcedure,
		api.CommandServiceCommitCommandProcedure:
		return maxSubmitBytes
	default:
		return httpserver.MaxMessageBytes
	}
}

// LimitIdentityCalls bounds the memory of callers that may have no name. Like
// messageReader, it passes only a complete body on.
func LimitIdentityCalls(next http.Handler) http.Handler {
	slots, errorWriter := httpserver.NewClientLimit(maxIdentityCalls), connecthttp.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client := httpserver.ParseClient(request.RemoteAddr)
		if !slots.Acquire(client) {
			refusal := connect.Errorf(connect.CodeUnavailable, "the address exceeds its share of %d concurrent joins and renewals", maxIdentityCalls)
			_ = errorWriter.Write(writer, request, refusal) // The client is gone.
			return
		}
		defer slots.Release(client)
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(pki.IdentityRequestTimeout))
		body, err := io.ReadAll(io.LimitReader(request.Body, envelopeBytes+pki.MaxIdentityRequestBytes+1))
		if err != nil {
			_ = errorWriter.Write(writer, request, connect.Errorf(connect.CodeUnavailable, "read the request: %v", err))
			return
		}
		buffered := *request
		buffered.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(writer, &buffered)
	})
}

// LimitCalls refuses a call if the name that getIdentity returns has limit calls in progress.
func LimitCalls(limit int, getIdentity func(context.Context) pki.Identity) connect.ServerInterceptor {
	var mutex sync.Mutex
	callCounts := map[string]int{}
	addCalls := func(name string, count int) int {
		mutex.Lock()
		defer mutex.Unlock()
		if callCounts[name] += count; callCounts[name] == 0 {
			delete(callCounts, name)
		}
		return callCounts[name]
	}
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			identity := getIdentity(ctx)
			defer addCalls(identity.Name, -1)
			if addCalls(identity.Name, 1) > limit {
				return NewOverloadError("%s exceeds the limit of %d concurrent calls", identity, limit)
			}
			return next(ctx, spec, stream)
		}
	}
}
