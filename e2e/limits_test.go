package e2e

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
)

// openConnection completes the TLS handshake, unless credentials is nil or the node has no TLS.
func openConnection(t *testing.T, credentials *pki.Credentials, target node) net.Conn {
	connection, err := net.Dial("tcp", getAddress(target))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	if credentials == nil || strings.HasPrefix(target.URL, "http:") {
		return connection
	}
	secured := tls.Client(connection, credentials.ClientTLS(pki.Role(target.Role), target.Name))
	require.NoError(t, secured.Handshake())
	return secured
}

// sendRawRequest sends text unchanged, and returns the status and body of the response.
func sendRawRequest(t *testing.T, connection net.Conn, text string) (int, string) {
	t.Helper()
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err, "%.80s", text)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func formatRequest(method, path string, contentLength int64) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", method, path, contentLength)
}

func TestEveryPortRefusesOversizedAndSlowClients(t *testing.T) {
	const idleConnectionCount = 100
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	stopReaders := startReaders(t, dev)
	member := loadCredentials(t, w.getCredentialsDirectory(dev.getNode("worker-1")))
	admin := loadCredentials(t, w.getPath("cluster", "pki", "admin"))

	var slowClients sync.WaitGroup
	defer slowClients.Wait()
	startSlowClient := func(credentials *pki.Credentials, target node, text string) {
		connection := openConnection(t, credentials, target)
		_, err := io.WriteString(connection, text)
		require.NoError(t, err)
		slowClients.Go(func() {
			_, err := io.Copy(io.Discard, connection)
			assert.NotErrorIs(t, err, os.ErrDeadlineExceeded, "%s did not close the connection that sent %q", target.Name, text)
		})
	}
	for name, path := range map[string]string{
		w.getStatus().Leader: "/healthz", "gateway-1": "/v1/datasets/events/rows", "worker-1": "/v1/versions/1", "origin": "",
	} {
		target := dev.getNode(name)
		for range idleConnectionCount {
			startSlowClient(nil, target, "")
		}
		startSlowClient(member, target, "GET / HTTP/1.1\r\nHost: no")
		if path != "" { // The origin allows a body to stall for a minute.
			startSlowClient(member, target, formatRequest(http.MethodGet, path, 10))
		}
		status, _ := sendRawRequest(t, openConnection(t, member, target), "GET / HTTP/1.1\r\nHost: node\r\nFiller: "+strings.Repeat("x", 40<<10)+"\r\n\r\n")
		assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, status, name)
	}

	// Each refusal precedes the body, which is never sent.
	for _, oversized := range []struct {
		credentials        *pki.Credentials
		name, method, path string
		size               int64
		expectedStatus     int
	}{
		{admin, "scheduler-1", http.MethodPost, "/chunksched.v1.SchedulerService/SubmitChange", 65 << 20, http.StatusTooManyRequests},
		{member, "scheduler-1", http.MethodPost, "/chunksched.v1.NodeService/GetChunkSources", 5 << 20, http.StatusTooManyRequests},
		{nil, "gateway-1", http.MethodPost, "/v1/datasets/events/query", 2 << 20, http.StatusRequestEntityTooLarge},
		{admin, "origin", http.MethodPut, "/events/" + strings.Repeat("0", 64), 2 << 40, http.StatusRequestEntityTooLarge},
	} {
		connection := openConnection(t, oversized.credentials, dev.getNode(oversized.name))
		status, body := sendRawRequest(t, connection, formatRequest(oversized.method, oversized.path, oversized.size))
		assert.Equal(t, oversized.expectedStatus, status, oversized.path)
		assert.Contains(t, body, "limit", oversized.path)
	}
	w.putRows(100, 1)
	slowClients.Wait()
	stopReaders()
}

