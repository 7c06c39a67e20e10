package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/snapshot"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const fleetChunkCount = 200_000

// buildFleetSnapshot returns a snapshot with chunks of uneven key ranges, on random
// workers, one for each 250 chunks. Every tenth chunk has the version of a correction.
func buildFleetSnapshot(t require.TestingT, chunkCount int) *snapshot.Snapshot {
	random, workerCount := rand.New(rand.NewPCG(2, 2)), uint32(chunkCount/250)
	delta := &pb.SnapshotDelta{Number: 1, Datasets: []*pb.Dataset{{Name: "events", Replicas: 3}}}
	for id := range workerCount {
		delta.Workers = append(delta.Workers, &pb.RoutingWorker{Id: id + 1, Name: fmt.Sprint("worker-", id)})
	}
	end, corrections := int64(0), random.Perm(chunkCount)
	for index := range chunkCount {
		chunk := newChunk(index)
		chunk.Start, chunk.End = end, end+1+random.Int64N(10_000)
		end = chunk.End
		for replica := range uint32(3) {
			chunk.Replicas[replica] = 1 + replica*(workerCount/3) + random.Uint32N(workerCount/3)
		}
		if random.IntN(10) == 0 {
			chunk.Version = uint64(chunkCount + 1 + corrections[index])
		}
		delta.Chunks = append(delta.Chunks, chunk)
	}
	built, err := snapshot.Empty().Advance(delta)
	require.NoError(t, err)
	return built
}

// BenchmarkLookup finds a chunk and reads its version and a replica. In the
// "dependent" cases each key depends on the previous result, so that the
// processor cannot overlap the cache misses of consecutive lookups.
func BenchmarkLookup(b *testing.B) {
	built := applyPages(b, buildFleetSnapshot(b, fleetChunkCount).Pages())
	random := rand.New(rand.NewPCG(1, 1))
	chunksByRank := slices.Collect(built.Versions())
	random.Shuffle(len(chunksByRank), reflect.Swapper(chunksByRank))
	for _, distribution := range []struct {
		name     string
		drawRank func() uint64
	}{
		{"cached", func() uint64 { return random.Uint64N(64) }},
		{"zipf", rand.NewZipf(random, 1.001, 1, fleetChunkCount-1).Uint64},
		{"uniform", func() uint64 { return random.Uint64N(fleetChunkCount) }},
	} {
		keys := new([1 << 20]int64)
		for index := range keys {
			chunk := chunksByRank[distribution.drawRank()]
			keys[index] = chunk.Start + random.Int64N(chunk.End-chunk.Start)
		}
		lookUp := func(index uint64) uint64 {
			chunk := built.Lookup("events", keys[index%uint64(len(keys))])
			return chunk.Version + uint64(chunk.Replicas[2])
		}
		b.Run(distribution.name+"/independent", func(b *testing.B) {
			measureBatches(b, func(index uint64) uint64 {
				resultSink += lookUp(index)
				return index + 1
			})
		})
		b.Run(distribution.name+"/dependent", func(b *testing.B) {
			measureBatches(b, func(index uint64) uint64 { return index + 1 + lookUp(index)%2 })
		})
	}
}

// measureBatches runs step, which returns the next index, in batches. It reports
// the median batch, which excludes the time that the process waits for a core.
func measureBatches(b *testing.B, step func(index uint64) uint64) {
	const batchSize = 1000
	var durations []time.Duration
	for index := uint64(0); b.Loop(); {
		start := time.Now()
		for range batchSize {
			index = step(index)
		}
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2])/batchSize, "ns/op")
}

// resultSink keeps the compiler from removing a benchmark's loads.
var resultSink uint64

func BenchmarkDelta(b *testing.B) {
	base := buildSnapshot(b, fleetChunkCount)
	for _, chunkCount := range []int{0, 10, 4096} {
		delta := &pb.SnapshotDelta{Base: 1, Number: 2}
		for index := range chunkCount {
			update := &pb.ReplicaUpdate{Version: newChunk(index * fleetChunkCount / chunkCount).Version, Replicas: []uint32{1, 3}}
			delta.ReplicaUpdates = append(delta.ReplicaUpdates, update)
		}
		b.Run(fmt.Sprint("chunks=", chunkCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := base.Advance(delta); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkColdBuild(b *testing.B) {
	for _, chunkCount := range []int{fleetChunkCount, 5_000_000} {
		b.Run(fmt.Sprint("chunks=", chunkCount), func(b *testing.B) {
			pages := slices.Collect(buildFleetSnapshot(b, chunkCount).Pages())
			for b.Loop() {
				applyPages(b, slices.Values(pages))
			}
			heapBefore := measureHeap()
			built := applyPages(b, slices.Values(pages))
			b.ReportMetric((measureHeap()-heapBefore)/float64(chunkCount), "B/chunk")
			require.Equal(b, pages[len(pages)-1].Checksum, built.Checksum())
		})
	}
}

// BenchmarkRandomLoad is the lower bound of a dependent lookup of a uniform key: one
// load from a random entry, with no search. An entry of 24 bytes could hold no more
// than a bound, a version and three replicas, and one of 96 is a Chunk.
func BenchmarkRandomLoad(b *testing.B) {
	const wordSize = 8
	for _, entrySize := range []int{24, int(reflect.TypeFor[snapshot.Chunk]().Size())} {
		stride, order := entrySize/wordSize, rand.Perm(fleetChunkCount)
		successors := make([]uint64, fleetChunkCount*stride)
		for position, entry := range order {
			successors[entry*stride] = uint64(order[(position+1)%fleetChunkCount] * stride)
		}
		b.Run(fmt.Sprint("entry_size=", entrySize), func(b *testing.B) {
			measureBatches(b, func(index uint64) uint64 { return successors[index] })
		})
	}
}
