package worker

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// startStalledEdit returns once the worker has written some of version 2, while the origin withholds
// the end of its patch. The origin answers that range when it receives a status.
func startStalledEdit(t *testing.T) (w *testWorker, edited []byte, lastStatus chan int) {
	f := newFixture(t)
	w = f.createWorker("alpha")
	w.config.Capacity, w.config.DownloadBudget = 100<<20, 20<<20
	base := f.addObject(1, 12<<20)
	w.startProcess().placeReplica(1)
	edited, lastStatus = slices.Concat(base, f.addObject(9, 4<<20)), make(chan int, 1)
	f.addData(2, edited, f.addPatch(base, edited))
	lastByte := fmt.Sprintf("-%d", f.scheduler.orders[2].Chunk.Patch.Size-1)
	f.interceptOrigin(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/patch" || !strings.HasSuffix(request.Header.Get("Range"), lastByte) {
			return false
		}
		select {
		case status := <-lastStatus:
			if lastStatus <- status; status == http.StatusPartialContent {
				return false
			}
			writer.WriteHeader(status)
		case <-request.Context().Done():
		}
		return true
	})
	// A loaded machine must not make the withheld range time out.
	f.scheduler.commitChange(func() { f.scheduler.settings.HeartbeatInterval = 2 * time.Second })
	w.setState(2, stateAssigned)
	w.waitUntil(func() bool {
		info, err := os.Stat(w.getPath("partial", 2))
		return err == nil && info.Size() > 0
	})
	return w, edited, lastStatus
}

func TestBuildStartsBeforeItsPatchHasArrived(t *testing.T) {
	for status, expectedPaths := range map[int][]string{http.StatusPartialContent: {"/1", "/patch"}, http.StatusNotFound: {"/1", "/patch", "/2"}} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			w, edited, lastStatus := startStalledEdit(t)
			lastStatus <- status
			w.waitUntilComplete(2)
			w.requireServes(2, edited)
			assert.Equal(t, expectedPaths, w.takeRequestedPaths())
		})
	}
}

func TestCancelledEditReleasesItsBaseAndItsFile(t *testing.T) {
	w, _, _ := startStalledEdit(t)
	w.setState(2, pb.ReplicaState_REPLICA_STATE_CANCELLING)
	w.waitUntilAbsent(2)
	assert.NoFileExists(t, w.getPath("partial", 2))
	w.setState(1, stateDropping)
	w.waitUntilAbsent(1)
}

func TestWorkerStopsWhileABuildAwaitsItsPatch(t *testing.T) {
	w, edited, lastStatus := startStalledEdit(t)
	w.stop()
	lastStatus <- http.StatusPartialContent
	w.startProcess().waitUntilComplete(2)
	w.requireServes(2, edited)
	assert.Equal(t, []string{"/1", "/patch"}, w.takeRequestedPaths())
}