func TestFloodIsRefusedAtTheConfiguredLimits(t *testing.T) {
	const queryLimit = 4
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=2s")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	killNode(t, worker)
	killNode(t, gateway)
	w.startNode(&worker, "--query-capacity", "5/s")
	w.startNode(&gateway, "--max-concurrent-queries", fmt.Sprint(queryLimit))
	waitUntilNodeIsReady(t, worker)
	waitUntilNodeIsReady(t, gateway)

	var stalled []net.Conn
	for range queryLimit {
		stalled = append(stalled, openConnection(t, nil, gateway))
		_, err := io.WriteString(stalled[len(stalled)-1], formatRequest(http.MethodPost, "/v1/datasets/events/query", 10))
		require.NoError(t, err)
	}
	waitUntil(t, "the gateway runs the stalled queries", func() bool { return sumMetric(t, gateway, "gateway_queries_in_flight") == queryLimit })
	_, _, err := fetchRows(gateway, 100)
	assert.ErrorContains(t, err, "too_many_queries")
	for _, connection := range stalled {
		connection.Close()
	}

	credentials := loadCredentials(t, w.getCredentialsDirectory(gateway))
	waitUntil(t, "the worker refuses reads above its capacity", func() bool {
		var requests sync.WaitGroup
		for range 20 {
			requests.Go(func() {
				status, body := sendRequest(t, credentials, worker, http.MethodGet, "/v1/versions/1", "")
				assert.True(t, status == http.StatusTooManyRequests || body == buildRows(0, 100, 0), "status %d: %.200s", status, body)
			})
		}
		requests.Wait()
		return sumMetric(t, worker, "worker_request_overloads_total") > 0
	})
	w.putRows(100, 1)
	assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events --from 0 --to 100"))
}

func TestNamesAndURLsStayInsideTheirDirectories(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	origin, worker := dev.getNode("origin"), dev.getNode("worker-1")
	for _, name := range []string{"..", "../events", "a/b", `a\b`, ".hidden", "a%2fb", strings.Repeat("a", 129)} {
		assert.Contains(t, w.runFailingCommand("dataset create %s", name), "name")
		assert.Contains(t, w.runFailingCommand("token create --role admin --name %s", name), "name")
	}

	outside := listenOnLoopback(t).Addr().String()
	for _, chunkURL := range []string{
		"https://" + outside + "/a", "file://" + w.getPath("rows.jsonl"), origin.URL + "@" + outside + "/a",
		origin.URL + "/../private", origin.URL + "/events/%2e%2e/%2e%2e/private", origin.URL + "/events%2f..%2f..%2fprivate",
	} {
		w.writeFile("manifest.csv", fmt.Sprintf("100,200,%s,1,%064d\n", chunkURL, 0))
		assert.Contains(t, w.runFailingCommand("chunk import events manifest.csv"), "url", chunkURL)
	}

	const secret = "content outside the served directory"
	for _, target := range []node{origin, worker} {
		require.NoError(t, os.WriteFile(filepath.Join(target.DataDirectory, "private"), []byte(secret), 0o600))
	}
	require.NoError(t, os.Symlink("../private", filepath.Join(origin.DataDirectory, "objects", "link")))
	credentials := loadCredentials(t, w.getCredentialsDirectory(worker))
	for name, paths := range map[string][]string{
		"origin":    {"/../private", "/%2e%2e/private", "/events/..%2f..%2fprivate", "/link"},
		"worker-1":  {"/v1/versions/../private", "/v1/versions/..%2fprivate", "/v1/versions/1/../../private"},
		"gateway-1": {"/v1/datasets/..%2f..%2fprivate/rows", "/v1/datasets/events/snapshots/1/versions/..%2fprivate"},
	} {
		for _, path := range paths {
			status, body := sendRawRequest(t, openConnection(t, credentials, dev.getNode(name)), formatRequest(http.MethodGet, path, 0))
			assert.Contains(t, []int{http.StatusBadRequest, http.StatusNotFound}, status, "%s %s", name, path)
			assert.NotContains(t, body, secret)
		}
	}
}
