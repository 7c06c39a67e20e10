//go:build linux

package history

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// No commit supersedes the lost gateway's snapshot before the correction, so only the lease can end it in time.
func TestGatewayThatAQuietClusterLostServesNoReplacedRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildProgram(t), storeFile)
	lost, slots := c.gateways[0], slotRange{0, 1}
	c.publishCorrection()
	c.waitUntilIdle()
	c.waitForGateways()
	former := c.queryGateway(lost, slots, false, true)
	require.Empty(t, former.Failure)

	endPartition := c.startPartition(isolateFromSchedulers(lost.name))
	sleepFor(c.ctx, graceWindow)
	c.publishCorrection()
	assert.Equal(t, "stale_snapshot", c.queryGateway(lost, slots, false, false).Failure)
	marked := c.queryGateway(lost, slots, false, true)
	assert.True(t, marked.IsStale)
	assert.Equal(t, former.SlotHashes, marked.SlotHashes)

	endPartition()
	c.waitForGateways()
	assert.Equal(t, c.queryGateway(c.gateways[1], slots, false, true).SlotHashes, c.queryGateway(lost, slots, false, true).SlotHashes)
}
