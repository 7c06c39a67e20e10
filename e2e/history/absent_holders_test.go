//go:build linux

package history

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The schedulers forget the placement, but the holders still run, and the gateway has known them.
func TestRecoveryKeepsHoldersThatReachOnlyGateways(t *testing.T) {
	t.Parallel()
	c := startCluster(t, buildProgram(t), storeFile)
	gateway, slots := c.gateways[gatewayCount-1], slotRange{0, 1}
	c.requireCommand("dataset set events --replicas 1")
	c.requireCommand("config set max_query_duration=10m repair_delay=3s")
	c.requireCommand("pause rebalance")
	var paths []string
	var holders []string
	for range 2 {
		c.publishCorrection()
		var listing struct {
			Chunks []struct {
				URL      string
				Replicas []string
			}
		}
		require.NoError(t, json.Unmarshal(c.sendQuery(&read{}, gateway, "/v1/datasets/events/chunks?allow_stale=true"), &listing))
		require.Len(t, listing.Chunks, 1)
		paths = append(paths, strings.TrimPrefix(listing.Chunks[0].URL, "http://"+gateway.listenAddress))
		holders = append(holders, listing.Chunks[0].Replicas[0])
	}
	c.requireCommand("pause downloads")
	c.emptyDisks(c.schedulers...)
	for _, holder := range holders {
		c.startPartition(isolateFromSchedulers(holder))
	}
	c.startNodes(c.schedulers...)
	recovered := c.waitForStatus("the recovery has begun", func(status clusterStatus) bool { return status.RecoveryCount > 0 }).Snapshot
	c.waitUntil("the gateway serves the recovery", func() bool { return c.queryGateway(gateway, slots, true, true).Snapshot >= recovered })
	for _, path := range append(paths, "/v1/datasets/events/rows?allow_stale=true") {
		var answer read
		c.sendQuery(&answer, gateway, path)
		assert.Empty(t, answer.Failure, "%s: %s", path, answer.Detail)
	}
}
