package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestPutReplacesAnObsoleteUpload(t *testing.T) {
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch request.URL.Path {
		case "/expired":
			http.Error(writer, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		case "/conflict":
			writer.WriteHeader(http.StatusPreconditionFailed)
		case "/existing":
			_, _ = io.WriteString(writer, sortedRows)
		}
	}))
	t.Cleanup(origin.Close)
	putWithUploads := func(names ...string) (submittedURL string, err error) {
		var uploadCount atomic.Int32
		client := newTestClient(t, serveSchedulers(t, mockScheduler{
			createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
				name := names[int(uploadCount.Add(1)-1)%len(names)]
				if name == "existing" {
					return &pb.CreateUploadResponse{Url: name, ExistingUrl: origin.URL + "/" + name}
				}
				return &pb.CreateUploadResponse{Url: name, Parts: []*pb.UploadPart{{PutUrl: origin.URL + "/" + name, Size: request.Size}}}
			},
			submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
				return &pb.Change{WaitingReason: request.Change.Add[0].Url}, nil
			},
		}))
		change, err := client.Put(t.Context(), "blocks", newObject(0, 10, sortedRows), PutOptions{})
		return change.GetWaitingReason(), err
	}
	for _, names := range [][]string{{"expired", "fresh"}, {"conflict", "existing"}} {
		submittedURL, err := putWithUploads(names...)
		require.NoError(t, err)
		assert.Equal(t, names[1], submittedURL)
	}
	_, err := putWithUploads("expired")
	assert.ErrorContains(t, err, "ExpiredToken")
}
