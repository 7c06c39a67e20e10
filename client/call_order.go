package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxOrderedCalls is also the number of concurrent calls that are certain to succeed.
const maxOrderedCalls = 128

var errContention = errors.New("nothing was changed: stop the other callers, and try again")

// callSchedulerInOrder sets previous_call and previous_change of request, so that an attempt that arrives
// after the caller has given up cannot follow a later call. It starts again if another call precedes it.
func callSchedulerInOrder[Request proto.Message, Response any](ctx context.Context, c *Client, timeoutFactor int,
	method func(schedulerService, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	for callCount := 1; ; callCount++ {
		current, err := callScheduler(ctx, c, schedulerService.GetSettings, &pb.GetSettingsRequest{})
		if err != nil {
			return nil, err
		}
		setFieldIfDefined(request, "previous_call", protoreflect.ValueOfUint64(current.LastCall))
		setFieldIfDefined(request, "previous_change", protoreflect.ValueOfUint64(current.LastChange))
		response, err := callSchedulerWithTimeoutFactor(ctx, c, timeoutFactor, method, request)
		if !hasRefusalCode(err, connect.CodeAlreadyExists) {
			return response, err
		}
		reason, isOutOfOrder := strings.CutSuffix(err.Error(), ": "+nodeprotocol.CallOrderRemedy)
		if !isOutOfOrder {
			return nil, err
		}
		if callCount == maxOrderedCalls {
			return nil, fmt.Errorf("refused %d times (%w), so %w", callCount, &RefusalError{Code: connect.CodeAlreadyExists, Message: reason}, errContention)
		}
		ctxtime.Sleep(ctx, rand.N(time.Duration(callCount)*time.Millisecond))
	}
}
