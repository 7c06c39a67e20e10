package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/worker/chunkstore"
)

func (d *devCluster) getSchedulers() []*node { return d.getNodes("scheduler") }

// getNodes returns pointers, in the order of roles, so that startNode updates the process IDs of d.
func (d *devCluster) getNodes(roles ...string) (nodes []*node) {
	for _, role := range roles {
		for index := range d.Nodes {
			if d.Nodes[index].Role == role {
				nodes = append(nodes, &d.Nodes[index])
			}
		}
	}
	return nodes
}

// rebootSchedulers kills the schedulers, calls changeDisk, and starts them without their marks.
func (w workspace) rebootSchedulers(schedulers []*node, changeDisk func(directory string) error) (processes []*process) {
	for _, scheduler := range schedulers {
		killNode(w.t, *scheduler)
	}
	w.environment = append(slices.Clone(w.environment), "RUNTIME_DIRECTORY="+w.t.TempDir())
	for _, scheduler := range schedulers {
		require.NoError(w.t, changeDisk(scheduler.DataDirectory))
	}
	for _, scheduler := range schedulers {
		processes = append(processes, w.startNode(scheduler))
	}
	return processes
}

func copyDisk(directory string) error { return os.CopyFS(directory+".old", os.DirFS(directory)) }

func keepDisk(string) error { return nil }

func rollBackDisk(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.CopyFS(directory, os.DirFS(directory+".old"))
}

// copySchedulerDisks prepares rollBackDisk.
func (w workspace) copySchedulerDisks(schedulers []*node) {
	for _, scheduler := range schedulers {
		killNode(w.t, *scheduler)
		require.NoError(w.t, copyDisk(scheduler.DataDirectory))
		w.startNode(scheduler)
	}
	w.waitUntilSchedulersRecover()
}

// waitForEpoch returns once the history has had recoveryCount recoveries, and the last has ended.
func (w workspace) waitForEpoch(recoveryCount uint64) {
	w.t.Helper()
	waitUntil(w.t, fmt.Sprint("recovery ", recoveryCount, " has a snapshot"), func() bool {
		// The status fails while the recovery has no leader yet.
		output, _, err := w.tryCommand("status --json")
		if err != nil {
			return false
		}
		var status clusterStatus
		require.NoError(w.t, json.Unmarshal([]byte(output), &status))
		if status.CommandVersion < catalog.MaxCommandVersion {
			return !status.Restoring && nodeprotocol.GetEpoch(status.Snapshot) >= recoveryCount
		}
		return !status.Restoring && uint64(status.RecoveryCount) >= recoveryCount
	})
}

func (w workspace) getArchiveDirectory() string {
	paths, _ := filepath.Glob(w.getPath("cluster/data/origin/*/_chunksched-archive/*"))
	require.Len(w.t, paths, 1)
	return paths[0]
}

func sumDownloadedBytes(t *testing.T, dev *devCluster) (sum float64) {
	for _, worker := range dev.listNodes("worker") {
		sum += sumMetric(t, worker, "worker_downloaded_bytes_total")
	}
	return sum
}

func TestRecoveryLosesNothingThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(w workspace, schedulers []*node){
		"three empty disks": func(w workspace, schedulers []*node) { w.rebootSchedulers(schedulers, os.RemoveAll) },
		"two empty disks":   func(w workspace, schedulers []*node) { w.rebootSchedulers(schedulers[:2], os.RemoveAll) },
		"three old disks":   func(w workspace, schedulers []*node) { w.rebootSchedulers(schedulers, rollBackDisk) },
		"two old disks and a loss": func(w workspace, schedulers []*node) {
			killNode(w.t, *schedulers[2])
			w.rebootSchedulers(schedulers[:2], rollBackDisk)
		},
		"a loss and a reboot": func(w workspace, schedulers []*node) {
			killNode(w.t, *schedulers[2])
			w.rebootSchedulers(schedulers[:1], keepDisk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(3, 2, "heartbeat_interval=1s")
			gateway, replacedPath := dev.getNode("gateway-1"), fmt.Sprintf("/v1/datasets/events/snapshots/%s/versions/%d", w.getBase(), w.listChunks()[0].Version)
			w.copySchedulerDisks(dev.getSchedulers())
			stopReaders := startReaders(t, dev)

			const put = "chunk put events %d.jsonl --range 0:100 --based-on %s "
			for revision := range 5 {
				w.writeFile(fmt.Sprint(revision, ".jsonl"), buildRows(0, 100, revision))
			}
			firstBase := w.getBase()
			w.runCommand(put+"--wait", 1, firstBase)
			w.runCommand(put+"--wait", 2, w.getBase())
			revokedConfig := strings.TrimSpace(w.runCommand("token create --role admin --name former"))
			w.runCommand("node revoke former")
			w.runCommand("pause downloads")
			cancelledBase := w.getBase()
			cancelled := runJSONCommand[changeStatus](w, put, 3, cancelledBase)
			w.runCommand("change cancel %d", cancelled.ID)
			lastBase, lastSnapshot, visible, downloadedBytes := w.getBase(), w.getStatus().Snapshot, w.listChunks()[0], sumDownloadedBytes(t, dev)
			require.Zero(t, w.getStatus().RecoveryCount, "a restart with marks needs no recovery")

			injectFault(w, dev.getSchedulers())
			assert.Contains(t, w.runFailingCommand("dataset list --config %s", revokedConfig), "revoked")
			w.waitForEpoch(1)
			waitUntil(t, "the gateway serves the new epoch", func() bool {
				_, snapshot, err := fetchRows(gateway, 100)
				return assert.NoError(t, err) && snapshot > lastSnapshot
			})
			requireRevision(t, gateway, 2)
			assert.Equal(t, visible.Version, w.listChunks()[0].Version)
			assert.Equal(t, []string{"downloads"}, w.getStatus().Paused)
			assert.Equal(t, "cancelled", w.listChanges("events")[0].State)
			status, _ := fetchMonitoring(node{MetricsURL: gateway.URL}, replacedPath)
			assert.Equal(t, http.StatusOK, status, "the replaced version is retained")

			w.runCommand("resume downloads")
			w.runConflictingCommand(put, 1, firstBase)
			w.runConflictingCommand(put, 3, cancelledBase)
			w.runConflictingCommand("chunk delete events --range 0:100 --based-on %s", firstBase)
			w.waitUntilHolderCount(2)
			assert.Equal(t, downloadedBytes, sumDownloadedBytes(t, dev))
			// A job that started before the loss needs no new base.
			assert.Greater(t, runJSONCommand[changeStatus](w, put+"--wait", 4, lastBase).ID, cancelled.ID)
			assert.Greater(t, w.listChunks()[0].Version, visible.Version+1)
			requireRevision(t, gateway, 4)
			stopReaders()
		})
	}
}

func TestRecoveriesThatShareNoNodeRepeatNoNumber(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s,repair_delay=4s")
	worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
	for epoch := uint64(1); epoch <= 2; epoch++ {
		last, lastVersion, lastSnapshot := w.listChanges("events")[0], w.listChunks()[0].Version, w.getStatus().Snapshot
		for _, forgetful := range []node{worker, gateway} {
			killNode(t, forgetful)
			require.NoError(t, os.RemoveAll(forgetful.DataDirectory))
		}
		w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
		assert.EqualValues(t, epoch, w.getStatus().RecoveryCount, "before any node has reported")
		assert.Greater(t, w.getStatus().Snapshot, lastSnapshot)
		w.startNode(&worker)
		w.startNode(&gateway)
		w.waitForEpoch(epoch)
		w.putRows(100, int(epoch))
		assert.EqualValues(t, epoch, w.getStatus().RecoveryCount)
		assert.Greater(t, w.listChanges("events")[0].ID, last.ID)
		assert.Greater(t, w.listChunks()[0].Version, lastVersion)
	}
}

func TestRecoveryWithoutAMajorityOfWorkersNeedsAnAdministrator(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(3, 3, "heartbeat_interval=1s")
	stopReaders := startReaders(t, dev)
	assert.Contains(t, w.runCommand("recover"), "No recovery is waiting")
	killNode(t, dev.getNode("worker-1"))
	killNode(t, dev.getNode("worker-2"))
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	waitUntil(t, "status names the cause", func() bool {
		return strings.Contains(w.runCommand("status"), "a majority of the workers, and has 1 of 3")
	})
	time.Sleep(retentionMargin)
	require.True(t, w.getStatus().Restoring)
	waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
	assert.Contains(t, w.runCommand("recover"), "without a majority")
	w.waitForEpoch(1)
	assert.Equal(t, []string{"worker-3"}, w.listHolders())
	stopReaders()
}

