package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitUntilWorkerStoresProof returns once the worker has stored the proof of a heartbeat that followed the call.
func (w workspace) waitUntilWorkerStoresProof(worker node) {
	name := fmt.Sprint("unused-", time.Now().UnixNano())
	readState := func() string {
		content, _ := os.ReadFile(filepath.Join(worker.DataDirectory, "worker.json"))
		return string(content)
	}
	w.runCommand("node revoke %s", name)
	var state string
	waitUntil(w.t, "the worker has stored the revocation", func() bool { state = readState(); return strings.Contains(state, name) })
	w.runCommand("dataset create %s", name)
	waitUntil(w.t, "the worker has stored a later proof", func() bool { return readState() != state })
}

// replaceArchive restarts the origin with the objects of a result of copyArchive.
func (w workspace) replaceArchive(dev *devCluster, store string) {
	directory := w.getArchiveDirectory()
	origin := &dev.Nodes[slices.IndexFunc(dev.Nodes, func(candidate node) bool { return candidate.Name == "origin" })]
	killNode(w.t, *origin)
	require.NoError(w.t, os.RemoveAll(directory))
	require.NoError(w.t, os.CopyFS(directory, os.DirFS(filepath.Join(store, "_chunksched-archive", filepath.Base(directory)))))
	w.startNode(origin)
}

func (d *devCluster) killSchedulers(t *testing.T) {
	for _, scheduler := range d.listNodes("scheduler") {
		killNode(t, scheduler)
	}
}

// startSchedulers starts stopped schedulers without their marks.
func (w workspace) startSchedulers(schedulers []*node, changeDisk func(directory string) error) {
	w.environment = []string{"RUNTIME_DIRECTORY=" + w.t.TempDir()}
	for _, scheduler := range schedulers {
		require.NoError(w.t, changeDisk(scheduler.DataDirectory))
		w.startNode(scheduler)
	}
}

func TestEmptyDisksSealNoArchiveThatAnotherDiskKnowsToBeLonger(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore, schedulers := w.copyArchive(dev), dev.getSchedulers()
	w.putRows(100, 1)
	w.waitUntilSchedulersRecover()
	dev.killSchedulers(t)
	currentStore := w.copyArchive(dev)
	w.replaceArchive(dev, outdatedStore)
	w.startSchedulers(schedulers[2:], keepDisk)
	waitUntilNotReady(t, *schedulers[2], "recovering")
	w.startSchedulers(schedulers[:2], os.RemoveAll)
	waitUntilNotReady(t, *schedulers[0], "scheduler-3 refuses the recovery")
	w.replaceArchive(dev, currentStore)
	w.waitForEpoch(1)
	assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events --min-snapshot %d", w.getStatus().Snapshot))
}

func TestAcceptedRollbackProtectsItsBackupAndRefusesItsBases(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	outdatedStore := w.copyArchive(dev)
	lostSnapshot := w.putRows(100, 1)
	w.runCommand("backup cluster.backup")
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	dev.killSchedulers(t)
	w.replaceArchive(dev, outdatedStore)
	w.startSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilStatusNames("nodes have seen a longer archive")
	assert.Contains(t, w.runFailingCommand("backup cluster.backup"), "longer archive")
	assert.Contains(t, w.runFailingCommand("pause deletions"), "not yet durable")
	assert.Contains(t, w.runCommand("recover"), "The loss is accepted")
	w.waitForEpoch(2)
	assert.Contains(t, w.runFailingCommand("backup cluster.backup"), "has lost")
	w.runConflictingCommand("chunk delete events --range 0:100 --based-on %d", lostSnapshot)
	waitUntil(t, "the gateway refuses the lost snapshot", func() bool {
		status, body := fetchMonitoring(node{MetricsURL: dev.getNode("gateway-1").URL}, fmt.Sprint("/v1/datasets/events/rows?min_snapshot=", lostSnapshot))
		require.NotEqual(t, buildRows(0, 100, 0), body)
		return status == http.StatusGone
	})
	w.runCommand("restore cluster.backup")
	assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events --min-snapshot %d", w.getStatus().Snapshot))
}

func TestSecondFillFromOneBackupRepeatsNoNumber(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	w.runCommand("backup cluster.backup")
	w.loseSchedulerDisks(dev)
	w.waitForEpoch(1)
	for revision := 1; revision <= 2; revision++ {
		lostSnapshot, lostVersion := w.putRows(100, revision), w.listChunks()[0].Version
		for _, forgetful := range []node{worker, gateway} {
			killNode(t, forgetful)
			require.NoError(t, os.RemoveAll(forgetful.DataDirectory))
		}
		w.loseSchedulerDisksAndArchive(dev)
		w.runCommand("restore cluster.backup")
		require.Greater(t, w.getStatus().Snapshot, max(lostSnapshot, uint64(lostVersion)))
		w.startNode(&worker)
		w.startNode(&gateway)
		w.waitForEpoch(1)
		w.runConflictingCommand("chunk delete events --range 0:100 --based-on %d", lostSnapshot)
	}
}

func TestFillKeepsTheRevocationsThatAWorkerKnows(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	config := strings.TrimSpace(w.runCommand("token create --role admin --name former"))
	w.runCommand("backup cluster.backup")
	w.runCommand("node revoke former")
	w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
	w.loseSchedulerDisksAndArchive(dev)
	w.runCommand("restore cluster.backup")
	w.waitForEpoch(1)
	assert.Contains(t, w.runFailingCommand("dataset list --config %s", config), "revoked")
}

func TestFillReturnsOnceTheGatewaysServeIt(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	lostSnapshot := w.putRows(100, 1)
	w.loseSchedulerDisksAndArchive(dev)
	w.runCommand("restore cluster.backup")
	requireRevision(t, dev.getNode("gateway-1"), 0)
	assert.Contains(t, w.runFailingCommand("query events --min-snapshot %d", lostSnapshot), "has lost the requested snapshot")
}

func TestWrongArchiveStartsNoClusterWhileTheFormerNodesAreStopped(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	waitUntil(t, "the credentials name the cluster", func() bool { return len(w.listFormerClusterFiles()) == 3 })
	killNode(t, dev.getNode("worker-1"))
	killNode(t, dev.getNode("gateway-1"))
	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command = slices.Concat(scheduler.Command, []string{"--archive", "file://" + w.getPath("mistyped")})
	}
	w.loseSchedulerDisks(dev)
	w.forgetClusterOfClient()
	w.runCommand("dataset create events")
	assert.Contains(t, w.runFailingCommand("chunk put events rows.jsonl --range 0:100"), "their credentials have served cluster")
	assert.Contains(t, w.runCommand("status"), "correct --archive")
}

func (w workspace) listFormerClusterFiles() []string {
	paths, _ := filepath.Glob(w.getPath("cluster", "pki", "scheduler-*", "cluster-id"))
	return paths
}
