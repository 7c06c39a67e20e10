package peers

import (
	"context"
	"sync/atomic"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
	api "github.com/fathom-archive/chunksched/proto/chunksched/v1/chunkschedv1connect"
)

// ConnectionsPerLink lets about 100 kB arrive in half a round trip. An idle TCP connection sends 14 kB before it waits for an acknowledgement.
const ConnectionsPerLink = 8

// Link has lasting connections to another scheduler, for calls that a change waits for.
type Link struct {
	Name      string
	address   string
	cancel    context.CancelFunc
	services  [ConnectionsPerLink]api.PeerServiceClient
	callCount atomic.Uint64
}

// GetService uses the connections in turn, so a call every few seconds keeps all of them open.
func (l *Link) GetService() api.PeerServiceClient {
	return l.services[l.callCount.Add(1)%ConnectionsPerLink]
}

// ListLinks returns one link for each other scheduler. It does not block.
func (c *Client) ListLinks() (links []*Link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, address := range c.process.Node.GetAdvertisedAddresses() {
		name := c.process.MemberNames[index]
		if name == c.process.Name {
			continue
		}
		if link := c.links[name]; link == nil || link.address != address {
			if link != nil {
				link.cancel()
			}
			c.links[name] = c.openLink(name, address)
		}
		links = append(links, c.links[name])
	}
	return links
}

func (c *Client) openLink(name, address string) *Link {
	ctx, cancel := context.WithCancel(c.process.Context)
	link := &Link{Name: name, address: address, cancel: cancel}
	for index := range link.services {
		service := c.NewPeerService(ctx, name, address)
		link.services[index] = service
		c.process.Go(func() {
			// The call only opens the connection, which any later one would repeat.
			_, _ = service.AnnounceStoredSequence(ctx, &pb.StoredSequence{})
		})
	}
	return link
}
