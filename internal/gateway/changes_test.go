package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

const changesPath = datasetPath + "/changes?"

// readChanges formats the ranges as "[{START END} ...]".
func (g *testGateway) readChanges(parameter string, value any) (ranges, nextCursor string) {
	g.t.Helper()
	actual := g.waitUntilCurrent().get(fmt.Sprintf("%s%s=%v", changesPath, parameter, value))
	require.Equal(g.t, http.StatusOK, actual.status, "%s", actual.body)
	var feed struct {
		Ranges     []struct{ Start, End int64 }
		NextCursor string `json:"next_cursor"`
	}
	require.NoError(g.t, json.Unmarshal(actual.body, &feed))
	return fmt.Sprint(feed.Ranges), feed.NextCursor
}

// newDeletion returns the next delta, which removes the chunk that contains key.
func newDeletion(cluster *fakecluster.Cluster, key int64) *pb.SnapshotDelta {
	old := cluster.Snapshot().Lookup(fakecluster.Dataset, key)
	return &pb.SnapshotDelta{Chunks: []*pb.RoutingChunk{{
		Version: old.Version, Dataset: fakecluster.Dataset, Start: old.Start, End: old.End, Size: old.Size, Replicas: old.Replicas,
		VisibleFrom: old.VisibleFrom, ReplacedAt: cluster.Snapshot().Number() + 1, Sha256: old.SHA256[:], Root: old.Root[:], Format: old.Format,
	}}}
}

func TestChangeFeedListsEveryChangedRange(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	loaded := cluster.PutChunks(buildBounds(8, 10)...)
	ranges, firstCursor := startGateway(t, cluster).readChanges("since", loaded)
	assert.Equal(t, "[]", ranges)

	corrected := cluster.PutChunks(10, 20)
	cluster.PutChunks(20, 25) // The keys from 25 to 30 are removed.
	cluster.Publish(newDeletion(cluster, 50))
	cluster.PutChunks(100, 110)
	cluster.Publish(newDeletion(cluster, 100))
	other := startGateway(t, cluster)
	ranges, secondCursor := other.readChanges("cursor", firstCursor)
	assert.Equal(t, "[{10 30} {50 60} {100 110}]", ranges)
	ranges, _ = other.readChanges("cursor", secondCursor)
	assert.Equal(t, "[]", ranges)

	cluster.Publish(&pb.SnapshotDelta{ExpiredVersions: []uint64{2}})
	ranges, _ = other.readChanges("since", corrected)
	assert.Equal(t, "[{20 30} {50 60} {100 110}]", ranges)
	requireProblem(t, other.get(changesPath+"cursor="+firstCursor), http.StatusGone, "history_expired")
	expired := other.get(fmt.Sprint(changesPath, "since=", loaded))
	requireProblem(t, expired, http.StatusGone, "history_expired")
	ranges, _ = other.readChanges("since", expired.header.Get("Chunksched-Snapshot"))
	assert.Equal(t, "[]", ranges)

	requireProblem(t, other.get(changesPath), http.StatusBadRequest, "invalid_parameter")
	requireProblem(t, other.get(changesPath+"cursor="), http.StatusBadRequest, "invalid_cursor")
	requireProblem(t, other.get(changesPath+"since=99"), http.StatusServiceUnavailable, "snapshot_behind")
}

func TestChangeFeedRefusesTheCursorOfAnotherHistory(t *testing.T) {
	t.Parallel()
	first, rebuilt := fakecluster.New(t, nil), fakecluster.New(t, nil)
	number := first.PutChunks(0, 10)
	require.Equal(t, number, rebuilt.PutChunks(0, 20))
	before, after := startGateway(t, first), startGateway(t, rebuilt)
	_, equalCursor := before.readChanges("since", number)
	_, higherCursor := before.readChanges("since", first.PutChunks(0, 10))
	// A restore that repeats an epoch keeps the cluster ID, the last field.
	_, ownCursor := after.readChanges("since", number)
	restoredCursor := equalCursor[:strings.LastIndex(equalCursor, ".")] + ownCursor[strings.LastIndex(ownCursor, "."):]
	for _, cursor := range []string{equalCursor, higherCursor, restoredCursor} {
		requireProblem(t, after.get(changesPath+"cursor="+cursor), http.StatusGone, "history_expired")
	}
}

func TestDeletedDatasetKeepsOnlyItsVersionURLs(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	url := g.listChunks("").Chunks[0].URL
	deletion := newDeletion(cluster, 0)
	deletion.Datasets = []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", Deleted: true}}
	cluster.Publish(deletion)

	assert.JSONEq(t, `{"snapshot": 3, "datasets": []}`, string(g.waitUntilCurrent().get("/v1/datasets").body))
	for _, resource := range []string{"/rows", "/chunks", "/changes?since=2"} {
		requireProblem(t, g.get(datasetPath+resource), http.StatusNotFound, "unknown_dataset")
	}
	requireProblem(t, g.send(http.MethodPost, datasetPath+"/query", nil), http.StatusNotFound, "unknown_dataset")
	requireBody(t, g.get(url), http.StatusOK, fakecluster.FormatRows(1, 0, 10))
	cluster.Publish(&pb.SnapshotDelta{ExpiredVersions: []uint64{1}})
	requireProblem(t, g.waitUntilCurrent().get(url), http.StatusGone, "version_expired")
}
