package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// See journal/bugs/old-gateway-has-no-lease.md.
func TestIsolatedReleasedGatewayIsServedWithinTheGraceWindow(t *testing.T) {
	testenv.ExpectFailure(t, "refused within grace_window")
	w := newWorkspace(t)
	releasedBinary := w.withRelease("43b8777").binary
	dev := w.startWithRows(3, 1, "heartbeat_interval=500ms,grace_window=10m")
	w.runCommand("pause downloads")
	// Only workers of v0.3.0 report their contact with the schedulers, from which the gateway detects its isolation.
	holderName := w.listChunks()[0].Replicas[0].Worker
	for _, worker := range dev.listNodes("worker") {
		if worker.Name != holderName {
			killNode(t, worker)
			worker.Command[0] = releasedBinary
			w.startNode(&worker, "--data-dir", w.getPath(worker.Name))
			waitUntilNodeIsReady(t, worker)
		}
	}
	var proxies []*proxy.Proxy
	var addresses []string
	for _, scheduler := range dev.listNodes("scheduler") {
		started, err := proxy.Start(getAddress(scheduler))
		require.NoError(t, err)
		t.Cleanup(started.Close)
		proxies, addresses = append(proxies, started), append(addresses, started.Address())
	}
	gateway := dev.getNode("gateway-1")
	killNode(t, gateway)
	gateway.Command = append([]string{releasedBinary}, removeFlag(gateway.Command, "--relay-listen")[1:]...)
	gateway.Command[slices.Index(gateway.Command, "--schedulers")+1] = strings.Join(addresses, ",")
	w.startNode(&gateway)
	waitUntil(t, "the gateway answers", func() bool { _, _, err := fetchRows(gateway, 100); return err == nil })

	for _, started := range proxies {
		started.Close()
	}
	waitUntil(t, "the gateway detects its isolation", func() bool {
		response, err := http.Get(gateway.URL + "/v1/datasets/events/chunks")
		return err == nil && response.Body.Close() == nil && response.Header.Get("Chunksched-Stale") == "true"
	})
	_, _, err := fetchRows(gateway, 100)
	require.NoError(t, err, "the gateway is refused within grace_window")
}
