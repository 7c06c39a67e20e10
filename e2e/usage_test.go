package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type usageEntry struct {
	Operator, Worker string
	StoredByteHours  float64 `json:"stored_byte_hours"`
	UptimeSeconds    float64 `json:"uptime_seconds"`
	ServedBytes      float64 `json:"served_bytes"`
}

func (w workspace) sumUsage(grouping string) (sum usageEntry) {
	for _, entry := range runJSONCommand[struct{ Entries []usageEntry }](w, "usage --since 30d --by %s", grouping).Entries {
		sum.StoredByteHours += entry.StoredByteHours
		sum.UptimeSeconds += entry.UptimeSeconds
		sum.ServedBytes += entry.ServedBytes
	}
	return sum
}

func TestUsageCountsEachServedByteOnceAcrossFailoversAndRestarts(t *testing.T) {
	startedAt, w := time.Now(), newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=300ms")
	gateway, chunkSize := dev.getNode("gateway-1"), float64(len(buildRows(0, 100, 0)))
	var expectedBytes float64
	readChunk := func(duration time.Duration) {
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			requireRevision(t, gateway, 0)
			expectedBytes += chunkSize
		}
	}
	requireServedBytes := func() {
		waitUntil(t, "the usage has every read", func() bool { return w.sumUsage("worker").ServedBytes >= expectedBytes })
		require.InDelta(t, expectedBytes, w.sumUsage("operator").ServedBytes, 0)
	}
	readChunk(time.Second)
	w.runCommand("leader transfer")
	readChunk(time.Second)
	w.rebootSchedulers(dev.getSchedulers(), keepDisk)
	readChunk(time.Second)
	w.waitUntilSchedulersRecover()
	requireServedBytes()

	// A gateway reports its last reads when it stops.
	readChunk(50 * time.Millisecond)
	require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGTERM))
	requireServedBytes()

	total := w.sumUsage("operator")
	assert.Positive(t, total.StoredByteHours)
	assert.LessOrEqual(t, total.StoredByteHours, total.UptimeSeconds/3600*chunkSize)
	assert.Less(t, total.UptimeSeconds, 2*time.Since(startedAt).Seconds())
	assert.Regexp(t, `usage since .*\nOPERATOR +WORKER +STORED +UPTIME +SERVED\n.* worker-1 +\d+ B-hours +\d+s `, w.runCommand("usage"))
	assert.Regexp(t, `usage +\d+ B-hours stored, \d+s of uptime and .*B served since`, w.runCommand("worker status --data-dir %s", dev.getNode("worker-1").DataDirectory))
}

func TestShownUsageSurvivesTheLossOfEverySchedulerDisk(t *testing.T) {
	w := newWorkspace(t)
	dev := w.startWithRows(2, 2, "heartbeat_interval=300ms")
	requireRevision(t, dev.getNode("gateway-1"), 0)
	var shown usageEntry
	waitUntil(t, "the usage has the read", func() bool {
		shown = w.sumUsage("operator")
		return shown.ServedBytes > 0 && shown.UptimeSeconds > 0
	})
	w.rebootSchedulers(dev.getSchedulers(), os.RemoveAll)
	w.waitForEpoch(1)
	recovered := w.sumUsage("worker")
	assert.InDelta(t, shown.ServedBytes, recovered.ServedBytes, 0)
	assert.GreaterOrEqual(t, recovered.UptimeSeconds, shown.UptimeSeconds)
}
