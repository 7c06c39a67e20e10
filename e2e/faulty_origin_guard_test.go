package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/cli/localcluster"
)

// originFault answers a request in place of files.
type originFault func(files http.Handler, writer http.ResponseWriter, request *http.Request)

// startFaultyImportCluster is startImportCluster with an origin that applies fault, once it is set, to the paths with prefix.
func startFaultyImportCluster(t *testing.T, prefix string) (_ importCluster, fault *atomic.Pointer[originFault]) {
	c, fault := importCluster{workspace: newWorkspace(t)}, new(atomic.Pointer[originFault])
	files := http.FileServer(http.Dir(c.getPath("objects")))
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if serve := fault.Load(); serve != nil && strings.HasPrefix(request.URL.Path, prefix) {
			(*serve)(files, writer, request)
		} else {
			files.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(origin.Close)
	c.originURL = origin.URL
	cluster, _ := c.openCluster(localcluster.Config{OriginURL: origin.URL, Settings: map[string]string{"cycle": "100ms"}})
	addNode(t, cluster, newWorkerSpec())
	c.runCommand("dataset create events --replicas 1")
	return c, fault
}

func TestRowsAreComparedThroughAnOriginThatRefusesSomeRequests(t *testing.T) {
	t.Parallel()
	var requestCount, runningCount atomic.Int64
	for name, serve := range map[string]originFault{
		"every tenth": func(files http.Handler, writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1)%10 == 0 {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			files.ServeHTTP(writer, request)
		},
		"above four concurrent": func(files http.Handler, writer http.ResponseWriter, request *http.Request) {
			if runningCount.Add(1) > 4 {
				runningCount.Add(-1)
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			time.Sleep(10 * time.Millisecond)
			runningCount.Add(-1)
			files.ServeHTTP(writer, request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, fault := startFaultyImportCluster(t, "/")
			c.writeManifest("first.jsonl", 0, 1000, buildPaddedRows(1000, 6e6))
			c.runCommand(forcedImport)
			c.writeManifest("few.jsonl", 0, 1000, buildPaddedRows(100, 6e6))
			fault.Store(&serve)
			assert.Contains(t, c.runFailingCommand("%s --timeout 40s", forcedImport), "only 100 rows would replace all 1000 rows")
			fault.Store(nil)
			c.writeManifest("second.jsonl", 0, 1000, buildPaddedRows(999, 6e6))
			fault.Store(&serve)
			c.runCommand("%s --timeout 40s", forcedImport)
		})
	}
}

func TestReplacedObjectDoesNotBlockACorrectionOfJSONLines(t *testing.T) {
	t.Parallel()
	first := buildPaddedRows(100, 20e3)
	for name, serve := range map[string]originFault{
		"down": func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		},
		"hanging": func(_ http.Handler, _ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"overwritten with more rows": func(_ http.Handler, writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(buildPaddedRows(2000, 0)[:len(first)]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, fault := startFaultyImportCluster(t, "/first")
			c.writeManifest("first.jsonl", 0, 100, first)
			c.runCommand(forcedImport)
			fault.Store(&serve)
			second := buildPaddedRows(100, 21e3)
			c.writeManifest("second.jsonl", 0, 100, second)
			c.runCommand("%s --timeout 40s", forcedImport)
			assert.Equal(t, second, c.runCommand("query events"))
		})
	}
}

func TestSlowOriginDoesNotHoldARevert(t *testing.T) {
	c, fault := startFaultyImportCluster(t, "/first")
	c.importRows("first", 0)
	correction, right := c.importRows("second", 1), buildRows(0, 100, 0)
	fault.Store(new(originFault(func(files http.Handler, writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Range") == "bytes=0-0" {
			files.ServeHTTP(writer, request)
			return
		}
		var offset int
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, len(right)-1, len(right)))
		writer.WriteHeader(http.StatusPartialContent)
		for ; offset < len(right) && request.Context().Err() == nil; offset++ {
			_, _ = writer.Write([]byte{right[offset]})
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(100 * time.Millisecond)
		}
	})))
	c.runCommand("change revert %d --wait --timeout 40s", correction)
	assert.Equal(t, right, c.runCommand("query events"))
}

func TestRestoreAndItsUndoKeepAStatedFormat(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "cycle=100ms")
	rows := w.runCommand("query events")
	w.runCommand("backup rows.backup")
	w.runCommand("dataset delete events --wait")
	w.runCommand("dataset create events --replicas 1 --format opaque")
	w.writeFile("chunk.bin", "no rows")
	w.runCommand("chunk put events chunk.bin --range 0:100 --wait")
	w.runCommand("backup opaque.backup")

	w.runCommand("restore rows.backup")
	assert.Contains(t, w.runCommand("dataset list"), "opaque", "after a restore")
	assert.Equal(t, rows, w.runCommand("query events"))
	w.runCommand("restore opaque.backup")
	assert.Contains(t, w.runCommand("dataset list"), "opaque", "after its undo")
	w.writeFile("chunk.bin", "still no rows")
	w.runCommand("chunk put events chunk.bin --range 100:200 --wait")
}