func TestSchedulersAtUnknownAddressesNeedAnAdministratorAndFenceTheFormerOnes(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	revokedConfig := strings.TrimSpace(w.runCommand("token create --role admin --name former"))
	w.runCommand("node revoke former")
	successors, addresses := w.startSchedulersElsewhere(dev, func(node) string { return t.TempDir() })
	waitUntilNotReady(t, successors[0], "run 'chunksched recover'")
	w.putRows(100, 1)
	require.Zero(t, w.getStatus().RecoveryCount, "the copy has fenced the original")
	version := w.listChunks()[0].Version

	flag := w.redirectClient(w.getPath("cluster", "client.yaml"), addresses)
	assert.Contains(t, w.runFailingCommand("recover %s", w.redirectClient(w.getPath(strings.TrimPrefix(revokedConfig, w.directory)), addresses)), "revoked")
	assert.Contains(t, w.runFailingCommand("recover %s", flag), "the archive's cluster is running")
	assert.Contains(t, w.runFailingCommand("recover --as-copy %s", flag), "is the archive of the copy's source")
	signalSchedulers := func(signal syscall.Signal) {
		for _, former := range dev.listNodes("scheduler") {
			require.NoError(t, syscall.Kill(former.PID, signal))
		}
	}
	signalSchedulers(syscall.SIGSTOP)
	w.runCommand("recover %s", flag)
	waitUntilNodeIsReady(t, successors[0])
	signalSchedulers(syscall.SIGCONT)
	waitUntilNotReady(t, dev.getNode("scheduler-1"), "run 'chunksched recover'")
	assert.EqualValues(t, 1, runJSONCommand[clusterStatus](w, "status %s", flag).RecoveryCount)
	requireRevision(t, dev.getNode("gateway-1"), 1)
	// The successors have no worker, and list nothing before they have heard one or this waiver.
	w.runCommand("recover %s", flag)
	assert.Equal(t, version, runJSONCommand[struct{ Chunks []chunk }](w, "chunk list events %s", flag).Chunks[0].Version)
}

func TestUnusableArchiveIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	for reason, test := range map[string]struct {
		pattern    string
		damageFile func(path string) error
		changeDisk func(directory string) error
	}{
		"truncated or malformed": {"log/*", func(path string) error { return os.Truncate(path, 40) }, os.RemoveAll},
		"SHA-256":                {"checkpoints/*", func(path string) error { return os.Truncate(path, 40) }, os.RemoveAll},
		"is missing":             {"", os.RemoveAll, keepDisk},
	} {
		t.Run(reason, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
			stopReaders, directory, isDamaged := startReaders(t, dev), w.getArchiveDirectory(), false
			w.rebootSchedulers(dev.getSchedulers(), func(dataDirectory string) error {
				if paths, _ := filepath.Glob(filepath.Join(directory, test.pattern)); !isDamaged {
					require.NoError(t, os.CopyFS(w.getPath("intact"), os.DirFS(directory)))
					require.NoError(t, os.Chmod(paths[len(paths)-1], 0o700))
					require.NoError(t, test.damageFile(paths[len(paths)-1]))
					isDamaged = true
				}
				return test.changeDisk(dataDirectory)
			})
			waitUntilNotReady(t, dev.getNode("scheduler-1"), reason)

			origin := dev.getNode("origin")
			killNode(t, origin)
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(w.getPath("intact"), directory))
			w.startNode(&origin)
			w.waitForEpoch(1)
			w.putRows(100, 1)
			assert.EqualValues(t, 1, w.getStatus().RecoveryCount)
			stopReaders()
		})
	}
}

