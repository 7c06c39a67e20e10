package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const (
	// minElectionWait is the lower bound on the wait for a leader, which is
	// otherwise one heartbeat interval. Raft's timeouts have a lower bound too.
	minElectionWait = 2 * time.Second
	// formerLeaderTimeout is how long a relayed call may still take once another
	// leader is known. It lets the call that transferred leadership finish.
	formerLeaderTimeout = 500 * time.Millisecond
	// codeNotLeader tells a forwarding scheduler that the call had no effect.
	codeNotLeader = connect.CodeAborted
)

// replayStream lets each attempt of a call receive its first message.
type replayStream struct {
	connect.ServerStream
	first proto.Message
	// hasDeliveredFirst applies to the current attempt.
	hasDeliveredFirst bool
	// isConsumed means that another message has passed, so no attempt can follow.
	isConsumed bool
}

func (r *replayStream) Receive(message any) error {
	if r.hasDeliveredFirst {
		r.isConsumed = true
		return r.ServerStream.Receive(message)
	}
	r.hasDeliveredFirst = true
	// A shallow copy suffices, because handlers do not modify requests.
	target := message.(proto.Message).ProtoReflect()
	r.first.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		target.Set(field, value)
		return true
	})
	target.SetUnknown(r.first.ProtoReflect().GetUnknown())
	return nil
}

func (r *replayStream) Send(message any) error {
	r.isConsumed = true
	return r.ServerStream.Send(message)
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err != nil {
		panic(err) // Generated code registers every message of a service.
	}
	return messageType.New().Interface()
}

// routeToLeader runs a call here if this scheduler is the leader, and otherwise
// relays it. It repeats an attempt only if that cannot apply a command twice.
func (s *server) routeToLeader(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if isForwarded(ctx) || apiRules[spec.Procedure].isLocal {
			return markNotLeader(next(ctx, spec, stream))
		}
		replay := &replayStream{ServerStream: stream, first: newMessage(spec.Schema.(protoreflect.MethodDescriptor).Input())}
		if err := stream.Receive(replay.first); errors.Is(err, io.EOF) {
			return connect.NewError(connect.CodeInvalidArgument, "the request has no message")
		} else if err != nil {
			return err
		}
		if isLargeSubmission(replay.first) {
			// See submission.go.
			if err := next(ctx, spec, replay); !errors.Is(err, consensus.ErrNotLeader) {
				return err
			}
		}
		return s.retryOnLeader(ctx, func(route *leaderRoute) error {
			replay.hasDeliveredFirst = false
			if route.name == s.name {
				return next(ctx, spec, replay)
			}
			return relayCall(ctx, route, spec, replay)
		}, func(err error) bool {
			isRepeatable := errors.Is(err, consensus.ErrNotLeader) || isIdempotent(spec, replay.first) && errors.Is(err, consensus.ErrLeadershipLost)
			return isRepeatable && !replay.isConsumed
		})
	}
}

// isIdempotent reports whether a call may be repeated after an attempt with an unknown
// outcome. A transfer often has one, because it ends the route to the leader that answers it.
func isIdempotent(spec connect.Spec, request proto.Message) bool {
	transfer, _ := request.(*pb.TransferLeaderRequest)
	return apiRules[spec.Procedure].isReadOnly || transfer.GetName() != ""
}

// retryOnLeader calls attempt with the current leader until its error is not repeatable, for about one election.
func (s *server) retryOnLeader(ctx context.Context, attempt func(*leaderRoute) error, isRepeatable func(error) bool) error {
	var deadline time.Time
	for {
		if route := s.getLeaderRoute(); route != nil {
			if err := attempt(route); !isRepeatable(err) {
				return err
			}
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(max(minElectionWait, s.getSettings().HeartbeatInterval))
		}
		if time.Now().After(deadline) || s.ctx.Err() != nil || !ctxtime.Sleep(ctx, leaderPollInterval) {
			return connect.Errorf(connect.CodeUnavailable, "scheduler %q cannot reach a leader", s.name)
		}
	}
}

// markNotLeader is the inverse of convertRelayError.
func markNotLeader(err error) error {
	if errors.Is(err, consensus.ErrNotLeader) {
		return connect.NewError(codeNotLeader, err.Error())
	}
	return err
}

// newRelayContext ends formerLeaderTimeout after the route.
func (r *leaderRoute) newRelayContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(r.ctx, func() { time.AfterFunc(formerLeaderTimeout, cancel) })
	return ctx, func() { stop(); cancel() }
}

// relayCall makes a call on the leader in the name of the original caller.
func relayCall(parent context.Context, route *leaderRoute, spec connect.Spec, stream connect.ServerStream) error {
	ctx, cancel := route.newRelayContext(parent)
	defer cancel()
	ctx, call := connect.NewClientContext(ctx)
	caller, err := json.Marshal(getCaller(ctx))
	if err != nil {
		return err
	}
	call.RequestHeader().Set(callerHeader, string(caller))

	method := spec.Schema.(protoreflect.MethodDescriptor)
	upstream, err := route.api.CallClientStream(ctx, spec)
	if err != nil {
		return convertRelayError(err)
	}
	defer upstream.Close()
	for {
		request := newMessage(method.Input())
		if err := stream.Receive(request); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		// After io.EOF, Receive returns the reason.
		if err := upstream.Send(request); err != nil && !errors.Is(err, io.EOF) {
			return convertRelayError(err)
		} else if err != nil || !method.IsStreamingClient() {
			break
		}
	}
	_ = upstream.CloseSend() // Receive returns the reason for a failure.
	for {
		response := newMessage(method.Output())
		if err := upstream.Receive(response); errors.Is(err, io.EOF) && connect.CodeOf(err) == connect.CodeUnknown {
			return nil
		} else if err != nil {
			return convertRelayError(err)
		}
		if err := stream.Send(response); err != nil || !method.IsStreamingServer() {
			return err
		}
	}
}

// convertRelayError passes the leader's answer on, and tells the failures that
// had no effect from those with an unknown outcome.
func convertRelayError(err error) error {
	if answer, ok := errors.AsType[*connect.Error](err); ok && answer.IsRemote() {
		if answer.Code() == codeNotLeader {
			return consensus.ErrNotLeader
		}
		relayed := connect.NewError(answer.Code(), answer.Message())
		for _, detail := range answer.Details() {
			relayed = relayed.WithDetail(detail)
		}
		return relayed
	}
	if isDialFailure(err) {
		return consensus.ErrNotLeader
	}
	return consensus.ErrLeadershipLost
}
