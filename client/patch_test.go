package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"

	"github.com/fathom-archive/chunksched/internal/chunk/format"
	"github.com/fathom-archive/chunksched/internal/chunk/format/formattest"
	"github.com/fathom-archive/chunksched/internal/chunk/patch"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

var (
	baseRows   = formattest.BuildRandomRows(0, 20_000, 1)
	baseSHA256 = fmt.Sprintf("%x", sha256.Sum256([]byte(baseRows)))
	editedRows = strings.Replace(baseRows, `"key":7000,`, `"key":7000,"fixed":true,`, 1)
)

// patchCluster is a mock whose only chunk has baseRows.
type patchCluster struct {
	// serveBase, if not nil, replaces the origin's handler of downloads.
	serveBase      http.HandlerFunc
	refusesChanges bool

	uploads         sync.Map
	downloadedBytes atomic.Int64
	submitted       atomic.Pointer[pb.ChunkSpec]
}

func (c *patchCluster) ReadAt(buffer []byte, offset int64) (int, error) {
	c.downloadedBytes.Add(int64(len(buffer)))
	return strings.NewReader(baseRows).ReadAt(buffer, offset)
}

func (c *patchCluster) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	switch {
	case request.Method == http.MethodPut:
		body, _ := io.ReadAll(request.Body)
		c.uploads.Store(request.URL.Path, body)
	case c.serveBase != nil:
		c.serveBase(response, request)
	default:
		http.ServeContent(response, request, "base.json", time.Time{}, io.NewSectionReader(c, 0, int64(len(baseRows))))
	}
}

func (c *patchCluster) putContent(t *testing.T, content string, options PutOptions) (result PatchResult, err error) {
	origin := httptest.NewServer(c)
	defer origin.Close()
	client := newTestClient(t, serveSchedulers(t, mockScheduler{
		chunks: []*pb.ChunkInfo{{Chunk: &pb.ChunkSpec{End: 10, Size: int64(len(baseRows)), Sha256: baseSHA256, Url: origin.URL}}},
		createUpload: func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
			path := "/" + request.Sha256
			return &pb.CreateUploadResponse{Url: path, Parts: []*pb.UploadPart{{PutUrl: origin.URL + path, Size: request.Size}}}
		},
		submitChange: func(_ context.Context, request *pb.SubmitChangeRequest) (*pb.Change, error) {
			if c.refusesChanges {
				return nil, connect.NewError(connect.CodeFailedPrecondition, "refused")
			}
			if !request.DryRun {
				c.submitted.Store(request.Change.Add[0])
			}
			return &pb.Change{AddedCount: 1, RemovedCount: 1}, nil
		},
	}))
	object := newObject(0, 10, content)
	object.Format = format.Opaque
	options.OnPatch = func(reported PatchResult) { result = reported }
	_, err = client.Put(t.Context(), "blocks", object, options)
	return result, err
}

func (c *patchCluster) getUpload(url string) []byte {
	value, _ := c.uploads.Load(url)
	content, _ := value.([]byte)
	return content
}

func TestPutUploadsAPatchThatBuildsTheObject(t *testing.T) {
	for name, test := range map[string]struct {
		bases           []File
		downloadedCount int
	}{
		"origin":          {nil, 1},
		"local base":      {[]File{strings.NewReader("other"), strings.NewReader(baseRows)}, 0},
		"compressed base": {[]File{strings.NewReader(formattest.CompressZstd(baseRows))}, 0},
		"unrelated base":  {[]File{strings.NewReader(strings.Repeat("x", len(baseRows)))}, 1},
		"wrong base":      {[]File{strings.NewReader(strings.Replace(baseRows, "1", "2", 1))}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &patchCluster{}
			result, err := cluster.putContent(t, editedRows, PutOptions{Bases: test.bases})
			require.NoError(t, err)
			require.NoError(t, result.Err)
			chunk := cluster.submitted.Load()
			encoded := cluster.getUpload(chunk.Patch.Url)
			assert.Equal(t, PatchResult{PatchSize: chunk.Patch.Size, ObjectSize: chunk.Size, DownloadedBaseCount: test.downloadedCount}, result)
			assert.Len(t, encoded, int(chunk.Patch.Size))
			assert.Less(t, len(encoded), 100)
			assert.Equal(t, []string{baseSHA256}, chunk.Patch.BaseSha256)
			assert.Equal(t, fmt.Sprintf("%x", blake3.Sum256([]byte(editedRows))), chunk.Root)
			assert.InDelta(t, test.downloadedCount, float64(cluster.downloadedBytes.Load())/float64(len(baseRows)), 0.05)

			built, err := io.ReadAll(patch.NewReader(bytes.NewReader(encoded), []io.ReaderAt{strings.NewReader(baseRows)}, chunk.Size))
			require.NoError(t, err)
			assert.True(t, string(built) == editedRows)
			assert.True(t, string(cluster.getUpload(chunk.Url)) == editedRows)
		})
	}
}

