//go:build linux

package history

import (
	"strings"

	"golang.org/x/time/rate"
)

// A cluster with rewrites reads more, so its slow links have 8 Mbit/s instead of 1 Mbit/s.
const slowLinkBytesPerSecond, slowRewriteLinkBytesPerSecond = 125_000, 1_000_000

// configureSlowLinks limits what every third worker sends to all gateways and relays together.
func (c *cluster) configureSlowLinks() {
	limit := rate.Limit(slowLinkBytesPerSecond)
	if c.hasRewrites {
		limit = slowRewriteLinkBytesPerSecond
	}
	c.uplinks = map[string]*rate.Limiter{}
	for index := 2; index < len(c.workers); index += 3 {
		c.uplinks[c.workers[index].name] = rate.NewLimiter(limit, proxyBufferSize)
	}
}

func (c *cluster) waitForUplink(getSender, getReceiver func() string, byteCount int) {
	if !c.hasSlowLinks || byteCount == 0 {
		return
	}
	if uplink := c.uplinks[getSender()]; uplink != nil && strings.HasPrefix(getReceiver(), roleGateway) {
		c.slowLinkBytes.Add(int64(byteCount))
		_ = uplink.WaitN(c.ctx, byteCount) // It fails only at the end of the test.
	}
}
