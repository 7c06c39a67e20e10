package scheduler

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/state"
)

// maxErrorLength bounds a refusal that quotes its request.
const maxErrorLength = 8192

var errShuttingDown = connect.NewError(connect.CodeUnavailable, "the scheduler is shutting down")

var connectCodes = map[state.ErrorCode]connect.Code{
	state.Invalid:          connect.CodeInvalidArgument,
	state.NotFound:         connect.CodeNotFound,
	state.AlreadyExists:    connect.CodeAlreadyExists,
	state.Conflict:         connect.CodeFailedPrecondition,
	state.PermissionDenied: connect.CodePermissionDenied,
	state.Unavailable:      connect.CodeUnavailable,
}

// convertErrors gives every error a code and a message: Connect sends neither of a plain error.
func convertErrors(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if err := next(ctx, spec, stream); err != nil {
			return convertError(err)
		}
		return nil
	}
}

func convertError(err error) *connect.Error {
	if converted, ok := errors.AsType[*connect.Error](err); ok {
		return converted
	}
	if refusal, ok := errors.AsType[*state.Error](err); ok {
		return connect.Errorf(connectCodes[refusal.Code], "%.*s", maxErrorLength, refusal.Message)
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

// convertRefusal is the inverse of convertError. It returns nil unless err is a final refusal.
func convertRefusal(err error) *state.Error {
	converted := convertError(err)
	for code, connectCode := range connectCodes {
		if connectCode == converted.Code() && code != state.Unavailable {
			return &state.Error{Code: code, Message: fmt.Sprintf("%.*s", maxErrorLength, converted.Message())}
		}
	}
	return nil
}
