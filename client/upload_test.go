package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUploadClassifiesS3Errors(t *testing.T) {
	for code, isTransient := range map[string]bool{"RequestTimeout": true, "InvalidToken": false} {
		var requestCount atomic.Int32
		origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if requestCount.Add(1) == 1 {
				writer.WriteHeader(http.StatusBadRequest)
				fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>message</Message><Token-0>confidential</Token-0></Error>", code)
			}
		}))
		t.Cleanup(origin.Close)
		client := newTestClient(t, serveSchedulers(t, mockScheduler{}))
		upload := &pb.CreateUploadResponse{Parts: []*pb.UploadPart{{PutUrl: origin.URL, Size: 1}}}
		err := client.uploadObject(t.Context(), &pb.CreateUploadRequest{}, upload, uploadSource{content: newObject(0, 1, "x").Content})
		if isTransient {
			assert.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, code)
		assert.NotContains(t, err.Error(), "confidential")
	}
}

func TestUploadCompletionOutlastsAttemptTimeout(t *testing.T) {
	const attemptTimeout = time.Second
	var callCount atomic.Int32
	config := serveSchedulers(t, mockScheduler{completeUpload: func(*pb.CompleteUploadRequest) {
		callCount.Add(1)
		time.Sleep(attemptTimeout * 3 / 2)
	}})
	config.AttemptTimeout = attemptTimeout
	err := newTestClient(t, config).uploadObject(t.Context(), &pb.CreateUploadRequest{}, &pb.CreateUploadResponse{UploadId: "1"}, uploadSource{})
	require.NoError(t, err)
	assert.EqualValues(t, 1, callCount.Load())
}
