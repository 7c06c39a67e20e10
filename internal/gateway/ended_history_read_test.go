package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// The rows of unbufferedKeyCount keys exceed the socket buffers, so that a query runs until its client reads.
const unbufferedKeyCount = 500_000

func startUnreadQuery(t *testing.T, url string) *http.Response {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response
}

func TestExactSnapshotIsReportedUntilItsLastQueryEnds(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "1h"})
	cluster.PutChunks(0, unbufferedKeyCount)
	number, replacedAt := cluster.Snapshot().Number(), cluster.PutChunks(0, unbufferedKeyCount)
	g := startGateway(t, cluster)
	url := fmt.Sprintf("%s%s/rows?snapshot=%d", g.url, datasetPath, number)
	running, abandoned := startUnreadQuery(t, url), startUnreadQuery(t, url)
	defer running.Body.Close()
	require.NoError(t, abandoned.Body.Close())
	require.Equal(t, http.StatusOK, g.get(url).status)

	expiredAt := cluster.Publish(&pb.SnapshotDelta{HistoryStart: replacedAt, ExpiredVersions: []uint64{1}})
	g.waitUntil(func() bool { return cluster.LastReport.Load().GetApplied() >= expiredAt })
	require.Equal(t, number, cluster.LastReport.Load().GetOldestReadable(), "the end of other queries has released the running one")
	_, err := io.Copy(io.Discard, running.Body)
	require.NoError(t, err)
	g.waitUntil(func() bool { return cluster.LastReport.Load().GetOldestReadable() >= replacedAt })
}
