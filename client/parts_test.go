package client

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/parts"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPutDescribesPartsOfTheDatasetsSize(t *testing.T) {
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		partSize:     100,
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse { return &pb.CreateUploadResponse{Url: "object"} },
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			chunk := request.Change.Add[0]
			assert.NoError(t, parts.Validate(chunk))
			assert.NotZero(t, chunk.OriginChecksum)
			return &pb.Change{Id: uint64(len(chunk.Parts))}, nil
		},
	}))
	for _, content := range []string{strings.Repeat("{\"height\":1}\n", 8) + strings.Repeat("{\"height\":2}\n", 4), strings.Repeat("x", 150)} {
		change, err := client.Put(t.Context(), "blocks", newObject(0, 10, content), PutOptions{})
		require.NoError(t, err)
		assert.EqualValues(t, 2, change.Id)
	}
}

func TestLargeImportOmitsParts(t *testing.T) {
	chunk := &pb.ChunkSpec{Parts: slices.Repeat([]*pb.ChunkPart{{}}, parts.MaxCount)}
	chunks := slices.Repeat([]*pb.ChunkSpec{chunk}, parts.MaxCountInChange/parts.MaxCount)
	assert.Empty(t, omitExcessParts(append(chunks, chunk))[0].Parts)
	assert.Len(t, omitExcessParts(chunks)[0].Parts, parts.MaxCount)
}
