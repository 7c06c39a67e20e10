package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// transfer is one range request.
type transfer struct {
	process *workerProcess
	request workercore.FetchRequest
	// peer is nil for a request to the origin.
	peer *workerProcess
	// isFromScheduler means that a scheduler's cache answers in place of the origin.
	isFromScheduler bool
	// object is the one whose bytes the source sends.
	object uint32
	// responseDelay lasts from the request until the response's header. roundTrip is the
	// network's part of it.
	responseDelay, roundTrip time.Duration
	// proofBytes is the part of the proof that has not arrived. It precedes the range.
	proofBytes int64
	received   int64
	hasEnded   bool
	endedAt    time.Duration
	// sentAt is when the request leaves, after any handshake.
	sentAt time.Duration

	pool *connectionPool
	// The range uses connectionCount connections, each with a congestion window of window bytes.
	connectionCount, window int64
	// unsentBytes wait at the source for the window, and queuedBytes for the worker's link, which is carrying pieceBytes.
	unsentBytes, queuedBytes, pieceBytes int64
}

// These are the receivers of a transfer's events.
type (
	flightArrival transfer
	pieceArrival  transfer
)

func (p *workerProcess) Fetch(request workercore.FetchRequest) {
	s := p.s
	t := &transfer{process: p, request: request}
	p.transfers = append(p.transfers, t)
	switch {
	case request.Source == pb.TransferSource_TRANSFER_SOURCE_PEER:
		t.findPeer()
	case t.startCachedRange():
	case p.host.canReachOrigin():
		t.roundTrip = s.drawRoundTrip(p.site, scenario.OriginSite)
		t.responseDelay = t.roundTrip + s.scenario.OriginFirstByte
		t.sentAt = s.now + t.openConnections()
		s.schedule(t.sentAt+t.responseDelay, nil, t, nil)
	}
}

func (h *workerHost) canReachOrigin() bool {
	return h.s.now >= h.originCutUntil && !h.s.areSitesPartitioned(h.Site, scenario.OriginSite)
}

func (p *workerProcess) CancelFetch(version uint64) {
	for _, t := range p.transfers {
		if t.request.Version == version {
			t.finishAfter(0, workercore.FetchResult{Fault: workercore.FaultTransient, Message: "cancelled"})
		}
	}
}

func (t *transfer) isOpen() bool { return !t.hasEnded && !t.process.hasCrashed }

// reject ends the transfer after delay, with an error status of its source.
func (t *transfer) reject(delay time.Duration, fault workercore.Fault, message string) {
	t.finishAfter(delay, workercore.FetchResult{Fault: fault, Message: message, Rejected: true})
}

// finishAfter ends the transfer after delay, unless it has ended by then.
func (t *transfer) finishAfter(delay time.Duration, result workercore.FetchResult) {
	t.process.runAfter(delay, func() { t.finish(result) })
}

func (t *transfer) finish(result workercore.FetchResult) {
	if t.hasEnded {
		return
	}
	p := t.process
	t.hasEnded, t.endedAt, result.Received = true, p.s.now, t.received
	t.releaseConnections(t.received < t.request.Length && !result.Rejected && t.sentAt <= t.endedAt)
	p.transfers = slices.DeleteFunc(p.transfers, func(other *transfer) bool { return other == t })
	if result.Fault != workercore.FaultNone {
		delete(p.holderCaches, t.request.Version)
	}
	p.worker.RangeFinished(t.request.Version, t.request.Offset, result, p.readClock())
}

// receive handles the origin's answer.
func (t *transfer) receive(any) {
	object, exists := findObject(t.request.Order.Chunk.Url)
	t.object = object
	if order := t.request.Order; order.ObjectSize > 0 {
		t.object = t.process.s.parts.findPart(objectRange{object, order.PartOffset, order.Chunk.Size})
	}
	switch s := t.process.s; {
	case t.process.hasCrashed || t.hasEnded && t.endedAt < t.sentAt:
	case t.isFromScheduler:
		t.deliverBytes(t.request.Length)
	case s.now < s.originDownUntil:
		t.reject(0, workercore.FaultTransient, "the origin answered 503")
	case s.now < t.process.host.originDeniesUntil:
		t.reject(0, workercore.FaultAccess, "the origin answered 403")
	case !exists:
		t.reject(0, workercore.FaultObject, "GET of the object: the origin answered 404")
	default:
		t.deliverBytes(t.request.Length)
	}
}

