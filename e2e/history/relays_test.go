//go:build linux

package history

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/assert"
)

// configureRelays makes each gateway a relay, behind a proxy of its own, and lets relayedPercent of the workers advertise a closed port.
func (c *cluster) configureRelays() {
	for index, listener := range c.createNodes("relay", len(c.gateways)) {
		gateway := c.gateways[index]
		proxyAddress := c.startProxy(&node{name: gateway.name, role: roleGateway, directory: gateway.directory, listenAddress: listener.listenAddress, isRelay: true}, false)
		gateway.arguments += fmt.Sprintf(" --relay-listen %s --relay-advertise-address %s", listener.listenAddress, proxyAddress)
	}
	for index, unused := range c.createNodes("closed", len(c.workers)) {
		if worker := c.workers[index]; index%(100/c.relayedPercent) == 0 {
			worker.isRelayed, worker.arguments = true, strings.Replace(worker.arguments, worker.proxyAddress, unused.listenAddress, 1)
		}
	}
}

func (c *cluster) requireRelayedBytes() {
	byteCount := c.sumMetric(c.gateways[gatewayCount-1], "chunksched_relay_bytes_total")
	assert.Positive(c.t, byteCount, "relayed bytes")
}
