package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/lab/bench/proxy"
)

func TestMissedCorrectionIsRefusedWhileAMinorityOfWorkersIsInContact(t *testing.T) {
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
		rows, _, err := fetchRows(gateway, 10)
		return err == nil && rows == buildRows(0, 10, 1)
	}
	restartBehindProxies(gateway)
	waitUntil(t, "the gateway serves", servesFirstRevision)
	for _, started := range proxies {
		started.Close()
	}
	workers, holder := dev.listNodes("worker"), w.listChunks()[0].Replicas[0].Worker
	relayIndex := slices.IndexFunc(workers, func(worker node) bool { return worker.Name != holder })
	for _, worker := range slices.Delete(workers, relayIndex, relayIndex+1) {
		restartBehindProxies(worker)
	}
	waitUntil(t, "the disconnected holder serves", servesFirstRevision)

	w.writeFile("rows.jsonl", buildRows(0, 10, 2))
	w.runCommand("chunk put events rows.jsonl --range 0:10")
	waitUntil(t, "the replaced version is refused", func() bool {
		_, _, err := fetchRows(gateway, 10)
		return err != nil && strings.Contains(err.Error(), "stale_snapshot")
	})

	// The remaining scheduler has no quorum, and so must sign nothing.
	for _, scheduler := range dev.listNodes("scheduler")[1:] {
		killNode(t, scheduler)
	}
	waitUntil(t, "reads continue in the outage", servesFirstRevision)
}
