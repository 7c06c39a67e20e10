package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
	"github.com/fathom-archive/chunksched/internal/origin/origintest"
)

// listMoveOfOrigin starts a file origin in dataDirectory, and lists the move to it in the schedulers' commands.
func (w workspace) listMoveOfOrigin(dev *devCluster, dataDirectory string) (currentURL string) {
	currentAddress, _ := origintest.StartFileOrigin(w.t, origin.Config{DataDirectory: dataDirectory, PlainHTTP: true})
	currentURL = "http://" + currentAddress
	for _, scheduler := range dev.getSchedulers() {
		scheduler.Command = append(removeFlag(scheduler.Command, "--origin"), "--origin", currentURL, "--origin", dev.getNode("origin").URL+"="+currentURL)
	}
	return currentURL
}

// startEmptySchedulersElsewhere returns one of them, and the flag of their client.
func (w workspace) startEmptySchedulersElsewhere(dev *devCluster, flags ...string) (scheduler node, flag string) {
	schedulers, addresses := w.startSchedulersElsewhere(dev, func(node) string { return w.t.TempDir() }, flags...)
	return schedulers[0], w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
}

func TestEmptySchedulersAtNewAddressesFindTheArchiveOfAMovedOrigin(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasRecovery, hasArchiveFlag bool }{
		"in the first epoch":                  {},
		"after a recovery":                    {hasRecovery: true},
		"with the former origin as --archive": {hasArchiveFlag: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
			if test.hasRecovery {
				w.rebootSchedulers(dev.getSchedulers(), keepDisk)
				w.waitForEpoch(1)
			}
			var flags []string
			if test.hasArchiveFlag {
				flags = []string{"--archive", dev.getNode("origin").URL}
			}
			w.runCommand("dataset create acknowledged")
			dev.killSchedulers(t)
			currentURL := w.listMoveOfOrigin(dev, w.getPath("moved"))
			_, flag := w.startEmptySchedulersElsewhere(dev, flags...)
			var datasets string
			waitUntil(t, "a leader lists the datasets", func() bool {
				_, _, err := w.tryCommand("recover %s", flag)
				if err == nil {
					datasets, _, err = w.tryCommand("dataset list %s", flag)
				}
				return err == nil
			})
			require.Contains(t, datasets, "acknowledged", "the schedulers have started a new cluster")
			waitUntil(t, "the archive has moved", func() bool {
				status, _, _ := w.tryCommand("status %s", flag)
				return strings.Contains(status, currentURL+"/_chunksched-archive")
			})
		})
	}
}

func TestSchedulersAtNewAddressesRefuseAnOutdatedCopyInAMovedOrigin(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	require.NoError(t, os.CopyFS(w.getPath("moved", "objects"), os.DirFS(w.copyArchive(dev))))
	w.runCommand("dataset create acknowledged")
	dev.killSchedulers(t)
	w.listMoveOfOrigin(dev, w.getPath("moved"))
	scheduler, flag := w.startEmptySchedulersElsewhere(dev)
	waitUntilNotReady(t, scheduler, "the archive belongs to the schedulers")
	assert.Contains(t, w.runFailingCommand("recover %s", flag), "list that origin instead of its move")
}

func TestCopyWithAMovedOriginLeavesTheArchiveOfItsSource(t *testing.T) {
	t.Parallel()
	for name, declareCopy := range map[string]func(w workspace, dev *devCluster, currentURL string) (scheduler node){
		"from a backup": func(w workspace, dev *devCluster, currentURL string) node {
			scheduler, flag := w.startEmptySchedulersElsewhere(dev, "--archive", currentURL)
			waitUntilNodeIsReady(w.t, scheduler)
			w.runCommand("restore cluster.backup --as-copy --force %s", flag) // The new origin lacks the objects.
			return scheduler
		},
		"from copies of the data directories": func(w workspace, dev *devCluster, _ string) node {
			for _, scheduler := range dev.getSchedulers() {
				waitUntilDiskNamesArchive(w.t, scheduler, dev.getNode("origin").URL)
			}
			schedulers, addresses := w.startSchedulersElsewhere(dev, w.copyDiskOfRunningNode)
			flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
			waitUntilNotReady(w.t, schedulers[0], "--as-copy")
			assert.Contains(w.t, w.runFailingCommand("recover %s", flag), "the archive's cluster is running")
			assert.Contains(w.t, w.runCommand("recover --as-copy %s", flag), "become a copy")
			return schedulers[0]
		},
		"from the source's archive": func(w workspace, dev *devCluster, _ string) node {
			scheduler, flag := w.startEmptySchedulersElsewhere(dev)
			waitUntilNotReady(w.t, scheduler, "--as-copy")
			assert.Contains(w.t, w.runFailingCommand("recover %s", flag), "the archive's cluster is running")
			assert.Contains(w.t, w.runCommand("recover --as-copy %s", flag), "become a copy")
			return scheduler
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
			w.runCommand("backup cluster.backup")
			scheduler := declareCopy(w, dev, w.listMoveOfOrigin(dev, w.getPath("moved")))
			waitUntilNodeIsReady(t, scheduler)
			w.putRows(100, 1)
			assert.Zero(t, w.getStatus().RecoveryCount)
		})
	}
}

func TestKeptDisksAtNewAddressesFindTheArchiveOfAMovedOrigin(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("dataset create acknowledged")
	for _, scheduler := range dev.getSchedulers() {
		waitUntilDiskNamesArchive(t, scheduler, dev.getNode("origin").URL)
	}
	dev.killSchedulers(t)
	currentURL := w.listMoveOfOrigin(dev, w.getPath("moved"))
	schedulers, addresses := w.startSchedulersElsewhere(dev, func(original node) string { return original.DataDirectory })
	flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
	waitUntilNotReady(t, schedulers[0], "the archive belongs to the schedulers")
	waitUntil(t, "the archive has moved", func() bool {
		_, _, _ = w.tryCommand("recover %s", flag)
		status, _, _ := w.tryCommand("status %s", flag)
		return strings.Contains(status, currentURL+"/_chunksched-archive")
	})
	waitUntil(t, "a leader lists the dataset", func() bool {
		_, _, _ = w.tryCommand("recover %s", flag)
		datasets, _, _ := w.tryCommand("dataset list %s", flag)
		return strings.Contains(datasets, "acknowledged")
	})
}
