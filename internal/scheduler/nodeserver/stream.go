package nodeserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/calllimit"
	"github.com/fathom-archive/chunksched/internal/scheduler/consensus"
	"github.com/fathom-archive/chunksched/internal/scheduler/driver"
	"github.com/fathom-archive/chunksched/internal/scheduler/reports"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

const (
	// Above this rate and burst of messages, the node is disconnected.
	maxMessagesPerSecond = 2000
	maxMessageBurst      = 10_000

	// sendTimeoutFactor times GetTimeout is how long one update may block.
	sendTimeoutFactor = 5
	// closeTimeout is the time left to send a stream's final status.
	closeTimeout = time.Second
)

// nodeMessage is a WorkerMessage or a GatewayMessage.
type nodeMessage interface {
	proto.Message
	GetHello() *pb.Hello
}

// nodeStream holds what differs between the streams of workers and of gateways.
type nodeStream[Message nodeMessage, Update any] struct {
	receive func() (Message, error)
	send    func(Update) error
	// emit turns a queued update into calls of send.
	emit func(ctx context.Context, update queuedUpdate, send func(Update) error) error
	// wrapAddresses returns the update that announces the schedulers' addresses.
	wrapAddresses func(*pb.SchedulerAddresses) Update
	// open and deliver run as events of the core, through queue.
	queue   *driver.EventQueue
	open    func(id schedulercore.StreamID, hello *pb.Hello, view driver.View) error
	deliver func(id schedulercore.StreamID, message Message, view driver.View)
}

// StreamWorker implements NodeService.
func (s *Service) StreamWorker(ctx context.Context, stream api.NodeServiceStreamWorkerServerStream) error {
	caller, _ := pki.GetIdentity(ctx)
	return nodeStream[*pb.WorkerMessage, *pb.WorkerUpdate]{
		receive: stream.Receive,
		send:    stream.Send,
		queue:   &s.driver.WorkerQueue,
		wrapAddresses: func(addresses *pb.SchedulerAddresses) *pb.WorkerUpdate {
			return &pb.WorkerUpdate{Update: &pb.WorkerUpdate_Schedulers{Schedulers: addresses}}
		},
		emit: func(ctx context.Context, update queuedUpdate, send func(*pb.WorkerUpdate) error) error {
			s.handshakes.WaitForWorkerMessage()
			if welcome := update.worker.GetWelcome(); welcome != nil {
				welcome.SchedulerNames = s.process.MemberNames
			}
			return send(s.attachSources(ctx, update.worker))
		},
		open: func(id schedulercore.StreamID, hello *pb.Hello, view driver.View) error {
			return view.Core.OpenWorkerStream(id, caller.Name, caller.Operator, hello, view.Now)
		},
		deliver: func(id schedulercore.StreamID, message *pb.WorkerMessage, view driver.View) {
			if report := message.GetReport(); report != nil {
				view.Core.ReceiveWorkerReport(id, report, view.Now)
			}
		},
	}.serve(ctx, s)
}

// StreamGateway implements NodeService.
func (s *Service) StreamGateway(ctx context.Context, stream api.NodeServiceStreamGatewayServerStream) error {
	caller, _ := pki.GetIdentity(ctx)
	call, _ := connect.CallInfoForServerContext(ctx)
	isBinary := call.Codec == "proto"
	return nodeStream[*pb.GatewayMessage, *pb.GatewayUpdate]{
		receive: stream.Receive,
		send:    stream.Send,
		queue:   &s.driver.GatewayQueue,
		wrapAddresses: func(addresses *pb.SchedulerAddresses) *pb.GatewayUpdate {
			return &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Schedulers{Schedulers: addresses}}
		},
		emit: func(ctx context.Context, update queuedUpdate, send func(*pb.GatewayUpdate) error) error {
			switch {
			case update.snapshot != nil:
				return s.sendPages(ctx, transferKey{update.snapshot.full, isBinary}, update.snapshot.firstPage, send)
			case update.deltas != nil:
				return sendDeltas(update.deltas, isBinary, send)
			case isBinary && update.gateway.update.GetDelta() != nil:
				return send(update.gateway.getEncoded())
			default:
				return send(update.gateway.update)
			}
		},
		open: func(id schedulercore.StreamID, hello *pb.Hello, view driver.View) error {
			return view.Core.OpenGatewayStream(id, caller.Name, hello, view.Now)
		},
		deliver: func(id schedulercore.StreamID, message *pb.GatewayMessage, view driver.View) {
			if report := message.GetReport(); report != nil {
				view.Core.ReceiveGatewayReport(id, report, view.Now)
			}
		},
	}.serve(ctx, s)
}