// startRewindableCluster publishes revision 1 on two schedulers. rewindMachines returns their
// disks and marks to revision 0, as a snapshot of their memory would.
func (w workspace) startRewindableCluster() (dev *devCluster, rewindMachines func()) {
	t := w.t
	marks := w.getPath("marks")
	w.environment = []string{"RUNTIME_DIRECTORY=" + marks}
	dev = w.startWithRows(2, 2, "heartbeat_interval=1s")
	rewound := dev.getSchedulers()[:2]
	// The workers' marks are in the same directory, but on other machines.
	savedMarks := map[string][]byte{}
	restartMachines := func(changeDirectory func(directory string) error) {
		killNode(t, *rewound[0])
		killNode(t, *rewound[1])
		paths, err := filepath.Glob(filepath.Join(marks, "*", "*.mark"))
		require.NoError(t, err)
		isSaved := len(savedMarks) > 0
		for _, path := range paths {
			if isSaved {
				err = os.Remove(path)
			} else {
				savedMarks[path], err = os.ReadFile(path)
			}
			require.NoError(t, err)
		}
		require.NotEmpty(t, savedMarks)
		for path, content := range savedMarks {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		for _, directory := range []string{rewound[0].DataDirectory, rewound[1].DataDirectory} {
			require.NoError(t, changeDirectory(directory))
		}
		w.startNode(rewound[0])
		w.startNode(rewound[1])
	}
	killNode(t, dev.getNode("scheduler-3"))
	restartMachines(copyDisk)
	w.putRows(100, 1)
	require.Zero(t, w.getStatus().RecoveryCount)
	return dev, func() { restartMachines(rollBackDisk) }
}

// removeCredentialPositions leaves the schedulers with a copy of their credentials from before their first start.
func (w workspace) removeCredentialPositions() {
	paths, _ := filepath.Glob(w.getPath("cluster", "pki", "scheduler-*", "position"))
	for _, path := range paths {
		require.NoError(w.t, os.Remove(path))
	}
}

// removePosition undoes the write of a node's position, which may precede the kill, and makes a witness.
func removePosition(directory string) error {
	path := filepath.Join(directory, "worker.json")
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return os.RemoveAll(filepath.Join(directory, "position")) // It is a gateway.
	}
	var state map[string]json.RawMessage
	if err := errors.Join(err, json.Unmarshal(encoded, &state)); err != nil {
		return err
	}
	delete(state, "position")
	delete(state, "crc32c")
	encoded, err = chunkstore.EncodeJSON(state)
	return errors.Join(err, os.WriteFile(path, encoded, 0o600))
}

func TestRewindWithoutAnyWitnessServesNoOldVersion(t *testing.T) {
	t.Parallel()
	for name, changeDisk := range map[string]func(directory string) error{
		"workers lose their state file": func(directory string) error {
			return errors.Join(os.RemoveAll(filepath.Join(directory, "worker.json")), removePosition(directory))
		},
		"workers stop directly after the change": removePosition,
	} {
		for suffix, lostMarks := range map[string]string{", and restart": "none", ", and reboot": "*.witness"} {
			t.Run(name+suffix, func(t *testing.T) {
				w := newWorkspace(t)
				dev, rewindMachines := w.startRewindableCluster()
				gateway := w.rewindWithoutArchive(dev, rewindMachines, func(directory string) error {
					paths, err := filepath.Glob(filepath.Join(w.getPath("marks"), "*", lostMarks))
					for _, path := range paths {
						err = errors.Join(err, os.Remove(path))
					}
					return errors.Join(err, changeDisk(directory))
				})
				w.getStatus()
				assert.Contains(t, w.runFailingCommand("chunk list events"), "cannot prove that its catalog is current")
				_, _, err := fetchRows(gateway, 100)
				require.Error(t, err)
				w.waitUntilStatusNames("no lease is renewed")
				w.startNode(new(dev.getNode("origin")))
				waitUntilNodeIsReady(t, gateway)
				requireRevision(t, gateway, 1)
			})
		}
	}
}

func TestRewoundLeaderAnswersNoEarlierSnapshot(t *testing.T) {
	w := newWorkspace(t)
	dev, rewindMachines := w.startRewindableCluster()
	visibleNumber := w.getStatus().Snapshot
	w.rewindWithoutArchive(dev, rewindMachines, removePosition)
	w.getStatus()
	if output, _, err := w.tryCommand("snapshot"); err == nil {
		number, err := strconv.ParseUint(strings.TrimSpace(output), 10, 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, number, visibleNumber, "the number precedes a visible change")
	}
}

func TestRewoundMachinesLoseNoChange(t *testing.T) {
	w := newWorkspace(t)
	dev, rewindMachines := w.startRewindableCluster()
	stopReaders, version := startReaders(t, dev), w.listChunks()[0].Version
	rewindMachines()
	w.waitForEpoch(1)
	assert.Equal(t, version, w.listChunks()[0].Version)
	w.putRows(100, 2)
	stopReaders()
}

