package observer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cespare/xxhash/v2"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
	"github.com/fathom-archive/chunksched/internal/lab/checker"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// table is a snapshot as one scheduler published it.
type table struct {
	number  uint64
	workers map[uint32]*pb.RoutingWorker
	chunks  map[uint64]*pb.RoutingChunk
	// digest is the sum of hashChunk over chunks.
	digest uint64
	// isPaging is set between the pages of a full snapshot.
	isPaging bool
}

func hashChunk(chunk *pb.RoutingChunk) uint64 {
	if chunk == nil {
		return 0
	}
	return xxhash.Sum64String(fmt.Sprint(chunk.Version, chunk.Dataset, chunk.Start, chunk.End, chunk.Size, chunk.Replicas, chunk.VisibleFrom, chunk.ReplacedAt,
		chunk.Parent, chunk.Offset, string(chunk.Sha256), string(chunk.Root)))
}

// applyDelta returns false if delta does not continue the table.
func (t *table) applyDelta(delta *pb.SnapshotDelta) bool {
	switch {
	case delta.Full && !t.isPaging:
		*t = table{}
	case !delta.Full && delta.Base != t.number:
		return false
	}
	if t.chunks == nil {
		t.workers, t.chunks = map[uint32]*pb.RoutingWorker{}, map[uint64]*pb.RoutingChunk{}
	}
	for _, worker := range delta.Workers {
		t.workers[worker.Id] = worker
	}
	// The observer takes each update as a whole chunk. The table lacks the hidden ones.
	for _, update := range delta.ReplicaUpdates {
		if chunk := proto.CloneOf(t.chunks[update.Version]); chunk != nil {
			chunk.Replicas = update.Replicas
			delta.Chunks = append(delta.Chunks, chunk)
		}
	}
	for _, chunk := range delta.Chunks {
		t.digest += hashChunk(chunk) - hashChunk(t.chunks[chunk.Version])
		t.chunks[chunk.Version] = chunk
	}
	for _, version := range delta.ExpiredVersions {
		t.digest -= hashChunk(t.chunks[version])
		delete(t.chunks, version)
	}
	t.number, t.isPaging = delta.Number, delta.MorePages
	return true
}

// subscription is one gateway stream. Every connection starts with a full
// snapshot, so that a restarted scheduler's whole state is compared.
type subscription struct {
	observer *Observer
	name     string
	stream   *controlstream.GatewayStream

	mutex        sync.Mutex
	table        table
	lastReceived time.Time
	// sendTimes holds the time of each report, by sequence minus one.
	sendTimes []checker.Time
}

func newSubscription(observer *Observer, credentials *pki.Credentials) (*subscription, error) {
	client, err := controlstream.NewClient(credentials, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	s := &subscription{observer: observer, name: credentials.Identity().Name}
	s.stream = controlstream.NewGatewayStream(client, s)
	return s, nil
}

func (s *subscription) run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.stream.Run(ctx) })
	for range ctxtime.Tick(ctx, s.observer.settings.HeartbeatInterval) {
		s.mutex.Lock()
		if time.Since(s.lastReceived) > s.observer.settings.SilenceTimeout() {
			s.stream.Reconnect()
		}
		s.sendReport()
		s.mutex.Unlock()
	}
}

func (s *subscription) sendReport() {
	s.sendTimes = append(s.sendTimes, s.observer.log.Now())
	report := &pb.GatewayReport{Sequence: uint64(len(s.sendTimes)), Applied: s.table.number}
	s.stream.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Report{Report: report}})
}

// Connected implements controlstream.Handler.
func (s *subscription) Connected() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table, s.lastReceived = table{}, time.Now()
	hello := &pb.Hello{ProtocolVersion: nodeprotocol.ProtocolVersion, FeatureLevel: nodeprotocol.FeatureLevel}
	s.stream.Send(&pb.GatewayMessage{Message: &pb.GatewayMessage_Hello{Hello: hello}})
	s.sendReport()
}

// Disconnected implements controlstream.Handler.
func (s *subscription) Disconnected(error) {}

// Received implements controlstream.Handler.
func (s *subscription) Received(update *pb.GatewayUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastReceived = time.Now()
	sequence := update.GetHeartbeat().GetAcknowledgedSequence()
	if sequence > 0 && sequence <= uint64(len(s.sendTimes)) {
		s.observer.confirmNewest(update.GetHeartbeat().Number, s.sendTimes[sequence-1])
	}
	delta := update.GetDelta()
	if delta == nil {
		return
	}
	chunks, err := snapshot.ListChunks(delta)
	delta.Chunks, delta.ChunkColumns = slices.DeleteFunc(chunks, s.observer.isHidden), nil
	switch {
	case err != nil || !s.table.applyDelta(delta):
		s.stream.Reconnect()
	case !s.table.isPaging:
		s.observer.offerSnapshot(&s.table, delta)
		digest := &checker.Digest{Scheduler: "the scheduler of " + s.name, Number: delta.Number, Hash: strconv.FormatUint(s.table.digest, 16)}
		s.observer.log.Record(checker.Event{Digest: digest})
	}
}