func TestPutSubmitsTheWholeObjectIfThereIsNoPatch(t *testing.T) {
	stall := func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
	ignoreRange := func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, baseRows) }
	rewrittenRows := formattest.BuildRandomRows(0, 20_000, 2)
	localBase := PutOptions{Bases: []File{strings.NewReader(baseRows)}}
	for expected, test := range map[string]struct {
		content   string
		serveBase http.HandlerFunc
		options   PutOptions
	}{
		errRewrite.Error():       {rewrittenRows, nil, PutOptions{}},
		errPatchTooLarge.Error(): {baseRows[:280_000] + formattest.CompressZstd(rewrittenRows), nil, localBase},
		errPatchTimeout.Error():  {editedRows, stall, PutOptions{}},
		"404 Not Found":          {editedRows, http.NotFound, PutOptions{}},
		"a range request with":   {editedRows, ignoreRange, PutOptions{}},
		"<nil>":                  {editedRows, nil, PutOptions{NoPatch: true}},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			cluster := &patchCluster{serveBase: test.serveBase}
			result, err := cluster.putContent(t, test.content, test.options)
			require.NoError(t, err)
			assert.Contains(t, fmt.Sprint(result.Err), expected)
			assert.Nil(t, cluster.submitted.Load().Patch)
			assert.True(t, string(cluster.getUpload(cluster.submitted.Load().Url)) == test.content)
			assert.Less(t, cluster.downloadedBytes.Load(), int64(len(baseRows)/50))
		})
	}
}

func TestRefusedPutUploadsNoPatch(t *testing.T) {
	cluster := &patchCluster{refusesChanges: true}
	_, err := cluster.putContent(t, editedRows, PutOptions{Bases: []File{strings.NewReader(baseRows)}})
	require.EqualError(t, err, "refused")
	for path := range cluster.uploads.Range {
		t.Errorf("%s was uploaded", path)
	}
}

func TestMergeUsesOnlyBasesThatEnoughWorkersHoldTogether(t *testing.T) {
	newChunk := func(start, size int64, workers ...string) *pb.ChunkInfo {
		info := &pb.ChunkInfo{Chunk: &pb.ChunkSpec{Start: start, End: start + 10, Size: size}}
		for _, worker := range workers {
			info.Replicas = append(info.Replicas, &pb.ReplicaInfo{Worker: worker, State: pb.ReplicaState_REPLICA_STATE_LISTED})
		}
		return info
	}
	colocated, elsewhere, largest := newChunk(0, 100, "a", "b"), newChunk(10, 200, "a", "d"), newChunk(20, 300, "a", "b", "c")
	assert.Equal(t, []*pb.ChunkInfo{largest, colocated}, selectBases([]*pb.ChunkInfo{colocated, elsewhere, largest}, &pb.KeyRange{End: 30}, 2))
}

func TestPutRefusesAFileThatIsMuchSmallerThanWhatItReplaces(t *testing.T) {
	for content, expected := range map[string]error{editedRows: nil, sortedRows: ErrShrink, baseRows[:len(baseRows)/3]: ErrShrink} {
		var cluster patchCluster
		_, err := cluster.putContent(t, content, PutOptions{})
		require.ErrorIs(t, err, expected, "%d bytes", len(content))
		assert.Equal(t, expected == nil, cluster.submitted.Load() != nil)
	}
}
