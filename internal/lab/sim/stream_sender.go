package sim

import (
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// This file shares a scheduler's link between its streams, as TCP does. A stream has at most one
// piece of a large message in the link's queue, so the streams take turns.

const (
	messagePieceSize = 64 << 10
	// fragmentSize is that of the real scheduler. Each fragment keeps a gateway's stream alive.
	fragmentSize = 1 << 20
)

// emptyFragment stands for a fragment of the delta that follows it.
var emptyFragment = &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Fragment{Fragment: &pb.UpdateFragment{}}}

type unsentMessage struct {
	message         any
	size, sentBytes int64
}

// sendToNode sends a message that no lag delays.
func (st *stream) sendToNode(message any) {
	size := st.measureMessage(message)
	if len(st.unsent) == 0 && size <= messagePieceSize {
		st.sendLastPiece(message, size)
		return
	}
	if st.unsent = append(st.unsent, unsentMessage{message: message, size: size}); len(st.unsent) == 1 {
		st.sendPieces()
	}
}

// sendReset discards the unsent messages.
func (st *stream) sendReset() {
	st.unsent = nil
	st.sendToNode(streamReset{})
}

// measureMessage returns the size of an assignment or a delta, and zero for any other message.
func (st *stream) measureMessage(message any) int64 {
	switch message := message.(type) {
	case *pb.WorkerUpdate:
		if assignment := message.GetAssignment(); assignment != nil && !st.s.isPreloading() {
			return st.scheduler.uplink.measureMessage(assignment)
		}
	case *pb.GatewayUpdate:
		if delta := message.GetDelta(); delta != nil && !st.s.isPreloading() {
			return st.scheduler.uplink.measureMessage(delta)
		}
	}
	return 0
}

// sendPieces sends the unsent messages up to a piece that is not the last of its message, and continues after that.
func (st *stream) sendPieces() {
	for len(st.unsent) > 0 && st.client.stream == st {
		next := &st.unsent[0]
		if remainingBytes := next.size - next.sentBytes; remainingBytes <= messagePieceSize {
			st.sendLastPiece(next.message, remainingBytes)
			next.message, st.unsent = nil, st.unsent[1:]
			continue
		}
		if next.sentBytes > 0 && next.sentBytes%fragmentSize == 0 && st.client.isGateway() {
			st.sendLastPiece(emptyFragment, 0)
		}
		next.sentBytes += messagePieceSize
		st.s.runAfter(st.scheduler.uplink.reserveMessageBytes(messagePieceSize, st.s.now), st.sendPieces)
		return
	}
	st.unsent = nil
}

// sendLastPiece delivers a message after its last byteCount bytes.
func (st *stream) sendLastPiece(message any, byteCount int64) {
	delay := st.scheduler.applyDelay
	if byteCount > packetSize {
		delay += st.scheduler.uplink.reserveMessageBytes(byteCount, st.s.now)
	}
	if full, isSnapshot := message.(*snapshot.Snapshot); isSnapshot && !st.s.isPreloading() {
		delay += st.sendPages(full)
	}
	st.transmit(message, delay, &st.downstreamAt, st.clientProcess, (*downstream)(st))
}

// sendPages returns the transfer time of a shared snapshot. It sends empty pages meanwhile, so that the stream is not silent.
func (st *stream) sendPages(full *snapshot.Snapshot) time.Duration {
	const encodedBytesPerVersion = 82
	duration := st.scheduler.uplink.reserveBulk(encodedBytesPerVersion*int64(full.VersionCount()), st.s.now)
	page := &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Delta{Delta: &pb.SnapshotDelta{Number: full.Number(), Full: true, MorePages: true}}}
	for delay := st.s.settings.HeartbeatInterval; delay < duration; delay += st.s.settings.HeartbeatInterval {
		st.transmit(page, delay, &st.downstreamAt, st.clientProcess, (*downstream)(st))
	}
	return duration
}
