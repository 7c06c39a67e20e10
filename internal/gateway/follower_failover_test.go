package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway"
	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestDrainingGatewayRefusesANewWait(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	since := cluster.PutChunks(0, 10)
	g := launchGateway(t, cluster, gateway.Config{ShutdownDelay: 5 * time.Second}).waitUntilCurrent()
	follower := g.startFollowers(1, since)[0]
	g.stop()
	assert.Contains(t, string(readAnswer(t, follower).body), `"ranges":[]`)
	requireProblem(t, g.get(fmt.Sprintf("%s/changes?since=%d&wait=1m", datasetPath, since)), http.StatusServiceUnavailable, "not_ready")
	assert.Contains(t, string(g.get(fmt.Sprintf("%s/changes?since=%d&wait=1m", datasetPath, since-1)).body), `"ranges":[{`)
}

func TestGatewayThatServesStaleAnswersReleasesItsFollowers(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, map[string]string{"grace_window": "5s"})
	since := cluster.PutChunks(0, 10)
	follower := launchGateway(t, cluster, gateway.Config{ServeStale: true}).waitUntilCurrent().startFollowers(1, since)[0]
	cluster.Silent.Store(true)
	require.NoError(t, follower.SetReadDeadline(time.Now().Add(30*time.Second)))
	assert.Equal(t, "true", readAnswer(t, follower).header.Get("Chunksched-Stale"))
}

func TestCursorContinuesAfterTheDeletionOfItsDataset(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	number := cluster.PutChunks(0, 10, 20)
	cluster.DeleteChunks(0, 20)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", Deleted: true}}})
	g := startGateway(t, cluster)
	page := g.listChunks("cursor=" + g.listChunks(fmt.Sprint("limit=1&snapshot=", number)).NextCursor)
	require.Len(t, page.Chunks, 1)
	assert.EqualValues(t, 10, page.Chunks[0].Start)
	assert.Equal(t, number, page.Snapshot)
}

func TestListingNamesTheHoldersOfEveryPart(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.Replicas = []uint32{1}
	version := cluster.PutChunkInParts(0, 10, 20)
	cluster.MovePart(version, 1, 2, 3)
	var page struct {
		Chunks []struct {
			Replicas []string
			Parts    json.RawMessage
		}
	}
	require.NoError(t, json.Unmarshal(startGateway(t, cluster).get(datasetPath+"/chunks").body, &page))
	assert.Equal(t, []string{"worker-1", "worker-2", "worker-3"}, page.Chunks[0].Replicas)
	assert.JSONEq(t, `[{"start":0,"end":10,"replicas":["worker-1"]},{"start":10,"end":20,"replicas":["worker-2","worker-3"]}]`, string(page.Chunks[0].Parts))
}
