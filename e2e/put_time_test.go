package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

// TestPutTime logs the seconds from the start of `chunk put` until it returns, and until its change is served:
//
//	CHUNKSCHED_TIMED_BINARY=$PWD/chunksched go test -v -parallel 1 -run PutTime ./e2e
func TestPutTime(t *testing.T) {
	if os.Getenv("CHUNKSCHED_TIMED_BINARY") == "" {
		t.Skip("CHUNKSCHED_TIMED_BINARY is not set")
	}
	binaryPath = os.Getenv("CHUNKSCHED_TIMED_BINARY")
	first := buildHashRows(2_000_000)
	inputs := workspace{t: t, directory: t.TempDir()}
	for name, content := range map[string][]byte{
		"warmup": buildHashRows(10_000), "small": buildHashRows(10_000), "no-patch": first, "rewrite": buildHashRows(2_000_000),
		"edit": bytes.ReplaceAll(first, []byte(`"value":77}`), []byte(`"value":-77}`)),
	} {
		inputs.writeFile(name, string(content))
	}
	for _, originKind := range []string{"file", "s3"} {
		t.Run(originKind, func(t *testing.T) {
			w, config := newWorkspace(t), localcluster.Config{}
			if originKind == "s3" {
				config = startDelayedS3(t, 50*time.Millisecond)
			}
			cluster, _ := w.openCluster(config)
			addNode(t, cluster, newWorkerSpec())
			w.runCommand("dataset create events --replicas 1")
			for _, name := range []string{"warmup", "small", "no-patch", "edit", "rewrite"} {
				flags, start := map[string]string{"no-patch": "--no-patch", "edit": "--base " + inputs.getPath("no-patch")}[name], time.Now()
				change := runJSONCommand[struct{ ID uint64 }](w, "chunk put events %s --range 0:2000000 --force %s", inputs.getPath(name), flags)
				returnedAfter := time.Since(start)
				w.runCommand("change status %d --wait", change.ID)
				t.Logf("%s %s: returned %.2f served %.2f", originKind, name, returnedAfter.Seconds(), time.Since(start).Seconds())
			}
		})
	}
}

// buildHashRows returns rows of about 250 bytes.
func buildHashRows(count int) []byte {
	rows, random := make([]byte, 0, 256*count), make([]byte, 100)
	for key := range count {
		_, _ = rand.Read(random)
		rows = fmt.Appendf(rows, "{\"key\":%d,\"hash\":\"%x\",\"input\":\"%x\",\"value\":%d}\n", key, random[:32], random[32:], key%20_000)
	}
	return rows
}

// startDelayedS3 starts SeaweedFS behind a proxy that delays each request.
func startDelayedS3(t *testing.T, delay time.Duration) localcluster.Config {
	s3, _ := origintest.StartSeaweedFS(t)
	target, err := url.Parse(s3.Endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(delay)
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return localcluster.Config{OriginURL: "s3://archive/chunks", GetEnvironment: func(*localcluster.Node) []string {
		return []string{"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey, "CHUNKSCHED_S3_ENDPOINT=" + server.URL}
	}}
}
