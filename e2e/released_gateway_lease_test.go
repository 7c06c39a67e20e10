package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/old-gateway-has-no-lease.md.
func TestReleasedGatewayHasALease(t *testing.T) {
	const graceWindow = 3 * time.Second
	w := newWorkspace(t)
	dev := w.startDev("--workers", "3", "--gateways", "1", "--set", "heartbeat_interval=300ms", "--set", "grace_window="+graceWindow.String())
	w.runCommand("dataset create events")
	w.putRows(10, 1)
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	gateway.Command = append([]string{w.withRelease("43b8777").binary}, removeFlag(gateway.Command, "--relay-listen")[1:]...)
	w.startNode(&gateway)
	waitUntil(t, "the gateway answers", func() bool { _, _, err := fetchRows(gateway, 10); return err == nil })
	for _, scheduler := range dev.listNodes("scheduler") {
		killNode(t, scheduler)
	}
	time.Sleep(2 * graceWindow)
	_, _, err := fetchRows(gateway, 10)
	require.ErrorContains(t, err, "stale_snapshot", "the gateway answers without a lease")

	for _, scheduler := range dev.listNodes("scheduler") {
		w.startNode(&scheduler)
	}
	waitUntil(t, "the gateway answers again", func() bool { _, _, err := fetchRows(gateway, 10); return err == nil })
}
