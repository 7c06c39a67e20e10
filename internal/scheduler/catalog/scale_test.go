package catalog

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestStateStaysBoundedUnderAppendsAndDeletions(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.deletedRanges, f.limits.endedChanges, f.limits.unchangedChanges, f.limits.collectedUploads = 16, 32, 32, 32
	f.limits.recordHashes = 32
	f.publishRequest(newDeletion(1<<50, 1<<51))
	var sizes []int
	for index := range int64(4000) {
		// The gaps keep the deleted ranges from touching. No append needs a base.
		request := newAddition(f.uploadChunk(fmt.Sprint(index), 20*index, 20*index+10))
		request.IdempotencyKey = fmt.Sprint(index)
		appended := f.completeChange(f.mustSubmit(request).GetId())
		f.mustSubmit(newAddition(request.GetAdd()...))
		f.publishRequest(newDeletion(20*index, 20*index+10))
		f.mustApply(NewExpireEffect(appended.GetFirstVersion()))
		f.collectUploads(0)
		if index%1000 == 999 {
			sizes = append(sizes, len(slices.Concat(encodeCatalog(f.Catalog)...)))
		}
	}
	assert.InEpsilon(t, sizes[0], sizes[3], 0.1)
	for index := range int64(4000) {
		f.requireRefusal(newAddition(newChunk("late", 20*index, 20*index+10)), KeyConflict, "were decided")
	}
}

func TestRerunsDisplaceNoChangeThatCanBeReverted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.endedChanges, f.limits.unchangedChanges = 2, 2
	first := f.publishRequest(newAddition(newChunk("A", 0, 10)))
	for range 10 {
		f.mustSubmit(newAddition(newChunk("A", 0, 10)))
	}
	assert.Equal(t, []uint64{11, 10, 1}, slices.Collect(f.RecentChangeIDs(0, false)))
	f.mustSubmit(&pb.ChangeRequest{Dataset: datasetName, RevertChange: first.GetId()})
}

func newLargeAddition(label string, chunkCount int64) *pb.ChangeRequest {
	request, template := newAddition(), newChunk(label, 0, 1)
	for index := range chunkCount {
		chunk := proto.CloneOf(template)
		chunk.Start, chunk.End = 2*index, 2*index+1
		request.Add = append(request.Add, chunk)
	}
	return request
}

func TestWorkOfALargeChangeIsLinear(t *testing.T) {
	t.Parallel()
	const chunkCount = 100_000
	f := &fixture{Catalog: newFixture(t).copyCatalog(), t: t}
	f.number = f.LastNumber()
	submitRequest := func(request *pb.ChangeRequest) uint64 {
		request.BasedOn, request.SkipConflicts = new(f.number), len(request.GetReplace()) == 0
		resolution, err := f.ResolveChange(request, "", f.number)
		require.NoError(t, err)
		assert.GreaterOrEqual(t, resolution.Work, chunkCount)
		assert.Less(t, resolution.Work, 10*chunkCount)
		return f.mustApply(resolution.Effect).Change.GetId()
	}
	addition := submitRequest(newLargeAddition("A", chunkCount))
	assert.Equal(t, addition, submitRequest(newLargeAddition("A", chunkCount)))
	f.completeChange(addition)
	overlapping := newDeletion(0, 2*chunkCount)
	overlapping.Replace = slices.Repeat(overlapping.GetReplace(), chunkCount)
	deletion := f.completeChange(submitRequest(overlapping))
	f.completeChange(submitRequest(&pb.ChangeRequest{Dataset: datasetName, RevertChange: deletion.GetId()}))
	assert.EqualValues(t, chunkCount, f.Dataset(datasetName).visibleChunks)
	assert.LessOrEqual(t, f.Dataset(datasetName).deletedRanges.Len(), f.limits.deletedRanges)
}

func TestCheckpointIsUnaffectedByLaterEffects(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newLargeAddition("A", 3*checkpointBatchSize))
	correction := newLargeAddition("B", 2*checkpointBatchSize)
	correction.BasedOn = new(f.number)
	pending := f.mustSubmit(correction)
	expected := encodeCatalog(f.Catalog)

	var mutex sync.Mutex
	checkpoint := f.BeginCheckpoint()
	concurrent := make(chan [][]byte)
	go func() { concurrent <- encodeRecords(checkpoint, &mutex) }()
	for _, modifyCatalog := range []func(){
		func() { f.completeChange(pending.GetId()) },
		func() { f.publishRequest(newLargeAddition("A", 3*checkpointBatchSize)) },
		func() { f.publishRequest(newAddition(f.uploadChunk("C", -10, -5))) },
		f.deleteDataset,
	} {
		mutex.Lock()
		modifyCatalog()
		mutex.Unlock()
	}
	assert.Equal(t, expected, <-concurrent)
	assert.Equal(t, expected, encodeRecords(checkpoint, &mutex))
	checkpoint.Release()
}

func TestInconsistentCheckpointIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.publishRequest(newAddition(newChunk("A", 0, 10)))
	correction := newAddition(newChunk("B", 0, 10))
	correction.BasedOn = new(f.number)
	f.mustSubmit(correction)
	encoded := encodeCatalog(f.Catalog)
	// The header, the dataset, the page of two versions and the pending change. Without record 1, it is of command version 4.
	for _, index := range []int{0, 2, 3, 4} {
		_, err := decodeCatalog(slices.Delete(slices.Clone(encoded), index, index+1), f.limits)
		assert.Error(t, err, "without record %d", index)
	}
	assert.ErrorContains(t, New().Replay(f.records[1]), "does not follow record 0")
}

func BenchmarkAppend(b *testing.B) {
	f := &fixture{Catalog: newFixture(b).copyCatalog(), t: b, number: 2}
	for index := int64(0); b.Loop(); index++ {
		f.publishRequest(newAddition(newChunk("A", index, index+1)))
		f.records = nil
	}
}

func TestKeysOfOnePendingChangeAreBounded(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limits.idempotencyReceipts = 4
	request := newAddition(newChunk("A", 0, 10))
	for index := range 20 {
		request.IdempotencyKey = fmt.Sprint(index)
		assert.EqualValues(t, 1, f.mustSubmit(request).GetId())
	}
	assert.Equal(t, 4, f.history.receiptsByKey.Len())
}

func TestPagesListEachCollectableUploadOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var expected, listed []string
	for index := range 600 {
		expected = append(expected, f.uploadChunk(fmt.Sprint(index), 0, 1).GetUrl())
	}
	pageCount := 0
	for cursor := ""; pageCount == 0 || cursor != ""; pageCount++ {
		var objects []*pb.OriginObject
		objects, cursor = f.ListCollectableUploads(f.Retention(), 0, cursor)
		for _, object := range objects {
			listed = append(listed, object.GetUrl())
		}
	}
	assert.ElementsMatch(t, expected, listed)
	assert.Equal(t, 3, pageCount)
}
