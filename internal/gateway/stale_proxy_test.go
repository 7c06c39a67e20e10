package gateway_test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestDocumentedProxiesForwardToStaleGateways(t *testing.T) {
	t.Parallel()
	for program, fileName := range map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			configuration, err := os.ReadFile("../../deploy/proxy/" + fileName)
			require.NoError(t, err)
			cluster := fakecluster.New(t, map[string]string{"heartbeat_interval": "300ms", "grace_window": "3s"})
			cluster.PutChunks(0, 10)
			backend, _ := startProxiedGateway(t, cluster)
			proxy := startProxy(t, program, strings.ReplaceAll(string(configuration), ":8080 check", ":8080 check inter 300ms"), backend)
			cluster.Silent.Store(true)
			backend.waitUntil(backend.isUnready)
			// The health checks notice it within this time.
			for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				requireBody(t, proxy.get(datasetPath+"/rows?allow_stale=true"), http.StatusOK, cluster.FormatAnswer(0, 10))
			}
			require.NotEqual(t, http.StatusOK, proxy.getRows(0, 10).status)
		})
	}
}
