package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// countSingleGroup returns the number of versions whose three replicas are all in one group.
func countSingleGroup(t *testing.T, versions []placement.Version, getGroup func(placement.Worker) uint32) (count int) {
	for _, version := range versions {
		holders := listWorkers(version, placement.Listed)
		require.Len(t, holders, 3)
		if getGroup(holders[0]) == getGroup(holders[1]) && getGroup(holders[1]) == getGroup(holders[2]) {
			count++
		}
	}
	return count
}

func TestWorkersThatFinishTogetherGetDifferentChunks(t *testing.T) {
	const chunkCount, remoteBytesPerCycle = 600, 72
	// With few chunks for each worker, the band makes the sites take turns.
	for _, workerCount := range []int{120, 30} {
		h := newHarness(t)
		getSite := func(worker placement.Worker) uint32 { return worker.ID() % 2 }
		h.bytesPerCycle = map[placement.Worker]int64{}
		for _, worker := range h.AddWorkers(workerCount, 100*chunkSize) {
			if getSite(worker) == 1 {
				h.bytesPerCycle[worker] = remoteBytesPerCycle
			}
		}
		var chunks []*pb.ChunkSpec
		for index := range int64(chunkCount) {
			chunks = append(chunks, h.NewChunk(10*index, 10*index+10, chunkSize))
		}
		change := h.Put(chunks...)
		versions := change.Adds()
		cycleCount := h.runUntilVisible(1000, change)
		count := countSingleGroup(t, versions, getSite)
		t.Logf("%d workers: %d cycles, %d chunks at one site", workerCount, cycleCount, count)
		assert.Less(t, count, chunkCount/3, "independent choices put a quarter of the chunks at one site")
	}
}
