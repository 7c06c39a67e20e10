package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// largeUploadFixture is a mock cluster whose dry run ends only after the origin has received bytes.
type largeUploadFixture struct {
	client *Client
	events chan string
}

func newLargeUploadFixture(t *testing.T, uploadID string, dryRunError error) largeUploadFixture {
	events, started := make(chan string, 10), make(chan struct{})
	var once sync.Once
	origin := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		once.Do(func() { close(started) })
		if _, err := io.Copy(io.Discard, request.Body); err == nil && uploadID == "" {
			events <- "store"
		}
	}))
	t.Cleanup(origin.Close)
	return largeUploadFixture{events: events, client: newTestClient(t, serveSchedulers(t, mockScheduler{
		createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
			return &pb.CreateUploadResponse{
				Url:      "object",
				UploadId: uploadID,
				Parts:    []*pb.UploadPart{{PutUrl: origin.URL, Size: request.Size}},
			}
		},
		completeUpload: func(*pb.CompleteUploadRequest) { events <- "store" },
		abortUpload:    func() { events <- "abort" },
		submitChange: func(ctx context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if !request.DryRun {
				events <- "submit"
				return &pb.Change{}, nil
			}
			if err := waitForClose(ctx, started); err != nil {
				return nil, err
			}
			events <- "check"
			return &pb.Change{AddedCount: 1}, dryRunError
		},
	}))}
}

func buildLargeRows() string { return strings.Repeat(`{"height":1}`+"\n", minOverlappedSize/10) }

func TestLargeObjectIsSentDuringItsChecksAndStoredAfterThem(t *testing.T) {
	refusal := connect.NewError(connect.CodeInvalidArgument, "overlap")
	for _, test := range []struct {
		name, uploadID, suffix string
		dryRunError            error
		expected               []string
	}{
		{"multipart", "1", "", nil, []string{"check", "store", "submit"}},
		{"single", "", "", nil, []string{"check", "store", "submit"}},
		{"refused multipart", "1", "", refusal, []string{"check", "abort"}},
		{"refused single", "", "", refusal, []string{"check"}},
		{"invalid multipart", "1", `{"height":0}`, nil, []string{"abort"}},
		{"invalid single", "", `{"height":0}`, nil, []string{}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newLargeUploadFixture(t, test.uploadID, test.dryRunError)
			_, err := f.client.Put(
				t.Context(),
				"blocks",
				newObject(0, 10, buildLargeRows()+test.suffix),
				PutOptions{NoPatch: true},
			)
			assert.Equal(t, slices.Contains(test.expected, "submit"), err == nil, "%v", err)
			assert.Equal(t, test.expected, drainChannel(f.events))
		})
	}
}

// changingContent has another first key after its last byte has been read in a long read, as the first hash does.
type changingContent struct {
	*strings.Reader
	isChanged *atomic.Bool
}

func (c changingContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := c.Reader.ReadAt(buffer, offset)
	if offset == 0 && count > format.DetectionSize/2 && c.isChanged.Load() {
		copy(buffer, `{"height":0}`)
	}
	if count > 2 && offset+int64(count) == c.Size() {
		c.isChanged.Store(true)
	}
	return count, err
}

func TestObjectThatChangesAfterItsHashIsNotStored(t *testing.T) {
	f, object := newLargeUploadFixture(t, "1", nil), newObject(0, 10, buildLargeRows())
	object.Content = changingContent{strings.NewReader(buildLargeRows()), new(atomic.Bool)}
	_, err := f.client.Put(t.Context(), "blocks", object, PutOptions{NoPatch: true})
	require.ErrorIs(t, err, errModified)
	assert.Equal(t, []string{"abort"}, drainChannel(f.events))
}