func (n nodeStream[Message, Update]) serve(ctx context.Context, s *Service) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.process.Context, func() { cancel(apierror.ErrShuttingDown) })()
	outbox, hellos, messages := newOutbox(cancel), make(chan *pb.Hello, 1), make(chan Message, 1)
	controller := ctx.Value(controllerKey{}).(*http.ResponseController)
	var pumps sync.WaitGroup
	pumps.Go(func() { cancel(n.receiveMessages(hellos, messages)) })
	pumps.Go(func() { cancel(n.sendUpdates(ctx, s, outbox)) })
	cancel(n.runSession(ctx, s, outbox, hellos, messages))

	// Deadlines are the only way to interrupt Receive and Send. They fail only on a closed stream.
	_ = controller.SetReadDeadline(time.Unix(1, 0))
	_ = controller.SetWriteDeadline(time.Now().Add(closeTimeout))
	pumps.Wait()
	if cause := context.Cause(ctx); !errors.Is(cause, io.EOF) {
		return cause
	}
	return nil
}

// runSession attaches the stream to the core from its Hello until ctx ends.
func (n nodeStream[Message, Update]) runSession(ctx context.Context, s *Service, outbox *outbox, hellos <-chan *pb.Hello, messages <-chan Message) (err error) {
	var hello *pb.Hello
	timeout := s.process.GetTimeout()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(timeout):
		return connect.Errorf(connect.CodeDeadlineExceeded, "no Hello within %s", timeout)
	case hello = <-hellos:
	}
	var id schedulercore.StreamID
	n.queue.RunEvent(func(view driver.View) {
		s.lastStreamID++
		id, s.streams[s.lastStreamID] = s.lastStreamID, outbox
		err = n.open(id, hello, view)
	})
	defer n.queue.RunEvent(func(view driver.View) {
		view.Core.StreamClosed(id)
		delete(s.streams, id)
	})
	if err != nil {
		return apierror.Convert(err)
	}
	caller, _ := pki.GetIdentity(ctx)
	limiter := s.reportLimiters.GetLimiter(caller, s.process.GetSettings().HeartbeatInterval)
	for limiter.Wait(ctx) == nil {
		select {
		case <-ctx.Done():
		case report := <-messages:
			reports.ChargeReport(limiter, report)
			n.queue.RunEvent(func(view driver.View) { n.deliver(id, report, view) })
			if len(messages) == 0 {
				calllimit.ReleaseMessages(ctx)
			}
		}
	}
	return ctx.Err()
}

// receiveMessages keeps only the newest report, which repeats all that is unresolved.
func (n nodeStream[Message, Update]) receiveMessages(hellos chan<- *pb.Hello, messages chan Message) error {
	limiter := rate.NewLimiter(maxMessagesPerSecond, maxMessageBurst)
	for isFirst := true; ; isFirst = false {
		message, err := n.receive()
		switch {
		case err != nil:
			return err
		case isFirst != (message.GetHello() != nil):
			return connect.NewError(connect.CodeInvalidArgument, "expected a Hello as the first message, and as no other")
		case !limiter.Allow():
			return connect.Errorf(connect.CodeResourceExhausted, "the node exceeds the limit of %d messages per second", maxMessagesPerSecond)
		case isFirst:
			hellos <- message.GetHello()
		default:
			select {
			case <-messages:
			default:
			}
			messages <- message
		}
	}
}

func (n nodeStream[Message, Update]) sendUpdates(ctx context.Context, s *Service, outbox *outbox) error {
	stallTimer := time.AfterFunc(time.Hour, func() { outbox.cancel(errSlowNode) })
	stallTimer.Stop()
	send := func(update Update) error {
		stallTimer.Reset(sendTimeoutFactor * s.process.GetTimeout())
		defer stallTimer.Stop()
		return n.send(update)
	}
	var announced consensus.Addresses
	return outbox.drainUpdates(ctx, func(update queuedUpdate) error {
		if err := n.emit(ctx, update, send); err != nil {
			return err
		}
		// Every stream gets heartbeats, so a new address follows within their interval.
		if current := s.process.Node.GetAdvertisedAddresses(); current != announced {
			announced = current
			return send(n.wrapAddresses(&pb.SchedulerAddresses{Addresses: announced[:]}))
		}
		return nil
	})
}
