package fakecluster

import (
	"context"
	"net"
	"net/http"
	"slices"

	"github.com/fathom-archive/chunksched/internal/protocol/settings"
	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	"github.com/fathom-archive/chunksched/internal/transport/relay"
	"github.com/fathom-archive/chunksched/internal/transport/socket"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// StartForwarder announces to the connected gateways a relay that dials each Worker.Address, whatever the snapshot says.
func (c *Cluster) StartForwarder() *relay.Server {
	const name, memoryLimit = "forwarder", 64 << 20
	node := relay.Node{Credentials: c.identities.Issue(pki.RoleGateway, name), GetSettings: func() settings.Settings { return c.Snapshot().Settings() }}
	server := relay.NewServer(relay.ServerConfig{Node: node, MemoryLimit: memoryLimit, Forward: func(ctx context.Context, workerName string) (net.Conn, error) {
		index := slices.IndexFunc(c.Workers, func(worker *Worker) bool { return worker.Name == workerName })
		return socket.Connect(ctx, c.Workers[index].Address)
	}})
	address := pkitest.ServeConfigured(c.t, node.Credentials.ServerTLS(pki.RoleGateway), http.NotFoundHandler(), server.Register)
	c.announceRelays(&pb.RelayList{Relays: []*pb.Relay{{Name: name, Address: address}}})
	return server
}
