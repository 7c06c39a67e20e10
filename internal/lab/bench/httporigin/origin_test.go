package httporigin_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func TestOriginServesRangesAndInjectsFaults(t *testing.T) {
	object := chunkdata.Object{Chunk: scenario.Chunk{Object: 7, End: 10000, Size: 100_000}, Seed: 1}
	const firstByteDelay = 20 * time.Millisecond
	var store chunkdata.Store
	store.Add(object)
	downloads := make(chan httporigin.Download, 10)
	origin, err := httporigin.Start("127.0.0.1:0", httporigin.Config{
		Store:          &store,
		FirstByteDelay: firstByteDelay,
		OnDownload:     func(download httporigin.Download) { downloads <- download },
	})
	require.NoError(t, err)
	defer origin.Close()
	fetchRange := func(timeout time.Duration) (int, []byte, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		request, err := http.NewRequestWithContext(
			ctx,
			http.MethodGet,
			httporigin.GetObjectURL(origin.URL(), object),
			nil,
		)
		require.NoError(t, err)
		request.Header = http.Header{"User-Agent": {"chunksched-worker/w1"}, "Range": {"bytes=100-50099"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, nil, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return response.StatusCode, body, err
	}

	status, body, err := fetchRange(time.Minute)
	require.NoError(t, err)
	require.Equal(t, http.StatusPartialContent, status)
	content, _ := io.ReadAll(object.NewReader())
	require.Equal(t, content[100:50100], body)
	download := <-downloads
	require.Equal(t, httporigin.Download{Worker: "w1", Object: 7, Started: download.Started, Offset: 100, Bytes: 50000}, download)

	require.GreaterOrEqual(t, time.Since(download.Started), firstByteDelay)

	origin.SetConditions("w1", httporigin.Conditions{Denied: true})
	status, _, _ = fetchRange(time.Minute)
	require.Equal(t, http.StatusForbidden, status)

	endOutage := origin.StartOutage()
	status, _, _ = fetchRange(time.Minute)
	require.Equal(t, http.StatusServiceUnavailable, status)
	endOutage()

	origin.SetConditions("w1", httporigin.Conditions{Partitioned: true})
	_, _, err = fetchRange(50 * time.Millisecond)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	origin.SetConditions("w1", httporigin.Conditions{BytesPerSecond: 200_000})
	started := time.Now()
	_, _, err = fetchRange(time.Minute)
	require.NoError(t, err)
	require.Greater(t, time.Since(started), 150*time.Millisecond)
}
