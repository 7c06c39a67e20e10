package e2e

import (
	"net/http"
	"os"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// loseSchedulerDisks restarts all schedulers as a new, empty cluster.
func (w workspace) loseSchedulerDisks(dev *devCluster) {
	schedulers := dev.listNodes("scheduler")
	for _, scheduler := range schedulers {
		killNode(w.t, scheduler)
		require.NoError(w.t, os.RemoveAll(scheduler.DataDirectory))
	}
	for index := range schedulers {
		w.startNode(&schedulers[index])
	}
	w.waitUntilSchedulersRecover()
}

func TestEmptySchedulersDoNotPassForTheLostCluster(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	waitUntil(t, "the gateway has stored its cluster ID", func() bool {
		_, err := os.Stat(gateway.DataDirectory + "/cluster-id")
		return err == nil
	})
	killNode(t, worker)
	killNode(t, gateway)
	require.NoError(t, os.RemoveAll(worker.DataDirectory))
	w.loseSchedulerDisks(dev)
	w.runCommand("dataset create events")
	w.startNode(&worker)
	waitUntilNodeIsReady(t, worker)
	assert.Contains(t, w.runFailingCommand("backup cluster.backup"), "is a backup of cluster")
	assert.Contains(t, w.runFailingCommand("restore cluster.backup"), "which has 1 dataset")

	w.startNode(&gateway)
	waitUntil(t, "status names the cause", func() bool { return strings.Contains(w.runCommand("status"), "restore a backup") })
	assert.Contains(t, w.runFailingCommand("backup newest.backup"), "these schedulers have no chunks")
	assert.Contains(t, w.runFailingCommand("node revoke gateway-1"), "these schedulers have no chunks")
	assert.Contains(t, w.runFailingCommand("chunk put events rows.jsonl --range 0:100"), `node "gateway-1" belongs to cluster`)
	time.Sleep(time.Second)
	status, _ := fetchMonitoring(gateway, "/readyz")
	assert.Equal(t, http.StatusServiceUnavailable, status)

	w.runCommand("restore cluster.backup --force")
	waitUntilNodeIsReady(t, gateway)
	requireRevision(t, gateway, 0)
}

func TestBackupWritesThroughSymbolicLinks(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "1", "--gateways", "1")
	require.NoError(t, os.Mkdir(w.getPath("volume"), 0o700))
	require.NoError(t, os.Symlink("volume/cluster.backup", w.getPath("link")))
	for _, dataset := range []string{"first", "second"} {
		w.runCommand("dataset create %s --replicas 1", dataset)
		w.runCommand("backup link")
	}
	w.runCommand("restore volume/cluster.backup")
	assert.Contains(t, w.runCommand("dataset list"), "second")
	assert.Contains(t, w.runFailingCommand("backup volume"), "not a regular file")
}

func TestOriginGCKeepsUploadsFromBeforeARestore(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, shortRetention)
	w.runCommand("backup cluster.backup")
	w.runCommand("restore cluster.backup")
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	w.runCommand("resume deletions")
	w.runCommand("dataset delete events --wait")
	waitUntil(t, "the object is unreferenced", func() bool {
		output := w.runCommand("origin gc --older-than 0s")
		require.Contains(t, output, "deleted 0 objects")
		return strings.Contains(output, "kept 1 object")
	})
	assert.Contains(t, w.runCommand("origin gc --older-than 0s --force"), "deleted 1 object")
}

func TestRevocationAfterTheBackupSurvivesTheLossOfAllSchedulerDisks(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	w.runCommand("node revoke worker-2")
	w.runCommand("dataset set events --replicas 1")
	w.putRows(100, 1)
	w.loseSchedulerDisks(dev)
	w.runCommand("restore cluster.backup")
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	assert.Regexp(t, `worker-2 .* dead`, w.runCommand("node list"))
	waitUntilNotReady(t, dev.getNode("worker-2"), "revoked")
}

func TestRestoreIsRefusedWhileASchedulerIsOutdated(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	dev.getNode("scheduler-3").Command[0] = w.withRelease("673dc45").binary
	w.loseSchedulerDisks(dev)
	w.runCommand("leader transfer scheduler-1")
	assert.Contains(t, w.runFailingCommand("restore cluster.backup"), "upgrade all three schedulers")
}

func TestBackupKeepsAFileWithChangesThatARestoreDiscarded(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup earlier.backup")
	w.putRows(100, 1)
	w.runCommand("backup periodic.backup")
	for range 2 {
		w.runCommand("restore earlier.backup")
		require.Contains(t, w.runFailingCommand("backup periodic.backup"), "discarded in a restore")
		w.runCommand("backup earlier.backup")
	}
	w.runCommand("backup periodic.backup --force")
	w.runCommand("backup periodic.backup")
}

func TestRestoreAcceptsAnObjectThatWasRepairedAfterTheBackup(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention)
	objectPath := w.getPath("cluster/data/origin/objects/events", path.Base(w.listChunks()[0].URL))
	content, err := os.ReadFile(objectPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(objectPath, make([]byte, len(content)), 0o600))
	worker := dev.getNode("worker-1")
	killNode(t, worker)
	require.NoError(t, os.RemoveAll(worker.DataDirectory))
	w.startNode(&worker)
	waitUntil(t, "status warns", func() bool { return strings.Contains(w.runCommand("status"), "missing or wrong for 1 version") })
	w.runCommand("backup cluster.backup")
	assert.Contains(t, w.runFailingCommand("restore cluster.backup"), "the object has other contents")
	require.NoError(t, os.WriteFile(objectPath, content, 0o600))
	w.runCommand("restore cluster.backup")
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	waitUntil(t, "the chunk is served", func() bool {
		rows, _, _ := w.tryCommand("query events")
		return rows == string(content)
	})
}

func TestPublisherWaitsUntilTheDiscardedChangesAreRepeated(t *testing.T) {
	w := newWorkspace(t)
	w.startWithRows(1, 1, "heartbeat_interval=1s")
	config := strings.TrimSpace(w.runCommand("token create --dir cluster/pki --role publisher --name pipeline --dataset events"))
	w.runCommand("backup cluster.backup")
	w.runCommand("restore cluster.backup")
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	w.runCommand("chunk list events --config %s", config)
	require.Contains(t, w.runFailingCommand("chunk delete events --range 0:100 --timeout 3s --config %s", config), "resume deletions")
	assert.Contains(t, w.runCommand("status"), "publishers are paused")
	w.runCommand("resume deletions")
	w.runCommand("chunk delete events --range 0:100 --wait --force --config %s", config)
	assert.NotContains(t, w.runCommand("status"), "publishers are paused")
}

func TestRestartedWorkersStillWitnessThatNobodyWasRevoked(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	worker := dev.getNode("worker-1")
	waitUntil(t, "the worker has stored its list", func() bool {
		stored, _ := os.ReadFile(worker.DataDirectory + "/worker.json")
		return strings.Contains(string(stored), "has_complete_revocations")
	})
	killNode(t, worker)
	killNode(t, dev.getNode("gateway-1"))
	w.runCommand("restore cluster.backup")
	w.startNode(&worker)
	waitUntil(t, "the restore has finished", func() bool { return !w.getStatus().Restoring })
	assert.NotContains(t, w.runCommand("status"), "revocations")
}
