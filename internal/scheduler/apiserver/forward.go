package apiserver

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/fathom-archive/chunksched/internal/scheduler/apicall"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/peers"
	"github.com/fathom-archive/chunksched/internal/scheduler/submission"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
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
// forwards it. It repeats an attempt only if that cannot apply a command twice.
func (s *apiService) routeToLeader(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if rule := apiRules[spec.Procedure]; apicall.IsForwarded(ctx) || rule.isLocal || rule.isLeaderOptional && s.peers.GetLeaderRoute() == nil {
			return peers.MarkNotLeader(next(ctx, spec, stream))
		}
		replay := &replayStream{ServerStream: stream, first: newMessage(spec.Schema.(protoreflect.MethodDescriptor).Input())}
		if err := stream.Receive(replay.first); errors.Is(err, io.EOF) {
			return connect.NewError(connect.CodeInvalidArgument, "the request has no message")
		} else if err != nil {
			return err
		}
		if submission.IsLarge(replay.first) {
			// See package submission.
			if err := next(ctx, spec, replay); !errors.Is(err, consensus.ErrNotLeader) {
				return err
			}
		}
		return s.peers.RetryOnLeader(ctx, func(route *peers.LeaderRoute) error {
			replay.hasDeliveredFirst = false
			if route.Name == s.process.Name {
				return next(ctx, spec, replay)
			}
			return forwardCall(ctx, route, spec, replay)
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

// forwardCall makes a call on the leader in the name of the original caller.
func forwardCall(parent context.Context, route *peers.LeaderRoute, spec connect.Spec, stream connect.ServerStream) error {
	ctx, cancel := route.NewCallContext(parent)
	defer cancel()
	ctx, err := apicall.NewForwardedContext(ctx, apicall.GetCaller(ctx))
	if err != nil {
		return err
	}

	method := spec.Schema.(protoreflect.MethodDescriptor)
	upstream, err := route.API.CallClientStream(ctx, spec)
	if err != nil {
		return peers.ConvertLeaderError(err)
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
			return peers.ConvertLeaderError(err)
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
			return peers.ConvertLeaderError(err)
		}
		if err := stream.Send(response); err != nil || !method.IsStreamingServer() {
			return err
		}
	}
}
