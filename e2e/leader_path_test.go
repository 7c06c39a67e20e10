package e2e

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/lab/s3mock"
)

func TestLeadershipLeavesASchedulerThatIsFarFromTheStore(t *testing.T) {
	w := newWorkspace(t)
	store, err := s3mock.New(s3mock.Config{Directory: t.TempDir()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	var distantName atomic.Value
	cluster, gateway := w.openCluster(localcluster.Config{
		OriginURL: "s3://archive/chunks", Settings: map[string]string{"cycle": "100ms", "heartbeat_interval": "1s"},
		GetEnvironment: func(member *localcluster.Node) []string {
			endpoint := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if distantName.Load() == member.Name {
					time.Sleep(150 * time.Millisecond)
				}
				store.ServeHTTP(response, request)
			}))
			t.Cleanup(endpoint.Close)
			return s3mock.ListClientVariables(endpoint.URL)
		},
	})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	firstLeader := w.getStatus().Leader
	distantName.Store(firstLeader)
	waitUntil(t, "a nearer scheduler leads", func() bool {
		leader := w.getStatus().Leader
		return leader != "" && leader != firstLeader
	})
	w.putRows(100, 0)
	requireRevision(t, gateway, 0)
}
