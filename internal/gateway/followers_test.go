package gateway_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startFollowers returns once that many requests wait in the gateway.
func (g *testGateway) startFollowers(count int, since uint64) []net.Conn {
	connections := g.sendFeedRequests(count, since)
	g.waitUntil(func() bool { return g.hasMetric(fmt.Sprint("followers ", count)) })
	return connections
}

func (g *testGateway) sendFeedRequests(count int, since uint64) (connections []net.Conn) {
	for range count {
		connections = append(connections, g.sendRaw(fmt.Sprintf("GET %s/changes?since=%d&wait=5m HTTP/1.1\r\nHost: a\r\n\r\n", datasetPath, since)))
	}
	return connections
}

func readAnswer(t *testing.T, connection net.Conn) answer {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return answer{response.StatusCode, response.Header, body, err}
}

func TestOneChangeAnswersEveryFollower(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	since := cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	connections := g.startFollowers(500, since)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: "other", Replicas: 3, KeyField: "key"}}})
	requireBody(t, g.waitUntilCurrent().getRows(0, 10), http.StatusOK, cluster.FormatAnswer(0, 10))
	startedAt := time.Now()
	number := cluster.PutChunks(10, 20)
	for _, connection := range connections {
		require.Contains(t, string(readAnswer(t, connection).body), fmt.Sprintf(`{"snapshot":%d,"since":%d,"ranges":[{"start":10,"end":20}]`, number, since))
	}
	assert.Less(t, time.Since(startedAt), waitTimeout)
}

func TestFollowerMissesNoChange(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	const lastKey = 200
	query := client.FeedQuery{Dataset: fakecluster.Dataset, Since: cluster.PutChunks(0, 1), Wait: time.Millisecond}
	follower := startGateway(t, cluster).newClient()
	feed, err := follower.ReadFeed(t.Context(), query)
	require.NoError(t, err)
	require.Empty(t, feed.Ranges)
	for key := int64(1); key < lastKey; key++ {
		isPublished := make(chan struct{})
		time.AfterFunc(time.Duration(key)*5*time.Microsecond, func() { cluster.PutChunks(key, key+1); close(isPublished) })
		query.Cursor, query.Wait = feed.NextCursor, 5*time.Minute
		feed, err = follower.ReadFeed(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, []struct{ Start, End int64 }{{key, key + 1}}, feed.Ranges)
		<-isPublished
	}
}

func TestWaitingNeedsNoQuerySlotAndEndsEarly(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	since := cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{MaxConcurrentQueries: 10}).waitUntilCurrent()
	for _, wait := range []string{"30", "-1s", "6m"} {
		requireProblem(t, g.get(datasetPath+"/changes?since=1&wait="+wait), http.StatusBadRequest, "invalid_parameter")
	}
	var connections []net.Conn
	for count := 1; count <= 20; count++ {
		connections = append(connections, g.sendRaw(fmt.Sprintf("GET %s/changes?since=%d&wait=5m HTTP/1.1\r\nHost: a\r\n\r\n", datasetPath, since)))
		g.waitUntil(func() bool { return g.hasMetric(fmt.Sprint("followers ", count)) })
	}
	require.NoError(t, connections[0].Close())
	g.waitUntil(func() bool { return g.hasMetric("followers 19") })
	g.stop()
	assert.Contains(t, string(readAnswer(t, connections[1]).body), `"ranges":[]`)

	g = startGateway(t, cluster)
	follower := g.startFollowers(1, cluster.Snapshot().Number())[0]
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", Deleted: true}}})
	requireProblem(t, readAnswer(t, follower), http.StatusNotFound, "unknown_dataset")
	requireProblem(t, g.getRows(0, 10), http.StatusNotFound, "unknown_dataset")
}

func TestFollowerOfAStaleGatewayCanFailOver(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"grace_window": "5s"})
	since := cluster.PutChunks(0, 10)
	follower := startGateway(t, cluster).startFollowers(1, since)[0]
	cluster.Silent.Store(true)
	require.NoError(t, follower.SetReadDeadline(time.Now().Add(waitTimeout)))
	requireProblem(t, readAnswer(t, follower), http.StatusServiceUnavailable, "stale_snapshot")
}
