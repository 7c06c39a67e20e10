package e2e

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/client"
	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
)

func TestGatewayThatMissesACorrectionAnswersOnlyWithAllowStale(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "4", "--gateways", "1", "--set", "heartbeat_interval=300ms", "--set", "repair_delay=2s", "--set", "grace_window=3s")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(10, 1)
	var proxies []*proxy.Proxy
	var addresses []string
	for _, scheduler := range dev.listNodes("scheduler") {
		started, err := proxy.Start(getAddress(scheduler))
		require.NoError(t, err)
		t.Cleanup(started.Close)
		proxies, addresses = append(proxies, started), append(addresses, started.Address())
	}
	restartBehindProxies := func(target node) {
		killNode(t, target)
		target.Command[slices.Index(target.Command, "--schedulers")+1] = strings.Join(addresses, ",")
		w.startProcess(target.Command...)
	}
	gateway := dev.getNode("gateway-1")
	servesFirstRevision := func() bool {
		response, err := httpClient.Get(gateway.URL + "/v1/datasets/events/rows?allow_stale=true")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		rows, err := io.ReadAll(response.Body)
		return err == nil && string(rows) == buildRows(0, 10, 1)
	}
	requireRefusal := func() {
		_, _, err := fetchRows(gateway, 10)
		require.ErrorContains(t, err, "stale_snapshot")
		status, _ := fetchMonitoring(gateway, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, status)
	}
	restartBehindProxies(gateway)
	waitUntil(t, "the gateway serves", servesFirstRevision)
	for _, started := range proxies {
		started.Close()
	}
	leaseEnd := time.Now().Add(3 * time.Second)
	workers, holder := dev.listNodes("worker"), w.listChunks()[0].Replicas[0].Worker
	relayIndex := slices.IndexFunc(workers, func(worker node) bool { return worker.Name != holder })
	for _, worker := range slices.Delete(workers, relayIndex, relayIndex+1) {
		restartBehindProxies(worker)
	}
	waitUntil(t, "the disconnected holder serves", servesFirstRevision)

	w.writeFile("rows.jsonl", buildRows(0, 10, 2))
	w.runCommand("chunk put events rows.jsonl --range 0:10 --force")
	time.Sleep(time.Until(leaseEnd))
	requireRefusal()
	require.True(t, servesFirstRevision())

	for _, scheduler := range dev.listNodes("scheduler")[1:] {
		killNode(t, scheduler)
	}
	waitUntil(t, "reads continue in the outage", servesFirstRevision)
	requireRefusal()
	require.Contains(t, w.runFailingCommand("query events"), "--allow-stale")
	require.Contains(t, w.runCommand("query events --allow-stale"), strings.TrimSpace(buildRows(0, 10, 1)))
}

func TestQueryAfterWaitSucceedsAtTheEndOfALongOutage(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startDev("--workers", "1", "--gateways", "1", "--set", "heartbeat_interval=1s", "--set", "grace_window=3s")
	w.runCommand("dataset create events --replicas 1")
	w.putRows(100, 1)
	publisher, err := client.Open(w.getPath("cluster", "client.yaml"))
	require.NoError(t, err)
	defer publisher.Close()
	schedulers, gateway := dev.listNodes("scheduler"), dev.getNode("gateway-1")
	for _, scheduler := range schedulers[1:] {
		killNode(t, scheduler)
	}
	waitUntilNotReady(t, gateway, "")
	for _, scheduler := range schedulers[1:] {
		w.startProcess(scheduler.Command...)
	}
	// The short timeout keeps the client's backoff from outlasting the renewal.
	waitUntil(t, "change 1 is served", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := publisher.Wait(ctx, 1, nil)
		return err == nil
	})
	requireRevision(t, gateway, 1)
}
