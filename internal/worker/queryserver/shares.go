package queryserver

import (
	"crypto/tls"

	"github.com/cespare/xxhash/v2"
)

// gatewayID identifies a gateway process. Those that share a join token have one name, but each has its own key.
type gatewayID struct {
	name    string
	keyHash uint64
}

// getGatewayID accepts a nil state.
func getGatewayID(name string, state *tls.ConnectionState) gatewayID {
	id := gatewayID{name: name}
	if state != nil && len(state.PeerCertificates) > 0 {
		id.keyHash = xxhash.Sum64(state.PeerCertificates[0].RawSubjectPublicKeyInfo)
	}
	return id
}

// shareTable counts the slots of one resource that each gateway holds. It has no lock. The zero value is empty.
type shareTable struct {
	counts     map[gatewayID]int
	totalCount int
}

// isBelowShare divides slotCount equally among the gateways that hold a slot or ask for one. It is always true for
// a gateway without a slot, so no load of other gateways can make an honest worker refuse a test read.
func (t *shareTable) isBelowShare(gateway gatewayID, slotCount int) bool {
	heldCount := t.counts[gateway]
	return heldCount == 0 || heldCount < slotCount/len(t.counts)
}

func (t *shareTable) addSlot(gateway gatewayID) {
	if t.counts == nil {
		t.counts = map[gatewayID]int{}
	}
	t.counts[gateway]++
	t.totalCount++
}

func (t *shareTable) removeSlot(gateway gatewayID) {
	t.totalCount--
	if t.counts[gateway]--; t.counts[gateway] == 0 {
		delete(t.counts, gateway)
	}
}
