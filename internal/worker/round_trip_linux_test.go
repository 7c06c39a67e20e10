package worker

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	workercore "github.com/fathom-archive/chunksched/internal/worker/core"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestRequestToNearbyServerWaitsForItsBudget(t *testing.T) {
	const serverDelay, minDelay = 100 * time.Millisecond, 300 * time.Millisecond
	arrivals := make(chan time.Time, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		arrivals <- time.Now()
		time.Sleep(serverDelay)
		writer.WriteHeader(http.StatusNotFound)
	}))
	defer server.Close()
	w := &worker{fetcher: &fetcher{origin: &origin.Client{HTTP: server.Client()}}}
	order := &pb.DownloadOrder{Chunk: &pb.ChunkSpec{Size: 1}, Sources: &pb.GetChunkSourcesResponse{Url: server.URL}}
	var result workercore.FetchResult
	startedAt := time.Now()
	err := w.fetchRange(t.Context(), &transfer{}, workercore.FetchRequest{Order: order, Length: 1, MinDelay: minDelay}, &result)
	require.Equal(t, origin.KindObject, origin.GetKind(err))
	assert.Positive(t, result.RoundTrip)
	assert.Less(t, result.RoundTrip, serverDelay)
	assert.GreaterOrEqual(t, (<-arrivals).Sub(startedAt), minDelay-result.RoundTrip)
}
