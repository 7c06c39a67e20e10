package client

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const sortedRows = "{\"height\":1}\n{\"height\":2}\n"

// newPutClient returns a client of a mock cluster whose origin throttles the first
// upload and whose scheduler refuses chunks from key -1, and the events of both.
func newPutClient(t *testing.T) (*Client, chan string) {
	events := make(chan string, 100)
	var isThrottled atomic.Bool
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if !isThrottled.Swap(true) {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		events <- fmt.Sprintf("%s %d %s", request.URL.Path, request.ContentLength, body)
		response.Header().Set("ETag", request.URL.Path)
	}))
	t.Cleanup(origin.Close)
	return newTestClient(t, serveSchedulers(t, mockScheduler{
		createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
			return &pb.CreateUploadResponse{Url: "object", UploadId: "upload", Parts: []*pb.UploadPart{
				{PutUrl: origin.URL + "/1", Size: 13}, {PutUrl: origin.URL + "/2", Offset: 13, Size: request.Size - 13},
			}}
		},
		completeUpload: func(request *pb.CompleteUploadRequest) { events <- fmt.Sprint("complete ", request.Etags) },
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			chunk := request.Change.Add[0]
			if chunk.Start == -1 {
				return nil, connect.NewError(connect.CodeFailedPrecondition, "overlap")
			}
			if !request.DryRun {
				events <- fmt.Sprint("submit ", chunk.Url, " ", chunk.Sha256)
			}
			return &pb.Change{}, nil
		},
	})), events
}

func newObject(start, end int64, content string) Object {
	return Object{Start: start, End: end, Content: strings.NewReader(content), Size: int64(len(content))}
}

func TestPutUploadsEveryPartBeforeItSubmits(t *testing.T) {
	client, events := newPutClient(t)
	var uploadedBytes atomic.Int64
	_, err := client.Put(t.Context(), "blocks", newObject(0, 10, sortedRows), PutOptions{OnProgress: uploadedBytes.Store})
	require.NoError(t, err)
	observed := drainChannel(events)
	require.Len(t, observed, 4)
	assert.ElementsMatch(t, []string{"/1 13 {\"height\":1}\n", "/2 13 {\"height\":2}\n"}, observed[:2])
	assert.Equal(t, []string{"complete [/1 /2]", fmt.Sprintf("submit object %x", sha256.Sum256([]byte(sortedRows)))}, observed[2:])
	assert.EqualValues(t, len(sortedRows), uploadedBytes.Load())
}

func TestPutHasNoEffectWhenRefusedOrDry(t *testing.T) {
	client, events := newPutClient(t)
	truncated := newObject(0, 10, sortedRows)
	truncated.Size++
	for expected, object := range map[string]Object{
		"invalid range 5:5": newObject(5, 5, sortedRows),
		"line 2":            newObject(0, 10, "{\"height\":2}\n{\"height\":1}\n"),
		"line 1":            newObject(2, 10, sortedRows),
		"expected 27":       truncated,
		"overlap":           newObject(-1, 10, sortedRows),
	} {
		_, err := client.Put(t.Context(), "blocks", object, PutOptions{})
		assert.ErrorContains(t, err, expected)
	}
	_, err := client.Put(t.Context(), "other", newObject(0, 10, sortedRows), PutOptions{})
	assert.ErrorContains(t, err, `dataset "other" does not exist`)
	_, err = client.Put(t.Context(), "blocks", newObject(0, 10, sortedRows), PutOptions{ChangeOptions: ChangeOptions{DryRun: true}})
	assert.NoError(t, err)
	assert.Empty(t, events)
}

func TestPutRecognizesTheRerunOfACompressedFile(t *testing.T) {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, sortedRows)
	require.NoError(t, errors.Join(err, writer.Close()))
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse {
			return &pb.CreateUploadResponse{Url: "object"}
		},
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			assert.True(t, request.Change.DetectedFormats, "the dataset has no format")
			if request.Change.Add[0].Sha256 == fmt.Sprintf("%x", sha256.Sum256([]byte(compressed.String()))) {
				return nil, connect.NewError(connect.CodeFailedPrecondition, "outdated")
			}
			return &pb.Change{AddedCount: 1}, nil
		},
	}))
	_, err = client.Put(t.Context(), "blocks", newObject(0, 10, compressed.String()), PutOptions{})
	assert.EqualError(t, err, "outdated")
}

func TestKeyedRepairKeepsALaterFormat(t *testing.T) {
	origin := httptest.NewServer(http.NotFoundHandler())
	defer origin.Close()
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(sortedRows)))
	contentURL := origin.URL + "/" + digest
	submitted := make(chan *pb.ChangeRequest, 1)
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		chunks: []*pb.ChunkInfo{{Version: 2, Chunk: &pb.ChunkSpec{Start: 0, End: 10, Url: contentURL, Sha256: digest, Format: pb.ChunkFormat_CHUNK_FORMAT_OPAQUE}}},
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse {
			return &pb.CreateUploadResponse{Url: contentURL + "-1", Generation: 1}
		},
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if !request.DryRun {
				submitted <- request.Change
			}
			return &pb.Change{Id: 1}, nil
		},
	}))
	_, err := client.Put(t.Context(), "blocks", newObject(0, 10, sortedRows), PutOptions{ChangeOptions: ChangeOptions{IdempotencyKey: "job"}})
	require.NoError(t, err)
	request := <-submitted
	assert.Empty(t, request.IdempotencyKey)
	assert.Equal(t, uint64(2), request.DamagedVersion)
	assert.Zero(t, request.GetBasedOn(), "a base would permit the replacement of a later version")
	assert.False(t, request.Force)
	assert.Equal(t, pb.ChunkFormat_CHUNK_FORMAT_OPAQUE, request.Add[0].Format)
	assert.False(t, request.DetectedFormats)
}

// The dataset may have another format by the time of the submission.
func TestPutStatesOnlyTheFormatOfItsCaller(t *testing.T) {
	areDetected := make(chan bool, 2)
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		datasetFormat: pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES,
		createUpload:  func(*pb.CreateUploadRequest) *pb.CreateUploadResponse { return &pb.CreateUploadResponse{Url: "object"} },
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if !request.DryRun {
				areDetected <- request.Change.DetectedFormats
			}
			return &pb.Change{AddedCount: 1}, nil
		},
	}))
	object := newObject(0, 10, sortedRows)
	for _, object.Format = range []pb.ChunkFormat{pb.ChunkFormat_CHUNK_FORMAT_UNSPECIFIED, pb.ChunkFormat_CHUNK_FORMAT_JSON_LINES} {
		_, err := client.Put(t.Context(), "blocks", object, PutOptions{})
		require.NoError(t, err)
	}
	assert.Equal(t, []bool{true, false}, []bool{<-areDetected, <-areDetected})
}

func TestPutRefusesContentThatGrowsDuringTheUpload(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "rows.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString(sortedRows)
	require.NoError(t, err)
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		createUpload: func(*pb.CreateUploadRequest) *pb.CreateUploadResponse {
			_, err := file.WriteString("{\"height\":3}\n")
			assert.NoError(t, err)
			return &pb.CreateUploadResponse{Url: "object"}
		},
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			assert.True(t, request.DryRun, "a prefix was submitted")
			return &pb.Change{AddedCount: 1}, nil
		},
	}))
	_, err = client.Put(t.Context(), "blocks", Object{End: 10, Content: file, Size: int64(len(sortedRows))}, PutOptions{})
	assert.ErrorContains(t, err, "modified during the upload")
}
