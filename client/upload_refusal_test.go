package client

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// serveRefusingOrigin returns the URL of an origin that answers with document for the path /refused.
func serveRefusingOrigin(t *testing.T, status int, document string) string {
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.URL.Path == "/refused" {
			http.Error(writer, document, status)
		}
	}))
	t.Cleanup(origin.Close)
	return origin.URL
}

// putSortedRows returns the URL that Put has submitted.
func putSortedRows(t *testing.T, mock mockScheduler) string {
	mock.submitChange = func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
		return &pb.Change{WaitingReason: request.Change.Add[0].Url}, nil
	}
	change, err := newTestClient(t, serveSchedulers(t, mock)).Put(t.Context(), "blocks", newObject(0, 10, sortedRows), PutOptions{})
	require.NoError(t, err)
	return change.WaitingReason
}

func TestPutReplacesAnArchivedObject(t *testing.T) {
	origin := serveRefusingOrigin(t, http.StatusForbidden, "<Error><Code>InvalidObjectState</Code></Error>")
	assert.Equal(t, "new", putSortedRows(t, mockScheduler{createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
		if request.Generation == 0 {
			return &pb.CreateUploadResponse{Url: "archived", ExistingUrl: origin + "/refused"}
		}
		return &pb.CreateUploadResponse{Url: "new", Parts: []*pb.UploadPart{{PutUrl: origin, Size: request.Size}}}
	}}))
}

func TestPutSendsPartChecksumsToABucketWithObjectLock(t *testing.T) {
	origin := serveRefusingOrigin(t, http.StatusBadRequest, "<Error><Code>InvalidRequest</Code><Message>"+
		"Content-MD5 OR x-amz-checksum- HTTP header is required for Put Part requests with Object Lock parameters</Message></Error>")
	submitted := putSortedRows(t, mockScheduler{createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
		putURL := origin
		if len(request.PartMd5) == 0 {
			putURL += "/refused"
		}
		parts := []*pb.UploadPart{{PutUrl: putURL, Size: 5}, {PutUrl: putURL, Offset: 5, Size: request.Size - 5}}
		return &pb.CreateUploadResponse{Url: fmt.Sprintf("%x", request.PartMd5), Parts: parts}
	}})
	assert.Equal(t, fmt.Sprintf("[%x %x]", md5.Sum([]byte(sortedRows[:5])), md5.Sum([]byte(sortedRows[5:]))), submitted)
}

func TestPutRepeatsAnUploadWhoseCompletionWasAborted(t *testing.T) {
	var uploadCount atomic.Int32
	assert.Equal(t, "2", putSortedRows(t, mockScheduler{
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse {
			id := fmt.Sprint(uploadCount.Add(1))
			return &pb.CreateUploadResponse{Url: id, UploadId: id}
		},
		completeUpload:   func(*pb.CompleteUploadRequest) {},
		completionErrors: map[string]error{"1": connect.NewError(connect.CodeDataLoss, "the upload must be repeated")},
	}))
}

func TestPutRepeatsAnUploadThatArrivedDamaged(t *testing.T) {
	origin := serveRefusingOrigin(t, http.StatusBadRequest, "<Error><Code>BadDigest</Code></Error>")
	var uploadCount atomic.Int32
	assert.Equal(t, origin, putSortedRows(t, mockScheduler{createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
		putURL := origin
		if uploadCount.Add(1) == 1 {
			putURL += "/refused"
		}
		return &pb.CreateUploadResponse{Url: putURL, Parts: []*pb.UploadPart{{PutUrl: putURL, Size: request.Size}}}
	}}))
}
