package workercore

import (
	"cmp"
	"time"
)

// This file measures the delay of each source, which sets the size of its ranges. The budget
// relies on no delay, because a route or a server can become faster at any time.

// sourceDelays holds the measurements of one source.
type sourceDelays struct {
	// lowestResponse is zero if it is unknown.
	lowestResponse time.Duration
}

func (s sourceDelays) addResult(result FetchResult) sourceDelays {
	s.lowestResponse = min(cmp.Or(s.lowestResponse, result.ResponseDelay), result.ResponseDelay)
	return s
}

func (c *Core) getDelays(d *download) sourceDelays {
	if d.isFromPeer() {
		return d.source.peerDelays
	}
	return c.originDelays[d.getOrigin()]
}

// recordDelay ignores unplanned peers, because the driver may select another for each range.
func (c *Core) recordDelay(d *download, result FetchResult) {
	switch {
	case result.ResponseDelay <= 0:
	case !d.isFromPeer():
		c.originDelays[d.getOrigin()] = c.getDelays(d).addResult(result)
	case d.source.plannedPeer != nil:
		d.source.peerDelays = d.source.peerDelays.addResult(result)
	}
}

// forgetDelays follows the loss of a connection, because the next one may reach a nearer server.
func (c *Core) forgetDelays(d *download) {
	if !d.isFromPeer() {
		delete(c.originDelays, d.getOrigin())
	}
}
