package origin_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

const waitTimeout = 2 * time.Minute

func TestFileOriginInCluster(t *testing.T) {
	t.Parallel()
	cluster := pkitest.New(t)
	scheduler, schedulerAddress := cluster.ServeScheduler("s1", http.NewServeMux())
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), JoinToken: cluster.CreateToken(pki.RoleOrigin, "origin", schedulerAddress)})
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"https://" + address}, Credentials: scheduler})
	require.NoError(t, err)
	publisher := origin.NewHTTPClient(cluster.IssueIdentity(pki.Identity{Role: pki.RolePublisher, Name: "p1", Datasets: []string{"blocks"}}))
	worker := origin.NewClient(cluster.Issue(pki.RoleWorker, "w1"), "test")
	content := generateContent(100_000)

	upload, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content), keepContentURL)
	require.NoError(t, err)
	require.Len(t, upload.Parts, 1)
	require.Equal(t, http.StatusCreated, sendRequest(t, publisher, http.MethodPut, upload.Parts[0].PutUrl, content).status)
	resolved, err := set.ResolveURL(t.Context(), upload.Url)
	require.NoError(t, err)
	received, err := readRange(t, worker, resolved, newRange(500, 70_000, 100_000))
	require.NoError(t, err)
	assert.Equal(t, content[500:70_500], received)

	repeated, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", content), keepContentURL)
	require.NoError(t, err)
	assert.Empty(t, repeated.Parts)
	wrongSize := newUploadRequest("blocks", content)
	wrongSize.Size++
	next, err := set.CreateUpload(t.Context(), wrongSize, keepContentURL)
	require.NoError(t, err)
	assert.Equal(t, upload.Url+"-1", next.Parts[0].PutUrl, "an object of another size is neither reused nor replaced")
	wrongSize.Generation = 16
	_, err = set.CreateUpload(t.Context(), wrongSize, keepContentURL)
	assert.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))

	smallURL := "https://" + address + "/blocks/" + getDigest([]byte("x"))
	otherURL := strings.Replace(smallURL, "blocks", "logs", 1)
	assert.Equal(t, http.StatusForbidden, sendRequest(t, worker.HTTP, http.MethodPut, smallURL, []byte("x")).status)
	assert.Equal(t, http.StatusForbidden, sendRequest(t, publisher, http.MethodPut, otherURL, []byte("x")).status)
	assert.Equal(t, http.StatusCreated, sendRequest(t, origin.NewHTTPClient(cluster.Issue(pki.RoleAdmin, "a")), http.MethodPut, otherURL, []byte("x")).status)
	assert.Equal(t, http.StatusForbidden, sendRequest(t, publisher, http.MethodGet, otherURL, nil).status)
	for name, credentials := range map[string]*pki.Credentials{
		"gateway": cluster.Issue(pki.RoleGateway, "g1"), "anonymous": nil, "other cluster": pkitest.New(t).Issue(pki.RoleWorker, "w1"),
	} {
		_, err := readRange(t, origin.NewClient(credentials, "test"), resolved, newRange(0, 1, 100_000))
		require.Error(t, err, name)
		assert.Equal(t, origin.KindTransient, origin.GetKind(err), "%s: a refused client must not fail a change", name)
	}

	scheduler.SetRevokedNames([]string{"p1", "w1"})
	if request, err := http.NewRequest(http.MethodPut, smallURL, strings.NewReader("x")); assert.NoError(t, err) {
		// The origin either refuses the request or, if it has polled, the connection.
		if response, err := publisher.Do(request); err == nil {
			response.Body.Close()
		}
	}
	admin := origin.NewHTTPClient(cluster.Issue(pki.RoleAdmin, "a"))
	assert.Equal(t, http.StatusNotFound, sendRequest(t, admin, http.MethodGet, smallURL, nil).status)
	assert.Eventually(t, func() bool {
		_, err := readRange(t, worker, resolved, newRange(0, 1, 100_000))
		return err != nil
	}, waitTimeout, 50*time.Millisecond)
}

