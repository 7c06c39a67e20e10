package nodeserver

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fathom-archive/chunksched/internal/scheduler/apierror"
	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// maxQueuedUpdates is the backlog at which a node is disconnected.
const maxQueuedUpdates = 8192

// One barrier gives every worker a heartbeat. They are sent in heartbeatSlotCount
// groups over the first 1/heartbeatSpreadDivisor of the interval: workers that share
// a machine would otherwise all wake at once, and delay queries (journal/data-path.md).
const (
	heartbeatSlotCount     = 64
	heartbeatSpreadDivisor = 8
)

var errSlowNode = connect.NewError(connect.CodeResourceExhausted, "the node does not read its stream fast enough")

// queuedUpdate has exactly one field set.
type queuedUpdate struct {
	worker   *pb.WorkerUpdate
	gateway  *sharedUpdate
	deltas   [][]byte
	snapshot *queuedSnapshot
	// closeReason ends the stream after the preceding updates.
	closeReason error
}

type queuedSnapshot struct {
	full      *schedulercore.FullSnapshot
	firstPage int
}

// sharedUpdate is marshalled once for all of its streams, outside the core's mutex.
type sharedUpdate struct {
	update  *pb.GatewayUpdate
	once    sync.Once
	encoded *pb.GatewayUpdate
}

func (u *sharedUpdate) getEncoded() *pb.GatewayUpdate {
	u.once.Do(func() { u.encoded = encodeUpdate(u.update) })
	return u.encoded
}

// encodeUpdate returns a message that holds the update's wire format as unknown
// fields, which the binary codec copies verbatim.
func encodeUpdate(update *pb.GatewayUpdate) *pb.GatewayUpdate {
	data, err := proto.Marshal(update)
	if err != nil {
		return update // Send reports the error.
	}
	return wrapEncodedUpdate(data)
}

func wrapEncodedUpdate(data []byte) *pb.GatewayUpdate {
	encoded := &pb.GatewayUpdate{}
	encoded.ProtoReflect().SetUnknown(data)
	return encoded
}

// outbox is the bounded queue of one stream. Adding to it never blocks.
type outbox struct {
	cancel context.CancelCauseFunc
	// isReady has capacity 1.
	isReady chan struct{}
	// delayTimer also starts the sending of the queue.
	delayTimer *time.Timer

	mutex   sync.Mutex
	updates []queuedUpdate
}

func newOutbox(cancel context.CancelCauseFunc) *outbox {
	delayTimer := time.NewTimer(time.Hour)
	delayTimer.Stop()
	return &outbox{cancel: cancel, isReady: make(chan struct{}, 1), delayTimer: delayTimer}
}

func (o *outbox) addUpdate(update queuedUpdate) { o.addDelayedUpdate(update, 0) }

// addDelayedUpdate holds the update for delay at most. A later update releases it.
func (o *outbox) addDelayedUpdate(update queuedUpdate, delay time.Duration) {
	if o == nil {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.updates) >= maxQueuedUpdates {
		// The context ends before the sender can take any later update, so the node sees no gap.
		o.cancel(errSlowNode)
		return
	}
	o.updates = append(o.updates, update)
	if delay > 0 && len(o.updates) == 1 {
		o.delayTimer.Reset(delay)
		return
	}
	select {
	case o.isReady <- struct{}{}:
	default:
	}
}

// drainUpdates passes the updates to send, in order, until ctx ends or one fails.
func (o *outbox) drainUpdates(ctx context.Context, send func(queuedUpdate) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-o.isReady:
		case <-o.delayTimer.C:
		}
		o.mutex.Lock()
		updates := o.updates
		o.updates = nil
		o.mutex.Unlock()
		for index, update := range updates {
			updates[index] = queuedUpdate{}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if update.closeReason != nil {
				return update.closeReason
			}
			if err := send(update); err != nil {
				return err
			}
		}
	}
}

// SendToWorker implements schedulercore.Output.
func (s *Service) SendToWorker(stream schedulercore.StreamID, update *pb.WorkerUpdate) {
	s.streams[stream].addDelayedUpdate(queuedUpdate{worker: update}, getSendDelay(stream, update, s.process.GetSettings().HeartbeatInterval))
}

// getSendDelay is constant for a stream, so that its heartbeats stay one interval apart.
func getSendDelay(stream schedulercore.StreamID, update *pb.WorkerUpdate, heartbeatInterval time.Duration) time.Duration {
	if heartbeat := update.GetHeartbeat(); heartbeat == nil || heartbeat.GetReportNow() {
		return 0
	}
	return heartbeatInterval / heartbeatSpreadDivisor / heartbeatSlotCount * time.Duration(stream%heartbeatSlotCount)
}

// SendToGateway implements schedulercore.Output.
func (s *Service) SendToGateway(stream schedulercore.StreamID, update *pb.GatewayUpdate) {
	if s.lastGatewayUpdate == nil || s.lastGatewayUpdate.update != update {
		s.lastGatewayUpdate = &sharedUpdate{update: update}
	}
	s.streams[stream].addUpdate(queuedUpdate{gateway: s.lastGatewayUpdate})
}

// SendSnapshot implements schedulercore.Output.
func (s *Service) SendSnapshot(stream schedulercore.StreamID, full *schedulercore.FullSnapshot, firstPage int) {
	s.streams[stream].addUpdate(queuedUpdate{snapshot: &queuedSnapshot{full, firstPage}})
}

// SendDeltas implements schedulercore.Output.
func (s *Service) SendDeltas(stream schedulercore.StreamID, updates [][]byte) {
	s.streams[stream].addUpdate(queuedUpdate{deltas: updates})
}

// CloseStream implements schedulercore.Output.
func (s *Service) CloseStream(stream schedulercore.StreamID, reason error) {
	s.streams[stream].addUpdate(queuedUpdate{closeReason: apierror.Convert(reason)})
}
