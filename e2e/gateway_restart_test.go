package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/routing/snapshotfile"
)

func TestGatewayRestartsFromItsStoredSnapshotAndServesNoOldVersion(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(1, 1, "heartbeat_interval=1s")
	gateway := dev.getNode("gateway-1")
	path := filepath.Join(gateway.DataDirectory, snapshotfile.Name)
	countFullSnapshots := func() (count float64) {
		for _, scheduler := range dev.listNodes("scheduler") {
			count += sumMetric(t, scheduler, "full_snapshots_total")
		}
		return count
	}
	initialCount := countFullSnapshots()
	for index, isDamaged := range []bool{false, true} {
		killNode(t, gateway)
		w.putRows(100, index+1)
		if isDamaged {
			require.NoError(t, os.Truncate(path, 40))
		}
		w.startNode(&gateway)
		waitUntilNodeIsReady(t, gateway)
		requireRevision(t, gateway, index+1)
		assert.EqualValues(t, index, countFullSnapshots()-initialCount)
	}
}
