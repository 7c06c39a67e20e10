package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// waitUntilDiskRefusesSeal fails if scheduler becomes ready before its /readyz contains reason.
func waitUntilDiskRefusesSeal(t *testing.T, scheduler *node, reason string) {
	waitUntil(t, scheduler.Name+" refuses the seal", func() bool {
		status, body := fetchMonitoring(*scheduler, "/readyz")
		require.NotEqual(t, http.StatusOK, status, "the seal has replaced the disk of %s", scheduler.Name)
		return strings.Contains(body, reason)
	})
}

func TestLateDiskKeepsTheRecordsThatASealLacks(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"accept the loss", "put the archive back", "vouch"} {
		t.Run(remedy, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
			outdatedStore, schedulers := w.copyArchive(dev), dev.getSchedulers()
			w.putRows(100, 1)
			w.waitUntilWorkerStoresProof(dev.getNode("worker-1"))
			w.waitUntilSchedulersRecover()
			dev.killSchedulers(t)
			currentStore := w.copyArchive(dev)
			w.replaceArchive(dev, outdatedStore)
			w.startSchedulers(schedulers[:2], os.RemoveAll)
			w.waitUntilStatusNames("nodes have seen a longer archive")
			w.startSchedulers(schedulers[2:], keepDisk)
			waitUntilDiskRefusesSeal(t, schedulers[2], "has acknowledged changes")
			w.waitUntilStatusNames("the data directory of scheduler-3 has acknowledged changes")

			if remedy == "accept the loss" {
				assert.Contains(t, w.runCommand("recover"), "The loss is accepted")
				waitUntilNodeIsReady(t, *schedulers[2])
				return
			}
			dev.killSchedulers(t)
			if remedy == "vouch" {
				require.NoError(t, os.RemoveAll(w.getArchiveDirectory()))
				for _, scheduler := range schedulers {
					scheduler.Command = append(scheduler.Command, "--archive", "file://"+w.getPath("replacement"))
				}
				w.startSchedulers(schedulers[2:], keepDisk)
				waitUntilNotReady(t, *schedulers[2], "is missing")
				w.runCommand("scheduler vouch --data-dir %s", schedulers[2].DataDirectory)
				w.startSchedulers(schedulers[:2], os.RemoveAll)
				for _, scheduler := range schedulers {
					waitUntilDiskNamesArchive(t, scheduler, w.getPath("replacement"))
				}
				// The worker has the epoch of the refused recovery.
				w.rebootSchedulers(schedulers, keepDisk)
			} else {
				w.replaceArchive(dev, currentStore)
				w.startSchedulers(schedulers[2:], keepDisk)
				w.startSchedulers(schedulers[:2], os.RemoveAll)
			}
			waitUntil(t, "the recovery has ended", func() bool {
				stdout, _, _ := w.tryCommand("status")
				if strings.Contains(stdout, "from another recovery") {
					assert.NotContains(t, w.runCommand("recover"), "The loss is accepted")
				}
				return strings.Contains(stdout, "1 alive") && !strings.Contains(stdout, "a recovery is")
			})
			assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events --min-snapshot %d", w.getStatus().Snapshot))
		})
	}
}

// recoverWithoutThirdScheduler ends a recovery of two empty disks from an archive that lacks a dataset. The cluster has no other witness.
func (w workspace) recoverWithoutThirdScheduler() (third *node) {
	store := w.t.TempDir()
	schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms").getSchedulers()
	w.restartWithArchive(schedulers, store)
	for _, scheduler := range schedulers {
		killNode(w.t, *scheduler)
	}
	require.NoError(w.t, copyDisk(store))
	for _, scheduler := range schedulers {
		w.startNode(scheduler)
	}
	w.waitUntilSchedulersRecover()
	w.runCommand("dataset create acknowledged")
	w.waitUntilStatusNames("; 0 records")
	// The third scheduler has the confirmation of every record once it has served after a restart.
	killNode(w.t, *schedulers[2])
	w.startNode(schedulers[2])
	waitUntilNodeIsReady(w.t, *schedulers[2])
	for _, scheduler := range schedulers {
		killNode(w.t, *scheduler)
	}
	require.NoError(w.t, rollBackDisk(store))
	w.removeCredentialPositions()
	w.startSchedulers(schedulers[:2], os.RemoveAll)
	w.waitUntilStatusNames("to continue without any")
	w.runCommand("recover")
	waitUntil(w.t, "the recovery has ended", func() bool { return !w.getStatus().Restoring })
	w.runCommand("dataset create later")
	return schedulers[2]
}

func TestLateDiskAloneStopsTheSchedulersUntilItsLossIsAccepted(t *testing.T) {
	w := newWorkspace(t)
	third := w.recoverWithoutThirdScheduler()
	w.startSchedulers([]*node{third}, keepDisk)
	waitUntilDiskRefusesSeal(t, third, "has acknowledged changes")
	waitUntil(t, "another recovery has begun", func() bool { return w.getStatus().RecoveryCount >= 2 })
	w.waitUntilStatusNames("nodes have seen a longer archive")
	waitUntilDiskRefusesSeal(t, third, "has acknowledged changes")
	assert.Contains(t, w.runCommand("recover"), "The loss is accepted")
	waitUntilNodeIsReady(t, *third)
}

