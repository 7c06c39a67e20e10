package controlstream

import (
	"cmp"
	"context"
	"strconv"

	"connectrpc.com/connect/v2"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	"github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// WorkerStream is a worker's stream.
type WorkerStream = Stream[*pb.WorkerMessage, *pb.WorkerUpdate]

// GatewayStream is a gateway's stream.
type GatewayStream = Stream[*pb.GatewayMessage, *pb.GatewayUpdate]

// NodeMessage is a message from a node to a scheduler.
type NodeMessage interface {
	comparable
	GetHello() *pb.Hello
}

// NodeUpdate is a message from a scheduler to a node.
type NodeUpdate interface {
	GetWelcome() *pb.Welcome
	GetSchedulers() *pb.SchedulerAddresses
}

// rpcStream is what the generated stream types have in common.
type rpcStream[Message, Update any] interface {
	Send(Message) error
	Receive() (Update, error)
	Close() error
}

// NewWorkerStream returns a stream that connects once Run is called.
func NewWorkerStream(client *Client, handler Handler[*pb.WorkerUpdate]) *WorkerStream {
	return &WorkerStream{
		client:  client,
		handler: handler,
		open: func(ctx context.Context, service chunkschedv1connect.NodeServiceClient) (rpcStream[*pb.WorkerMessage, *pb.WorkerUpdate], error) {
			ctx, call := connect.NewClientContext(ctx)
			call.RequestHeader().Set(nodeprotocol.FeatureLevelHeader, strconv.Itoa(nodeprotocol.FeatureLevel))
			return service.StreamWorker(ctx)
		},
		getSettings: func(update *pb.WorkerUpdate) *pb.Settings {
			return cmp.Or(update.GetWelcome().GetSettings(), update.GetAssignment().GetSettings())
		},
	}
}

// NewGatewayStream returns a stream that connects once Run is called.
func NewGatewayStream(client *Client, handler Handler[*pb.GatewayUpdate]) *GatewayStream {
	return &GatewayStream{
		client:  client,
		handler: handler,
		open: func(ctx context.Context, service chunkschedv1connect.NodeServiceClient) (rpcStream[*pb.GatewayMessage, *pb.GatewayUpdate], error) {
			stream, err := service.StreamGateway(ctx)
			return &pagePrefetcher{rpcStream: &fragmentJoiner{rpcStream: stream}}, err
		},
		getSettings: func(update *pb.GatewayUpdate) *pb.Settings {
			return cmp.Or(update.GetWelcome().GetSettings(), update.GetDelta().GetSettings())
		},
	}
}
