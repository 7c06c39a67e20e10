package fakecluster

import (
	"net/http"

	"github.com/fathom-archive/chunksched/internal/transport/pki"
	"github.com/fathom-archive/chunksched/internal/transport/pki/pkitest"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// ServeAsOwner serves handler with a gateway's credentials, and returns the entry for AnnounceOwners.
func (c *Cluster) ServeAsOwner(name string, handler http.Handler) *pb.Relay {
	serverTLS := c.identities.Issue(pki.RoleGateway, name).ServerTLS(pki.RoleGateway)
	return &pb.Relay{Name: name, Address: pkitest.ServeConfigured(c.t, serverTLS, handler, func(*http.Server) {})}
}

// AnnounceOwners sends the list of owners to the connected gateways.
func (c *Cluster) AnnounceOwners(owners ...*pb.Relay) {
	c.announceRelays(&pb.RelayList{Owners: owners})
}

func (c *Cluster) announceRelays(list *pb.RelayList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	heartbeat := &pb.Heartbeat{Number: c.Snapshot().Number(), Relays: list}
	for stream := range c.streams {
		stream <- &pb.GatewayUpdate{Update: &pb.GatewayUpdate_Heartbeat{Heartbeat: heartbeat}}
	}
}
