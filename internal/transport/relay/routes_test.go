package relay

import (
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestWorkerReplacesRelaysThatTheDirectoryHasLost(t *testing.T) {
	f := newFixture(t)
	first, second := f.startRelay(&pb.Relay{Name: "first", Site: "east"}, testMemoryLimit), f.startRelay(&pb.Relay{Name: "second", Site: "east"}, testMemoryLimit)
	third, fourth := f.startRelay(&pb.Relay{Name: "third", Site: "west"}, testMemoryLimit), f.startRelay(&pb.Relay{Name: "fourth", Site: "west"}, testMemoryLimit)
	tunnels := f.startWorker("worker", "east", echoBytes, first, second, third, fourth)
	f.waitForTunnels(tunnels, first, second)
	tunnels.SetRoute(&pb.WorkerRoute{Relays: []*pb.Relay{first.entry, second.entry}})
	tunnels.SetRelays([]*pb.Relay{third.entry, fourth.entry})
	f.waitForTunnels(tunnels, third, fourth)
	requireEcho(t, f.connect(f.newClient(pki.RoleGateway, "gateway"), first, "worker"))
}

func TestTunnelOutlastsItsRoute(t *testing.T) {
	f := newFixture(t)
	former, client := f.startRelay(&pb.Relay{Name: "former"}, testMemoryLimit), f.newClient(pki.RoleGateway, "gateway")
	tunnels := f.startWorker("worker", "", echoBytes)
	tunnels.SetRoute(&pb.WorkerRoute{Relays: []*pb.Relay{former.entry}})
	connection := f.connect(client, former, "worker")
	tunnels.SetRoute(nil)
	f.waitForTunnels(tunnels)
	time.Sleep(tunnels.node.GetSettings().RepairDelay)
	requireEcho(t, connection)
	former.stop()
	requireEcho(t, f.connect(client, f.startRelay(former.entry, testMemoryLimit), "worker"))
}

func TestTunnelEndsAfterTheRetention(t *testing.T) {
	f := newFixture(t)
	former, node := f.startRelay(&pb.Relay{Name: "former"}, testMemoryLimit), f.newNode(pki.RoleWorker, "worker")
	current := node.GetSettings()
	current.GraceWindow, current.MaxQueryDuration = 500*time.Millisecond, 500*time.Millisecond
	node.GetSettings = func() settings.Settings { return current }
	tunnels := NewTunnels(node, "", func() {})
	tunnels.SetRoute(&pb.WorkerRoute{Relays: []*pb.Relay{former.entry}})
	go tunnels.Run(t.Context())
	f.waitUntil(func() bool { return former.countTunnels() == 1 })
	tunnels.SetRoute(nil)
	f.waitUntil(func() bool { return former.countTunnels() == 0 })
}
