package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

// moveArchive restarts each scheduler with --archive archiveURL, which its command keeps.
func (w workspace) moveArchive(dev *devCluster, archiveURL string) {
	for _, scheduler := range dev.getSchedulers() {
		killNode(w.t, *scheduler)
		scheduler.Command = append(scheduler.Command, "--archive", archiveURL)
		w.startNode(scheduler)
		w.waitUntilSchedulersRecover()
	}
	waitUntil(w.t, "the archive has moved", func() bool { return strings.HasPrefix(w.getArchiveStatus().URL, archiveURL) })
}

// startInterceptedStore returns the URL of a file origin, behind a proxy that answers with each status of intercept but 0.
func startInterceptedStore(t *testing.T, intercept func(*http.Request) int) string {
	address, _ := origintest.StartFileOrigin(t, origin.Config{DataDirectory: t.TempDir(), PlainHTTP: true})
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if status := intercept(request); status != 0 {
			writer.WriteHeader(status)
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestUnreadableArchiveObjectIsReportedUntilItIsReplaced(t *testing.T) {
	var areAllPartsUnreadable, areOldPartsUnreadable atomic.Bool
	var newPartPath atomic.Pointer[string]
	storeURL := startInterceptedStore(t, func(request *http.Request) int {
		switch path := request.URL.Path; {
		case !strings.Contains(path, "/checkpoints/"):
		case request.Method == http.MethodPut && areOldPartsUnreadable.Load():
			newPartPath.Store(&path)
		case request.Method != http.MethodGet:
		case areAllPartsUnreadable.Load(), areOldPartsUnreadable.Load() && (newPartPath.Load() == nil || *newPartPath.Load() != path):
			return http.StatusInternalServerError
		}
		return 0
	})
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.moveArchive(dev, storeURL)
	areAllPartsUnreadable.Store(true)
	areOldPartsUnreadable.Store(true)
	waitUntil(t, "the status and the metric show the damage", func() bool {
		return strings.Contains(w.getArchiveStatus().Problem, "a recovery could fail") && sumMetric(t, dev.getNode(w.getStatus().Leader), "archive_lag_seconds") > 0
	})
	w.putRows(100, 1)
	areAllPartsUnreadable.Store(false)
	waitUntil(t, "a new checkpoint has ended the problem", func() bool { return newPartPath.Load() != nil && w.getArchiveStatus().Problem == "" })
	expected := w.listChunks()[0].SHA256
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	assert.Equal(t, expected, w.listChunks()[0].SHA256)
}

func TestEmptySchedulersStartNoClusterBesideAnUnusableStore(t *testing.T) {
	var isOriginHidden atomic.Bool
	storeURL := startInterceptedStore(t, func(*http.Request) int {
		if isOriginHidden.Load() {
			return http.StatusNotFound
		}
		return 0
	})
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.moveArchive(dev, storeURL)
	w.putRows(100, 1)
	expected := w.listChunks()[0].SHA256
	w.rebootSchedulers(dev.getSchedulers(), func(directory string) error {
		isOriginHidden.Store(true)
		return os.RemoveAll(directory)
	})
	for _, scheduler := range dev.getSchedulers() {
		waitUntilNotReady(t, *scheduler, "unusable store")
	}
	isOriginHidden.Store(false)
	w.waitForEpoch(1)
	assert.Equal(t, expected, w.listChunks()[0].SHA256)
}

func TestLeaderWithoutTheArchiveMountTransfersLeadership(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	// Each scheduler resolves this URL in its own working directory.
	const archiveURL = "file:///proc/self/cwd/shared"
	w.moveArchive(dev, archiveURL)
	unmounted, elsewhere := dev.getSchedulers()[0], w
	elsewhere.directory = t.TempDir()
	killNode(t, *unmounted)
	elsewhere.startNode(unmounted)
	w.waitUntilSchedulersRecover()
	waitUntil(t, "the scheduler without the mount has become the leader", func() bool {
		_, _, err := w.tryCommand("leader transfer %s", unmounted.Name)
		return err == nil
	})
	waitUntil(t, "another scheduler leads", func() bool { leader := w.getStatus().Leader; return leader != "" && leader != unmounted.Name })
	w.putRows(100, 1)
	require.Empty(t, w.getArchiveStatus().Problem)
}
