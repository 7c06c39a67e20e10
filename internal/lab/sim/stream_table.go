package sim

import schedulercore "github.com/fathom-archive/chunksched/internal/scheduler/core"

const streamsPerBlock = 256

// streamTable holds every stream that a scheduler process has accepted. They are
// contiguous in the order of their IDs, which is about the order of a broadcast.
type streamTable struct {
	blocks []*[streamsPerBlock]stream
	nextID schedulercore.StreamID
}

// addStream stores a copy of added with a new ID.
func (t *streamTable) addStream(added stream) *stream {
	if t.nextID%streamsPerBlock == 0 {
		t.blocks = append(t.blocks, new([streamsPerBlock]stream))
	}
	added.id = t.nextID
	t.nextID++
	stored := t.getStream(added.id)
	*stored = added
	return stored
}

func (t *streamTable) getStream(id schedulercore.StreamID) *stream {
	return &t.blocks[id/streamsPerBlock][id%streamsPerBlock]
}
