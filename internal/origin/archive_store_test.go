package origin_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
)

// mockProbeObject answers the S3 requests of origin.ProbeStore.
type mockProbeObject struct {
	ignoresCondition bool
	mutex            sync.Mutex
	content          []byte
}

func isArchiveRequest(request *http.Request) bool {
	return strings.Contains(request.URL.RequestURI(), origin.ArchiveDirectory)
}

func (o *mockProbeObject) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	switch prefix := request.URL.Query().Get("prefix"); {
	case !isArchiveRequest(request):
		writer.WriteHeader(http.StatusNotFound)
	case prefix != "":
		fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%sconditional-write</Key></Contents></ListBucketResult>", prefix)
	case request.Method == http.MethodGet:
		writer.Header().Set("Last-Modified", "Mon, 01 Jan 2001 00:00:00 GMT")
		_, _ = writer.Write(o.content)
	case o.content != nil && request.Header.Get("If-None-Match") == "*" && !o.ignoresCondition:
		writer.WriteHeader(http.StatusPreconditionFailed)
	default:
		o.content, _ = io.ReadAll(request.Body)
	}
}

func TestServiceWithoutConditionalWritesGetsNoArchiveAndNoUpload(t *testing.T) {
	for expectedText, handler := range map[string]http.HandlerFunc{
		"ignores If-None-Match": (&mockProbeObject{ignoresCondition: true}).ServeHTTP,
		"not implemented": func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut {
				http.Error(writer, formatS3Error("NotImplemented", "not implemented"), http.StatusNotImplemented)
			} else {
				writer.WriteHeader(http.StatusNotFound)
			}
		},
	} {
		set := newMockS3Set(t, handler)
		require.ErrorIs(t, origin.ProbeStore(t.Context(), set.ListArchiveStores("a")[0]), origin.ErrUnusableStore)
		_, err := set.CreateUpload(t.Context(), newUploadRequest("blocks", []byte("x")), keepContentURL)
		assert.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
		assert.ErrorContains(t, err, expectedText)
	}
}

func TestContendedWriteIsRepeatedAndNeverCountsAsExisting(t *testing.T) {
	for _, status := range []int{http.StatusConflict, http.StatusTooManyRequests} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			var refusalCount atomic.Int64
			object := &mockProbeObject{}
			store := newMockS3Set(t, func(writer http.ResponseWriter, request *http.Request) {
				if refusalCount.Add(-1) >= 0 {
					writer.WriteHeader(status)
				} else {
					object.ServeHTTP(writer, request)
				}
			}).ListArchiveStores("a")[0]
			refusalCount.Store(1000)
			err := store.Create(t.Context(), "log/1", []byte("x"))
			require.Error(t, err)
			require.NotErrorIs(t, err, fs.ErrExist)
			require.NotErrorIs(t, err, origin.ErrUnusableStore)
			refusalCount.Store(4)
			require.NoError(t, store.Create(t.Context(), "log/1", []byte("x")))
			assert.ErrorIs(t, store.Create(t.Context(), "log/1", []byte("y")), fs.ErrExist)
		})
	}
}

// After a failed request, a writer must repeat the dozen requests that find the head, while its peers probe the store.
func TestThrottledArchiveRequestIsRepeated(t *testing.T) {
	t.Parallel()
	var refusalCount atomic.Int64
	object := &mockProbeObject{}
	store := newMockS3Set(t, func(writer http.ResponseWriter, request *http.Request) {
		if refusalCount.Add(-1) >= 0 {
			http.Error(writer, formatS3Error("SlowDown", "reduce the rate"), http.StatusServiceUnavailable)
		} else {
			object.ServeHTTP(writer, request)
		}
	}).ListArchiveStores("a")[0]
	// The S3 client makes three attempts by itself.
	const throttledCount = 4
	refusalCount.Store(throttledCount)
	assert.NoError(t, store.Create(t.Context(), "log/1", []byte("x")))
	refusalCount.Store(throttledCount)
	content, err := store.Read(t.Context(), "log/1")
	assert.NoError(t, err)
	assert.Equal(t, "x", string(content))
	refusalCount.Store(throttledCount)
	names, err := store.List(t.Context(), "log", "")
	assert.NoError(t, err)
	assert.Len(t, names, 1)
}

func TestNoChunkURLReachesAnArchive(t *testing.T) {
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"https://127.0.0.1:1"}})
	require.NoError(t, err)
	for _, path := range []string{
		"_chunksched-archive/a/log/1", "blocks/_chunksched-archive/a/log/1", "%5Fchunksched-archive/a", "%255Fchunksched-archive/a",
		"_CHUNKSCHED-Archive/a", "_chunksched-archive;x/a", `blocks\_chunksched-archive\a`,
	} {
		objectURL := "https://127.0.0.1:1/" + path
		_, resolveErr := set.ResolveURL(t.Context(), objectURL)
		for _, err := range []error{set.CheckURL(objectURL), resolveErr, set.DeleteObject(t.Context(), objectURL)} {
			assert.ErrorContains(t, err, "reserved", path)
		}
	}
	assert.NoError(t, set.CheckURL("https://127.0.0.1:1/my_chunksched-archive/a"))
}

func TestFileOriginAdmitsOnlySchedulersToAnArchive(t *testing.T) {
	t.Parallel()
	cluster := pkitest.New(t)
	scheduler, schedulerAddress := cluster.ServeScheduler("s1", http.NewServeMux())
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), JoinToken: cluster.CreateToken(pki.RoleOrigin, "origin", schedulerAddress)})
	set, err := origin.NewSet(origin.SetConfig{URLs: []string{"https://" + address}, Credentials: scheduler})
	require.NoError(t, err)
	store := set.ListArchiveStores("a")[0]
	require.NoError(t, store.Create(t.Context(), "log/1", []byte("segment")))
	for _, credentials := range []*pki.Credentials{
		cluster.Issue(pki.RoleWorker, "w1"), cluster.Issue(pki.RoleAdmin, "a1"),
		cluster.IssueIdentity(pki.Identity{Role: pki.RolePublisher, Name: "p1", Datasets: []string{pki.AllDatasets}}),
	} {
		for _, request := range []string{"GET log/1", "HEAD log/1", "DELETE log/1", "PUT log/2", "GET log?list-after="} {
			method, key, _ := strings.Cut(request, " ")
			status := sendRequest(t, origin.NewHTTPClient(credentials), method, store.URL()+"/"+key, nil).status
			assert.Equal(t, http.StatusForbidden, status, "%s by %s", request, credentials.Identity())
		}
	}
	names, err := store.List(t.Context(), "log", "")
	require.NoError(t, err)
	assert.Equal(t, []string{"1"}, names)
}

func TestOnlyAFileOriginOfThisReleaseCanDenyAnArchive(t *testing.T) {
	for interfaceVersion, expectedText := range map[string]string{"": "read-only", "2": "upgrade it first"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Chunksched-Origin", interfaceVersion)
			writer.WriteHeader(http.StatusNotFound)
		}))
		t.Cleanup(server.Close)
		set, err := origin.NewSet(origin.SetConfig{URLs: []string{server.URL}})
		require.NoError(t, err)
		_, err = set.ListArchiveStores("a")[0].Read(t.Context(), "log/1")
		require.ErrorIs(t, err, origin.ErrUnusableStore)
		assert.ErrorContains(t, err, expectedText)
	}
}
