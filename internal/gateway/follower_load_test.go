package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

func TestWaitingFollowersLeaveTheMemoryForRequests(t *testing.T) {
	t.Parallel()
	// Their headers are charged like the requests of HTTP/2, and together exceed one client's share for requests.
	const paddingSize, followerCount = 30 << 10, 1600
	cluster := fakecluster.New(t, nil)
	since := cluster.PutChunks(0, 10)
	g, padding := startGateway(t, cluster), strings.Repeat("a", paddingSize)
	for count := 1; count <= followerCount; count++ {
		g.sendRaw(fmt.Sprintf("GET %s/changes?since=%d&wait=5m HTTP/1.1\r\nHost: a\r\nPadding: %s\r\n\r\n", datasetPath, since, padding))
		if count%200 == 0 {
			g.waitUntil(func() bool { return g.hasMetric(fmt.Sprint("followers ", count)) })
		}
	}
	requireBody(t, g.get(datasetPath+"/rows?from=0&to=10", "Padding", padding), http.StatusOK, cluster.FormatAnswer(0, 10))
}

func TestWokenFollowersShareTheirAnswer(t *testing.T) {
	const followerCount, rangeCount = 300, 5000
	cluster := fakecluster.New(t, nil)
	since := cluster.PutChunks(0, 1)
	connections := startGateway(t, cluster).startFollowers(followerCount, since)
	var readers sync.WaitGroup
	const minAnswerSize = 20 * rangeCount
	byteCount := testenv.MeasureAllocation(func() {
		for _, connection := range connections {
			readers.Go(func() {
				_, err := io.CopyN(io.Discard, connection, minAnswerSize)
				assert.NoError(t, err)
			})
		}
		cluster.PutSeparateChunks(10, rangeCount)
		readers.Wait()
	})
	t.Logf("the process allocated %d bytes", byteCount)
	require.Less(t, byteCount, 3*followerCount*minAnswerSize)
}
