package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/chunk/proof"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file has the peer's side of a transfer.

// forgedObject stands for bytes that a worker has altered. The origin has no such object.
const forgedObject = 1 << 31

// holderList is a scheduler's answer about one copy.
type holderList struct {
	version uint64
	holders []*pb.RoutingWorker
}

// findPeer asks a scheduler for the holders, unless the order names its source. A download keeps
// the answer until a range fails, and a join asks for each part during the previous one.
func (t *transfer) findPeer() {
	p, s := t.process, t.process.s
	if t.request.Peer != nil {
		t.requestFromPeer()
		return
	}
	switch known, isKnown := p.holderLists[t.request.Version]; {
	case known.version == t.request.Copy.Version:
		t.selectPeer(known.holders)
	case isKnown:
		t.lookUpHolders()
	default:
		p.runAfter(s.getRoundTrip(p.site, s.log.hosts[p.schedulerIndex].site), t.lookUpHolders)
	}
}

func (t *transfer) lookUpHolders() {
	p := t.process
	if t.hasEnded {
		return
	}
	holders, isAnswered := p.listHolders(t.request.Copy.Version)
	if !isAnswered {
		t.reject(0, workercore.FaultTransient, "no scheduler answers the request for sources")
		return
	}
	p.holderLists[t.request.Version] = holderList{t.request.Copy.Version, holders}
	t.selectPeer(holders)
}

func (p *workerProcess) listHolders(version uint64) (holders []*pb.RoutingWorker, isAnswered bool) {
	if p.stream == nil || p.isPartitionedFrom(p.stream.scheduler.host) {
		return nil, false
	}
	// An error means that the version has ended, and so has no holder.
	sources, _ := p.stream.scheduler.scheduler.GetChunkSources(version)
	return slices.DeleteFunc(sources.GetPeers(), func(holder *pb.RoutingWorker) bool { return holder.Name == p.name || holder.Liveness == placement.Dead }), true
}

func (t *transfer) selectPeer(holders []*pb.RoutingWorker) {
	t.request.Peer = t.request.SelectPeer(holders)
	if t.request.Peer == nil {
		t.reject(0, workercore.FaultNoPeer, "no other worker holds the version")
		return
	}
	t.requestFromPeer()
}

func (t *transfer) requestFromPeer() {
	p, s, request := t.process, t.process.s, &t.request
	host := s.workersByName[request.Peer.Name]
	t.peer = host.process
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
	requestDelay := s.drawLatency(p.site, host.Site)
	u := &upload{transfer: t, remainingBytes: responseSize, latency: s.drawLatency(host.Site, p.site)}
	t.roundTrip = requestDelay + u.latency
	t.responseDelay = t.roundTrip
	t.sentAt = s.now + t.openConnections()
	s.schedule(t.sentAt+requestDelay, &t.peer.process, u, nil)
	t.connectToNextHolder()
}

// connectToNextHolder opens as many connections for the next part of a join as t uses, from t's response on.
func (t *transfer) connectToNextHolder() {
	p, s := t.process, t.process.s
	next, found := t.request.GetNextPartRequest()
	if !found {
		return
	}
	holders, _ := p.listHolders(next.Copy.Version)
	holder := next.SelectPeer(holders)
	if holder == nil || s.workersByName[holder.Name].process == nil {
		return
	}
	host := s.workersByName[holder.Name]
	pool := p.getPool(host.process)
	if pool.connectionCount == 0 {
		pool.window, pool.readyAt = initialWindow, t.sentAt+t.roundTrip+(handshakeRoundTrips+1)*s.getRoundTrip(p.site, host.Site)
	}
	pool.connectionCount, pool.closesAt = min(pool.connectionCount+t.connectionCount, connectionsPerBudget), s.now+peerIdleTimeout
}

// upload is the response of a peer, which sends what its own budget allows.
type upload struct {
	*transfer
	remainingBytes int64
	// latency is that of every part of the response, which keeps them in order.
	latency    time.Duration
	hasStarted bool
}

// receive runs on the peer, at the request and whenever it has budget again.
func (u *upload) receive(any) {
	peer, s := u.peer, u.peer.s
	partitionEnd := max(peer.host.peersCutUntil, u.process.host.peersCutUntil, s.getPartitionEnd(peer.site, u.process.site))
	if !u.isOpen() || s.now < partitionEnd {
		return
	}
	if peer.host.isDiskHanging() {
		peer.waitForDisk(func() { u.receive(nil) })
		return
	}
	if s.now < peer.host.uplink.busyUntil {
		s.schedule(peer.host.uplink.busyUntil, &peer.process, u, nil)
		return
	}
	content, isIntact := peer.readFile(u.request.Copy.Version)
	if !isIntact {
		u.finishAfter(u.latency, workercore.FetchResult{Fault: workercore.FaultTransient, Message: "the peer cannot read the version", Rejected: !u.hasStarted})
		return
	}
	if peer.host.isForging() {
		content.object = forgedObject
	}
	limit, nextAt := min(u.remainingBytes, peer.host.getPieceSize()), s.now
	if peer.host.isSlow() {
		nextAt = s.now + s.settings.Cycle/slowPiecesPerCycle
	}
	granted, retryAt := peer.worker.ChargeUpload(limit, peer.readClock())
	// The simulated network has no send buffers.
	peer.worker.FinishUpload(granted, peer.readClock())
	if granted < limit {
		nextAt = max(nextAt, retryAt-peer.clockOffset)
	}
	if granted > 0 {
		u.sendBytes(content.object, granted)
	}
	if u.remainingBytes > 0 {
		s.schedule(max(nextAt, peer.host.uplink.busyUntil), &peer.process, u, nil)
	}
}

func (u *upload) sendBytes(object uint32, byteCount int64) {
	s := u.peer.s
	u.hasStarted = true
	u.remainingBytes -= byteCount
	s.checker.checkWireBytes(u.peer.host, byteCount)
	// A piece passes both links at the same time, so the peer's delays only the next one.
	u.peer.host.uplink.reserve(byteCount, u.peer.host.Class.GetLinkRate(), s.now)
	s.runAfter(u.latency, func() {
		u.object = object
		u.deliverBytes(byteCount)
	})
}
