package sim

import (
	"slices"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file finds the peer for a range, and sends it the request.

// holder is the peer that a download has selected from a scheduler's answer about one copy.
type holder struct {
	version uint64
	// routing and host are nil if no other worker holds the copy.
	routing *pb.RoutingWorker
	host    *workerHost
}

// holderCache is kept by a download until a range fails. A join looks up each part during the previous one.
type holderCache struct{ current, next holder }

// findPeer asks a scheduler for the holders, unless the order names its source.
func (t *transfer) findPeer() {
	p, s := t.process, t.process.s
	if t.request.Peer != nil {
		t.requestFromPeer(s.workersByName[t.request.Peer.Name])
		return
	}
	switch cache := p.holderCaches[t.request.Version]; {
	case cache == nil:
		p.runAfter(s.getRoundTrip(p.site, s.log.hosts[p.schedulerIndex].site), t.lookUpPeer)
	case cache.current.version == t.request.Copy.Version:
		t.requestFromHolder(cache)
	case cache.next.version == t.request.Copy.Version && cache.next.host != nil && cache.next.host.process != nil:
		*cache = holderCache{current: cache.next}
		t.requestFromHolder(cache)
	default:
		t.lookUpPeer()
	}
}

func (t *transfer) lookUpPeer() {
	p := t.process
	if t.hasEnded {
		return
	}
	selected, isAnswered := p.selectHolder(&t.request)
	if !isAnswered {
		t.reject(0, workercore.FaultTransient, "no scheduler answers the request for sources")
		return
	}
	cache := &holderCache{current: selected}
	p.holderCaches[t.request.Version] = cache
	t.requestFromHolder(cache)
}

func (p *workerProcess) selectHolder(request *workercore.FetchRequest) (selected holder, isAnswered bool) {
	if p.stream == nil || p.isPartitionedFrom(p.stream.scheduler.host) {
		return holder{}, false
	}
	// An error means that the version has ended, and so has no holder.
	sources, _ := p.stream.scheduler.scheduler.GetChunkSources(request.Copy.Version)
	peers := slices.DeleteFunc(sources.GetPeers(), func(peer *pb.RoutingWorker) bool { return peer.Name == p.name || peer.Liveness == placement.Dead })
	routing := request.SelectPeer(peers)
	return holder{request.Copy.Version, routing, p.s.workersByName[routing.GetName()]}, true
}

func (t *transfer) requestFromHolder(cache *holderCache) {
	if t.request.Peer = cache.current.routing; t.request.Peer == nil {
		t.reject(0, workercore.FaultNoPeer, "no other worker holds the version")
		return
	}
	if t.requestFromPeer(cache.current.host); t.peer != nil {
		t.connectToNextHolder(cache)
	}
}

func (t *transfer) requestFromPeer(host *workerHost) {
	p, s, request := t.process, t.process.s, &t.request
	found, hasPath := host.findPath(p.site, request.Peer.GetRelays)
	if hasPath {
		t.peer = host.process
	}
	if t.peer == nil {
		t.reject(s.getRoundTrip(p.site, host.Site), workercore.FaultTransient, "connection refused")
		return
	}
	responseSize := request.Length
	if request.Proven {
		start := request.Offset - request.Copy.Offset
		responseSize = proof.GetEncodedSize(request.Copy.Size, start, start+request.Length)
	}
	t.proofBytes = responseSize - request.Length
	requestDelay := s.drawLatency(p.site, host.Site) + found.extraDelay
	u := &upload{transfer: t, remainingBytes: responseSize, latency: s.drawLatency(host.Site, p.site) + found.extraDelay}
	t.roundTrip = requestDelay + u.latency
	t.responseDelay = t.roundTrip
	t.sentAt = s.now + t.openConnections()
	s.schedule(t.sentAt+requestDelay, &t.peer.process, u, nil)
}

// connectToNextHolder opens as many connections for the next part of a join as t uses, from t's response on.
func (t *transfer) connectToNextHolder(cache *holderCache) {
	p, s := t.process, t.process.s
	if isLastPart := t.request.Copy.Offset+t.request.Copy.Size == t.request.Order.Chunk.Size; cache.next.host == nil && !isLastPart {
		if next, found := t.request.GetNextPartRequest(); found {
			cache.next, _ = p.selectHolder(&next)
		}
	}
	host := cache.next.host
	if host == nil || host.process == nil {
		return
	}
	pool := p.getPool(host.process)
	if pool.connectionCount == 0 {
		pool.window, pool.readyAt = initialWindow, t.sentAt+t.roundTrip+(handshakeRoundTrips+1)*s.getRoundTrip(p.site, host.Site)
	}
	pool.connectionCount, pool.closesAt = min(pool.connectionCount+t.connectionCount, connectionsPerBudget), s.now+peerIdleTimeout
}
