package origin_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func newMockS3Set(t *testing.T, handler http.HandlerFunc) *origin.Set {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	config := origin.S3Config{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", SecretAccessKey: "secret"}
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"s3://archive"}, S3: config})
	require.NoError(t, err)
	return set
}

func TestCompleteUploadAfterConcurrentCompletion(t *testing.T) {
	for _, isCompleted := range []bool{true, false} {
		var exists atomic.Bool
		set := newMockS3Set(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodPost:
				exists.Store(isCompleted)
				writer.WriteHeader(http.StatusNotFound)
				_, _ = io.WriteString(writer, formatS3Error("NoSuchUpload", ""))
			case exists.Load():
				writer.Header().Set("Last-Modified", "Mon, 01 Jan 2001 00:00:00 GMT")
			default:
				writer.WriteHeader(http.StatusNotFound)
			}
		})
		_, err := set.CompleteUpload(t.Context(), &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest(nil), UploadId: "1", Etags: []string{"a"}}, findNoUpload)
		if isCompleted {
			assert.NoError(t, err)
		} else {
			assert.ErrorContains(t, err, "NoSuchUpload")
		}
	}
}

func TestS3ErrorsThatARetryResolves(t *testing.T) {
	for code, testCase := range map[string]struct {
		status   int
		expected connect.Code
	}{
		"RequestTimeout":    {http.StatusBadRequest, connect.CodeUnavailable},
		"BadDigest":         {http.StatusBadRequest, connect.CodeDataLoss},
		"InvalidPart":       {http.StatusBadRequest, connect.CodeFailedPrecondition},
		"PermanentRedirect": {http.StatusMovedPermanently, connect.CodeFailedPrecondition},
	} {
		set := newMockS3Set(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodHead {
				writer.WriteHeader(http.StatusNotFound)
				return
			}
			writer.WriteHeader(testCase.status)
			_, _ = io.WriteString(writer, formatS3Error(code, "message"))
		})
		_, err := set.CompleteUpload(t.Context(), &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest(nil), UploadId: "1", Etags: []string{"a"}}, findNoUpload)
		assert.Equal(t, testCase.expected, connect.CodeOf(err), "%s: %v", code, err)
	}
}

func TestCompleteUploadDoesNotReplaceAConcurrentUpload(t *testing.T) {
	var exists atomic.Bool
	set := newMockS3Set(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPost:
			assert.Equal(t, "*", request.Header.Get("If-None-Match"))
			exists.Store(true)
			writer.WriteHeader(http.StatusPreconditionFailed)
		case exists.Load():
			writer.Header().Set("Last-Modified", "Mon, 01 Jan 2001 00:00:00 GMT")
		default:
			writer.WriteHeader(http.StatusNotFound)
		}
	})
	_, err := set.CompleteUpload(t.Context(), &pb.CompleteUploadRequest{Dataset: "blocks", Sha256: getDigest(nil), UploadId: "1", Etags: []string{"a"}}, findNoUpload)
	assert.NoError(t, err)
}

func TestSignaturesUseTheClockOfS3(t *testing.T) {
	const amzDateLayout = "20060102T150405Z"
	for _, offset := range []time.Duration{-23 * time.Hour, 23 * time.Hour} {
		probeObject := &mockProbeObject{}
		handler := func(writer http.ResponseWriter, request *http.Request) {
			now := time.Now().Add(offset)
			writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			if signedAt, _ := time.Parse(amzDateLayout, request.Header.Get("X-Amz-Date")); now.Sub(signedAt).Abs() > 15*time.Minute {
				writer.WriteHeader(http.StatusForbidden)
			} else {
				probeObject.ServeHTTP(writer, request)
			}
		}
		isSignedNow := func(presigned string) bool {
			parsed, err := url.Parse(presigned)
			require.NoError(t, err)
			signedAt, _ := time.Parse(amzDateLayout, parsed.Query().Get("X-Amz-Date"))
			return time.Now().Add(offset).Sub(signedAt).Abs() < time.Minute
		}
		upload, err := newMockS3Set(t, handler).CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")), keepContentURL)
		require.NoError(t, err)
		assert.True(t, isSignedNow(upload.Parts[0].PutUrl))

		follower := newMockS3Set(t, handler)
		go follower.SynchronizeClocks(t.Context())
		require.Eventually(t, func() bool {
			resolved, err := follower.ResolveURL(t.Context(), upload.Url)
			return err == nil && isSignedNow(resolved)
		}, 30*time.Second, 10*time.Millisecond)
	}
}

func TestWrongRegionNamesTheFlag(t *testing.T) {
	set := newMockS3Set(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		_, _ = writer.Write([]byte("<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>"))
	})
	_, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")), keepContentURL)
	require.ErrorContains(t, err, "--s3-region to eu-west-1")
}

func TestDeletionFollowsAStepOfTheClockOfS3(t *testing.T) {
	var offset atomic.Int64
	set := newMockS3Set(t, func(writer http.ResponseWriter, request *http.Request) {
		now := time.Now().Add(time.Duration(offset.Load()))
		writer.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if signedAt, _ := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); now.Sub(signedAt).Abs() > 15*time.Minute {
			http.Error(writer, formatS3Error("RequestTimeTooSkewed", "message"), http.StatusForbidden)
		} else {
			writer.WriteHeader(http.StatusNoContent)
		}
	})
	for _, step := range []time.Duration{-23 * time.Hour, 23 * time.Hour} {
		offset.Store(int64(step))
		assert.NoError(t, set.DeleteObject(t.Context(), "s3://archive/blocks/object"), step)
	}
}
