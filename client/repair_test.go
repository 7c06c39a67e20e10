package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRerunSucceedsWhileAMovedObjectIsUnreadable(t *testing.T) {
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusForbidden) }))
	defer origin.Close()
	moved := &pb.ChunkSpec{End: 10, Url: origin.URL + "/moved", Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(sortedRows)))}
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		chunks:       []*pb.ChunkInfo{{Version: 2, Chunk: moved}},
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse { return &pb.CreateUploadResponse{Url: "object"} },
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			assert.Zero(t, request.Change.DamagedVersion)
			assert.Equal(t, "job", request.Change.IdempotencyKey)
			return &pb.Change{Id: 1}, nil
		},
	}))
	var warning string
	options := PutOptions{ChangeOptions: ChangeOptions{IdempotencyKey: "job"}, OnWarning: func(message string) { warning = message }}
	change, err := client.Put(t.Context(), "blocks", newObject(0, 10, sortedRows), options)
	require.NoError(t, err)
	assert.Equal(t, uint64(1), change.Id)
	assert.Contains(t, warning, moved.Url+" cannot be verified")
}
