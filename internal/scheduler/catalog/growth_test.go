package catalog_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/checkpoint"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const appendsPerMerge = 1000

// appender uploads and publishes one key at a time, merges each thousand, and collects the
// merged objects. Unlike the fixture's methods, it checks no invariants.
type appender struct {
	*placementtest.Fixture
	workers []placement.Worker
	end     int64
}

func newAppender(t testing.TB) *appender {
	f := placementtest.New(t, nil)
	return &appender{Fixture: f, workers: f.AddWorkers(3, 1<<40)}
}

func (a *appender) runCycle(operations ...*pb.Operation) {
	cycle := &pb.Cycle{Term: a.Term, Base: a.Number(), ExpiredNumber: a.Number(), Operations: operations}
	require.Empty(a.T, a.Apply(a.Term, &pb.Command{ArchivedSequence: a.Catalog().Sequence(), Command: &pb.Command_Cycle{Cycle: cycle}}).Skipped)
}

func (a *appender) runOnWorkers(kind pb.OperationKind, version placement.Version) {
	a.runCycle(a.NewOperation(kind, version, a.workers[0]), a.NewOperation(kind, version, a.workers[1]), a.NewOperation(kind, version, a.workers[2]))
}

func (a *appender) runEffect(effect *pb.CatalogEffect) catalog.Outcome {
	outcome := a.Apply(a.Term, placement.NewEffectCommand(effect)).Effects[0]
	require.NoError(a.T, outcome.Err)
	return outcome
}

func (a *appender) publishChunk(start, end int64) {
	chunk := a.NewChunk(start, end, end-start)
	registration := &pb.AddUpload{ContentUrl: "http://origin.test/" + chunk.GetSha256(), Token: "abcdefghijklmnopqrstuvwxyz", Size: chunk.GetSize()}
	chunk.Url = a.runEffect(&pb.CatalogEffect{Effect: &pb.CatalogEffect_AddUpload{AddUpload: registration}}).Objects[0].GetUrl()
	submission := placementtest.NewSubmitCommand(a.T, a.State, &pb.ChangeRequest{
		Dataset: placementtest.DatasetName, BasedOn: new(a.Number()), IdempotencyKey: fmt.Sprint(start, end), Add: []*pb.ChunkSpec{chunk}, Replace: []*pb.KeyRange{{Start: start, End: end}},
	}).GetEffects().GetEffects()[0]
	receiptKey := sha256.Sum256([]byte(chunk.GetUrl()))
	submission.Call = &pb.Call{Owner: "publisher", ReceiptKey: receiptKey[:catalog.CallKeyBytes]}
	change := a.PendingChange(a.runEffect(submission).Change.GetId())
	removed := change.Removes()
	a.runCycle(&pb.Operation{Kind: placement.OpStartChange, Change: change.ID()})
	a.runOnWorkers(placement.OpAssign, change.Adds()[0])
	a.runOnWorkers(placement.OpRecordComplete, change.Adds()[0])
	a.runCycle(&pb.Operation{Kind: placement.OpDecideChange, Change: change.ID()})
	a.runCycle(&pb.Operation{Kind: placement.OpPublishChange, Change: change.ID()})
	var urls []string
	for _, version := range removed {
		a.runCycle(&pb.Operation{Kind: placement.OpExpireVersion, Version: version.ID()})
		a.runOnWorkers(placement.OpRecordAbsent, version)
		urls = append(urls, version.URL())
	}
	if len(urls) > 0 {
		require.Len(a.T, a.runEffect(&pb.CatalogEffect{Effect: &pb.CatalogEffect_CollectUploads{CollectUploads: &pb.CollectUploads{Urls: urls}}}).Objects, len(urls))
		a.runEffect(&pb.CatalogEffect{Effect: &pb.CatalogEffect_ForgetUploads{ForgetUploads: &pb.NameList{Names: urls}}})
	}
}

// appendUpTo returns the sizes of the heap and of a checkpoint afterwards.
func (a *appender) appendUpTo(end int64) (heapBytes, checkpointBytes float64) {
	for a.end < end {
		a.end++
		if a.publishChunk(a.end-1, a.end); a.end%appendsPerMerge == 0 {
			a.publishChunk(a.end-appendsPerMerge, a.end)
		}
	}
	a.Apply(a.Term, &pb.Command{ArchivedSequence: a.Catalog().Sequence()})
	view := a.BeginCheckpoint()
	var encoded bytes.Buffer
	require.NoError(a.T, checkpoint.Encode(&encoded, view, new(sync.Mutex)))
	view.Release()
	checkpointBytes = float64(encoded.Len())
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The first collection keeps the contents of sync.Pools.
	runtime.ReadMemStats(&statistics)
	runtime.KeepAlive(a)
	return float64(statistics.HeapAlloc), checkpointBytes
}

func TestMergedAppendsLeaveOnlyTheirLiveChunks(t *testing.T) {
	const firstCount, addedCount = 10_000, 40_000
	a := newAppender(t)
	a.Catalog().DivideLimits(1000)
	formerHeap, formerCheckpoint := a.appendUpTo(firstCount)
	heap, encoded := a.appendUpTo(firstCount + addedCount)
	assert.Less(t, (heap-formerHeap)/addedCount, 4.0, "heap bytes for each append")
	assert.Less(t, (encoded-formerCheckpoint)/addedCount, 0.5, "checkpoint bytes for each append")
	assert.EqualValues(t, (firstCount+addedCount)/appendsPerMerge, a.Dataset(placementtest.DatasetName).VisibleChunks())
}

// BenchmarkYearOfAppends has one append a second, and the default limits.
func BenchmarkYearOfAppends(b *testing.B) {
	for b.Loop() {
		a := newAppender(b)
		for _, day := range []int64{15, 30, 91, 182, 365} {
			heap, encoded := a.appendUpTo(day * 86_400 / appendsPerMerge * appendsPerMerge)
			b.Logf("day %d: heap %.1f MB, checkpoint %.1f MB", day, heap/1e6, encoded/1e6)
		}
	}
}
