package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayStaysReadyDuringALongRestore(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(5, 3, "heartbeat_interval=1s")
	w.runCommand("backup state.backup")
	// The restore lasts until this worker is dead.
	killNode(t, dev.getNode("worker-1"))
	w.runCommand("restore state.backup")
	for range 50 {
		status, body := fetchMonitoring(dev.getNode("gateway-1"), "/readyz")
		require.Equal(t, http.StatusOK, status, body)
		time.Sleep(250 * time.Millisecond)
	}
	require.True(t, w.getStatus().Restoring)
}
