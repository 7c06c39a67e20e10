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
	// The restore waits while over a third of the fleet is silent, and the chunk lacks a replica.
	holders := w.listHolders()
	for _, name := range holders[:2] {
		killNode(t, dev.getNode(name))
	}
	w.runCommand("restore state.backup")
	for range 50 {
		status, body := fetchMonitoring(dev.getNode("gateway-1"), "/readyz")
		require.Equal(t, http.StatusOK, status, body)
		time.Sleep(250 * time.Millisecond)
	}
	require.True(t, w.getStatus().Restoring)
}
