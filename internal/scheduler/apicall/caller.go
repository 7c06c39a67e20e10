package apicall

import (
	"context"
	"encoding/json"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// CallerHeader carries the identity of the original caller of a forwarded call. It
// is accepted only from a scheduler, which holds the CA key and so gains nothing by it.
const CallerHeader = "Chunksched-Caller"

type callerKey struct{}

// GetCaller returns the administrator or publisher that made an API call.
func GetCaller(ctx context.Context) pki.Identity {
	caller, _ := ctx.Value(callerKey{}).(pki.Identity)
	return caller
}

// IsForwarded reports whether the connection of the call is another scheduler's.
func IsForwarded(ctx context.Context) bool {
	peer, _ := pki.GetIdentity(ctx)
	return peer.Role == pki.RoleScheduler
}

// WithCaller returns the context of a call that is authorized as caller's.
func WithCaller(ctx context.Context, caller pki.Identity) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// NewForwardedContext returns the context for a call to the leader in the name of caller.
func NewForwardedContext(ctx context.Context, caller pki.Identity) (context.Context, error) {
	encoded, err := json.Marshal(caller)
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(CallerHeader, string(encoded))
	return ctx, err
}
