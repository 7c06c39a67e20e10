package sim

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// This file limits the bandwidth of workers and schedulers.

const (
	// A link delivers bytes in pieces, of which these many fit in a cycle.
	piecesPerCycle, slowPiecesPerCycle = 16, 4
	// schedulerLinkRate is 1 Gbit/s, in bytes per second.
	schedulerLinkRate = 125e6
	// packetSize is the payload of one TCP segment.
	packetSize = 1460
)

// linkQueue is one direction of a link, which carries pieces in the order of their reservation.
type linkQueue struct{ busyUntil time.Duration }

// reserve returns the delay from now until byteCount bytes have passed, at rate bytes per second.
func (q *linkQueue) reserve(byteCount int64, rate float64, now time.Duration) time.Duration {
	q.busyUntil = max(q.busyUntil, now) + convertSeconds(float64(byteCount)/rate)
	return q.busyUntil - now
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e9) * float64(time.Second))
}

func (h *workerHost) isSlow() bool { return h.s.now < h.slowUntil }

// getLinkRate returns the bytes per second of each direction of the worker's link.
func (h *workerHost) getLinkRate() float64 {
	if h.isSlow() {
		return h.speedFactor * h.Class.GetTransferRate()
	}
	return h.Class.GetLinkRate()
}

func (h *workerHost) getPieceSize() int64 {
	pieceCount := float64(piecesPerCycle)
	if h.isSlow() {
		pieceCount = slowPiecesPerCycle
	}
	return 1 + int64(h.getLinkRate()*h.s.settings.Cycle.Seconds()/pieceCount)
}

// reserveDownlink returns the delay until byteCount bytes have passed the worker's link.
func (h *workerHost) reserveDownlink(byteCount int64) time.Duration {
	h.downlink.reserve(byteCount, h.getLinkRate(), h.s.now)
	if h.isSlow() {
		h.downlink.busyUntil = min(h.downlink.busyUntil, h.slowUntil)
	}
	return h.downlink.busyUntil - h.s.now
}

// schedulerLink is one direction of a scheduler's link. TCP shares it between connections,
// so a message passes the bulk transfers, and delays them instead.
type schedulerLink struct {
	messages, bulk linkQueue
	// lastSize is that of lastMessage, which a broadcast repeats.
	lastMessage proto.Message
	lastSize    int64
}

func (l *schedulerLink) measureMessage(message proto.Message) int64 {
	if message != l.lastMessage {
		l.lastMessage, l.lastSize = message, int64(proto.Size(message))
	}
	return l.lastSize
}

// reserveMessage returns the delay until copyCount copies of message have passed. It is zero for a single packet.
func (l *schedulerLink) reserveMessage(message proto.Message, copyCount int64, now time.Duration) time.Duration {
	if size := l.measureMessage(message); size > packetSize {
		return l.reserveMessageBytes(copyCount*size, now)
	}
	return 0
}

func (l *schedulerLink) reserveMessageBytes(byteCount int64, now time.Duration) time.Duration {
	l.reserveBulk(byteCount, now)
	return l.messages.reserve(byteCount, schedulerLinkRate, now)
}

// reserveBulk returns the delay until byteCount bytes of an object or a full snapshot have passed.
func (l *schedulerLink) reserveBulk(byteCount int64, now time.Duration) time.Duration {
	return l.bulk.reserve(byteCount, schedulerLinkRate, now)
}
