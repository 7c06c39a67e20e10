package nodeprotocol

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// TunnelCount is the number of relays to which a worker with a pb.WorkerRoute keeps tunnels.
const TunnelCount = 2

// relayedSuffix has a top-level domain that never resolves (RFC 2606).
const relayedSuffix = ".invalid:443"

// GetRelayedAddress returns the address of a worker that cannot be dialed. It is unique,
// unlike a private address, because connections are pooled by address.
func GetRelayedAddress(workerName string) string { return workerName + relayedSuffix }

// IsRelayedAddress recognizes a result of GetRelayedAddress.
func IsRelayedAddress(address string) bool { return strings.HasSuffix(address, relayedSuffix) }

// RankRelays returns a copy of relays in a worker's order of preference: those of its site first, and
// otherwise by a rendezvous hash, so that a relay which comes or goes moves only its own share of the tunnels.
func RankRelays(workerName, site string, relays []*pb.Relay) []*pb.Relay {
	getRank := func(relay *pb.Relay) uint64 {
		rank := xxhash.Sum64String(workerName+" "+relay.GetAddress()) >> 1
		if relay.GetSite() != site {
			rank |= 1 << 63
		}
		return rank
	}
	return slices.SortedFunc(slices.Values(relays), func(a, b *pb.Relay) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// FindRelay returns the element of relays that has the address, or nil.
func FindRelay(relays []*pb.Relay, address string) *pb.Relay {
	if index := slices.IndexFunc(relays, func(relay *pb.Relay) bool { return relay.GetAddress() == address }); index >= 0 {
		return relays[index]
	}
	return nil
}

// AreRelaysEqual compares two lists, including their order.
func AreRelaysEqual(first, second []*pb.Relay) bool {
	return slices.EqualFunc(first, second, func(a, b *pb.Relay) bool {
		return a.GetName() == b.GetName() && a.GetAddress() == b.GetAddress() && a.GetSite() == b.GetSite()
	})
}
