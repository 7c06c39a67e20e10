package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/gateway/fakecluster"
)

func TestDocumentedProxiesPassLongFiltersAndEngineQueriesToAReadyGateway(t *testing.T) {
	t.Parallel()
	for program, fileName := range map[string]string{"nginx": "nginx.conf", "haproxy": "haproxy.cfg"} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			configuration, err := os.ReadFile("../../deploy/proxy/" + fileName)
			require.NoError(t, err)
			unready := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
			t.Cleanup(unready.Close)
			cluster := fakecluster.New(t, nil)
			cluster.PutChunks(0, 10)
			backend, _ := startProxiedGateway(t, cluster)
			text := string(configuration)
			if program == "nginx" {
				// HAProxy removes an unready gateway only after several health checks.
				text = strings.ReplaceAll(text, "192.0.2.2:8080", unready.Listener.Addr().String())
			}
			proxy := startProxy(t, program, text, backend)

			for range 4 {
				response, err := proxy.client.Post(proxy.url+"/v1/datasets/missing/query", "application/json", strings.NewReader("{}"))
				require.NoError(t, err)
				body, _ := io.ReadAll(response.Body)
				response.Body.Close()
				assert.Equal(t, http.StatusNotFound, response.StatusCode, "%s", body)
			}
			assert.Equal(t, http.StatusNotFound, proxy.get("/v1/datasets/missing/rows?where=address:"+strings.Repeat("0123456789,", 2800)+"0").status)
		})
	}
}
