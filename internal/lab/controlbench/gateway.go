package controlbench

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	"github.com/fathom-archive/chunksched/internal/routing/gatewaycore"
	"github.com/fathom-archive/chunksched/internal/transport/controlstream"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// gateway is a gatewaycore.Core that serves no queries.
type gateway struct {
	node[*pb.GatewayMessage, *pb.GatewayUpdate]
	// serving is the snapshot that a query would use, or nil.
	serving atomic.Pointer[snapshot.Snapshot]
	set     *gatewaySet
}

func (g *gateway) Send(message *pb.GatewayMessage) { g.stream.Send(message) }

// Probe is never called, because no failed read ejects a worker.
func (g *gateway) Probe(*snapshot.Worker) {}

// StartTestRead sends nothing, because the benchmark has no data path.
func (g *gateway) StartTestRead(gatewaycore.TestRead) {}

func (g *gateway) Disconnected(err error) {
	g.set.disconnectCount.Add(1)
	g.node.Disconnected(err)
}

// gatewaySet is all emulated gateways.
type gatewaySet struct {
	gateways                       []*gateway
	disconnectCount, receivedBytes atomic.Int64
	// rejection is the first error of a delta that did not apply.
	rejection atomic.Pointer[error]

	mutex sync.Mutex
	// lastReceipts holds when each number last reached a gateway that was serving.
	lastReceipts map[uint64]time.Time
}

// createGateways replaces the gateways, which must be stopped, by ones with only their
// stored snapshots, and no TLS session. It does not start them.
func (s *gatewaySet) createGateways(authority *pki.Authority, count int) error {
	cache, err := lru.New[uint64, *cachedUpdate](deltaCacheSize)
	if err != nil {
		return err
	}
	stopped := s.gateways
	s.gateways = nil
	for index := range count {
		credentials, err := authority.Issue(pki.Identity{Role: pki.RoleGateway, Name: fmt.Sprintf("emulated-gateway-%d", index+1)})
		if err != nil {
			return err
		}
		codec := &cachingCodec{BinaryCodec: connectproto.NewBinaryCodec(), cache: cache, receivedBytes: &s.receivedBytes}
		client, err := newStreamClient(credentials, connecthttp.WithCodecs(codec))
		if err != nil {
			return err
		}
		var stored *snapshot.Snapshot
		if index < len(stopped) {
			stored = stopped[index].serving.Load()
		}
		s.gateways = append(s.gateways, s.newGateway(client, codec, stored))
	}
	return nil
}

func (s *gatewaySet) newGateway(client *controlstream.Client, codec *cachingCodec, stored *snapshot.Snapshot) *gateway {
	g := &gateway{set: s}
	logic := gatewaycore.New(gatewaycore.Config{Seed: rand.Uint64(), Apply: func(base *snapshot.Snapshot, delta *pb.SnapshotDelta) (*snapshot.Snapshot, error) {
		next, err := codec.applyDelta(base, delta)
		if err != nil {
			s.rejection.CompareAndSwap(nil, &err)
		} else if g.serving.Load() != nil {
			s.mutex.Lock()
			s.lastReceipts[next.Number()] = time.Now()
			s.mutex.Unlock()
		}
		return next, err
	}}, g, 0)
	logic.OfferSnapshot(stored)
	g.createdAt, g.core = time.Now(), logic
	g.finishEvent = func(time.Duration) { g.serving.Store(logic.View().Snapshot) }
	g.stream = controlstream.NewGatewayStream(client, g)
	return g
}

func (s *gatewaySet) startAll() {
	for _, g := range s.gateways {
		g.start()
	}
}

func (s *gatewaySet) stopAll() {
	var stopping sync.WaitGroup
	for _, g := range s.gateways {
		stopping.Go(g.stopNode)
	}
	stopping.Wait()
}

// checkAll returns an error unless every gateway serves a snapshot that isExpected accepts.
func (s *gatewaySet) checkAll(isExpected func(*snapshot.Snapshot) bool) error {
	for index, g := range s.gateways {
		if serving := g.serving.Load(); serving == nil || !isExpected(serving) {
			return fmt.Errorf("gateway %d does not serve the expected snapshot", index+1)
		}
	}
	return nil
}
