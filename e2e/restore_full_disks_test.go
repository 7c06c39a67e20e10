package e2e

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// fullDiskCapacity holds three chunks of fullDiskChunkKeys rows, but not four.
	fullDiskChunkKeys, fullDiskCapacity = 4000, 380_000
	fullDiskKeys                        = 2 * fullDiskChunkKeys
)

// startFullCluster backs up revision 0 of two chunks, and returns once the workers hold only revision 1.
func (w workspace) startFullCluster() *devCluster {
	dev := w.startDev("--workers", "2", "--gateways", "1", "--set", shortRetention, "--capacity", strconv.Itoa(fullDiskCapacity)+"B")
	w.runCommand("dataset create events --replicas 2")
	putRevision := func(revision int) {
		for start := 0; start < fullDiskKeys; start += fullDiskChunkKeys {
			w.writeFile("rows.jsonl", buildRows(start, start+fullDiskChunkKeys, revision))
			w.runCommand("chunk put events rows.jsonl --range %d:%d --force --no-patch --wait", start, start+fullDiskChunkKeys)
		}
	}
	putRevision(0)
	w.runCommand("backup cluster.backup")
	putRevision(1)
	waitUntil(w.t, "revision 0 is deleted", func() bool { return countCopiesWithinCapacity(w.t, dev, 0) == 0 })
	return dev
}

// countCopiesWithinCapacity counts the files of revision, and requires that no worker exceeds fullDiskCapacity.
func countCopiesWithinCapacity(t *testing.T, dev *devCluster, revision int) (count int) {
	for _, worker := range dev.listNodes("worker") {
		copies := readCopies(worker)
		require.LessOrEqual(t, len(strings.Join(copies, "")), fullDiskCapacity, "bytes on %s", worker.Name)
		for _, content := range copies {
			if strings.HasSuffix(content, `"revision":`+strconv.Itoa(revision)+"}\n") {
				count++
			}
		}
	}
	return count
}

func TestRestoreOntoFullDisksProceedsInSteps(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startFullCluster()
	assert.Contains(t, w.runCommand("restore cluster.backup --wait=false"), "change 6 of events")
	waitUntil(t, "revision 0 is served", func() bool {
		countCopiesWithinCapacity(t, dev, 0)
		rows := w.runCommand("query events")
		for first := range 2 {
			for second := range 2 {
				if rows == buildRows(0, fullDiskChunkKeys, first)+buildRows(fullDiskChunkKeys, fullDiskKeys, second) {
					return first+second == 0
				}
			}
		}
		require.Fail(t, "a chunk of the answer is neither revision")
		return false
	})
}

func TestRestoreThatFitsInNoStepKeepsServingUntilThereIsSpace(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startFullCluster()
	setCapacity := func(capacity string) {
		for _, worker := range dev.listNodes("worker") {
			w.runCommand("worker set --data-dir %s --capacity %s", worker.DataDirectory, capacity)
		}
	}
	// One chunk replaces both, so they return in one step.
	setCapacity("1MB")
	w.writeFile("rows.jsonl", buildRows(0, fullDiskKeys, 2))
	w.runCommand("chunk put events rows.jsonl --range 0:%d --replace 0:%[1]d --force --no-patch --wait", fullDiskKeys)
	waitUntil(t, "revision 1 is deleted", func() bool { return strings.Contains(w.runCommand("status"), " 0 B retired") })
	setCapacity(strconv.Itoa(fullDiskCapacity) + "B")
	waitUntil(t, "the leader has the capacities", func() bool {
		return runJSONCommand[struct {
			CapacityBytes int `json:"capacity_bytes"`
		}](w, "status").CapacityBytes == 2*fullDiskCapacity
	})
	restore := w.startProcess(binaryPath, "restore", "cluster.backup")
	waitUntil(t, "the restore is pending", func() bool {
		return strings.Contains(w.runCommand("change list events"), "pending")
	})
	for end := time.Now().Add(retentionMargin); time.Now().Before(end); time.Sleep(5 * pollInterval) {
		restore.requireRunning(t)
		require.Equal(t, 2, countCopiesWithinCapacity(t, dev, 2))
		require.True(t, buildRows(0, fullDiskKeys, 2) == w.runCommand("query events"), "the answer is not revision 2")
	}
	setCapacity("1MB")
	waitUntil(t, "revision 0 is served", func() bool {
		rows := w.runCommand("query events")
		isRestored := rows == buildRows(0, fullDiskKeys, 0)
		require.True(t, isRestored || rows == buildRows(0, fullDiskKeys, 2), "the answer is neither revision")
		return isRestored
	})
}

func TestBackupThatFillsAClusterWithFullDisksDropsNothingForOneRetention(t *testing.T) {
	const retention = 4 * time.Second
	w := newWorkspace(t)
	dev := w.startFullCluster()
	w.loseSchedulerDisksAndArchive(dev)
	startedAt := time.Now()
	w.startProcess(binaryPath, "restore", "cluster.backup")
	waitUntil(t, "each restored chunk has its floor", func() bool {
		if countCopiesWithinCapacity(t, dev, 1) < 4 {
			require.Greater(t, time.Since(startedAt), retention, "time until the first deletion")
		}
		if rows, _, err := fetchRows(dev.getNode("gateway-1"), fullDiskKeys); err == nil {
			require.True(t, rows == buildRows(0, fullDiskKeys, 0) || rows == buildRows(0, fullDiskKeys, 1), "the answer is neither revision")
		}
		return countCopiesWithinCapacity(t, dev, 0) == 4
	})
	waitUntil(t, "the copies are listed", func() bool { return w.getStatus().ChunksBelowFloor == 0 })
	waitUntilNodeIsReady(t, dev.getNode("gateway-1"))
	assert.True(t, buildRows(0, fullDiskKeys, 0) == w.runCommand("query events --min-snapshot %d", w.getStatus().Snapshot), "the answer is not revision 0")
}
