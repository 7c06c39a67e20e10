package e2e

import (
	"cmp"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

const slowDownBody = `<?xml version="1.0" encoding="UTF-8"?><Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>`

// s3Proxy counts the responses to each S3 operation, and can throttle. It keeps
// the Host header, which signatures cover.
type s3Proxy struct {
	*httptest.Server
	mutex sync.Mutex
	// throttled is true while every operation gets SlowDown on each other request.
	throttled bool
	// counts is keyed by the operation, and by the operation and status.
	counts map[string]int
	// resumedCount counts the downloads refused for an expired URL at an offset above 0.
	resumedCount int
}

func getS3Operation(request *http.Request) string {
	switch query := request.URL.Query(); {
	case query.Has("uploads"):
		return "CreateMultipartUpload"
	case query.Has("partNumber"):
		return "UploadPart"
	case query.Has("uploadId") && request.Method == http.MethodPost:
		return "CompleteMultipartUpload"
	default:
		return request.Method
	}
}

func startS3Proxy(t *testing.T, endpoint string) *s3Proxy {
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy, forwarder := &s3Proxy{counts: map[string]int{}}, httputil.NewSingleHostReverseProxy(target)
	forwarder.ModifyResponse = func(response *http.Response) error {
		proxy.mutex.Lock()
		defer proxy.mutex.Unlock()
		proxy.counts[getS3Operation(response.Request)+" "+strconv.Itoa(response.StatusCode)]++
		if selected := response.Request.Header.Get("Range"); response.StatusCode == http.StatusForbidden && selected != "" && !strings.HasPrefix(selected, "bytes=0-") {
			proxy.resumedCount++
		}
		return nil
	}
	proxy.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !proxy.shouldThrottle(getS3Operation(request)) {
			forwarder.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		writer.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(writer, slowDownBody)
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

func (p *s3Proxy) shouldThrottle(operation string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.throttled {
		return false
	}
	if p.counts[operation]++; p.counts[operation]%2 == 0 {
		return false
	}
	p.counts[operation+" 503"]++
	return true
}

// finishPhase returns and clears the counts, and sets throttled for the next phase.
func (p *s3Proxy) finishPhase(throttled bool) (counts map[string]int, resumedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts, resumedCount = p.counts, p.resumedCount
	p.counts, p.resumedCount, p.throttled = map[string]int{}, 0, throttled
	return counts, resumedCount
}

func TestClusterOnS3(t *testing.T) {
	w := newWorkspace(t)
	s3, _ := origintest.StartSeaweedFS(t)
	proxy := startS3Proxy(t, s3.Endpoint)
	cluster, gateway := w.openCluster(localcluster.Config{OriginURL: "s3://archive/chunks", GetEnvironment: func(member *localcluster.Node) []string {
		if member.Role != localcluster.RoleScheduler {
			return nil
		}
		return []string{
			"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey, "CHUNKSCHED_S3_REGION=" + s3.Region,
			"CHUNKSCHED_S3_ENDPOINT=" + proxy.URL, "CHUNKSCHED_S3_PART_SIZE=5MiB", "CHUNKSCHED_S3_URL_LIFETIME=3s",
		}
	}})
	worker := addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	const size = 11 << 20
	putAndRead := func(seed byte, size int) {
		t.Helper()
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
		w.writeFile("chunk.bin", string(content))
		w.runCommand("chunk put events chunk.bin --format opaque --range 0:100 --force --allow-shrink --wait")
		published := w.listChunks()[0]
		require.True(t, strings.HasPrefix(published.URL, "s3://archive/chunks/events/"), published.URL)
		served := requireResponse(t, "GET", listChunkURLs(t, gateway)[0], "", 200)
		require.Equal(t, sha256.Sum256(content), sha256.Sum256([]byte(served)))
	}

	putAndRead(1, size)
	counts, _ := proxy.finishPhase(true)
	t.Logf("multipart: %v", counts)
	assert.Equal(t, 3, counts["UploadPart 200"])
	assert.Equal(t, 1, counts["CompleteMultipartUpload 200"])
	assert.Positive(t, counts["GET 206"]+counts["GET 200"])

	putAndRead(2, size)
	putAndRead(3, 1000)
	counts, _ = proxy.finishPhase(false)
	t.Logf("throttled: %v", counts)
	for _, operation := range []string{"HEAD", "CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload", "PUT", "GET"} {
		assert.Positive(t, counts[operation+" 503"], operation)
	}

	// At this budget the download takes more than three URL lifetimes.
	w.runCommand("worker set --data-dir %s --download-budget 1MiB/s", worker.DataDirectory)
	bytesBefore, startedAt := sumMetric(t, worker, "worker_downloaded_bytes_total"), time.Now()
	putAndRead(4, size)
	counts, resumedCount := proxy.finishPhase(false)
	t.Logf("expiring, in %s: %v", time.Since(startedAt), counts)
	assert.Positive(t, resumedCount, "URLs that expired in mid-download")
	assert.Less(t, sumMetric(t, worker, "worker_downloaded_bytes_total")-bytesBefore, 1.2*size, "the download resumes at its offset")
}

func TestLeaderWithWrongS3CredentialsTransfersLeadership(t *testing.T) {
	w := newWorkspace(t)
	s3, _ := origintest.StartSeaweedFS(t)
	const faultyName = "scheduler-1"
	cluster, gateway := w.openCluster(localcluster.Config{OriginURL: "s3://archive/chunks", GetEnvironment: func(member *localcluster.Node) []string {
		secret := s3.SecretAccessKey
		if member.Name == faultyName {
			secret = "expired"
		}
		return []string{"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + secret, "CHUNKSCHED_S3_ENDPOINT=" + s3.Endpoint}
	}})
	// With six workers, one almost always has its stream to the faulty scheduler.
	for range 6 {
		addNode(t, cluster, newWorkerSpec())
	}
	w.runCommand("dataset create events --replicas 6")
	w.waitUntilSchedulersRecover()
	if w.getStatus().Leader != faultyName {
		w.runCommand("leader transfer %s", faultyName)
	}
	w.putRows(100, 0)
	assert.NotEqual(t, faultyName, w.getStatus().Leader)
	requireRevision(t, gateway, 0)
}

// startDenyingEndpoint answers with AccessDenied to each request that isDenied selects.
func (p *s3Proxy) startDenyingEndpoint(t *testing.T, isDenied func(*http.Request) bool) (endpoint string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isDenied(request) {
			p.Config.Handler.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		http.Error(writer, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>", http.StatusForbidden)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// Each scheduler has its own endpoint, which stands for its permissions.
func TestSchedulersWithoutS3PermissionsBlockNothing(t *testing.T) {
	w := newWorkspace(t)
	s3, _ := origintest.StartSeaweedFS(t)
	proxy, endpoints := startS3Proxy(t, s3.Endpoint), map[string]string{}
	var deniedReader atomic.Value
	const deniedWriter = "scheduler-1"
	names := []string{deniedWriter, "scheduler-2", "scheduler-3"}
	for _, name := range names {
		endpoints[name] = proxy.startDenyingEndpoint(t, func(request *http.Request) bool {
			if request.Method == http.MethodPut || request.Method == http.MethodPost {
				return name == deniedWriter
			}
			return request.Method == http.MethodGet && name == deniedReader.Load()
		})
	}
	cluster, gateway := w.openCluster(localcluster.Config{OriginURL: "s3://archive/chunks", GetEnvironment: func(member *localcluster.Node) []string {
		return []string{
			"AWS_ACCESS_KEY_ID=" + s3.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s3.SecretAccessKey,
			"CHUNKSCHED_S3_ENDPOINT=" + cmp.Or(endpoints[member.Name], proxy.URL),
		}
	}})
	addNode(t, cluster, newWorkerSpec())
	w.runCommand("dataset create events --replicas 1")
	w.waitUntilSchedulersRecover()
	if w.getStatus().Leader != deniedWriter {
		w.runCommand("leader transfer %s", deniedWriter)
	}
	// The worker has its stream to one of them.
	for revision, name := range names {
		deniedReader.Store(name)
		w.writeFile("rows.jsonl", buildRows(0, 100, revision))
		w.runCommand("chunk put events rows.jsonl --range 0:100 --force --no-patch --wait")
		requireRevision(t, gateway, revision)
	}
	assert.NotContains(t, w.runCommand("status"), "faulty")
}
