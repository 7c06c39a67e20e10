package snapshot

import (
	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// relaySet keeps a Worker comparable. No checksum covers it, because gateways of v0.3.0 could not compute one.
type relaySet [nodeprotocol.TunnelCount]struct{ name, address, site string }

func newRelaySet(relays []*pb.Relay) (set relaySet) {
	for index, relay := range relays[:min(len(relays), len(set))] {
		set[index].name, set[index].address, set[index].site = relay.GetName(), relay.GetAddress(), relay.GetSite()
	}
	return set
}

func (s *relaySet) getTextSize() (size int) {
	for _, relay := range s {
		size += len(relay.name) + len(relay.address) + len(relay.site)
	}
	return size
}

// ListRelays returns the relays to which the worker has tunnels.
func (w *Worker) ListRelays() (relays []*pb.Relay) {
	for _, relay := range w.relays {
		if relay.address != "" {
			relays = append(relays, &pb.Relay{Name: relay.name, Address: relay.address, Site: relay.site})
		}
	}
	return relays
}

// IsRelayed reports whether only those relays reach the worker.
func (w *Worker) IsRelayed() bool {
	return w.relays[0].address != "" && nodeprotocol.IsRelayedAddress(w.Address)
}
