package idtable

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableAndItsViewsAgreeWithAMap(t *testing.T) {
	var table Table[uint64]
	random, references := rand.New(rand.NewPCG(1, 2)), map[uint64]Reference{}
	listIDs := func() []uint64 { return slices.Sorted(maps.Keys(references)) }
	for round := range 60 {
		view, viewedIDs := table.TakeView(), listIDs()
		for range 2000 {
			id := random.Uint64N(2)<<40 + 1 + random.Uint64N(3*pageLength)
			if isGrowing := round/10%2 == 0; isGrowing && random.IntN(20) > 0 {
				references[id] = table.Set(id, id)
				require.Equal(t, id, table.Get(id))
			} else {
				table.Delete(id)
				delete(references, id)
				require.Zero(t, table.Get(id))
			}
		}
		require.True(t, slices.Equal(viewedIDs, slices.Concat(slices.Collect(view)...)))
		require.Equal(t, listIDs(), slices.Collect(table.Values()))
		var sharded []Reference
		for shard := range 3 {
			for id := range table.IterateShard(shard, 3) {
				require.Equal(t, id, table.Resolve(references[id]))
				sharded = append(sharded, references[id])
			}
		}
		require.Equal(t, slices.Sorted(maps.Values(references)), sharded)
		require.Len(t, references, table.Len())
		require.LessOrEqual(t, len(table.pages), 8)
	}
}
