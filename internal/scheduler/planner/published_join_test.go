package planner_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// If the schedulers stop after that commit, engine queries have no copy to wait for.
func TestCommitThatPublishesPartsAssignsTheirJoin(t *testing.T) {
	_, version := newEngineHarness(t)
	require.NotEmpty(t, listWorkers(version, placement.Assigned), "no worker is joining")
}

func TestCommitThatPublishesPartsAssignsMoreJoinsThanDownloadSlots(t *testing.T) {
	h := newHarness(t)
	workers := h.addCurrentWorkers(3, "", 200*chunkSize, 100)
	h.addEngineWorker()
	h.addChunks(20, workers)
	var chunks []*pb.ChunkSpec
	for index := int64(20); index < 40; index++ {
		chunks = append(chunks, h.NewChunkWithParts(10*index, 10*index+10, chunkSize, partCount))
	}
	change := h.Put(chunks...)
	versions := slices.Clone(change.Adds())
	require.Len(t, versions, len(chunks))
	h.Start(change)
	for _, version := range versions {
		h.RunCycle(&pb.Operation{Kind: placement.OpSplitVersion, Version: version.ID()})
		for _, part := range version.Parts() {
			h.Place(part, workers...)
		}
	}
	h.runUntilVisible(10, change)
	for _, version := range versions {
		require.NotEmpty(t, version.Parts())
		require.Len(t, listWorkers(version, placement.Assigned), version.Floor(), "version %d", version.ID())
	}
}