// deliverBytes passes byteCount more bytes through the congestion window and the worker's link.
func (t *transfer) deliverBytes(byteCount int64) {
	if t.unsentBytes += byteCount; t.unsentBytes == byteCount {
		(*flightArrival)(t).receive(nil)
	}
}

func (f *flightArrival) receive(any) {
	t := (*transfer)(f)
	if !t.isDelivering() {
		return
	}
	flight := t.takeFlight(t.unsentBytes)
	t.unsentBytes, t.queuedBytes = t.unsentBytes-flight, t.queuedBytes+flight
	if s := t.process.s; t.unsentBytes > 0 {
		s.schedule(s.now+t.roundTrip, nil, f, nil)
	}
	t.startPiece()
}

func (t *transfer) startPiece() {
	if host := t.process.host; t.pieceBytes == 0 && t.queuedBytes > 0 {
		t.pieceBytes = min(t.queuedBytes, host.getPieceSize())
		t.queuedBytes -= t.pieceBytes
		host.s.schedule(host.s.now+host.reserveDownlink(t.pieceBytes), nil, (*pieceArrival)(t), nil)
	}
}

func (a *pieceArrival) receive(any) {
	if t := (*transfer)(a); t.isDelivering() {
		t.receiveBytes(t.pieceBytes)
		t.pieceBytes = 0
		t.startPiece()
	}
}

// isDelivering stays true after a cancellation, until the source has seen it and the network's buffers are empty.
func (t *transfer) isDelivering() bool {
	s := t.process.s
	return !t.process.hasCrashed && (!t.hasEnded || s.now <= t.endedAt+max(t.responseDelay, s.settings.Cycle/slowPiecesPerCycle))
}

// receiveBytes counts bytes on the wire, also those of a cancelled range, and
// hands them to the process.
func (t *transfer) receiveBytes(byteCount int64) {
	p := t.process
	if p.hasCrashed {
		return
	}
	p.s.checker.checkWireBytes(p.host, byteCount)
	p.s.checker.movedBytes += byteCount
	p.s.recorder.AddBytesMoved(nodeprotocol.GetCategory(t.request.Order.Reason), byteCount)
	if t.peer == nil && !t.isFromScheduler {
		p.s.recorder.AddOriginBytes(byteCount)
	}
	if p.isPaused() {
		p.runAfter(0, func() { t.storeBytes(byteCount) })
		return
	}
	t.storeBytes(byteCount)
	p.armTimer()
}

// getWrittenObject returns the object of which the received bytes are the range at request.Offset.
func (t *transfer) getWrittenObject() uint32 {
	if t.peer != nil && t.request.Copy.Version != t.request.Version {
		return t.process.s.parts.findWholeObject(t.object, t.request.Copy.Offset)
	}
	return t.object
}

func (t *transfer) storeBytes(byteCount int64) {
	p, request := t.process, &t.request
	if t.hasEnded {
		return
	}
	if request.Proven && !hasRoot(t.object, request.Copy.Root) {
		t.finish(workercore.FetchResult{Fault: workercore.FaultInvalidProof, Message: "invalid proof", PeerID: request.Peer.Id})
		return
	}
	if p.host.isDiskHanging() {
		p.waitForDisk(func() { t.storeBytes(byteCount) })
		return
	}
	if err := p.checkWrite(); err != nil {
		t.finish(workercore.FetchResult{Fault: workercore.FaultDisk, Message: err.Error()})
		return
	}
	proofBytes := min(byteCount, t.proofBytes)
	t.proofBytes -= proofBytes
	byteCount -= proofBytes
	if byteCount == 0 {
		return
	}
	if request.Source == pb.TransferSource_TRANSFER_SOURCE_PATCH {
		p.host.writePatch(request.Version, byteCount)
	} else {
		p.host.writeExtent(request.Version, extent{request.Offset + t.received, byteCount, t.getWrittenObject()})
	}
	t.received += byteCount
	if t.received == request.Length {
		t.finish(workercore.FetchResult{ResponseDelay: t.responseDelay})
	} else {
		p.worker.RangeProgressed(request.Version, request.Offset, t.received, p.readClock())
	}
}
