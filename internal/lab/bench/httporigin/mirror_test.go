package httporigin_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/chunkdata"
	"github.com/fathom-archive/chunksched/internal/lab/bench/httporigin"
	"github.com/fathom-archive/chunksched/internal/lab/scenario"
)

func TestMirrorServesThePrimarysBytesAndReportsEachDownloadOnce(t *testing.T) {
	rewrite := chunkdata.Object{Chunk: scenario.Chunk{Object: 7, End: 10000, Size: 100_000}, Seed: 1}
	edit := chunkdata.Object{Chunk: scenario.Chunk{Object: 8, End: 10000, Size: 100_000}, Seed: 1}
	edit.DrawEdit(&rewrite, 0.1)
	var store chunkdata.Store
	store.Add(rewrite)
	store.Add(edit)
	downloads := make(chan httporigin.Download, 10)
	primary, err := httporigin.Start("127.0.0.1:0", httporigin.Config{
		Store: &store, OnDownload: func(download httporigin.Download) { downloads <- download },
	})
	require.NoError(t, err)
	defer primary.Close()
	primaryURL, err := url.Parse(primary.URL())
	require.NoError(t, err)
	handler, err := httporigin.NewMirror(primaryURL, 0, func(err error) { assert.NoError(t, err) })
	require.NoError(t, err)
	mirror := httptest.NewServer(handler)
	defer mirror.Close()

	checkRange := func(object chunkdata.Object) {
		request, err := http.NewRequestWithContext(
			t.Context(),
			http.MethodGet,
			httporigin.GetObjectURL(mirror.URL, object),
			nil,
		)
		require.NoError(t, err)
		request.Header = http.Header{"User-Agent": {"chunksched-worker/w1"}, "Range": {"bytes=100-50099"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		content, _ := io.ReadAll(object.NewReader())
		require.Equal(t, content[100:50100], body)
		download := <-downloads
		require.Equal(t, httporigin.Download{Worker: "w1", Object: object.Object, Started: download.Started, Offset: 100, Bytes: 50000}, download)
	}
	checkRange(edit)
	// A primary in an outage sends no object, so these bytes are the mirror's own.
	primary.StartOutage()
	checkRange(rewrite)
	mirror.Close()
	require.Empty(t, downloads)
}
