package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newCountedChunk(label string, start, end int64) *pb.ChunkSpec {
	chunk := newChunk(label, start, end)
	chunk.Tables = format.SummarizeRows(end - start)
	return chunk
}

// newCompactionFixture has the chunks a0@0:1 to a3@3:4 of one writer, and the finalized key 3.
func newCompactionFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for key := range int64(4) {
		request := newAppendCall(uint64(key+1), "", 0, 0)
		request.Add[0], request.FinalizedKey = newCountedChunk(fmt.Sprintf("a%d", key), key, key+1), &key
		f.completeChange(f.mustSubmit(request).GetId())
	}
	return f
}

func (f *fixture) newCompaction(start, end int64) *pb.ChangeRequest {
	request := newAddition(newCountedChunk("merged", start, end))
	request.Compaction = true
	request.ExpectedVersions = listIDs(slices.Collect(f.Dataset(datasetName).IterateVisibleVersions(start, end)))
	return request
}

func newBasedAddition(base uint64, chunk *pb.ChunkSpec) *pb.ChangeRequest {
	request := newAddition(chunk)
	request.BasedOn = &base
	return request
}

func TestCompactionKeepsTheHighestStamp(t *testing.T) {
	f := newCompactionFixture(t)
	oldBase := f.number
	correction := f.publishRequest(newAddition(newCountedChunk("correction", 1, 2)))
	base := f.number
	compaction := f.completeChange(f.mustSubmit(f.newCompaction(0, 3)).GetId())
	require.True(t, compaction.GetRowsUnchanged())
	require.Equal(t, "merged@0:3 a3@3:4", f.describeVisible())

	f.requireRefusal(newBasedAddition(oldBase, newCountedChunk("stale", 0, 3)), KeyConflict, "after the base")
	after := newAddition(newCountedChunk("stale", 0, 3))
	after.AfterChanges = []uint64{correction.GetId(), compaction.GetId()}
	f.requireRefusal(after, KeyConflict, "were decided")
	f.requireRefusal(newAppendCall(5, "stale", 0, 3), KeyConflict, "were decided")
	f.requireRefusal(newBasedAddition(base, newCountedChunk("cut", 1, 2)), Conflict, "overlaps chunk 0:3")
	f.requireRefusal(newAddition(newCountedChunk("a0", 0, 1)), KeyConflict, "overlaps chunk 0:3")
	f.requireRefusal(&pb.ChangeRequest{Dataset: datasetName, RevertChange: compaction.GetId()}, Conflict, "is a compaction")
	f.requireRefusal(&pb.ChangeRequest{Dataset: datasetName, RevertChange: correction.GetId()}, Conflict, "only part of")
	f.completeChange(f.mustSubmit(newBasedAddition(base, newCountedChunk("whole", 0, 3))).GetId())
	require.Equal(t, "whole@0:3 a3@3:4", f.describeVisible(), "a base from before the compaction stays valid")
	require.Equal(t, f.lastChange, f.FindCorrection(f.Dataset(datasetName).FindVisible(0)).GetId())
	require.Nil(t, f.FindCorrection(f.Dataset(datasetName).FindVisible(3)))
}

func TestCompactionYieldsUntilItIsDecided(t *testing.T) {
	f := newCompactionFixture(t)
	base, stale := f.number, f.newCompaction(0, 3)
	first := f.mustSubmit(stale)
	f.requireRefusal(f.newCompaction(1, 3), KeyConflict, "pending change")
	correction := f.mustSubmit(newBasedAddition(base, newCountedChunk("b1", 1, 2)))
	require.Equal(t, correction.GetId(), f.getStatus(first.GetId()).GetSupersededBy())
	f.requireRefusal(stale, KeyConflict, "pending change")
	f.completeChange(correction.GetId())
	f.requireRefusal(stale, KeyConflict, "are not expected_versions")
	f.mustApply(NewCancelEffect(f.mustSubmit(f.newCompaction(0, 3)).GetId(), "admin"))
	f.completeChange(f.mustSubmit(newBasedAddition(base, newCountedChunk("b0", 0, 1))).GetId())

	late := newBasedAddition(base, newCountedChunk("b2", 2, 3))
	second := f.mustSubmit(f.newCompaction(0, 3))
	resolution, err := f.ResolveChange(late, "pipeline", f.number)
	require.NoError(t, err)
	f.mustApply(NewDecideEffect(second.GetId()))
	require.Equal(t, Stale, getErrorCode(f.applyEffect(resolution.Effect).Err))
	f.requireDeferral(late)
}

func TestInvalidCompactionsAreRefused(t *testing.T) {
	f := newCompactionFixture(t)
	f.requireRefusal(f.newCompaction(2, 4), KeyConflict, "not below its finalized key")
	f.requireRefusal(f.newCompaction(-1, 2), Invalid, "must touch")
	for text, modify := range map[string]func(*pb.ChunkSpec){
		"2 rows would replace 3": func(chunk *pb.ChunkSpec) { chunk.Tables = format.SummarizeRows(2) },
		"4 rows would replace 3": func(chunk *pb.ChunkSpec) { chunk.Tables = format.SummarizeRows(4) },
		"must state its tables":  func(chunk *pb.ChunkSpec) { chunk.Tables = nil },
		"another format":         func(chunk *pb.ChunkSpec) { chunk.Format = format.Parquet },
	} {
		request := f.newCompaction(0, 3)
		modify(request.Add[0])
		f.requireRefusal(request, Invalid, text)
	}
	f.publishRequest(newDeletion(1, 2))
	f.requireRefusal(f.newCompaction(0, 3), Invalid, "must touch")
}

func TestCompactionOfUncountedChunksAwaitsTheLeadersCount(t *testing.T) {
	f := newCompactionFixture(t)
	f.publishRequest(newAddition(newChunk("uncounted", 1, 2)))
	require.True(t, f.Version(f.mustSubmit(f.newCompaction(0, 3)).GetFirstVersion()).NeedsRowCheck())
}
