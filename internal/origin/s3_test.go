package origin_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestS3(t *testing.T) {
	t.Parallel()
	config, s3 := origintest.StartSeaweedFS(t)
	client := origin.NewClient(nil, "test")
	newSet := func(t *testing.T, config origin.S3Config) *origin.Set {
		set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive/chunks"}, S3: config})
		require.NoError(t, err)
		return set
	}
	set := newSet(t, config)
	readObject := func(t *testing.T, set *origin.Set, objectURL string, selected origin.Range) ([]byte, error) {
		resolved, err := set.ResolveURL(t.Context(), objectURL)
		require.NoError(t, err)
		return readRange(t, client, resolved, selected)
	}

	t.Run("versioning", func(t *testing.T) {
		require.NoError(t, s3.MakeBucket(t.Context(), "versioned", minio.MakeBucketOptions{}))
		require.NoError(t, s3.EnableVersioning(t.Context(), "versioned"))
		both, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive", "s3://versioned"}, S3: config})
		require.NoError(t, err)
		for _, bucket := range []string{"archive", "versioned"} {
			_, err := s3.PutObject(t.Context(), bucket, "object", strings.NewReader("x"), 1, minio.PutObjectOptions{})
			require.NoError(t, err)
			assert.Equal(t, bucket == "versioned", both.IsVersioned(t.Context(), "s3://"+bucket+"/object"))
		}
	})

	t.Run("aborted upload", func(t *testing.T) {
		content := generateContent(12 << 20)
		upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content), keepContentURL)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, uploadPart(t, client.HTTP, upload.Parts[0], content).status)
		abort := &pb.CompleteUploadRequest{
			Dataset: "blocks", Sha256: getDigest(content), UploadId: upload.UploadId, Abort: true,
		}
		_, err = set.CompleteUpload(t.Context(), abort, findNoUpload)
		require.NoError(t, err)
		for unfinished := range s3.ListIncompleteUploads(t.Context(), "archive", "chunks/", true) {
			require.NoError(t, unfinished.Err)
			assert.NotEqual(t, upload.UploadId, unfinished.UploadID)
		}
		_, err = readObject(t, set, upload.Url, newRange(0, 1, int64(len(content))))
		assert.Equal(t, origin.KindObject, origin.GetKind(err), "%v", err)
	})

	for size, partCount := range map[int64]int{0: 1, 1000: 1, 5 << 20: 1, 11 << 20: 3} {
		t.Run("upload of "+strconv.FormatInt(size, 10)+" bytes", func(t *testing.T) {
			content := generateContent(size)
			upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content), keepContentURL)
			require.NoError(t, err)
			require.Len(t, upload.Parts, partCount)
			assert.Equal(t, "s3://archive/chunks/blocks/"+getDigest(content), upload.Url)
			completion := &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest(content), UploadId: upload.UploadId}
			for _, part := range upload.Parts {
				response := uploadPart(t, client.HTTP, part, content)
				require.Equal(t, http.StatusOK, response.status, response.body)
				completion.Etags = append(completion.Etags, response.header.Get("ETag"))
			}
			require.Equal(t, partCount > 1, upload.UploadId != "")
			for attempt := 0; attempt < 2 && partCount > 1; attempt++ {
				_, err := set.CompleteUpload(t.Context(), completion, findNoUpload)
				require.NoError(t, err, "attempt %d", attempt)
			}
			for _, selected := range []origin.Range{newRange(0, size, size), newRange(size/3, size/2, size)} {
				received, err := readObject(t, set, upload.Url, selected)
				require.NoError(t, err)
				assert.Equal(t, getDigest(content[selected.Offset:][:selected.Length]), getDigest(received))
			}
			repeated, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content), keepContentURL)
			require.NoError(t, err)
			assert.Empty(t, repeated.Parts)
			assert.Equal(t, upload.Url, repeated.Url)
		})
	}

	// SeaweedFS does not compare the checksum with the body, but it checks the signature.
	t.Run("upload is bound to its checksum", func(t *testing.T) {
		upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", []byte("declared")), keepContentURL)
		require.NoError(t, err)
		part, declared, modified := upload.Parts[0], sha256.Sum256([]byte("declared")), sha256.Sum256([]byte("modified"))
		require.Equal(t, map[string]string{"X-Amz-Checksum-Sha256": base64.StdEncoding.EncodeToString(declared[:]), "If-None-Match": "*"}, part.Headers)
		for _, part.Headers = range []map[string]string{nil, {"X-Amz-Checksum-Sha256": base64.StdEncoding.EncodeToString(modified[:]), "If-None-Match": "*"}} {
			response := uploadPart(t, client.HTTP, part, []byte("modified"))
			assert.Contains(t, []int{http.StatusBadRequest, http.StatusForbidden}, response.status, response.body)
		}
		_, err = readObject(t, set, upload.Url, newRange(0, 8, 8))
		assert.Equal(t, origin.KindObject, origin.GetKind(err), "a refused upload must store nothing: %v", err)
	})

	for _, size := range []int64{2000, 6 << 20} {
		t.Run("wrong object of "+strconv.FormatInt(size, 10)+" bytes", func(t *testing.T) {
			content := generateContent(size)
			request, wrong := newUploadRequest("blocks", content), make([]byte, size)
			key := "chunks/blocks/" + request.Sha256
			for name, object := range map[string][]byte{key: wrong, key + "-1": wrong[1:]} {
				_, err := s3.PutObject(t.Context(), "archive", name, bytes.NewReader(object), int64(len(object)), minio.PutObjectOptions{})
				require.NoError(t, err)
			}
			first, err := set.CreateUpload(t.Context(), request, keepContentURL)
			require.NoError(t, err)
			require.Empty(t, first.Parts, "an existing object must not be replaced")

			request.Generation = 1
			upload, err := set.CreateUpload(t.Context(), request, keepContentURL)
			require.NoError(t, err)
			require.EqualValues(t, 2, upload.Generation, "generation 1 has the wrong size")
			completion := &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: request.Sha256, UploadId: upload.UploadId, Generation: upload.Generation}
			for _, part := range upload.Parts {
				completion.Etags = append(completion.Etags, uploadPart(t, client.HTTP, part, content).header.Get("ETag"))
			}
			if upload.UploadId != "" {
				_, err = set.CompleteUpload(t.Context(), completion, findNoUpload)
				require.NoError(t, err)
			}
			received, err := readObject(t, set, upload.Url, newRange(0, size, size))
			require.NoError(t, err)
			assert.Equal(t, request.Sha256, getDigest(received))
			assert.Equal(t, getDigest(wrong), getDigest([]byte(sendRequest(t, client.HTTP, http.MethodGet, first.ExistingUrl, nil).body)))
		})
	}

	for _, size := range []int64{3000, 7 << 20} {
		t.Run("stored object of "+strconv.FormatInt(size, 10)+" bytes is never replaced", func(t *testing.T) {
			content := generateContent(size)
			request := newUploadRequest("blocks", content)
			first, err := set.CreateUpload(t.Context(), request, keepContentURL)
			require.NoError(t, err)
			concurrent, err := set.CreateUpload(t.Context(), request, keepContentURL)
			require.NoError(t, err)
			sendUpload := func(upload *pb.CreateUploadResponse, content []byte) {
				completion := &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: request.Sha256, UploadId: upload.UploadId}
				for _, part := range upload.Parts {
					completion.Etags = append(completion.Etags, uploadPart(t, client.HTTP, part, content).header.Get("ETag"))
				}
				if upload.UploadId != "" {
					_, err := set.CompleteUpload(t.Context(), completion, findNoUpload)
					require.NoError(t, err)
				}
			}
			sendUpload(first, content)
			sendUpload(first, make([]byte, size))
			sendUpload(concurrent, make([]byte, size))
			delete(concurrent.Parts[0].Headers, "If-None-Match")
			sendUpload(concurrent, make([]byte, size))
			received, err := readObject(t, set, first.Url, newRange(0, size, size))
			require.NoError(t, err)
			assert.Equal(t, request.Sha256, getDigest(received))
		})
	}

	t.Run("unknown upload", func(t *testing.T) {
		_, err := set.CompleteUpload(t.Context(), &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest([]byte("x")), UploadId: "none", Etags: []string{"a"}}, findNoUpload)
		assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	})

	const importedURL = "s3://archive/chunks/day=2026-01-01/pair=ETH%2FUSD/part #1+2%3A?.jsonl"
	_, err := s3.PutObject(t.Context(), "archive", strings.TrimPrefix(importedURL, "s3://archive/"), strings.NewReader("0123456789"), 10, minio.PutObjectOptions{})
	require.NoError(t, err)

	t.Run("key with special characters", func(t *testing.T) {
		received, err := readObject(t, set, importedURL, newRange(2, 3, 10))
		require.NoError(t, err)
		assert.Equal(t, "234", string(received))
	})

	t.Run("object at fault", func(t *testing.T) {
		_, err := readObject(t, set, "s3://archive/chunks/missing", newRange(0, 1, 10))
		assert.Equal(t, origin.KindObject, origin.GetKind(err), err)
		for _, selected := range []origin.Range{newRange(0, 5, 11), newRange(15, 5, 20)} {
			_, err = readObject(t, set, importedURL, selected)
			assert.Equal(t, origin.KindObject, origin.GetKind(err), err)
		}
	})

	t.Run("expired URL", func(t *testing.T) {
		shortLived := config
		shortLived.URLLifetime = time.Second
		resolved, err := newSet(t, shortLived).ResolveURL(t.Context(), importedURL)
		require.NoError(t, err)
		time.Sleep(2100 * time.Millisecond)
		_, err = readRange(t, client, resolved, newRange(0, 10, 10))
		assert.Equal(t, origin.KindExpired, origin.GetKind(err), err)
		assert.NotContains(t, err.Error(), "Signature=")
	})

	t.Run("wrong secret", func(t *testing.T) {
		wrong := config
		wrong.SecretAccessKey = "other"
		_, err := readObject(t, newSet(t, wrong), importedURL, newRange(0, 10, 10))
		assert.Equal(t, origin.KindExpired, origin.GetKind(err), "a scheduler's configuration must not fail a change: %v", err)
		_, err = newSet(t, wrong).CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")), keepContentURL)
		assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	})
}