func TestLateDiskRevealsARollbackBelowCommandVersion5(t *testing.T) {
	w := newWorkspace(t)
	third := w.withRelease("14252be6").recoverWithoutThirdScheduler()
	third.Command[0] = binaryPath
	w.startSchedulers([]*node{third}, keepDisk)
	waitUntilDiskRefusesSeal(t, third, "has acknowledged changes")
}

func TestDiskFollowsNoSecondSealOfEmptyDisksInAnotherArchive(t *testing.T) {
	w := newWorkspace(t)
	formerStore, currentStore := t.TempDir(), t.TempDir()
	schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms").getSchedulers()
	w.restartWithArchive(schedulers, formerStore)
	require.NoError(t, copyDisk(formerStore))
	w.restartWithArchive(schedulers, currentStore)
	w.runCommand("dataset create acknowledged")
	killNode(t, *schedulers[0])
	require.NoError(t, rollBackDisk(formerStore))
	for _, scheduler := range schedulers {
		scheduler.Command = append(scheduler.Command, "--archive", "file://"+formerStore)
	}
	w.rebootSchedulers(schedulers[1:], os.RemoveAll)
	waitUntilDiskNamesArchive(t, schedulers[1], formerStore)
	waitUntilDiskNamesArchive(t, schedulers[2], formerStore)
	w.rebootSchedulers(schedulers[1:], keepDisk)
	waitUntilNodeIsReady(t, *schedulers[1])
	waitUntilNodeIsReady(t, *schedulers[2])
	w.startNode(schedulers[0])
	waitUntilDiskRefusesSeal(t, schedulers[0], "has acknowledged changes")
}

func TestDiskFromBeforeAMoveRecoversWithOneOtherScheduler(t *testing.T) {
	w := newWorkspace(t)
	formerStore, currentStore := t.TempDir(), t.TempDir()
	schedulers := w.startDev("--workers", "0", "--gateways", "0", "--set", "heartbeat_interval=500ms").getSchedulers()
	w.restartWithArchive(schedulers, formerStore)
	killNode(t, *schedulers[2])
	schedulers[2].Command = append(schedulers[2].Command, "--archive", "file://"+currentStore)
	w.restartWithArchive(schedulers[:2], currentStore)
	w.runCommand("dataset create acknowledged")
	killNode(t, *schedulers[0])
	killNode(t, *schedulers[1])
	require.NoError(t, os.RemoveAll(formerStore))
	w.startSchedulers([]*node{schedulers[0], schedulers[2]}, keepDisk)
	waitUntilNodeIsReady(t, *schedulers[2])
	waitUntil(t, "the schedulers list the acknowledged dataset", func() bool {
		stdout, _, _ := w.tryCommand("dataset list")
		return strings.Contains(stdout, "acknowledged")
	})
}

// An upgrade has had a recovery, and is undone by putting the former disks back.
func TestDiskWithoutAnArchiveReferenceRefusesALaterSeal(t *testing.T) {
	w := newWorkspace(t)
	release := w.withRelease("43b8777")
	dev := release.startWithRows(1, 1, "heartbeat_interval=1s")
	dev.stop(t, syscall.SIGTERM)
	nodes := slices.Concat(dev.listNodes("scheduler"), dev.listNodes("worker"), dev.listNodes("gateway"))
	for _, n := range nodes {
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", n.DataDirectory, w.getPath(n.Name)).Run())
	}
	dev = w.startDev()
	w.runCommand("dataset create undone")
	for _, scheduler := range dev.getSchedulers() {
		waitUntilDiskNamesArchive(t, scheduler, "_chunksched-archive")
	}
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	w.waitForEpoch(1)
	dev.killSchedulers(t)
	dev.stop(t, syscall.SIGTERM)
	for _, n := range nodes {
		require.NoError(t, os.RemoveAll(n.DataDirectory))
		require.NoError(t, os.Rename(w.getPath(n.Name), n.DataDirectory))
	}
	downgraded := release.startDev()
	release.putRows(100, 1)
	downgraded.stop(t, syscall.SIGTERM)

	w.environment = append(w.environment, "CHUNKSCHED_CONFIG="+w.getPath("cluster/client.yaml"), "RUNTIME_DIRECTORY="+t.TempDir())
	for index := range dev.Nodes {
		w.startNode(&dev.Nodes[index])
	}
	for _, scheduler := range dev.getSchedulers() {
		// Only the refusal of a seal advises to empty the directory.
		waitUntilDiskRefusesSeal(t, scheduler, "if the directory is outdated, empty it")
	}
	for _, scheduler := range dev.getSchedulers() {
		killNode(t, *scheduler)
		w.startNode(scheduler, "--archive", "file://"+w.getPath("replacement"))
	}
	w.waitUntilSchedulersRecover()
	assert.NotContains(t, w.runCommand("dataset list"), "undone")
	waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
	assert.Equal(t, buildRows(0, 100, 1), w.runCommand("query events"))
}
