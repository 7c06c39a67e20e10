// Package apierror converts between a scheduler's errors and those of Connect.
package apierror

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
)

// maxErrorLength bounds a refusal that quotes its request.
const maxErrorLength = 8192

// ErrShuttingDown is transient.
var ErrShuttingDown = connect.NewError(connect.CodeUnavailable, "the scheduler is shutting down")

var connectCodes = map[catalog.ErrorCode]connect.Code{
	catalog.Invalid:          connect.CodeInvalidArgument,
	catalog.NotFound:         connect.CodeNotFound,
	catalog.AlreadyExists:    connect.CodeAlreadyExists,
	catalog.Conflict:         connect.CodeFailedPrecondition,
	catalog.KeyConflict:      connect.CodeFailedPrecondition,
	catalog.PermissionDenied: connect.CodePermissionDenied,
	catalog.Unavailable:      connect.CodeUnavailable,
}

// Intercept gives every error a code and a message: Connect sends neither of a plain error.
func Intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if err := next(ctx, spec, stream); err != nil {
			return Convert(err)
		}
		return nil
	}
}

// Convert returns the error that the client receives.
func Convert(err error) *connect.Error {
	if converted, ok := errors.AsType[*connect.Error](err); ok {
		return converted
	}
	if refusal, ok := errors.AsType[*catalog.Error](err); ok {
		converted := connect.Errorf(connectCodes[refusal.Code], "%.*s", maxErrorLength, refusal.Message)
		conflict := cmp.Or(refusal.Conflict, catalog.GetConflict(err))
		if conflict == nil {
			return converted
		}
		detail, _ := connectproto.NewErrorDetail(conflict) // Its strings are valid UTF-8.
		return converted.WithDetail(detail)
	}
	switch {
	case errors.Is(err, consensus.ErrLeadershipLost):
		return connect.NewError(connect.CodeUnavailable, "the leader was lost during the call, which may still take effect")
	case errors.Is(err, context.DeadlineExceeded):
		return connect.NewError(connect.CodeDeadlineExceeded, err.Error())
	default:
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
}

// ConvertToRefusal is the inverse of Convert. It returns nil unless err is a final refusal.
func ConvertToRefusal(err error) error {
	converted := Convert(err)
	for code, connectCode := range connectCodes {
		if connectCode == converted.Code() && code != catalog.Unavailable && code != catalog.KeyConflict {
			return &catalog.Error{Code: code, Message: fmt.Sprintf("%.*s", maxErrorLength, converted.Message())}
		}
	}
	return nil
}
