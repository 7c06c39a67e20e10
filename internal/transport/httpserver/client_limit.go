package httpserver

import (
	"net/netip"
	"sync"
)

// maxHeldPerFree is how many slots a client may hold for each slot that is still
// free. One client thus gets 80% of a limit, and a second 80% of the rest.
const maxHeldPerFree = 4

// ClientLimit divides a number of slots among clients so that a flood from one
// leaves slots for the others. It is safe for concurrent use.
type ClientLimit struct {
	mutex     sync.Mutex
	freeCount int
	heldBy    map[Client]int
}

// Client is an IPv4 address or an IPv6 /64 network.
type Client netip.Addr

// ParseClient identifies the client at a remote host:port. Every unparsable
// address is the same client.
func ParseClient(remoteAddress string) Client {
	const ipv6NetworkBits = 64
	parsed, _ := netip.ParseAddrPort(remoteAddress)
	address := parsed.Addr().Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address, ipv6NetworkBits).Masked().Addr()
	}
	return Client(address)
}

// NewClientLimit returns a limit with slotCount free slots.
func NewClientLimit(slotCount int) *ClientLimit {
	return &ClientLimit{freeCount: slotCount, heldBy: map[Client]int{}}
}

// Acquire takes a slot without waiting, and reports whether it got one.
func (l *ClientLimit) Acquire(client Client) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.heldBy[client] >= maxHeldPerFree*l.freeCount {
		return false
	}
	l.heldBy[client]++
	l.freeCount--
	return true
}

// Release returns a slot that Acquire gave to the client.
func (l *ClientLimit) Release(client Client) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.freeCount++
	l.heldBy[client]--
	if l.heldBy[client] == 0 {
		delete(l.heldBy, client)
	}
}
