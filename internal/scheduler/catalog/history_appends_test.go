package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f *fixture) publishAppends(firstKey int64, count int) {
	for key := firstKey; key < firstKey+int64(count); key++ {
		f.publishRequest(newAddition(newChunk(fmt.Sprint("head-", key), key, key+1)))
	}
}

func TestAppendsDisplaceNoCorrectionFromTheHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.endedChanges = 4
	first := f.publishRequest(newAddition(newChunk("A", 0, 10)))
	correction := f.publishRequest(newAddition(newChunk("B", 0, 10)))
	f.publishAppends(100, 20)
	_, err := f.GetChange(first.GetId())
	require.True(t, HasErrorCode(err, NotFound))
	revert := f.publishRequest(newRevert(correction))
	require.Regexp(t, "^A@0:10 ", f.describeVisible())

	f.publishAppends(200, 1)
	id := revert.GetId()
	expected := []uint64{id + 1, id, id - 1, id - 2, id - 3, correction.GetId()}
	require.Equal(t, expected, slices.Collect(f.LatestEndedChangeIDs()))
	require.Equal(t, expected, slices.Collect(f.copyCatalog().LatestEndedChangeIDs()))
}

func TestRevertAfterSeenChangesRefusesAHistoryThatHasLostAnAppend(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.endedChanges = 4
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	deletion := f.publishRequest(newDeletion(0, 10))
	f.publishRequest(newAddition(newChunk("unseen", 0, 10)))
	f.publishAppends(100, 10)
	seen := f.publishRequest(newDeletion(0, 10))
	revert := newRevert(deletion)
	revert.BasedOn, revert.AfterChanges = new(uint64(0)), []uint64{seen.GetId()}
	_, err := f.ResolveChange(revert, "publisher", f.number)
	require.ErrorContains(t, err, "the history no longer has every request")
	require.Equal(t, pb.ConflictKind_CONFLICT_KIND_INVALID_BASE, GetConflict(err).GetKind())
}
