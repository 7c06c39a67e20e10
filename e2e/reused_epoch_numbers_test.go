package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNumbersOfAReusedEpochCountAsLost(t *testing.T) {
	t.Parallel()
	for name, startCluster := range map[string]func(w workspace) *devCluster{
		"workers of this build": func(w workspace) *devCluster {
			return w.startWithRows(2, 2, "heartbeat_interval=500ms,repair_delay=5s")
		},
		"directories of v0.4.0": workspace.startUpgradedCluster,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			dev := startCluster(w)
			outdatedStore := w.copyArchive(dev)
			w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
			w.waitForEpoch(1)
			lostSnapshot := w.publishAndKillWorkers(dev)
			w.runCommand("backup cluster.backup")
			killNode(t, dev.getNode("gateway-1"))
			dev.killSchedulers(t)
			w.replaceArchive(dev, outdatedStore)
			w.removeCredentialPositions()
			w.startSchedulers(dev.getSchedulers(), os.RemoveAll)
			w.waitUntilStatusNames("a majority of the workers")
			w.runCommand("recover")
			w.waitForEpoch(1)
			require.Greater(t, w.getStatus().Snapshot, lostSnapshot)

			assert.Contains(t, w.runFailingCommand("backup cluster.backup"), "--force")
			_, stderr, err := w.tryCommand("chunk put events rows.jsonl --range 0:100 --based-on %d", lostSnapshot)
			require.Error(t, err)
			assert.Contains(t, stderr, "has lost")
			w.startWorkers(dev)
			w.acceptRollback(lostSnapshot)
		})
	}
}
