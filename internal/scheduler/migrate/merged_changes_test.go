package migrate

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startChain submits the append 1 and its correction 2, which the conversion merges into change 3.
func startChain(t *testing.T) earlierCluster {
	c := newEarlierCluster(t, 3)
	c.submitRequest(formatAddition(0, 10, 1))
	c.submitRequest(formatAddition(0, 10, 2))
	return c
}

func TestMemberOfAChainCannotEndTheOthers(t *testing.T) {
	state := convertCopy(t, startChain(t).Machine)
	for _, id := range []uint64{1, 2} {
		assert.ErrorContains(t, state.Catalog().CheckNotMerged(id), "into change 3")
		_, err := resolveRequest(t, state, "%s supersede: %d based_on: %d", formatAddition(0, 10, 3), id, state.Number())
		assert.ErrorContains(t, err, "into change 3")
	}
	assert.NoError(t, state.Catalog().CheckNotMerged(3))
	_, err := resolveRequest(t, state, "%s supersede: 3 based_on: %d", formatAddition(0, 10, 3), state.Number())
	assert.NoError(t, err)
}

func TestReplacedMemberOfAChainIsNotReportedAsVisible(t *testing.T) {
	state := convertCopy(t, startChain(t).Machine)
	converted := state.Catalog()
	converted.SetObserver(catalog.NopObserver{})
	root := make([]byte, 32)
	root[0] = 1
	for _, effect := range []*pb.CatalogEffect{catalog.NewRootEffect(2, root, pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES), catalog.NewDecideEffect(3), catalog.NewPublishEffect(3)} {
		require.NoError(t, converted.Apply(effect, catalog.Commit{Number: state.Number() + 1}).Err)
	}
	for id, expected := range map[uint64]pb.ChangeState{1: pb.ChangeState_CHANGE_STATE_SUPERSEDED, 2: pb.ChangeState_CHANGE_STATE_VISIBLE, 3: pb.ChangeState_CHANGE_STATE_VISIBLE} {
		status, err := converted.GetChange(id)
		require.NoError(t, err)
		assert.Equal(t, expected, status.GetState(), "change %d", id)
	}
	_, err := resolveRequest(t, state, "revert_change: 1 based_on: %d", state.Number())
	assert.ErrorContains(t, err, "cannot be reverted alone")
}
