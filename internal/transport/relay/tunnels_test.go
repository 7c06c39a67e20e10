package relay

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func (f *fixture) waitForTunnels(tunnels *Tunnels, expected ...*testRelay) {
	f.t.Helper()
	f.waitUntil(func() bool {
		addresses := tunnels.ListAddresses()
		isMissing := func(started *testRelay) bool { return !slices.Contains(addresses, started.entry.Address) }
		return len(addresses) == len(expected) && !slices.ContainsFunc(expected, isMissing)
	})
}

func TestWorkerReplacesAFailedRelayAndReturnsToItsSite(t *testing.T) {
	f := newFixture(t)
	first, second := f.startRelay(&pb.Relay{Name: "first", Site: "east"}, testMemoryLimit), f.startRelay(&pb.Relay{Name: "second", Site: "east"}, testMemoryLimit)
	remote := f.startRelay(&pb.Relay{Name: "remote", Site: "west"}, testMemoryLimit)
	tunnels := f.startWorker("worker", "east", echoBytes, remote, first, second)
	f.waitForTunnels(tunnels, first, second)

	first.stop()
	f.waitForTunnels(tunnels, second, remote)
	client := f.newClient(pki.RoleGateway, "gateway")
	requireEcho(t, f.connect(client, remote, "worker"))

	first = f.startRelay(first.entry, testMemoryLimit)
	f.waitForTunnels(tunnels, first, second)
	f.waitUntil(func() bool { return remote.countTunnels() == 0 })

	tunnels.SetRoute(nil)
	f.waitUntil(func() bool { return first.countTunnels()+second.countTunnels() == 0 })
}

func TestWorkerKeepsTheRelaysThatOtherNodesKnow(t *testing.T) {
	f := newFixture(t)
	first, second := f.startRelay(&pb.Relay{Name: "first"}, testMemoryLimit), f.startRelay(&pb.Relay{Name: "second"}, testMemoryLimit)
	routed := f.startRelay(&pb.Relay{Name: "routed", Site: "west"}, testMemoryLimit)
	tunnels, client := f.startWorker("worker", "", echoBytes, first, second), f.newClient(pki.RoleGateway, "gateway")
	tunnels.SetRoute(&pb.WorkerRoute{Relays: []*pb.Relay{routed.entry}})
	requireEcho(t, f.connect(client, routed, "worker"))
	routed.stop()
	requireEcho(t, f.connect(client, f.startRelay(routed.entry, testMemoryLimit), "worker"))
	f.waitForTunnels(tunnels, first, second)
}

func TestSilentRelayDelaysNoOther(t *testing.T) {
	f := newFixture(t)
	var entries []*pb.Relay
	for range 4 {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer silent.Close()
		entries = append(entries, &pb.Relay{Name: "silent", Address: silent.Addr().String()})
	}
	remote, tunnels := f.startRelay(&pb.Relay{Name: "remote", Site: "west"}, testMemoryLimit), f.startWorker("worker", "", echoBytes)
	tunnels.SetRelays(append(entries, remote.entry))
	f.waitForTunnels(tunnels, remote)
	assert.NoError(t, tunnels.GetLastError(), "a dial has timed out first")
}
