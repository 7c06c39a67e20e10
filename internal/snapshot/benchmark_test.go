package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const fleetChunkCount = 200_000

func BenchmarkLookup(b *testing.B) {
	built := applyPages(b, buildSnapshot(b, fleetChunkCount).Pages())
	random := rand.New(rand.NewPCG(1, 1))
	chunksByRank := random.Perm(fleetChunkCount)
	zipf := rand.NewZipf(random, 1.001, 1, fleetChunkCount-1)
	for name, drawRank := range map[string]func() uint64{
		"cached":  func() uint64 { return random.Uint64N(64) },
		"zipf":    zipf.Uint64,
		"uniform": func() uint64 { return random.Uint64N(fleetChunkCount) },
	} {
		keys := make([]int64, 1<<20)
		for index := range keys {
			keys[index] = int64(10 * chunksByRank[drawRank()])
		}
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if built.Lookup("events", keys[index%len(keys)]) == nil {
					b.Fatal("Lookup returned nil for a covered key")
				}
			}
		})
	}
}

func BenchmarkDelta(b *testing.B) {
	base := buildSnapshot(b, fleetChunkCount)
	for _, chunkCount := range []int{0, 10} {
		delta := &pb.SnapshotDelta{Base: 1, Number: 2}
		for index := range chunkCount {
			delta.Chunks = append(delta.Chunks, newChunk(index*fleetChunkCount/chunkCount))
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
			pages := slices.Collect(buildSnapshot(b, chunkCount).Pages())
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
