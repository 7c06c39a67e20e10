package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
	"github.com/fathom-archive/chunksched/internal/transport/clientfile"
)

// startSchedulersElsewhere starts three further schedulers, at new addresses and without marks.
func (w workspace) startSchedulersElsewhere(dev *devCluster, prepareDisk func(original node) string, flags ...string) (schedulers []node, addresses []string) {
	for range dev.listNodes("scheduler") {
		addresses = append(addresses, portstest.ReserveAddress(w.t))
	}
	return w.startSchedulersAt(dev, addresses, prepareDisk, flags...), addresses
}

func (w workspace) startSchedulersAt(dev *devCluster, addresses []string, prepareDisk func(original node) string, flags ...string) []node {
	var peers []string
	schedulers := dev.listNodes("scheduler")
	for index, scheduler := range schedulers {
		peers = append(peers, scheduler.Name+"="+addresses[index])
	}
	w.environment = []string{"RUNTIME_DIRECTORY=" + w.t.TempDir()}
	for index := range schedulers {
		scheduler, metricsAddress := &schedulers[index], portstest.ReserveAddress(w.t)
		directory := prepareDisk(*scheduler)
		scheduler.Command, scheduler.MetricsURL = removeFlag(scheduler.Command, "--peers"), "http://"+metricsAddress
		w.startNode(scheduler, append([]string{"--listen", addresses[index], "--advertise-address", addresses[index], "--peers", strings.Join(peers, ","),
			"--metrics-listen", metricsAddress, "--data-dir", directory}, flags...)...)
	}
	return schedulers
}

// redirectClient returns the flag of a client that is like the one at path, but dials addresses.
func (w workspace) redirectClient(path string, addresses []string) string {
	file, err := clientfile.Read(path)
	require.NoError(w.t, err)
	file.Schedulers = addresses
	require.NoError(w.t, clientfile.Write(path+".new", file))
	return "--config " + path + ".new"
}

// startCopy starts schedulers whose --archive is store, and returns one of them and the flag of their client.
func (w workspace) startCopy(dev *devCluster, store string, prepareDisk func(original node) string) (scheduler node, flag string) {
	schedulers, addresses := w.startSchedulersElsewhere(dev, prepareDisk, "--archive", "file://"+store)
	return schedulers[0], w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
}

// copyDiskOfRunningNode returns a new directory with the files of original, which it pauses meanwhile.
func (w workspace) copyDiskOfRunningNode(original node) string {
	directory := w.t.TempDir()
	require.NoError(w.t, syscall.Kill(original.PID, syscall.SIGSTOP))
	err := os.CopyFS(directory, os.DirFS(original.DataDirectory))
	require.NoError(w.t, syscall.Kill(original.PID, syscall.SIGCONT))
	require.NoError(w.t, err)
	return directory
}

// copyArchive returns a new store with the present objects of the archive.
func (w workspace) copyArchive(dev *devCluster) string {
	store, directory, origin := w.t.TempDir(), w.getArchiveDirectory(), dev.getNode("origin")
	require.NoError(w.t, syscall.Kill(origin.PID, syscall.SIGSTOP))
	err := os.CopyFS(filepath.Join(store, "_chunksched-archive", filepath.Base(directory)), os.DirFS(directory))
	require.NoError(w.t, syscall.Kill(origin.PID, syscall.SIGCONT))
	require.NoError(w.t, err)
	return store
}

// deleteDatasetOfCopy waits for the end of the copy's recovery, which has no workers.
func (w workspace) deleteDatasetOfCopy(flag string) {
	waitUntil(w.t, "the recovery has ended", func() bool {
		w.runCommand("recover %s", flag)
		return !runJSONCommand[clusterStatus](w, "status %s", flag).Restoring
	})
	w.runCommand("dataset delete events --wait %s", flag)
}

func (w workspace) requireObjectOfFirstChunk(chunk chunk) {
	w.t.Helper()
	paths, _ := filepath.Glob(w.getPath("cluster/data/origin/objects/*/" + chunk.SHA256 + "*"))
	require.Len(w.t, paths, 1)
}

