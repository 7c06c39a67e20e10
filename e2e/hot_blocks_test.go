package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewaysShareHotBlocksByDefault(t *testing.T) {
	const gatewayCount, keyCount = 5, 100
	w := newWorkspace(t)
	w.usesCache = true
	dev := w.startDev("--workers", "3", "--gateways", "5")
	gateways := dev.listNodes("gateway")
	w.runCommand("dataset create events")
	for _, gateway := range gateways {
		waitUntil(t, "the gateway is connected to every owner", func() bool {
			return sumMetric(t, gateway, "gateway_cache_owners") == gatewayCount
		})
	}
	// A busy machine can make an owner miss its timeout, which costs a direct read.
	revision := 0
	waitUntil(t, "every gateway gets a new chunk from its owner", func() bool {
		revision++
		w.writeFile("rows.jsonl", buildRows(0, keyCount, revision))
		w.runCommand("chunk put events rows.jsonl --range 0:%d --force --wait", keyCount)
		isShared := true
		for _, gateway := range gateways {
			const metric = `gateway_cache_owner_fetches_total{result="succeeded"}`
			fetchCount := sumMetric(t, gateway, metric)
			rows, _, err := fetchRows(gateway, keyCount)
			require.NoError(t, err)
			require.Equal(t, buildRows(0, keyCount, revision), rows)
			isShared = isShared && sumMetric(t, gateway, metric) > fetchCount
		}
		return isShared
	})
}
