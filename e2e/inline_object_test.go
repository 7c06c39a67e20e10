package e2e

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// uploadRows is putRows with a separate upload, which a compressed file gets at any size.
func (w workspace) uploadRows(end, revision int) {
	w.t.Helper()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(buildRows(0, end, revision)))
	require.NoError(w.t, err)
	require.NoError(w.t, writer.Close())
	w.writeFile("rows.jsonl.gz", compressed.String())
	w.runCommand("chunk put events rows.jsonl.gz --range 0:%d --force --wait", end)
}

func TestSubmissionWithContentIsStoredOnlyIfEveryGuardHolds(t *testing.T) {
	w := newWorkspace(t)
	cluster, gateway := w.openCluster(localcluster.Config{})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1 --key-field key")
	scheduler := node{Name: "scheduler-1", Role: "scheduler", URL: cluster.ListNodes(localcluster.RoleScheduler)[0].URL()}
	admin := pki.Identity{Role: pki.RoleAdmin, Name: "admin"}
	submit := func(caller pki.Identity, modify func(*pb.SubmitChangeRequest)) (int, string) {
		credentials, err := cluster.Authority().Issue(caller)
		require.NoError(t, err)
		request := &pb.SubmitChangeRequest{
			Change: &pb.ChangeRequest{Dataset: "events", Add: []*pb.ChunkSpec{{Start: 0, End: 100}}}, Content: []byte(buildRows(0, 100, 1)),
		}
		modify(request)
		return sendRequest(t, credentials, scheduler, http.MethodPost, "/chunksched.v1.SchedulerService/SubmitChange", protojson.Format(request))
	}
	requireObjectCount := func(expected int) {
		t.Helper()
		paths, err := filepath.Glob(w.getPath("cluster/data/origin/*/events/*"))
		require.NoError(t, err)
		require.Len(t, paths, expected)
	}
	setContent := func(content string) func(*pb.SubmitChangeRequest) {
		return func(request *pb.SubmitChangeRequest) { request.Content = []byte(content) }
	}
	for expected, modify := range map[string]func(*pb.SubmitChangeRequest){
		"expected at most 1048576": setContent(strings.Repeat("\n", 1<<20+1)),
		"line 2":                   setContent("{\"key\":2}\n{\"key\":1}\n"),
		"line 101":                 setContent(buildRows(0, 101, 1)),
		"neither JSON Lines":       setContent("text"),
		"dry_run":                  func(request *pb.SubmitChangeRequest) { request.DryRun = true },
		"without url":              func(request *pb.SubmitChangeRequest) { request.Change.Add[0].Url = "s3://other/0" },
		"has 0 additions":          func(request *pb.SubmitChangeRequest) { request.Change.Add = nil },
		"the addition states":      func(request *pb.SubmitChangeRequest) { request.Change.Add[0].Sha256 = strings.Repeat("0", 64) },
		"is for cluster":           func(request *pb.SubmitChangeRequest) { request.ClusterId = "other" },
		"not_found":                func(request *pb.SubmitChangeRequest) { request.Change.Dataset = "absent" },
	} {
		status, body := submit(admin, modify)
		assert.NotEqual(t, http.StatusOK, status, expected)
		assert.Contains(t, body, expected)
	}
	status, body := submit(pki.Identity{Role: pki.RolePublisher, Name: "other", Datasets: []string{"blocks"}}, func(*pb.SubmitChangeRequest) {})
	assert.Equal(t, http.StatusForbidden, status, body)
	requireObjectCount(0)

	for range 2 {
		status, body = submit(admin, func(request *pb.SubmitChangeRequest) { request.CallId = "0123456789abcdef" })
		require.Equal(t, http.StatusOK, status, body)
		requireObjectCount(1)
	}
	w.runCommand("change status 1 --wait")
	requireRevision(t, gateway, 1)

	_, body = submit(admin, setContent(buildRows(0, 100, 2)))
	assert.Contains(t, body, "base")
	_, body = submit(admin, func(request *pb.SubmitChangeRequest) {
		request.Content, request.Change.BasedOn = []byte(buildRows(0, 10, 2)), new(w.getStatus().Snapshot)
	})
	assert.Contains(t, body, "would replace")
	requireObjectCount(1)

	// The visible bytes need a new version only once their object is damaged.
	chunks := w.runCommand("chunk list events --json")
	resubmit := func() {
		status, body = submit(admin, func(request *pb.SubmitChangeRequest) {
			request.Change.BasedOn = new(w.getStatus().Snapshot)
		})
		require.Equal(t, http.StatusOK, status, body)
	}
	resubmit()
	assert.NotContains(t, body, "addedCount")
	assert.Equal(t, chunks, w.runCommand("chunk list events --json"))
	requireObjectCount(1)
	paths, err := filepath.Glob(w.getPath("cluster/data/origin/*/events/*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.WriteFile(paths[0], []byte(buildRows(0, 100, 2)), 0o644))
	resubmit()
	requireObjectCount(2)
}

// A rerun uses the separate upload, whose request must have the same hash as the first run's.
func TestRerunOfASmallOpaquePutReturnsTheChangeOfItsIdempotencyKey(t *testing.T) {
	w := newWorkspace(t)
	cluster, _ := w.openCluster(localcluster.Config{})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1 --format opaque")
	w.writeFile("chunk.bin", "\x00bytes")
	for index, flags := range []string{"--range 0:100", "--range 100:200 --format opaque"} {
		for range 2 {
			w.runCommand("chunk put events chunk.bin %s --idempotency-key job-%d --wait", flags, index)
		}
		assert.Len(t, w.listChanges("events"), index+1)
	}
	assert.Equal(t, 2, strings.Count(strings.ToLower(w.runCommand("chunk list events --json")), "opaque"))
}
