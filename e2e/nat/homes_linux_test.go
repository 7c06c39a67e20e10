package nat

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// homeFleet has four public workers, four behind NAT, three relays, and a gateway that is no relay.
type homeFleet struct {
	*cluster
	homeWorkers, relays []*node
	routers             []*host
	reader              *node
	// In the dataset of onlyRelayed, no chunk has a public replica.
	onlyRelayed, mixed *workload
}

// startHomeFleet keeps the default timeouts.
func startHomeFleet(hub *host) *homeFleet {
	f := &homeFleet{cluster: startCluster(hub, "pause_rebalance=true")}
	for index := range 3 {
		f.relays = append(f.relays, f.startGateway(hub.addHost(createVirtualEthernet), fmt.Sprint("relay-", index), "--relay-listen :7403"))
	}
	f.reader = f.startGateway(hub.addHost(createVirtualEthernet), "reader", "")
	for index := range 4 {
		machine, router := hub.addHome(createVirtualEthernet)
		flags := "--listen :7401"
		if index == 0 {
			// This volunteer has forwarded no port.
			flags += " --advertise-address " + router.address
		}
		f.homeWorkers, f.routers = append(f.homeWorkers, f.startWorker(machine, fmt.Sprint("home-", index), flags)), append(f.routers, router)
	}
	f.waitForWorkers(4)
	f.waitForGateways(append([]*node{f.reader}, f.relays...)...)
	f.onlyRelayed = f.createWorkload("relayed", 8, 3)
	public := hub.addHost(createVirtualEthernet)
	for index := range 4 {
		f.startWorker(public, fmt.Sprint("public-", index), "")
	}
	f.waitForWorkers(8)
	f.mixed = f.createWorkload("mixed", 12, 3)
	return f
}

// waitForTunnels waits until each home worker is usable, and has two relays other than excluded, which may be nil.
func (f *homeFleet) waitForTunnels(excluded *node) {
	f.t.Helper()
	waitUntil(f.t, "each home worker has two relays", func() bool {
		require.False(f.t, f.t.Failed())
		return len(slices.DeleteFunc(f.listWorkers(), func(worker workerInfo) bool {
			return !worker.isUsable() || len(worker.listRelays()) != 2 || excluded != nil && slices.Contains(worker.listRelays(), excluded.name)
		})) == len(f.homeWorkers)
	})
}

// startLoads reads the relayed chunks without correcting them, because a correction could move them to public workers.
func (f *homeFleet) startLoads(gateways ...*node) (waitForProgress func()) {
	f.mixed.startLoad(gateways...)
	f.onlyRelayed.startQueries(gateways...)
	return func() {
		f.mixed.waitForProgress()
		f.onlyRelayed.checkAllChunks(gateways...)
	}
}

func TestNoQueryFailsWhileRelaysAreKilledAndAddressesChange(t *testing.T) {
	runInHub(t, func(hub *host) {
		f := startHomeFleet(hub)
		f.waitForTunnels(nil)
		assert.Contains(t, f.runCommand("status"), "3, for 4 workers")
		assert.Regexp(t, `relayed +through relay-. and relay-.; cannot reach `+f.routers[0].address, f.runCommand("worker status --data-dir home-0"))
		waitForProgress := f.startLoads(f.reader, f.relays[2])
		waitForProgress()

		for _, relay := range f.relays[:2] {
			relay.kill()
			f.waitForTunnels(relay)
			waitForProgress()
			relay.start()
		}
		for _, router := range f.routers {
			router.changeAddress()
		}
		waitForProgress()
		f.relays[0].kill()
		f.relays[1].kill()
		for _, router := range f.routers[:2] {
			router.changeAddress()
		}
		waitForProgress()

		assert.NotContains(t, fmt.Sprint(f.listHolders("relayed")), "public")
		assert.Contains(t, fmt.Sprint(f.listHolders("mixed")), "home")
	})
}

func TestNoQueryFailsWhileARelayIsPausedOrTheSchedulersAreDown(t *testing.T) {
	runInHub(t, func(hub *host) {
		f := startHomeFleet(hub)
		f.waitForTunnels(nil)
		f.onlyRelayed.startQueries(f.reader)
		f.onlyRelayed.checkAllChunks(f.reader)
		busiest := slices.MaxFunc(f.relays, func(a, b *node) int {
			return int(a.getMetric("chunksched_relay_connections") - b.getMetric("chunksched_relay_connections"))
		})
		require.NoError(t, busiest.process.Process.Signal(syscall.SIGSTOP))
		f.waitForTunnels(busiest)
		f.onlyRelayed.checkAllChunks(f.reader)

		// A change shows that the reader has the snapshot with the new relays.
		require.NoError(t, f.mixed.publishChunk(0))
		for _, scheduler := range f.nodes[:schedulerCount] {
			scheduler.kill()
		}
		for _, worker := range f.homeWorkers {
			worker.kill()
			worker.start()
		}
		f.onlyRelayed.checkAllChunks(f.reader)
	})
}

func TestNoQueryFailsWhileSchedulersRecoverARelayedFleet(t *testing.T) {
	runInHub(t, func(hub *host) {
		f := startHomeFleet(hub)
		f.waitForTunnels(nil)
		f.onlyRelayed.startQueries(f.reader, f.relays[0])
		holders := f.listHolders("relayed")
		for _, scheduler := range f.nodes[:schedulerCount] {
			scheduler.kill()
			require.NoError(t, os.RemoveAll(filepath.Join(f.directory, scheduler.name)))
		}
		for _, scheduler := range f.nodes[:schedulerCount] {
			scheduler.start()
		}
		f.waitForTunnels(nil)
		require.NoError(t, f.mixed.publishChunk(0))
		for index, recovered := range f.listHolders("relayed") {
			assert.ElementsMatch(t, holders[index], recovered)
		}
		f.onlyRelayed.checkAllChunks(f.relays...)
	})
}

func TestRelayedWorkersCopyFromEachOther(t *testing.T) {
	runInHub(t, func(hub *host) {
		c := startCluster(hub, "heartbeat_interval=500ms")
		machine, _ := hub.addHome(createVirtualEthernet)
		c.startWorker(machine, "first", "")
		waitUntil(t, "the worker names its problem", func() bool {
			status, _ := c.tryCommand("worker status --data-dir first")
			return strings.Contains(status, "no gateway with --relay-listen")
		})
		relay := c.startGateway(hub, "relay", "--relay-listen :7403")
		c.waitForWorkers(1)
		load := c.createWorkload("events", 2, 1)
		// Only a peer can supply the second replica.
		hub.runScript("nft 'add chain ip filter local { type filter hook input priority 0; }; add rule ip filter local iifname != lo tcp dport 7402 drop'")
		machine, _ = hub.addHome(createVirtualEthernet)
		c.startWorker(machine, "second", "")
		c.waitForWorkers(2)
		c.runCommand("dataset set events --replicas 2")
		waitUntil(t, "each chunk has two replicas", func() bool { return len(slices.Concat(c.listHolders("events")...)) == 4 })
		assert.Greater(t, relay.getMetric("chunksched_relay_bytes_total"), float64(len(buildRows(0, 2*rowsPerChunk, 1))))
		load.checkAllChunks(relay)
	})
}
