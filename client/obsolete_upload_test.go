package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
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

func TestPutStoresNoObjectWhoseRegistrationIsLost(t *testing.T) {
	for _, uploadID := range []string{"", "multipart"} {
		started, stored := make(chan struct{}, 2), make(chan string, 3)
		origin := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			started <- struct{}{}
			if _, err := io.Copy(io.Discard, request.Body); err == nil && uploadID == "" {
				stored <- request.URL.Path
			}
		}))
		t.Cleanup(origin.Close)
		names := []string{"/lost-before-validation", "/lost-during-upload", "/archived"}
		var uploadCount atomic.Int32
		client := newTestClient(t, serveSchedulers(t, mockScheduler{
			createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
				name := names[uploadCount.Add(1)-1]
				return &pb.CreateUploadResponse{Url: name, UploadId: uploadID, NeedsConfirmation: true, Parts: []*pb.UploadPart{{PutUrl: origin.URL + name, Size: request.Size}}}
			},
			confirmUpload: func(request *pb.ConfirmUploadRequest) error {
				<-started // The transfer overlaps the confirmation.
				if request.Url == names[2] {
					return nil
				}
				time.Sleep(100 * time.Millisecond) // An undelayed transfer ends meanwhile.
				return connect.NewError(connect.CodeDataLoss, "lost")
			},
			completeUpload: func(*pb.CompleteUploadRequest) { stored <- names[uploadCount.Load()-1] },
			submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
				if request.Change.Add[0].Url == names[0] {
					return nil, connect.NewError(connect.CodeFailedPrecondition, nodeprotocol.ForeignUploadRemedy)
				}
				return &pb.Change{WaitingReason: request.Change.Add[0].Url}, nil
			},
		}))
		object := newObject(0, 10, strings.Repeat("opaque", 1<<16))
		object.Format = format.Opaque
		change, err := client.Put(t.Context(), "blocks", object, PutOptions{NoPatch: true})
		require.NoError(t, err)
		assert.Equal(t, names[2], change.WaitingReason)
		assert.Equal(t, names[2:], drainChannel(stored))
	}
}
