package snapshot_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func containsKey(ranges []snapshot.KeyRange, key int64) bool {
	return slices.ContainsFunc(ranges, func(keys snapshot.KeyRange) bool { return keys.Start <= key && key < keys.End })
}

// The model has the snapshot in which each key was last written or deleted.
func TestChangedRowsMatchAModelOfEachKey(t *testing.T) {
	const keyCount, name = 40, "chain"
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		current, err := snapshot.Empty().Advance(&pb.SnapshotDelta{Number: 1, Datasets: []*pb.Dataset{{Name: name}}})
		require.NoError(t, err)
		var changedAt [keyCount]uint64
		for range 30 {
			delta := &pb.SnapshotDelta{Base: current.Number(), Number: current.Number() + 1 + random.Uint64N(3)}
			start := random.Int64N(keyCount - 8)
			added := &pb.RoutingChunk{
				Dataset: name, Version: delta.Number, Start: start, End: start + 1 + random.Int64N(8),
				VisibleFrom: delta.Number,
			}
			removed := slices.Collect(current.Chunks(name, added.Start, added.End))
			for _, chunk := range removed {
				added.Start, added.End = min(added.Start, chunk.Start), max(added.End, chunk.End)
				added.RowsChangedAt = max(added.RowsChangedAt, chunk.RowsChangedAt())
				delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{
					Dataset: name, Version: chunk.Version, Start: chunk.Start, End: chunk.End,
					VisibleFrom: chunk.VisibleFrom, ReplacedAt: delta.Number, RowsChangedAt: chunk.RowsChangedAt(),
				})
			}
			_, _, hasGap := current.FindGap(name, added.Start, added.End)
			isDeletion := random.IntN(5) == 0
			if isCompaction := !hasGap && !isDeletion && random.IntN(3) > 0; !isCompaction {
				added.RowsChangedAt = 0
				for key := added.Start; key < added.End; key++ {
					if !isDeletion || current.Lookup(name, key) != nil {
						changedAt[key] = delta.Number
					}
				}
			}
			if !isDeletion {
				delta.Chunks = append(delta.Chunks, added)
			}
			for chunk := range current.Versions() {
				if chunk.ReplacedAt != 0 && chunk.ReplacedAt+20 < delta.Number {
					delta.ExpiredVersions = append(delta.ExpiredVersions, chunk.Version)
				}
			}
			current, err = current.Advance(delta)
			require.NoError(t, err)
		}
		current, err = snapshot.ApplyPages(current.Pages())
		require.NoError(t, err)
		for number := uint64(1); number <= current.Number(); number++ {
			changed := current.ListChangedRows(current.Dataset(name), number)
			for key := range int64(keyCount) {
				isExpected := changedAt[key] > number
				if chunk := current.Lookup(name, key); !current.HasHistory(number) {
					require.True(t, !isExpected || containsKey(changed, key), "seed %d, key %d", seed, key)
					isExpected = chunk == nil || chunk.RowsChangedAt() > number
				}
				require.Equal(
					t,
					isExpected,
					containsKey(changed, key),
					"seed %d, snapshot %d, key %d",
					seed,
					number,
					key,
				)
			}
			require.Equal(t, !current.HasHistory(number), containsKey(changed, math.MinInt64))
		}
	}
}
