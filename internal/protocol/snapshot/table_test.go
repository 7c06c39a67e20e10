package snapshot

import (
	"cmp"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// drawBounds returns ascending keys, at distances of 1 to 2^maxShift.
func drawBounds(random *rand.Rand, count int, first int64, maxShift int) []int64 {
	bounds := []int64{first}
	for len(bounds) < count {
		bounds = append(bounds, bounds[len(bounds)-1]+1+random.Int64N(1<<random.IntN(maxShift+1)))
	}
	return bounds
}

// requireChunks compares s with expected, which has the chunk of each range between bounds, or nil.
func requireChunks(t *testing.T, s *Snapshot, bounds []int64, expected []*pb.RoutingChunk) {
	t.Helper()
	var chunks []*Chunk
	for index, message := range expected {
		chunk := s.Lookup("events", bounds[index])
		require.True(t, reflect.DeepEqual(chunk, s.Lookup("events", bounds[index+1]-1)), "range %d", index)
		_, _, hasGap := s.FindGap("events", bounds[index], bounds[index+1])
		require.True(t, (message == nil) == (chunk == nil) && hasGap == (chunk == nil), "range %d", index)
		if chunk == nil {
			continue
		}
		require.True(t, reflect.DeepEqual(chunk, s.Version(message.Version)) && slices.Equal(chunk.Replicas, message.Replicas), "range %d", index)
		chunks = append(chunks, chunk)
	}
	require.True(t, reflect.DeepEqual(chunks, slices.Collect(s.Chunks("events", math.MinInt64, math.MaxInt64))))
	require.Equal(t, len(chunks), s.Dataset("events").ChunkCount())
	require.Nil(t, s.Lookup("events", math.MaxInt64))
}

// The catalog grows to many blocks and shrinks again. Every earlier snapshot must keep its contents.
func TestChunkIndexMatchesSlice(t *testing.T) {
	const rangeCount = 1500
	random := rand.New(rand.NewPCG(1, 2))
	workerIDs := []uint32{1, 2, 3, 4, 5, 6}
	for name, bounds := range map[string][]int64{
		"single keys": drawBounds(random, rangeCount+1, -700, 0),
		"uneven":      drawBounds(random, rangeCount+1, 0, 12),
		"all keys":    slices.Concat([]int64{math.MinInt64}, drawBounds(random, rangeCount-1, -1<<50, 50), []int64{math.MaxInt64}),
	} {
		t.Run(name, func(t *testing.T) {
			current, model, lastVersion := Empty(), make([]*pb.RoutingChunk, rangeCount), uint64(0)
			history := map[*Snapshot][]*pb.RoutingChunk{}
			for _, putShare := range []float64{0.1, 0.5, 1, 0.9, 1, 0.3, 0, 0, 0.8, 1} {
				delta := &pb.SnapshotDelta{Base: current.number, Number: current.number + 1, Datasets: []*pb.Dataset{{Name: "events"}}}
				for _, id := range workerIDs {
					delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: id})
				}
				indexes := random.Perm(rangeCount)[:rangeCount*2/3]
				if delta.Number%2 == 0 {
					slices.Sort(indexes)
				}
				for _, index := range indexes {
					old, isPut := model[index], random.Float64() < putShare
					next := &pb.RoutingChunk{Dataset: "events", Start: bounds[index], End: bounds[index+1], Replicas: workerIDs[random.IntN(7):]}
					if old != nil && isPut && random.IntN(2) == 0 {
						next.Version = old.Version
					} else if lastVersion++; old != nil {
						delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{Version: old.Version, Dataset: "events", Start: old.Start, End: old.End, ReplacedAt: delta.Number})
					}
					if model[index] = nil; isPut {
						next.Version = cmp.Or(next.Version, lastVersion)
						model[index], delta.Chunks = next, append(delta.Chunks, next)
					}
				}
				var err error
				current, err = current.Advance(delta)
				require.NoError(t, err)
				rebuilt := Empty()
				for page := range current.Pages() {
					rebuilt, err = rebuilt.Apply(page)
					require.NoError(t, err)
				}
				history[current], history[rebuilt] = slices.Clone(model), slices.Clone(model)
			}
			for old, expected := range history {
				requireChunks(t, old, bounds, expected)
			}
		})
	}
}

func TestBlocksStayFullAfterCorrectionsAndMergeAfterDeletions(t *testing.T) {
	const chunkCount = 16 * maxBlockLength
	current := Empty()
	replaceChunk := func(key int64, hasSuccessor bool) {
		delta := &pb.SnapshotDelta{Base: current.number, Number: current.number + 1, Datasets: []*pb.Dataset{{Name: "events"}}}
		if hasSuccessor {
			delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{Version: delta.Number, Dataset: "events", Start: key, End: key + 1})
		}
		if old := current.Lookup("events", key); old != nil {
			delta.Chunks = append(delta.Chunks, &pb.RoutingChunk{Version: old.Version, Dataset: "events", Start: key, End: key + 1, ReplacedAt: delta.Number})
			delta.ExpiredVersions = []uint64{old.Version}
		}
		var err error
		current, err = current.Advance(delta)
		require.NoError(t, err)
	}
	for index := range int64(2 * chunkCount) {
		replaceChunk(index%chunkCount, true)
	}
	require.Equal(t, chunkCount/maxBlockLength, current.Dataset("events").blocks.length)
	for key := range int64(chunkCount) {
		replaceChunk(key, key%maxBlockLength == 0)
	}
	require.Equal(t, chunkCount/maxBlockLength, current.VersionCount())
	require.LessOrEqual(t, current.Dataset("events").blocks.length, 3)
	require.LessOrEqual(t, current.versions.length, 2)
}
