package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestExactSnapshotRepeatsTheAnswersOfThatSnapshot(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	first := startGateway(t, cluster)
	random, answers := rand.New(rand.NewPCG(1, 2)), map[string]answer{}
	for range 40 {
		start := random.Int64N(20)*10 - 100
		if end := start + 10 + random.Int64N(4)*10; random.IntN(3) == 0 {
			cluster.DeleteChunks(start, end)
		} else {
			cluster.PutChunks(start, start+5, end)
		}
		first.waitUntilCurrent()
		for _, query := range []string{"", "allow_gaps=true&", fmt.Sprintf("from=%d&", start), fmt.Sprintf("to=%d&", start+3), fmt.Sprintf("from=%d&to=%d&", start-7, start+8)} {
			answers[fmt.Sprintf("%ssnapshot=%d", query, cluster.Snapshot().Number())] = first.get(datasetPath + "/rows?" + query)
		}
	}
	// This gateway has never had the earlier snapshots.
	second := startGateway(t, cluster)
	for query, expected := range answers {
		actual := second.get(datasetPath + "/rows?" + query)
		requireBody(t, actual, expected.status, expected.body)
		require.Equal(t, expected.header.Get("Chunksched-Snapshot"), actual.header.Get("Chunksched-Snapshot"), query)
	}
}

func TestExactSnapshotListsItsVersionsUntilItExpires(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10, 20)
	current := cluster.PutChunks(0, 20)
	g := startGateway(t, cluster)
	page := g.listChunks(fmt.Sprint("limit=1&snapshot=", old))
	require.Equal(t, old, page.Snapshot)
	requireBody(t, g.get(page.Chunks[0].URL), http.StatusOK, fakecluster.FormatRows(1, 0, 10))
	assert.EqualValues(t, 2, g.listChunks(fmt.Sprintf("cursor=%s&snapshot=%d", page.NextCursor, old)).Chunks[0].Version)
	requireProblem(t, g.get(fmt.Sprintf("%s/chunks?cursor=%s&snapshot=%d", datasetPath, page.NextCursor, current)), http.StatusBadRequest, "invalid_cursor")
	for _, query := range []string{"snapshot=0", "snapshot=x", fmt.Sprintf("snapshot=%d&min_snapshot=%d", old, current)} {
		requireProblem(t, g.get(datasetPath+"/rows?"+query), http.StatusBadRequest, "invalid_parameter")
	}
	requireProblem(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", current+100)), http.StatusServiceUnavailable, "snapshot_behind")

	cluster.Publish(&pb.SnapshotDelta{HistoryStart: current})
	g.waitUntilCurrent()
	for _, endpoint := range []string{"/rows", "/chunks"} {
		requireProblem(t, g.get(fmt.Sprint(datasetPath, endpoint, "?snapshot=", old)), http.StatusGone, "snapshot_expired")
	}
}

func TestExactSnapshotNeverRestartsOnANewerOne(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10)
	g := startGateway(t, cluster)
	isRequested := make(chan struct{}, 1000)
	cluster.SetFaults(func(_ *fakecluster.Worker, version uint64) (fault fakecluster.Fault) {
		if version == 1 {
			isRequested <- struct{}{}
			fault.Status = http.StatusInternalServerError
		}
		return fault
	})
	result := make(chan answer)
	go func() { result <- g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", old)) }()
	<-isRequested
	cluster.PutChunks(0, 10)
	requireProblem(t, <-result, http.StatusServiceUnavailable, "chunk_unavailable")
}

func TestExactSnapshotExcludesAnEarlierDatasetOfTheSameName(t *testing.T) {
	t.Parallel()
	cluster := fakecluster.New(t, nil)
	old := cluster.PutChunks(0, 10)
	deleted := cluster.DeleteChunks(0, 10)
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "key", Deleted: true}}})
	g := startGateway(t, cluster)
	requireBody(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", old)), http.StatusOK, fakecluster.FormatRows(1, 0, 10))
	requireProblem(t, g.get(fmt.Sprint(datasetPath, "/rows?snapshot=", deleted)), http.StatusNotFound, "unknown_dataset")
	cluster.Publish(&pb.SnapshotDelta{Datasets: []*pb.Dataset{{Name: fakecluster.Dataset, Replicas: 3, KeyField: "version", CreatedAt: deleted + 2}}})
	requireProblem(t, g.waitUntilCurrent().get(fmt.Sprint(datasetPath, "/rows?snapshot=", old)), http.StatusNotFound, "unknown_dataset")
}
