package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/origin"
)

type archiveStatus struct {
	URL, Problem      string
	UnarchivedRecords int `json:"unarchived_records"`
}

func (w workspace) getArchiveStatus() archiveStatus {
	return runJSONCommand[struct{ Archive archiveStatus }](w, "status").Archive
}

func listArchiveObjects(t *testing.T, dev *devCluster, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(dev.getNode("origin").DataDirectory, "objects", origin.ArchiveDirectory, "*", directory, "0*"))
	require.NoError(t, err)
	return paths
}

func TestLeaderReplacesTheOldestObjectsOfTheArchiveIfTheyExpire(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	require.NoError(t, os.Remove(listArchiveObjects(t, dev, "log")[0]))
	require.NoError(t, os.Remove(listArchiveObjects(t, dev, "checkpoints")[0]))
	oldestSegment := listArchiveObjects(t, dev, "log")[0]
	w.putRows(100, 1)
	waitUntil(t, "a new checkpoint has replaced the log", func() bool { return !slices.Contains(listArchiveObjects(t, dev, "log"), oldestSegment) })
	expected := w.listChunks()[0].SHA256
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitUntilSchedulersRecover()
	assert.Equal(t, expected, w.listChunks()[0].SHA256)
}

func TestQueriesRepairsAndDrainsContinueWithoutTheArchive(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(4, 2, "heartbeat_interval=1s")
	gateway, store := dev.getNode("gateway-1"), dev.getNode("origin")
	w.runCommand("dataset create unplaceable --replicas 9")
	pending := runJSONCommand[changeStatus](w, "chunk put unplaceable rows.jsonl --range 0:100")
	base, stopReaders := w.getBase(), startReaders(t, dev)
	killNode(t, store)

	assert.Contains(t, w.runFailingCommand("chunk delete events --range 0:100 --based-on %s --timeout 4s", base), "the archive is unavailable")
	holders := w.listHolders()
	const notDurable = "has taken effect, but is not yet durable"
	assert.Contains(t, w.runFailingCommand("change cancel %d", pending.ID), notDurable)
	assert.Contains(t, w.runFailingCommand("pause rebalance"), notDurable)
	assert.Equal(t, []string{"rebalance"}, w.getStatus().Paused)
	w.runCommand("leader transfer")
	for index, command := range []string{"node drain %s", "node revoke %s"} {
		assert.Contains(t, w.runFailingCommand(command, holders[index]), notDurable)
		waitUntil(t, "a peer's copy replaces that of "+holders[index], func() bool {
			current := w.listHolders()
			return len(current) == 2 && !slices.Contains(current, holders[index])
		})
	}
	w.waitUntilStatusNames("until the archive can be written")
	assert.Positive(t, w.getArchiveStatus().UnarchivedRecords)
	assert.Positive(t, sumMetric(t, dev.getNode(w.getStatus().Leader), "archive_lag_seconds"))
	stopReaders()
	requireRevision(t, gateway, 0)

	w.startNode(&store)
	waitUntil(t, "the deletion is visible", func() bool { return len(w.listChunks()) == 0 })
	w.runCommand("chunk delete events --range 0:100 --based-on %s --wait", base)
	w.runCommand("node revoke %s", holders[1])
	assert.Empty(t, w.getArchiveStatus().Problem)
}

// A leader cannot tell this history from a rewind of its machine; see journal/witness-committee.md.
func TestRepairsAndDrainsResumeAfterAllWorkersRestartedWithoutTheArchive(t *testing.T) {
	t.Parallel()
	for name, endOutage := range map[string]func(w workspace, store *node){
		"the archive returns":           func(w workspace, store *node) { w.startNode(store) },
		"an administrator runs recover": func(w workspace, _ *node) { w.runCommand("recover") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := w.startWithRows(4, 2, "heartbeat_interval=500ms,repair_delay=3s")
			store, workers, holders := dev.getNode("origin"), dev.listNodes("worker"), w.listHolders()
			lost, drained := holders[0], holders[1]
			killNode(t, store)
			for _, worker := range workers {
				killNode(t, worker)
			}
			rebooted := w
			rebooted.environment = append(slices.Clone(w.environment), "RUNTIME_DIRECTORY="+t.TempDir())
			for index, worker := range workers {
				if worker.Name != lost {
					rebooted.startNode(&workers[index])
				}
			}
			w.waitUntilStatusNames("repairs have stopped")
			assert.Contains(t, w.runFailingCommand("node drain %s", drained), "has taken effect")

			endOutage(w, &store)
			waitUntil(t, "the lost and the drained copy are replaced", func() bool {
				// The listing fails until the leader has a proof.
				if _, _, err := w.tryCommand("chunk list events"); err != nil {
					return false
				}
				current := w.listHolders()
				return len(current) == 2 && !slices.Contains(current, lost) && !slices.Contains(current, drained)
			})
			killNode(t, workers[slices.IndexFunc(workers, func(worker node) bool { return worker.Name == drained })])
			waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
			requireRevision(t, dev.getNode("gateway-1"), 0)
		})
	}
}

func TestTruncatedArchiveIsRefusedUntilItIsReplaced(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	// This record follows the last snapshot, for which the leader would otherwise append one at its next heartbeat.
	w.runCommand("dataset create events --replicas 1")
	waitUntil(t, "the archive has every record", func() bool { return w.getArchiveStatus().UnarchivedRecords == 0 })
	for _, path := range listArchiveObjects(t, dev, "log")[2:] {
		require.NoError(t, os.Remove(path))
	}
	w.waitUntilStatusNames("it is truncated")
	assert.Contains(t, w.runFailingCommand("pause rebalance"), "it is truncated")

	schedulers := dev.listNodes("scheduler")
	for index := range schedulers {
		killNode(t, schedulers[index])
		w.startNode(&schedulers[index], "--archive", "file://"+w.getPath("replacement"))
		w.waitUntilSchedulersRecover()
	}
	w.putRows(100, 1)
	requireRevision(t, dev.getNode("gateway-1"), 1)
	assert.Contains(t, w.getArchiveStatus().URL, "replacement")
	assert.Len(t, listArchiveObjects(t, dev, "log"), 2)
}
