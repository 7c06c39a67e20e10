package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPendingLimitRefusesOnlyTheFloodingAuthorAndPriority(t *testing.T) {
	f := newFixture(t)
	var last *pb.Change
	for key := range int64(maxQueuedChanges) {
		last = f.mustSubmit(newAddition(newChunk("flood", key, key+1)))
	}
	excess := newAddition(newChunk("excess", -1, 0))
	f.requireRefusal(excess, Unavailable, "has 32768 pending changes")

	_, err := f.ResolveChange(excess, "other-author", f.LastNumber())
	require.NoError(t, err)
	bulk := newAddition(newChunk("bulk", -2, -1))
	bulk.Priority = pb.ChangePriority_CHANGE_PRIORITY_BULK
	f.mustSubmit(bulk)
	successor := newAddition(newChunk("successor", maxQueuedChanges-1, maxQueuedChanges))
	successor.Supersede = last.Id
	last = f.mustSubmit(successor)

	_, err = f.copyCatalog().ResolveChange(excess, last.Author, f.LastNumber())
	require.ErrorContains(t, err, "has 32768 pending changes")
	f.completeChange(last.Id)
	f.mustSubmit(excess)
}
