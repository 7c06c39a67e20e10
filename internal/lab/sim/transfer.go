package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/worker/workercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// piecesPerCycle is how often a slow link delivers bytes.
const piecesPerCycle = 4

// transfer is one range request. A healthy link has latency and no bandwidth
// limit, so only the budget bounds its throughput, and a range arrives whole.
type transfer struct {
	process *workerProcess
	request workercore.FetchRequest
	// peer is nil for a request to the origin.
	peer *workerProcess
	// object is the one whose bytes the source sends.
	object uint32
	// responseDelay lasts from the request until the response's header. roundTrip is the
	// network's part of it.
	responseDelay, roundTrip time.Duration
	// proofBytes is the part of the proof that has not arrived. It precedes the range.
	proofBytes int64
	received   int64
	hasEnded   bool
}

func (p *workerProcess) Fetch(request workercore.FetchRequest) {
	s := p.s
	t := &transfer{process: p, request: request}
	p.transfers = append(p.transfers, t)
	switch {
	case request.Source == pb.TransferSource_TRANSFER_SOURCE_PEER:
		t.findPeer()
	case p.host.canReachOrigin():
		t.roundTrip = s.drawRoundTrip(p.site, scenario.OriginSite)
		t.responseDelay = t.roundTrip + s.scenario.OriginFirstByte
		s.schedule(s.now+t.responseDelay, nil, t, nil)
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
	t.hasEnded, result.Received = true, t.received
	p.transfers = slices.DeleteFunc(p.transfers, func(other *transfer) bool { return other == t })
	p.worker.RangeFinished(t.request.Version, t.request.Offset, result, p.readClock())
}

// receive handles the origin's answer.
func (t *transfer) receive(any) {
	object, exists := findObject(t.request.Order.Chunk.Url)
	t.object = object
	switch s := t.process.s; {
	case t.process.hasCrashed:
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

// deliverBytes passes byteCount bytes through the worker's link.
func (t *transfer) deliverBytes(byteCount int64) {
	host, s := t.process.host, t.process.s
	if s.now >= host.slowUntil {
		t.receiveBytes(byteCount)
		return
	}
	piece := min(byteCount, host.getSlowPieceSize())
	pieceTime := convertSeconds(float64(piece) / (host.speedFactor * host.Class.DownloadBudget))
	host.downloadBusyUntil = min(host.slowUntil, max(host.downloadBusyUntil, s.now)+pieceTime)
	s.runAfter(host.downloadBusyUntil-s.now, func() {
		if !t.isOpen() {
			return
		}
		t.receiveBytes(piece)
		if piece < byteCount {
			t.deliverBytes(byteCount - piece)
		}
	})
}

// getSlowPieceSize returns the bytes that a slow worker's link carries in 1/piecesPerCycle of a cycle.
func (h *workerHost) getSlowPieceSize() int64 {
	return max(1, int64(h.speedFactor*h.Class.DownloadBudget*h.s.settings.Cycle.Seconds()/piecesPerCycle))
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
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
	if t.peer == nil {
		p.s.recorder.AddOriginBytes(byteCount)
	}
	if p.isPaused() {
		p.runAfter(0, func() { t.storeBytes(byteCount) })
		return
	}
	t.storeBytes(byteCount)
	p.armTimer()
}

func (t *transfer) storeBytes(byteCount int64) {
	p, request := t.process, &t.request
	if t.hasEnded {
		return
	}
	if request.Proven && formatRoot(t.object) != request.Order.Chunk.Root {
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
		p.host.writeExtent(request.Version, extent{request.Offset + t.received, byteCount, t.object})
	}
	t.received += byteCount
	if t.received == request.Length {
		t.finish(workercore.FetchResult{ResponseDelay: t.responseDelay})
	} else {
		p.worker.RangeProgressed(request.Version, request.Offset, t.received, p.readClock())
	}
}
