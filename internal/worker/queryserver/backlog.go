package queryserver

import (
	"iter"
	"time"
)

// This file decides whether a response could be sent soon (journal/uplink-admission.md).

const (
	// Other responses may delay a new one by maxBacklogDelay, and by maxSlowdown times its own transmission.
	maxBacklogDelay = 500 * time.Millisecond
	maxSlowdown     = 7
)

// backlogEntry has the bytes that wait for the uplink in one response or one connection.
type backlogEntry struct {
	gateway gatewayID
	size    int64
	// isShared marks a connection of frames, where a new answer waits for all earlier ones.
	isShared bool
}

// isBacklogged reports whether a gateway's response of size bytes would wait too long. Gateways share the uplink
// equally, and so do the responses of each. So no response, and no other gateway, counts for more bytes than it sends
// meanwhile: neither a long download nor one busy gateway makes the worker refuse the others.
func isBacklogged(entries iter.Seq[backlogEntry], gateway gatewayID, size int64, bytesPerSecond float64) bool {
	sizes := map[gatewayID]int64{}
	for entry := range entries {
		if !entry.isShared {
			entry.size = min(entry.size, size)
		}
		sizes[entry.gateway] += entry.size
	}
	var precedingSize int64
	for _, gatewaySize := range sizes {
		precedingSize += min(gatewaySize, sizes[gateway]+size)
	}
	return float64(precedingSize-maxSlowdown*size) > bytesPerSecond*maxBacklogDelay.Seconds()
}
