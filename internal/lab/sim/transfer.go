package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/lab/scenario"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	workercore "github.com/fathom-archive/chunksched/internal/worker/core"
)

const (
	diskFullMessage = "no space left on device"
	// piecesPerCycle is how often a slow link or a throttled peer delivers bytes.
	piecesPerCycle = 4
)

// transfer is one range request. A healthy link has latency and no bandwidth
// limit, so only the budget bounds its throughput, and a range arrives whole.
type transfer struct {
	process *workerProcess
	request workercore.FetchRequest
	// peer is nil for a request to the origin.
	peer *workerProcess
	// lastSentAt is when the peer last had budget, or received the request.
	lastSentAt time.Duration
	received   int64
	hasEnded   bool
}

func (p *workerProcess) Fetch(request workercore.FetchRequest) {
	s := p.s
	t := &transfer{process: p, request: request, lastSentAt: s.now}
	p.transfers = append(p.transfers, t)
	if request.FromPeer {
		p.runAfter(s.getRoundTrip(p.site, s.log.hosts[p.schedulerIndex].site), t.requestFromPeer)
	} else if s.now >= p.host.originCutUntil && !s.areSitesPartitioned(p.site, scenario.OriginSite) {
		s.schedule(s.now+s.drawRoundTrip(p.site, scenario.OriginSite)+s.scenario.OriginFirstByte, nil, t, nil)
	}
}

func (p *workerProcess) CancelFetch(version uint64) {
	for _, t := range p.transfers {
		if t.request.Version == version {
			t.fail(0, workercore.FaultTransient, "cancelled", false)
		}
	}
}

func (t *transfer) isOpen() bool { return !t.hasEnded && !t.process.hasCrashed }

// fail ends the transfer after delay, unless it has ended by then.
func (t *transfer) fail(delay time.Duration, fault workercore.Fault, message string, isRejected bool) {
	t.process.runAfter(delay, func() {
		t.finish(workercore.FetchResult{Fault: fault, Message: message, Rejected: isRejected && t.received == 0})
	})
}

func (t *transfer) finish(result workercore.FetchResult) {
	if p := t.process; !t.hasEnded {
		t.hasEnded, result.Received = true, t.received
		p.transfers = slices.DeleteFunc(p.transfers, func(other *transfer) bool { return other == t })
		p.worker.FetchFinished(t.request.Version, result, p.readClock())
	}
}

// receive handles the origin's answer.
func (t *transfer) receive(any) {
	object, exists := findObject(t.request.Order.Chunk.Url)
	switch s := t.process.s; {
	case t.process.hasCrashed:
	case s.now < s.originDownUntil:
		t.fail(0, workercore.FaultTransient, "the origin answered 503", true)
	case !exists:
		t.fail(0, workercore.FaultObject, "the origin answered 404", true)
	default:
		t.deliverBytes(object, t.request.Length, nil)
	}
}

