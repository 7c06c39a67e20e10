package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ports/portstest"
)

// copyRunningDisk returns a copy of the data directory of original.
func (w workspace) copyRunningDisk(original node) string {
	directory := w.t.TempDir()
	require.NoError(w.t, syscall.Kill(original.PID, syscall.SIGSTOP))
	err := os.CopyFS(directory, os.DirFS(original.DataDirectory))
	require.NoError(w.t, syscall.Kill(original.PID, syscall.SIGCONT))
	require.NoError(w.t, err)
	return directory
}

func (w workspace) requireCopyOf(sourceID string, expected chunk, flag string) {
	w.t.Helper()
	waitUntil(w.t, "the copy has its own cluster ID", func() bool { return w.getClusterID(flag) != sourceID })
	chunks := runJSONCommand[struct{ Chunks []chunk }](w, "chunk list events %s", flag).Chunks
	require.Len(w.t, chunks, 1)
	require.Equal(w.t, expected.SHA256, chunks[0].SHA256)
}

func TestCopyOfDirectoriesWithoutAnArchiveNeedsABackup(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease("43b8777")
	dev := release.startWithRows(1, 1, shortRetention+",repair_delay=4s")
	visible, sourceID := release.listChunks()[0], release.getClusterID("")
	upgraded := *dev
	upgraded.Nodes = slices.Clone(dev.Nodes)
	for _, scheduler := range upgraded.getSchedulers() {
		scheduler.Command = slices.Concat([]string{binaryPath}, scheduler.Command[1:], []string{"--force-upgrade"})
	}
	scheduler, flag := w.startCopy(&upgraded, t.TempDir(), w.copyRunningDisk)
	waitUntilNodeIsReady(t, scheduler)
	assert.Contains(t, w.runFailingCommand("recover --as-copy %s", flag), "use 'backup' and 'restore --as-copy'")
	w.runCommand("backup cluster.backup %s", flag)
	scheduler, flag = w.startCopy(&upgraded, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore cluster.backup --as-copy --wait=false %s", flag)
	w.requireCopyOf(sourceID, visible, flag)
	waitUntilNodeIsReady(t, scheduler)
	assert.Contains(t, w.runFailingCommand("recover --as-copy %s", flag), "have a leader, with the cluster ID")

	// The upgraded source differs from that copy only by its nodes.
	dev.stop(t, syscall.SIGTERM)
	w.startDev()
	assert.Contains(t, w.runFailingCommand("recover --as-copy"), "have a leader")
	assert.Equal(t, sourceID, w.getClusterID(""))
}

func killWorkersAndGateways(t *testing.T, dev *devCluster) {
	for _, target := range slices.Concat(dev.listNodes("worker"), dev.listNodes("gateway")) {
		killNode(t, target)
	}
}

func TestUpgradedSourceWithoutRunningNodesRefusesToBecomeACopy(t *testing.T) {
	w := newWorkspace(t)
	w.withRelease("43b8777").startWithRows(1, 1, "heartbeat_interval=500ms").stop(t, syscall.SIGTERM)
	dev := w.startDev()
	sourceID := w.getClusterID("")
	w.waitForNewestCommandVersion()
	scheduler, flag := w.startCopy(dev, t.TempDir(), w.copyRunningDisk)
	waitUntilNotReady(t, scheduler, "archive")
	w.runCommand("recover --as-copy %s", flag)
	waitUntilNodeIsReady(t, scheduler)
	w.requireCopyOf(sourceID, w.listChunks()[0], flag)

	killWorkersAndGateways(t, dev)
	w.waitUntilSchedulersRecover()
	w.runCommand("leader transfer")
	assert.Contains(t, w.runFailingCommand("recover --as-copy"), "have a leader", "under another leader")

	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilSchedulersRecover()
	assert.Contains(t, w.runFailingCommand("recover --as-copy"), "have a leader", "in a recovery from the archive")
	assert.Equal(t, sourceID, w.getClusterID(""))
}

// See journal/bugs/wrong-config-makes-source-a-copy.md.
func TestSourceWhoseNodesStoppedBeforeTheUpgradeRefusesToBecomeACopy(t *testing.T) {
	w := newWorkspace(t)
	dev := w.withRelease("43b8777").startWithRows(1, 1, "heartbeat_interval=500ms")
	killWorkersAndGateways(t, dev)
	origin := dev.getNode("origin")
	upgraded := append([]*node{&origin}, dev.getSchedulers()...)
	for _, target := range upgraded {
		killNode(t, *target)
	}
	for _, target := range upgraded {
		target.Command = slices.Concat([]string{binaryPath}, target.Command[1:])
		if target != &origin {
			target.Command = append(target.Command, "--force-upgrade")
		}
		w.startNode(target)
		if target == &origin {
			waitUntilNodeIsReady(t, origin)
		}
	}
	w.waitForNewestCommandVersion()
	_, _, err := w.tryCommand("recover --as-copy")
	require.Error(t, err, "the source has become a copy")
}

func TestCopyOfDataDirectoriesNeedsNoAccessToItsSource(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	w.waitUntilSchedulersRecover()
	w.waitForEpoch(1)
	w.putRows(100, 1)
	visible, sourceID := w.listChunks()[0], w.getClusterID("")
	killNode(t, dev.getNode("origin"))
	scheduler, flag := w.startCopy(dev, t.TempDir(), w.copyRunningDisk)
	waitUntilNotReady(t, scheduler, "archive")
	w.runCommand("recover --as-copy %s", flag)
	waitUntilNodeIsReady(t, scheduler)
	w.requireCopyOf(sourceID, visible, flag)
}

func TestCopyOfAMovedOriginHoldsTheArchiveOfACopy(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	visible, sourceID := w.listChunks()[0], w.getClusterID("")
	former, moved, address := dev.getNode("origin"), dev.getNode("origin"), portstest.ReserveAddress(t)
	directory := w.copyRunningDisk(former)
	require.DirExists(t, filepath.Join(directory, "objects", "_chunksched-archive"))
	w.startNode(&moved, "--data-dir", directory, "--listen", address, "--metrics-listen", portstest.ReserveAddress(t))
	relocated := *dev
	relocated.Nodes = slices.Clone(dev.Nodes)
	for _, scheduler := range relocated.getSchedulers() {
		scheduler.Command = removeFlag(scheduler.Command, "--origin")
	}
	schedulers, addresses := w.startSchedulersElsewhere(&relocated, func(node) string { return t.TempDir() },
		"--origin", "https://"+address, "--origin", "https://"+getAddress(former)+"=https://"+address)
	flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
	waitUntilNotReady(t, schedulers[0], "--as-copy")
	w.runCommand("recover --as-copy %s", flag)
	waitUntilNodeIsReady(t, schedulers[0])
	w.requireCopyOf(sourceID, visible, flag)
	w.putRows(100, 1)
	assert.Zero(t, w.getStatus().RecoveryCount)
}

// The copy reaches its source's origin under a new address, and the former one does not answer it.
func TestCopyRefusesAMovedOriginThatMayBeItsSources(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	former, address := dev.getNode("origin"), portstest.ReserveAddress(t)
	moved := former
	killNode(t, former)
	w.startNode(&moved, "--listen", address, "--metrics-listen", portstest.ReserveAddress(t))
	relocated := *dev
	relocated.Nodes = slices.Clone(dev.Nodes)
	for _, scheduler := range relocated.getSchedulers() {
		scheduler.Command = removeFlag(scheduler.Command, "--origin")
	}
	schedulers, addresses := w.startSchedulersElsewhere(&relocated, func(node) string { return t.TempDir() },
		"--origin", "https://"+address, "--origin", "https://"+getAddress(former)+"=https://"+address)
	flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
	waitUntilNotReady(t, schedulers[0], "--as-copy")
	assert.Contains(t, w.runFailingCommand("recover --as-copy %s", flag), "is the archive of the copy's source")
}