func TestNodesRevealAnArchiveThatWasRolledBack(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	directory, origin, gateway := w.getArchiveDirectory(), dev.getNode("origin"), dev.getNode("gateway-1")
	loseDisks := func(changeArchive func(directory string) error) {
		killNode(t, origin)
		require.NoError(t, changeArchive(directory))
		w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
		w.startNode(&origin)
	}
	loseDisks(copyDisk)
	w.waitForEpoch(1)
	lostSnapshot := w.putRows(100, 1)
	time.Sleep(2 * time.Second) // Each node gets a heartbeat.
	loseDisks(rollBackDisk)
	waitUntil(t, "status names the cause", func() bool { return strings.Contains(w.runCommand("status"), "nodes have seen a longer archive") })
	time.Sleep(retentionMargin)
	requireRevision(t, gateway, 1)
	waitUntil(t, "the loss is accepted", func() bool {
		w.runCommand("recover")
		_, snapshot, err := fetchRows(gateway, 100)
		return assert.NoError(t, err) && snapshot > lostSnapshot
	})
	requireRevision(t, gateway, 0)
}

func TestDevRecoversOnOtherPortsAfterAReboot(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	dev.stop(t, syscall.SIGTERM)
	for _, scheduler := range dev.listNodes("scheduler") {
		// A port that another test has taken is as good.
		if listener, err := net.Listen("tcp", getAddress(scheduler)); err == nil {
			t.Cleanup(func() { listener.Close() })
		}
	}
	w.environment = []string{"RUNTIME_DIRECTORY=" + t.TempDir()}
	requireRevision(t, w.startDev("--workers", "1", "--gateways", "1").getNode("gateway-1"), 0)
}

func TestBackupThatFillsAClusterRepeatsNoEpochOfStoppedNodes(t *testing.T) {
	t.Parallel()
	for lostEpoch := uint64(1); lostEpoch <= 2; lostEpoch++ {
		t.Run(fmt.Sprint(lostEpoch), func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
			worker, gateway := dev.getNode("worker-1"), dev.getNode("gateway-1")
			w.runCommand("backup cluster.backup")
			for epoch := range lostEpoch {
				w.rebootSchedulers(dev.getSchedulers(), keepDisk)
				w.waitForEpoch(epoch + 1)
			}
			lostSnapshot := w.putRows(100, 1)
			killNode(t, worker)
			killNode(t, gateway)
			w.loseSchedulerDisksAndArchive(dev)
			w.runCommand("restore cluster.backup")
			w.startNode(&worker)
			w.startNode(&gateway)
			w.waitForEpoch(1)
			require.Greater(t, w.getStatus().Snapshot, lostSnapshot)
			w.putRows(100, 2)
			waitUntilNodeIsReady(t, gateway)
			requireRevision(t, gateway, 2)
		})
	}
}

func TestNodesRestartWithoutTheArchive(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=1s")
	gateway, workers := dev.getNode("gateway-1"), dev.listNodes("worker")
	restartNodes := func(nodes ...*node) {
		time.Sleep(3 * time.Second) // Each worker catches up.
		for _, restarted := range nodes {
			killNode(t, *restarted)
		}
		for _, restarted := range nodes {
			w.startNode(restarted)
		}
	}
	restartNodes()
	killNode(t, dev.getNode("origin"))
	restartNodes(&workers[0])
	restartNodes(&workers[1], &gateway)
	waitUntilNodeIsReady(t, gateway)
	requireRevision(t, gateway, 0)

	// After a reboot of both, no node can tell these schedulers from rewound ones.
	w.environment = []string{"RUNTIME_DIRECTORY=" + t.TempDir()}
	restartNodes(&workers[0], &workers[1], &gateway)
	w.waitUntilStatusNames("run 'chunksched recover'")
	_, _, err := fetchRows(gateway, 100)
	require.Error(t, err)
	w.runCommand("recover")
	waitUntilNodeIsReady(t, gateway)
	requireRevision(t, gateway, 0)
}

// rewindWithoutArchive restarts every worker after changeDisk, and the gateway, which it returns.
func (w workspace) rewindWithoutArchive(dev *devCluster, rewindMachines func(), changeDisk func(directory string) error) node {
	killNode(w.t, dev.getNode("origin"))
	nodes := slices.Concat(dev.listNodes("gateway"), dev.listNodes("worker"))
	for _, witness := range nodes {
		killNode(w.t, witness)
		require.NoError(w.t, changeDisk(witness.DataDirectory))
	}
	rewindMachines()
	for index := range nodes {
		w.startNode(&nodes[index])
	}
	return nodes[0]
}
