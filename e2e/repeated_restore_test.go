package e2e

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (w workspace) getClusterID(flag string) string {
	return runJSONCommand[struct {
		ClusterID string `json:"cluster_id"`
	}](w, "status %s", flag).ClusterID
}

func TestRepeatedFillWaitsForTheGateways(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	w.runCommand("backup cluster.backup")
	w.putRows(100, 1)
	w.loseSchedulerDisksAndArchive(dev)
	w.runCommand("restore cluster.backup --wait=false")
	w.runCommand("restore cluster.backup")
	assert.Equal(t, buildRows(0, 100, 0), requireResponse(t, "GET", dev.getNode("gateway-1").URL+"/v1/datasets/events/rows", "", 200))
}

func TestRepeatedRestoreAsCopyKeepsTheClusterID(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore cluster.backup --as-copy --wait=false %s", flag)
	copyID := w.getClusterID(flag)
	require.NotEqual(t, w.getClusterID(""), copyID)
	for _, forceFlag := range []string{"", "--force"} {
		w.runCommand("restore cluster.backup --as-copy %s %s", forceFlag, flag)
		assert.Equal(t, copyID, w.getClusterID(flag))
	}
	w.putRows(100, 1)
	w.runCommand("backup later.backup")
	assert.Contains(t, w.runFailingCommand("restore later.backup --as-copy %s", flag), "refuses the present nodes")
}

func TestBackupOfAnUnexpectedClusterNeedsForce(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	w.runCommand("backup cluster.backup")
	scheduler, flag := w.startCopy(dev, t.TempDir(), func(node) string { return t.TempDir() })
	waitUntilNodeIsReady(t, scheduler)
	w.runCommand("restore cluster.backup --as-copy %s", flag)
	w.runCommand("backup other.backup %s", flag)
	w.loseSchedulerDisksAndArchive(dev)
	w.waitUntilStatusNames("restore a backup")
	assert.Contains(t, w.runFailingCommand("restore other.backup"), "credentials or nodes have served cluster")
	w.runCommand("restore cluster.backup")
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events"))
}

func TestInvitedWorkerWithAnEmptyDiskRejoinsDuringARecovery(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=500ms")
	token := runJSONCommand[invitation](w, "token create --dir cluster --role worker --operator alice --uses 2").Token
	volunteer := w.startVolunteer(token, "volunteer")
	name := w.waitForJoin(volunteer, "volunteer")
	// The roster precedes this change in the archive.
	w.putRows(100, 1)
	volunteer.stop(t, syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(w.getPath("volunteer")))
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	w.waitUntilSchedulersRecover()
	w.waitUntilStatusNames("has 1 of 2")

	waitForOutput(t, w.startVolunteer(token, "further", "--name", "alice.further"), "cannot record the use of the invitation")
	assert.Equal(t, name, w.waitForJoin(w.startVolunteer(token, "volunteer"), "volunteer"))
	w.waitForEpoch(1)
}

func TestRestoreCountsOnlyTheSpaceOfWholeChunks(t *testing.T) {
	const chunkKeys, chunkCount = 20_000, 3
	w := newWorkspace(t)
	buildChunk := func(index, revision int) string {
		// All keys have six digits, so that all chunks have one size.
		return buildRows((5+index)*chunkKeys, (6+index)*chunkKeys, revision)
	}
	// Both generations need 18 copies. The workers have room for 19.8, of which 16 are whole.
	capacity := len(buildChunk(0, 0)) * 499 / 100
	w.startDev("--workers", "4", "--gateways", "1", "--set", shortRetention, "--capacity", strconv.Itoa(capacity)+"B")
	w.runCommand("dataset create events --replicas 3")
	putRevision := func(revision int) {
		for index := range chunkCount {
			w.writeFile("rows.jsonl", buildChunk(index, revision))
			w.runCommand("chunk put events rows.jsonl --range %d:%d --force --no-patch --wait", (5+index)*chunkKeys, (6+index)*chunkKeys)
		}
	}
	putRevision(0)
	w.runCommand("backup cluster.backup")
	putRevision(1)
	assert.Equal(t, chunkCount, strings.Count(w.runCommand("restore cluster.backup --wait=false"), " of events"))
}
