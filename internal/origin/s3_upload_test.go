package origin_test

import (
	"bytes"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// newEmptyBuckets has the buckets archive, readonly, unconditional and conflicting, in which no upload can be completed.
func newEmptyBuckets(t *testing.T, urls ...string) *origin.Set {
	probeObject, unconditionalObject := &mockProbeObject{}, &mockProbeObject{ignoresCondition: true}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case strings.HasPrefix(request.URL.Path, "/readonly/"):
			http.Error(writer, formatS3Error("AccessDenied", "Access Denied"), http.StatusForbidden)
		case isArchiveRequest(request) && strings.HasPrefix(request.URL.Path, "/unconditional/"):
			unconditionalObject.ServeHTTP(writer, request)
		case isArchiveRequest(request):
			probeObject.ServeHTTP(writer, request)
		case query.Has("uploads"):
			_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case query.Get("uploadId") != "1":
			writer.WriteHeader(http.StatusNotFound)
		case request.Method == http.MethodDelete:
			writer.WriteHeader(http.StatusNoContent)
		case strings.HasPrefix(request.URL.Path, "/conflicting/"):
			http.Error(writer, formatS3Error("ConditionalRequestConflict", ""), http.StatusConflict)
		default:
			_, _ = io.WriteString(writer, "<CompleteMultipartUploadResult><Bucket>archive</Bucket></CompleteMultipartUploadResult>")
		}
	}))
	t.Cleanup(server.Close)
	set, err := origin.NewSet(origin.SetConfig{URLs: urls, S3: origin.S3Config{Endpoint: server.URL, AccessKeyID: "id", SecretAccessKey: "secret"}})
	require.NoError(t, err)
	return set
}

func createTwoPartUpload(t *testing.T, set *origin.Set, partDigests ...[]byte) (*pb.CreateUploadResponse, error) {
	return set.CreateUpload(t.Context(), &pb.CreateUploadRequest{Dataset: "blocks", Sha256: getDigest(nil), Size: 70 << 20, PartMd5: partDigests}, keepContentURL)
}

func completeTwoPartUpload(t *testing.T, set *origin.Set) error {
	upload, err := createTwoPartUpload(t, set)
	require.NoError(t, err)
	request := &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest(nil), UploadId: upload.UploadId, Etags: []string{"a", "b"}}
	_, err = set.CompleteUpload(t.Context(), request, findNoUpload)
	return err
}

func TestUploadSkipsABucketThatDeniesWrites(t *testing.T) {
	assert.NoError(t, completeTwoPartUpload(t, newEmptyBuckets(t, "s3://readonly", "s3://archive", "s3://conflicting")))
	_, err := createTwoPartUpload(t, newEmptyBuckets(t, "s3://readonly"))
	assert.ErrorContains(t, err, "AccessDenied")
}

func TestUploadSkipsABucketWithoutConditionalWrites(t *testing.T) {
	upload, err := createTwoPartUpload(t, newEmptyBuckets(t, "s3://unconditional", "s3://archive"))
	require.NoError(t, err)
	assert.Contains(t, upload.Url, "s3://archive/")
}

func TestUploadIDRenewsTheURLsOfThatUpload(t *testing.T) {
	request := &pb.CreateUploadRequest{Dataset: "blocks", Sha256: getDigest(nil), Size: 70 << 20, UploadId: "origin-1:earlier"}
	upload, err := newEmptyBuckets(t, "s3://readonly", "s3://archive").CreateUpload(t.Context(), request, keepContentURL)
	require.NoError(t, err)
	assert.Equal(t, request.UploadId, upload.UploadId)
	require.Len(t, upload.Parts, 2)
	assert.Contains(t, upload.Parts[1].PutUrl, "uploadId=earlier")
}

func TestConflictAtCompletionRequestsANewUpload(t *testing.T) {
	assert.Equal(t, connect.CodeDataLoss, connect.CodeOf(completeTwoPartUpload(t, newEmptyBuckets(t, "s3://conflicting"))))
}

func TestPartChecksumsAreSigned(t *testing.T) {
	set, digests := newEmptyBuckets(t, "s3://archive"), [][]byte{bytes.Repeat([]byte{1}, 16), bytes.Repeat([]byte{2}, 16)}
	upload, err := createTwoPartUpload(t, set, digests...)
	require.NoError(t, err)
	for index, digest := range digests {
		assert.Equal(t, base64.StdEncoding.EncodeToString(digest), upload.Parts[index].Headers["Content-MD5"])
		assert.Contains(t, upload.Parts[index].PutUrl, "X-Amz-SignedHeaders=content-md5")
	}
	for _, invalid := range [][][]byte{digests[:1], {digests[0], {2}}} {
		_, err = createTwoPartUpload(t, set, invalid...)
		assert.ErrorContains(t, err, "part_md5")
	}
}
