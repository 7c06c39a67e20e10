package schedulercore

import (
	"github.com/fathom-archive/chunksched/internal/protocol/generation"
	"github.com/fathom-archive/chunksched/internal/scheduler/streams"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// streamHeader is what the streams of workers and gateways have in common.
type streamHeader struct {
	id   StreamID
	name string
	// applied is the node's number at its Hello. It gets no state below it.
	applied uint64
	// position is that of its Hello, or the zero value.
	position generation.Position
	// sentRelays is the last list in a heartbeat, or nil.
	sentRelays *pb.RelayList
	// sentJoins is the last list that a gateway was sent, or nil. Streams with equal lists mostly share one.
	sentJoins *pb.JoinList
}

func (h *streamHeader) getHeader() *streamHeader { return h }

// listHeaders returns a copy, so that the caller can close the streams.
func listHeaders[S interface {
	comparable
	getHeader() *streamHeader
}](set *streams.Set[S]) (headers []*streamHeader) {
	for _, stream := range set.All() {
		headers = append(headers, stream.getHeader())
	}
	return headers
}

// findAcknowledgedBatch returns this scheduler's batch that the barrier names, or zero.
func (c *Core) findAcknowledgedBatch(barrier *pb.Barrier) uint64 {
	for _, id := range barrier.GetBatches() {
		if id.GetSession() == c.config.Session {
			return id.GetSequence()
		}
	}
	return 0
}
