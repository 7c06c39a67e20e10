package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWorkerLeavesOnceItsReplicasHaveMoved(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "2", "--gateways", "1", "--set", "heartbeat_interval=1s,grace_window=3s,max_query_duration=1s")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 0)
	holder := dev.getNode(w.listChunks()[0].Replicas[0].Worker)

	assert.Contains(t, w.runCommand("worker status --data-dir %s", holder.DataDirectory), "listed")
	assert.Contains(t, w.runCommand("worker set --data-dir %s --capacity 3GB", holder.DataDirectory), "of 3.0 GB used")
	assert.Contains(t, w.runCommand("worker leave --data-dir %s", holder.DataDirectory), "safe to switch off")
	assert.Regexp(t, holder.Name+" .* 3.0 GB .*drained", w.runCommand("node list"))
	killNode(t, holder)
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --from 0 --to 100"))
}

func TestRestoreReturnsToTheBackup(t *testing.T) {
	w := newWorkspace(t)
	w.startDev("--workers", "3", "--gateways", "1")
	w.runCommand("dataset create events")
	w.putRows(100, 0)
	w.runCommand("pause rebalance")
	w.runCommand("backup state.backup")
	lastSnapshot := w.putRows(100, 1)

	w.writeFile("other.backup", "not a backup")
	assert.Contains(t, w.runFailingCommand("restore other.backup"), "backup")
	oldLeader := w.getStatus().Leader
	assert.NotEqual(t, oldLeader, runJSONCommand[clusterStatus](w, "leader transfer").Leader)

	snapshot := runJSONCommand[clusterStatus](w, "restore state.backup").Snapshot
	require.Greater(t, snapshot, lastSnapshot)
	assert.Equal(t, buildRows(0, 100, 0), w.runCommand("query events --from 0 --to 100 --min-snapshot %d", snapshot))
	assert.Equal(t, []string{"rebalance"}, w.getStatus().Paused)
	w.putRows(100, 2)
	assert.Equal(t, buildRows(0, 100, 2), w.runCommand("query events --from 0 --to 100"))
}