func TestCopyNeitherWritesToNorCollectsFromItsSource(t *testing.T) {
	t.Parallel()
	for name, startCopy := range map[string]func(w workspace, dev *devCluster) (flag string){
		"copied disks and an empty store": func(w workspace, dev *devCluster) string {
			scheduler, flag := w.startCopy(dev, w.t.TempDir(), w.copyDiskOfRunningNode)
			waitUntilNotReady(w.t, scheduler, "--as-copy")
			assert.Contains(w.t, w.runFailingCommand("recover %s", flag), "only the data directory names the archive")
			w.runCommand("recover --as-copy %s", flag)
			waitUntilNodeIsReady(w.t, scheduler)
			return flag
		},
		"an outdated copy of the archive": func(w workspace, dev *devCluster) string {
			store := w.copyArchive(dev)
			w.runCommand("dataset create later")
			scheduler, flag := w.startCopy(dev, store, func(node) string { return w.t.TempDir() })
			waitUntilNotReady(w.t, scheduler, "--as-copy")
			assert.Contains(w.t, w.runCommand("recover %s", flag), "become a copy")
			waitUntilNodeIsReady(w.t, scheduler)
			return flag
		},
		"a backup": func(w workspace, dev *devCluster) string {
			scheduler, flag := w.startCopy(dev, w.t.TempDir(), func(node) string { return w.t.TempDir() })
			waitUntilNodeIsReady(w.t, scheduler)
			assert.Contains(w.t, w.runFailingCommand("restore cluster.backup --as-copy"), "is of this cluster")
			w.runCommand("restore cluster.backup --as-copy %s", flag)
			return flag
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, shortRetention+",repair_delay=4s")
			w.runCommand("backup cluster.backup")
			visible := w.listChunks()[0]
			flag := startCopy(w, dev)
			w.deleteDatasetOfCopy(flag)
			time.Sleep(12 * time.Second) // This exceeds repair_delay and the retention.
			assert.Contains(t, w.runCommand("origin gc --older-than 0s --force %s", flag), "deleted 0 objects")
			w.requireObjectOfFirstChunk(visible)
			assert.Contains(t, w.runFailingCommand("backup cluster.backup %s", flag), "is a backup of cluster")
			assert.Equal(t, visible.Version, w.listChunks()[0].Version)
			w.putRows(100, 1)
			assert.Zero(t, w.getStatus().RecoveryCount)
		})
	}
}

func TestCopyRefusesItsSourcesArchiveUnderAnotherURL(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	scheduler, flag := w.startCopy(dev, filepath.Dir(filepath.Dir(w.getArchiveDirectory())), func(node) string { return t.TempDir() })
	waitUntilNotReady(t, scheduler, "--as-copy")
	for _, command := range []string{"recover", "recover --as-copy"} {
		assert.Contains(t, w.runFailingCommand("%s %s", command, flag), "is the archive of the copy's source")
	}
	w.putRows(100, 1)
	assert.Zero(t, w.getStatus().RecoveryCount)
}

func TestBackupOfAnUndeclaredCopyNeedsForceInItsSource(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore cluster.backup %s", flag)
	w.writeFile("staging.jsonl", buildRows(100, 200, 1))
	w.runCommand("chunk put events staging.jsonl --range 100:200 %s", flag)
	token := strings.TrimSpace(w.runCommand("token create --role worker --name staging %s", flag))
	client, err := clientfile.Read(strings.TrimPrefix(flag, "--config "))
	require.NoError(t, err)
	w.startVolunteer(token, t.TempDir(), "--schedulers", strings.Join(client.Schedulers, ","))
	waitUntil(t, "the copy has published its upload", func() bool {
		return len(runJSONCommand[struct{ Chunks []chunk }](w, "chunk list events %s", flag).Chunks) == 2
	})
	w.runCommand("backup staging.backup %s", flag)
	assert.Contains(t, w.runFailingCommand("restore staging.backup"), "is of a copy of this cluster")
}

func TestUndeclaredCopyOfAStoppedClusterKeepsItsUploads(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, shortRetention+",repair_delay=4s")
	visible, outdatedStore := w.listChunks()[0], w.copyArchive(dev)
	w.runCommand("dataset create later")
	dev.killSchedulers(t)
	createDisk := func(node) string { return t.TempDir() }
	scheduler, flag := w.startCopy(dev, outdatedStore, createDisk)
	waitUntilNotReady(t, scheduler, "--as-copy")
	assert.Contains(t, w.runFailingCommand("recover %s", flag), "and is a copy of")

	scheduler, flag = w.startCopy(dev, w.copyArchive(dev), createDisk)
	waitUntilNotReady(t, scheduler, "--as-copy")
	assert.Contains(t, w.runCommand("recover %s", flag), "recover from the archive")
	waitUntilNodeIsReady(t, scheduler)
	for _, original := range dev.getSchedulers() {
		w.startNode(original)
	}
	w.deleteDatasetOfCopy(flag)
	waitUntil(t, "the object is unreferenced", func() bool {
		output := w.runCommand("origin gc --older-than 0s %s", flag)
		require.Contains(t, output, "deleted 0 objects")
		return strings.Contains(output, "kept 1 object")
	})
	w.requireObjectOfFirstChunk(visible)
	w.putRows(100, 1)
	assert.Zero(t, w.getStatus().RecoveryCount)
}
