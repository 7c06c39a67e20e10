package schedulercore

import (
	"slices"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// streamHeader is what the streams of workers and gateways have in common.
type streamHeader struct {
	id   StreamID
	name string
	// applied is the node's number at its Hello. It gets no state below it.
	applied uint64
	// index is the position in streamSet.all.
	index int
	// sentRelays is the last list in a heartbeat, or nil.
	sentRelays *pb.RelayList
	// sentJoins is the last list that a gateway was sent, or nil. Streams with equal lists mostly share one.
	sentJoins *pb.JoinList
}

func (h *streamHeader) getHeader() *streamHeader { return h }

type stream interface {
	comparable
	getHeader() *streamHeader
}

// streamSet holds streams in a deterministic order.
type streamSet[S stream] struct {
	all    []S
	byID   map[StreamID]S
	byName map[string][]S
}

func (s *streamSet[S]) add(added S) {
	header := added.getHeader()
	if s.byID == nil {
		s.byID, s.byName = map[StreamID]S{}, map[string][]S{}
	}
	header.index = len(s.all)
	s.all = append(s.all, added)
	s.byID[header.id], s.byName[header.name] = added, append(s.byName[header.name], added)
}

func (s *streamSet[S]) remove(id StreamID) {
	removed, found := s.byID[id]
	if !found {
		return
	}
	header, last := removed.getHeader(), len(s.all)-1
	s.all[last].getHeader().index = header.index
	s.all[header.index] = s.all[last]
	clear(s.all[last:])
	s.all = s.all[:last]
	delete(s.byID, id)
	s.byName[header.name] = slices.DeleteFunc(s.byName[header.name], func(other S) bool { return other == removed })
	if len(s.byName[header.name]) == 0 {
		delete(s.byName, header.name)
	}
}

func (s *streamSet[S]) listHeaders() []*streamHeader {
	headers := make([]*streamHeader, len(s.all))
	for i, element := range s.all {
		headers[i] = element.getHeader()
	}
	return headers
}
