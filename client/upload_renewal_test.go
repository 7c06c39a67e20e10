package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestUploadKeepsItsPartsWhenTheirURLsExpire(t *testing.T) {
	const partCount = 60
	for name, partsPerSignature := range map[string]int{"expiring credentials": 10, "invalid credentials": 0} {
		t.Run(name, func(t *testing.T) {
			var mutex sync.Mutex
			useCounts, storedCount := map[string]int{}, 0
			origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				mutex.Lock()
				defer mutex.Unlock()
				if useCounts[request.URL.RawQuery]++; useCounts[request.URL.RawQuery] > partsPerSignature {
					http.Error(writer, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
					return
				}
				storedCount++
				writer.Header().Set("ETag", request.URL.Path[1:])
			}))
			t.Cleanup(origin.Close)
			var signatureCount atomic.Int32
			signParts := func(request *pb.CreateUploadRequest) *pb.CreateUploadResponse {
				upload, signature := &pb.CreateUploadResponse{Url: "object", UploadId: request.UploadId}, signatureCount.Add(1)
				for offset := range int64(partCount) {
					upload.Parts = append(upload.Parts, &pb.UploadPart{PutUrl: fmt.Sprintf("%s/%d?%d", origin.URL, offset, signature), Offset: offset, Size: 1})
				}
				return upload
			}
			completions := make(chan *pb.CompleteUploadRequest, 1)
			client := newTestClient(t, serveSchedulers(t, mockScheduler{
				createUpload: signParts, completeUpload: func(request *pb.CompleteUploadRequest) { completions <- request },
			}))
			upload := signParts(&pb.CreateUploadRequest{UploadId: "1"})
			err := client.uploadObject(t.Context(), &pb.CreateUploadRequest{}, upload, uploadSource{content: strings.NewReader(strings.Repeat("x", partCount))})
			if partsPerSignature == 0 {
				require.ErrorContains(t, err, "ExpiredToken")
				assert.EqualValues(t, 2, signatureCount.Load())
				return
			}
			require.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			assert.Equal(t, partCount, storedCount)
			for index, etag := range (<-completions).Etags {
				assert.Equal(t, strconv.Itoa(index), etag)
			}
		})
	}
}
