package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// startClusterWithStalledLeader never answers the first leader's own requests to the
// origin that isStalled selects. The object KEY.jsonl has the one row with that key.
func startClusterWithStalledLeader(w *workspace, isStalled func(*http.Request) bool) (leader string) {
	var stalledName atomic.Value
	cluster, _ := w.openCluster(localcluster.Config{
		OriginURL: "s3://archive/chunks", Settings: map[string]string{"cycle": "100ms", "heartbeat_interval": "2s"},
		GetEnvironment: func(member *localcluster.Node) []string {
			endpoint := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if member.Name == stalledName.Load() && strings.Contains(request.UserAgent(), "scheduler") && isStalled(request) {
					<-request.Context().Done()
					return
				}
				var key int
				_, _ = fmt.Sscanf(request.URL.Path, "/archive/chunks/%d.jsonl", &key)
				http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(buildRows(key, key+1, 0)))
			}))
			w.t.Cleanup(func() { endpoint.CloseClientConnections(); endpoint.Close() })
			return []string{"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "CHUNKSCHED_S3_ENDPOINT=" + endpoint.URL, "CHUNKSCHED_ARCHIVE=file://" + w.getPath("archive")}
		},
	})
	addNode(w.t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	w.waitUntilSchedulersRecover()
	leader = w.getStatus().Leader
	stalledName.Store(leader)
	return leader
}

func (w workspace) importRowObject(key int) {
	row := buildRows(key, key+1, 0)
	w.writeFile("manifest.csv", fmt.Sprintf("start,end,url,size,sha256\n%d,%d,s3://archive/chunks/%d.jsonl,%d,%x\n", key, key+1, key, len(row), sha256.Sum256([]byte(row))))
	w.runCommand("chunk import events manifest.csv --wait")
}

func TestLeaderWithoutOriginTransfersLeadershipAlthoughAPeerHashes(t *testing.T) {
	w := newWorkspace(t)
	leader := startClusterWithStalledLeader(&w, func(*http.Request) bool { return true })
	w.importRowObject(0)
	waitUntil(t, "another scheduler leads", func() bool { return w.getStatus().Leader != leader })
}

func TestLaterChecksStartOnThePeerThatWasFaster(t *testing.T) {
	w := newWorkspace(t)
	var stalledCount atomic.Int64
	// The leader's probes of one byte succeed, so it keeps leading.
	startClusterWithStalledLeader(&w, func(request *http.Request) bool {
		return request.Header.Get("Range") != "bytes=0-0" && stalledCount.Add(1) > 0
	})
	w.importRowObject(0)
	w.importRowObject(1)
	assert.LessOrEqual(t, stalledCount.Load(), int64(1), "checks that waited for the leader's link")
}
