package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestEngineQueryRestartsIfALaterChunkIsReplacedBeforeItsJoin(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	cluster.PutChunkInParts(10, 15, 20)
	g := startGateway(t, cluster)
	answers := make(chan answer, 1)
	go func() { answers <- g.send(http.MethodPost, datasetPath+"/query", strings.NewReader("sum")) }()
	time.Sleep(300 * time.Millisecond)
	cluster.PutChunks(10, 20)
	result := <-answers
	require.NoError(t, result.err)
	require.Equal(t, fmt.Sprintf("1 0 10 sum\n%d 10 20 sum\n", cluster.Snapshot().LastVersion()), string(result.body))
}

// Each key has a whole copy 100 ms after its publication, but every snapshot has one chunk in parts.
// The planner delays each replacement until the whole copies are complete. Here no earlier snapshot lists them.
func TestEngineQueryEndsUnderContinuousCorrections(t *testing.T) {
	cluster := fakecluster.New(t, map[string]string{"max_query_duration": "2s", "heartbeat_interval": "2s"})
	joining := cluster.PutChunkInParts(0, 5, 10)
	g := startGateway(t, cluster)
	answers := make(chan answer, 1)
	go func() { answers <- g.send(http.MethodPost, datasetPath+"/query", strings.NewReader("sum")) }()
	for end := int64(10); ; end += 10 {
		select {
		case result := <-answers:
			require.NoError(t, result.err)
			require.Equal(t, http.StatusOK, result.status, string(result.body))
			return
		case <-time.After(100 * time.Millisecond):
			next := cluster.PutChunkInParts(end, end+5, end+10)
			cluster.ReplaceJoiningChunk(joining, 1, 2, 3)
			joining = next
		}
	}
}
