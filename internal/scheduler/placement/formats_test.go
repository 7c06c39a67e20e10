package placement_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/scheduler/placement/placementtest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const parquet = pb.ChunkFormat_CHUNK_FORMAT_PARQUET

func TestPendingFirstChunkSetsTheFormatUntilItFails(t *testing.T) {
	f := newRerunFixture(t)
	newDetected := func(start int64, format pb.ChunkFormat) *pb.ChangeRequest {
		return &pb.ChangeRequest{Add: []*pb.ChunkSpec{cloneWithFormat(f.NewChunk(start, start+10, 1), format)}, DetectedFormats: true}
	}
	first := f.submitPending(newDetected(0, jsonLines))
	f.requireRefusal(newDetected(10, parquet), `dataset "events" has jsonl`)
	imported := f.Put(cloneWithURL(f.NewChunk(20, 30, 1), "http://origin.test/a.parquet"))
	assert.Equal(t, jsonLines, imported.Adds[0].Format, "workers check it as JSON Lines")
	f.failChange(imported)
	f.failChange(first)
	f.publishRequest(newDetected(10, parquet))
	assert.Equal(t, parquet, f.Dataset(placementtest.DatasetName).Format)
}

func TestFirstChangeHasOneFormat(t *testing.T) {
	f := newRerunFixture(t)
	change := f.Put(cloneWithURL(f.NewChunk(0, 10, 1), "http://origin.test/a.jsonl"), cloneWithURL(f.NewChunk(10, 20, 1), "http://origin.test/b.parquet"))
	assert.Equal(t, jsonLines, change.Adds[1].Format)
}

func TestFirstChunkKeepsAnExplicitFormat(t *testing.T) {
	f := newRerunFixture(t)
	publishOpaque := func() pb.ChunkFormat {
		f.reloadCheckpoint()
		f.requireAddition(cloneWithFormat(f.NewChunk(0, 10, 1), opaque))
		return f.Dataset(placementtest.DatasetName).Format
	}
	f.MustRun(&pb.Command{Command: &pb.Command_UpdateDataset{UpdateDataset: &pb.Dataset{Name: placementtest.DatasetName, Format: jsonLines}}})
	assert.Equal(t, jsonLines, publishOpaque())
	f.recreateDataset(parquet)
	assert.Equal(t, parquet, publishOpaque())
	f.recreateDataset(0)
	assert.Equal(t, opaque, publishOpaque())
}

func TestCreationWithAnotherFormatIsRefused(t *testing.T) {
	f := newRerunFixture(t)
	f.recreateDataset(opaque)
	for format, isRefused := range map[pb.ChunkFormat]bool{0: false, opaque: false, jsonLines: true} {
		result := f.Run(&pb.Command{Command: &pb.Command_CreateDataset{CreateDataset: &pb.Dataset{Name: placementtest.DatasetName, Format: format}}})
		assert.Equal(t, isRefused, result.Err != nil, format)
	}
}

func TestPendingOpaqueChunkExemptsNoOtherFromItsChecks(t *testing.T) {
	f := newRerunFixture(t)
	mistake := f.Put(cloneWithFormat(f.NewChunk(0, 10, 1), opaque))
	rows := cloneWithURL(f.NewChunk(10, 20, 1), "http://origin.test/a.jsonl")
	f.requireRefusal(newAddition(rows), `dataset "events" has opaque`)
	assert.Zero(t, f.Put(f.NewChunk(20, 30, 1)).Adds[0].Format, "workers detect it")
	f.failChange(mistake)
	assert.Zero(t, f.Dataset(placementtest.DatasetName).Format)
	assert.Equal(t, jsonLines, f.Put(rows).Adds[0].Format)
}