func TestFileOriginUploads(t *testing.T) {
	t.Parallel()
	config := origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true}
	address, stop := origintest.StartFileOrigin(t, config)
	client, content := origin.NewHTTPClient(nil), []byte("0123456789")
	path := "/blocks/" + getDigest(content)
	objectURL := "http://" + address + path

	wrongHash := sendRequest(t, client, http.MethodPut, objectURL, []byte("other"))
	assert.Equal(t, http.StatusBadRequest, wrongHash.status)
	assert.Contains(t, wrongHash.body, getDigest([]byte("other")))
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: origin\r\nContent-Length: 10\r\n\r\n01234", path)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	truncated, _ := io.ReadAll(connection)
	assert.Contains(t, string(truncated), "400 Bad Request")
	assert.Equal(t, http.StatusNotFound, sendRequest(t, client, http.MethodGet, objectURL, nil).status)

	assert.Equal(t, http.StatusCreated, sendRequest(t, client, http.MethodPut, objectURL, content).status)
	assert.Equal(t, http.StatusOK, sendRequest(t, client, http.MethodPut, objectURL, content).status)
	assert.Equal(t, http.StatusBadRequest, sendRequest(t, client, http.MethodPut, objectURL, []byte("other")).status)
	assert.Equal(t, http.StatusMethodNotAllowed, sendRequest(t, client, http.MethodDelete, objectURL, nil).status)
	assert.Equal(t, http.StatusBadRequest, sendRequest(t, client, http.MethodPut, "http://"+address+"/blocks/name", content).status)
	leftovers, err := os.ReadDir(filepath.Join(config.DataDirectory, "uploads"))
	require.NoError(t, err)
	assert.Empty(t, leftovers)

	foreignKey := "blocks/" + getDigest([]byte("x"))
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, "objects", foreignKey), []byte("y"), 0o600))
	assert.Equal(t, http.StatusConflict, sendRequest(t, client, http.MethodPut, "http://"+address+"/"+foreignKey, []byte("x")).status)

	second := config
	second.ListenAddress = "127.0.0.1:0"
	assert.ErrorContains(t, origin.Run(t.Context(), second), "in use by another process")
	stop()
	address, _ = origintest.StartFileOrigin(t, config)
	assert.Equal(t, string(content), sendRequest(t, client, http.MethodGet, "http://"+address+path, nil).body)
	assert.Equal(t, "10", sendRequest(t, client, http.MethodHead, "http://"+address+path, nil).header.Get("Content-Length"))
}

func TestFileOriginConfinesPaths(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: directory, PlainHTTP: true})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "private"), []byte("confidential"), 0o600))
	require.NoError(t, os.Symlink("../private", filepath.Join(directory, "objects", "link")))
	require.NoError(t, os.Symlink("..", filepath.Join(directory, "objects", "parent")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "objects", "empty"), 0o700))
	client := origin.NewHTTPClient(nil)
	for _, path := range []string{"/../private", "/%2e%2e/private", "/..%2fprivate", "/link", "/parent/private", "/empty", "/", "//private", "/a%00b", "/" + strings.Repeat("a", 300)} {
		response := sendRequest(t, client, http.MethodGet, "http://"+address+path, nil)
		assert.Contains(t, []int{http.StatusBadRequest, http.StatusNotFound}, response.status, path)
	}
	assert.GreaterOrEqual(t, sendRequest(t, client, http.MethodPut, "http://"+address+"/parent/"+getDigest(nil), nil).status, 400)
	assert.NoFileExists(t, filepath.Join(directory, getDigest(nil)))
}

func TestFileOriginNeedsTokenByDefault(t *testing.T) {
	err := origin.Run(t.Context(), origin.Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0"})
	assert.ErrorContains(t, err, "a join token is required")
}
