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
