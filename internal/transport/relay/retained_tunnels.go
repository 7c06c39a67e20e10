package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/fathom-archive/chunksched/internal/protocol/nodeprotocol"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// RetainedTunnel is a relay that a snapshot of the retention may name. It is stored across restarts.
type RetainedTunnel struct {
	Relay *pb.Relay `json:"relay"`
	// Remainder is a duration, because the wall clock can jump between two processes.
	Remainder time.Duration `json:"remainder"`
}

// ListRetained returns the retained tunnels by address, including those of the present route.
func (t *Tunnels) ListRetained() (retained []RetainedTunnel) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(t.byAddress)) {
		entry := t.byAddress[address]
		remainder := time.Until(entry.retainedUntil)
		if nodeprotocol.FindRelay(t.route.GetRelays(), address) != nil {
			// Its retention has not begun.
			remainder = max(remainder, t.node.GetSettings().Retention())
		}
		if remainder > 0 {
			retained = append(retained, RetainedTunnel{entry.relay, remainder})
		}
	}
	return retained
}

// RestoreRetained takes the last ListRetained of an earlier process. It precedes Run.
func (t *Tunnels) RestoreRetained(retained []RetainedTunnel) {
	t.updateState(func() {
		for _, stored := range retained {
			t.byAddress[stored.Relay.GetAddress()] = &tunnel{relay: stored.Relay, retainedUntil: time.Now().Add(stored.Remainder)}
		}
	})
}
