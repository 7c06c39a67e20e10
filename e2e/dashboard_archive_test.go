package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/scheduler/dashboard/pagetest"
)

func TestBrowserShowsEachFaultOfAnS3Archive(t *testing.T) {
	t.Parallel()
	const banner = "remedy: check the origin or store s3://archive/"
	for name, serveFault := range map[string]http.HandlerFunc{
		"refuses": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"denies": func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>", http.StatusForbidden)
		},
		"hangs": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			s3, _ := origintest.StartSeaweedFS(t)
			proxy := startS3Proxy(t, s3.Endpoint)
			var isFaulty atomic.Bool
			store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if !isFaulty.Load() {
					proxy.Config.Handler.ServeHTTP(writer, request)
					return
				}
				_, _ = io.Copy(io.Discard, request.Body)
				serveFault(writer, request)
			}))
			t.Cleanup(store.Close)
			cluster, _ := w.openCluster(localcluster.Config{OriginURL: "s3://archive/chunks", GetEnvironment: func(*localcluster.Node) []string {
				return []string{"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey, "CHUNKSCHED_S3_ENDPOINT=" + store.URL}
			}})
			addNode(t, cluster, newWorkerSpec())
			w.runCommand("dataset create events --replicas 1")
			w.putRows(100, 0)
			url := w.startDashboard()
			assert.NotContains(t, waitForPage(t, url, "Below floor"), banner)

			isFaulty.Store(true)
			w.startProcess(binaryPath, "chunk", "delete", "events", "--range", "0:100", "--force")
			waitForPage(t, url, banner)
			for _, path := range []string{"", "workers", "gateways", "usage", "changes", "chunk"} {
				page, _ := pagetest.RenderPage(t, url+path, name+"-"+path)
				assert.Contains(t, page.GetText(), banner, "page %q", path)
				if path == "" {
					assert.Contains(t, page.GetText(), "Below floor")
					assert.NotContains(t, page.GetText(), "No change is pending")
				}
			}

			isFaulty.Store(false)
			waitUntil(t, "the banner has gone", func() bool {
				status, page := fetchText(t, url)
				return status == http.StatusOK && !strings.Contains(page, banner)
			})
		})
	}
}
