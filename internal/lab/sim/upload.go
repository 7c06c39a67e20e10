package sim

import (
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/worker/workercore"
)

// This file has the peer's side of a transfer.

// forgedObject stands for bytes that a worker has altered. The origin has no such object.
const forgedObject = 1 << 31

// upload is the response of a peer, which sends what its own budget allows.
type upload struct {
	*transfer
	remainingBytes int64
	// latency is that of every part of the response, which keeps them in order.
	latency    time.Duration
	hasStarted bool
}

// uploadQueue serves workerProcess.uploads in order, so only the first polls the link and the budget.
type uploadQueue workerProcess

// receive runs on the peer, when the request arrives.
func (u *upload) receive(any) {
	if u.peer.uploads = append(u.peer.uploads, u); len(u.peer.uploads) == 1 {
		(*uploadQueue)(u.peer).receive(nil)
	}
}

func (q *uploadQueue) receive(any) {
	for len(q.uploads) > 0 {
		if resumeAt, isWaiting := q.uploads[0].sendPiece(); isWaiting {
			q.s.schedule(resumeAt, &q.process, q, nil)
			return
		}
		q.uploads = slices.Delete(q.uploads, 0, 1)
	}
}

// sendPiece reports whether the upload waits for the peer's link or budget, and until when.
func (u *upload) sendPiece() (resumeAt time.Duration, isWaiting bool) {
	peer, s := u.peer, u.peer.s
	partitionEnd := max(peer.host.peersCutUntil, u.process.host.peersCutUntil, s.getPartitionEnd(peer.site, u.process.site))
	if !u.isOpen() || s.now < partitionEnd {
		return 0, false
	}
	if peer.host.isDiskHanging() {
		peer.waitForDisk(func() { u.receive(nil) })
		return 0, false
	}
	if s.now < peer.host.uplink.busyUntil {
		return peer.host.uplink.busyUntil, true
	}
	content, isIntact := peer.readFile(u.request.Copy.Version)
	if !isIntact {
		u.finishAfter(u.latency, workercore.FetchResult{Fault: workercore.FaultTransient, Message: "the peer cannot read the version", Rejected: !u.hasStarted})
		return 0, false
	}
	if peer.host.isForging() {
		content.object = forgedObject
	}
	limit := min(u.remainingBytes, peer.host.getPieceSize())
	granted, retryAt := peer.worker.ChargeUpload(limit, peer.readClock())
	// The simulated network has no send buffers.
	peer.worker.FinishUpload(granted, peer.readClock())
	if granted > 0 {
		u.sendBytes(content.object, granted)
	}
	resumeAt = max(s.now, peer.host.uplink.busyUntil)
	if granted < limit {
		resumeAt = max(resumeAt, retryAt-peer.clockOffset)
	}
	if u.remainingBytes > 0 && peer.host.isSlow() {
		s.schedule(max(resumeAt, s.now+s.settings.Cycle/slowPiecesPerCycle), &peer.process, u, nil)
		return 0, false
	}
	return resumeAt, u.remainingBytes > 0
}

func (u *upload) sendBytes(object uint32, byteCount int64) {
	s := u.peer.s
	u.hasStarted = true
	u.remainingBytes -= byteCount
	s.checker.checkWireBytes(u.peer.host, byteCount)
	// A piece passes both links at the same time, so the peer's delays only the next one.
	u.peer.host.uplink.reserve(byteCount, min(u.peer.host.Class.GetLinkRate(), s.load.getSpareUplink(u.peer.host, minPeerShare)), s.now)
	s.runAfter(u.latency, func() {
		u.object = object
		u.deliverBytes(byteCount)
	})
}