// deliverBytes passes byteCount bytes through the worker's link, and then calls next, if any.
func (t *transfer) deliverBytes(object uint32, byteCount int64, next func()) {
	host, s := t.process.host, t.process.s
	if s.now >= host.slowUntil {
		t.receiveBytes(object, byteCount)
		if next != nil && t.isOpen() {
			next()
		}
		return
	}
	rate := host.speedFactor * host.Class.DownloadBudget
	piece := min(byteCount, max(1, int64(rate*s.settings.Cycle.Seconds()/piecesPerCycle)))
	host.downloadBusyUntil = min(host.slowUntil, max(host.downloadBusyUntil, s.now)+convertSeconds(float64(piece)/rate))
	s.runAfter(host.downloadBusyUntil-s.now, func() {
		if !t.isOpen() {
			return
		}
		t.receiveBytes(object, piece)
		if piece < byteCount {
			t.deliverBytes(object, byteCount-piece, next)
		} else if next != nil {
			next()
		}
	})
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

// receiveBytes counts bytes on the wire, also those of a cancelled range, and
// hands them to the process.
func (t *transfer) receiveBytes(object uint32, byteCount int64) {
	p := t.process
	if p.hasCrashed {
		return
	}
	p.s.checker.checkWireBytes(p.host, byteCount)
	p.s.recorder.AddBytesMoved(nodeprotocol.GetCategory(t.request.Order.Reason), byteCount)
	if t.peer == nil {
		p.s.recorder.AddOriginBytes(byteCount)
	}
	if p.isPaused() {
		p.runAfter(0, func() { t.writeBytes(object, byteCount) })
		return
	}
	t.writeBytes(object, byteCount)
	p.armTimer()
}

func (t *transfer) writeBytes(object uint32, byteCount int64) {
	p, version := t.process, t.request.Version
	if t.hasEnded {
		return
	}
	if p.s.now < p.host.diskFullUntil {
		t.finish(workercore.FetchResult{Fault: workercore.FaultDisk, Message: diskFullMessage})
		return
	}
	offset := t.request.Offset + t.received
	previous := p.host.disk.files[version]
	if previous.isIntact() {
		// Overwriting a complete copy destroys it as a deletion does.
		p.s.checker.checkDeletion(p.host, version)
	}
	isCorrupt := offset > 0 && (previous.isCorrupt || previous.object != object || previous.size < offset)
	p.host.writeFile(version, file{size: offset + byteCount, object: object, state: filePartial, isCorrupt: isCorrupt})
	if t.received += byteCount; t.received == t.request.Length {
		t.finish(workercore.FetchResult{})
	} else {
		p.worker.FetchProgressed(version, t.received, p.readClock())
	}
}

// requestFromPeer asks a scheduler for the holders, and one of them for the range.
func (t *transfer) requestFromPeer() {
	p, s := t.process, t.process.s
	if t.hasEnded {
		return
	}
	if p.stream == nil || s.now < p.host.link.partitionedUntil {
		t.fail(0, workercore.FaultTransient, "no scheduler answers the request for sources", true)
		return
	}
	var holders []*workerHost
	if version := p.stream.scheduler.state.Version(t.request.Version); version != nil {
		for _, record := range version.Replicas {
			if host := s.workersByName[record.Worker.Name]; host != p.host && record.Worker.IsEligible() && isHeld(record.State) {
				holders = append(holders, host)
			}
		}
	}
	if len(holders) == 0 {
		t.fail(0, workercore.FaultNoPeer, "no other worker holds the version", true)
		return
	}
	if t.peer = holders[t.request.PeerIndex%len(holders)].process; t.peer == nil {
		t.fail(s.getRoundTrip(p.site, p.site), workercore.FaultTransient, "connection refused", true)
		return
	}
	t.peer.runAfter(s.drawLatency(p.site, t.peer.site), func() { t.uploadBytes(t.request.Length) })
}

// uploadBytes runs on the peer, which sends what its own budget allows.
func (t *transfer) uploadBytes(remaining int64) {
	peer, s := t.peer, t.peer.s
	if !t.isOpen() || s.now < max(peer.host.peersCutUntil, t.process.host.peersCutUntil) {
		return
	}
	content, isIntact := peer.readFile(t.request.Version)
	if !isIntact {
		t.fail(s.drawLatency(peer.site, t.process.site), workercore.FaultTransient, "the peer cannot read the version", true)
		return
	}
	interval := s.settings.Cycle/piecesPerCycle + 1
	limit := remaining
	if s.now < peer.host.slowUntil {
		limit = min(limit, max(1, int64(peer.host.speedFactor*peer.host.Class.DownloadBudget*interval.Seconds())))
	}
	granted := peer.worker.BeginUpload(limit, peer.readClock())
	continueUpload := func() {
		if granted < remaining {
			peer.runAfter(interval, func() { t.uploadBytes(remaining - granted) })
		}
	}
	switch {
	case granted > 0:
		t.lastSentAt = s.now
		s.checker.checkWireBytes(peer.host, granted)
		peer.worker.FinishUpload(granted, peer.readClock())
		s.runAfter(s.drawLatency(peer.site, t.process.site), func() { t.deliverBytes(content.object, granted, continueUpload) })
	case s.now-t.lastSentAt > 2*s.settings.Cycle:
		t.fail(s.drawLatency(peer.site, t.process.site), workercore.FaultTransient, "the peer has no budget", true)
	default:
		continueUpload()
	}
}
