package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxErrorLength bounds a refusal that quotes its request.
const maxErrorLength = 8192

var errShuttingDown = connect.NewError(connect.CodeUnavailable, "the scheduler is shutting down")

var connectCodes = map[catalog.ErrorCode]connect.Code{
	catalog.Invalid:          connect.CodeInvalidArgument,
	catalog.NotFound:         connect.CodeNotFound,
	catalog.AlreadyExists:    connect.CodeAlreadyExists,
	catalog.Conflict:         connect.CodeFailedPrecondition,
	catalog.KeyConflict:      connect.CodeFailedPrecondition,
	catalog.PermissionDenied: connect.CodePermissionDenied,
	catalog.Unavailable:      connect.CodeUnavailable,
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
	if refusal, ok := errors.AsType[*catalog.Error](err); ok {
		converted := connect.Errorf(connectCodes[refusal.Code], "%.*s", maxErrorLength, refusal.Message)
		if refusal.Code != catalog.KeyConflict {
			return converted
		}
		detail, _ := connectproto.NewErrorDetail(getConflict(err)) // Its strings are valid UTF-8.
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

// convertRefusal is the inverse of convertError. It returns nil unless err is a final refusal.
func convertRefusal(err error) error {
	converted := convertError(err)
	for code, connectCode := range connectCodes {
		if connectCode == converted.Code() && code != catalog.Unavailable && code != catalog.KeyConflict {
			return &catalog.Error{Code: code, Message: fmt.Sprintf("%.*s", maxErrorLength, converted.Message())}
		}
	}
	return nil
}

func hasErrorCode(err error, code catalog.ErrorCode) bool {
	refusal, isRefusal := errors.AsType[*catalog.Error](err)
	return isRefusal && refusal.Code == code
}

// extendRefusal returns a copy of err whose message ends with suffix.
func extendRefusal(err error, suffix string) error {
	refusal, isRefusal := errors.AsType[*catalog.Error](err)
	if !isRefusal {
		return err
	}
	return &catalog.Error{Code: refusal.Code, Message: refusal.Message + suffix, Conflict: refusal.Conflict}
}

// getConflict returns nil unless err is a conflict of keys.
func getConflict(err error) *pb.Conflict {
	if refusal, isRefusal := errors.AsType[*catalog.Error](err); isRefusal && refusal.Code == catalog.KeyConflict {
		return cmp.Or(refusal.Conflict, &pb.Conflict{})
	}
	return nil
}
