//go:build linux

package history

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

type usageEntry struct {
	Worker          string
	StoredByteHours float64 `json:"stored_byte_hours"`
	UptimeSeconds   float64 `json:"uptime_seconds"`
}

// getUsage returns no entries while the schedulers are unavailable.
func (c *cluster) getUsage(since string) (start int64, byWorker map[string]usageEntry) {
	var usage struct {
		Start   int64 `json:"start_unix_milliseconds"`
		Entries []usageEntry
	}
	_ = json.Unmarshal(c.runCommand("usage --since %s --json", since).stdout, &usage)
	byWorker = map[string]usageEntry{}
	for _, entry := range usage.Entries {
		byWorker[entry.Worker] = entry
	}
	return usage.Start, byWorker
}

func TestUsageOfAPastHourSurvivesTheLossOfEverySchedulerDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, compileProgram(t, "-overlay", writeClockOverlay(t)), storeFile)
	c.publishCorrection()
	var former map[string]usageEntry
	c.waitUntil("a worker has ten seconds of uptime", func() bool {
		_, former = c.getUsage("all")
		return former[c.workers[0].name].UptimeSeconds >= 10
	})
	formerHour, _ := c.getUsage("1s")
	for _, scheduler := range c.schedulers {
		c.setClockStep(scheduler, 120)
	}
	c.waitUntil("usage counts in a later hour", func() bool {
		hour, entries := c.getUsage("1s")
		return hour > formerHour+3600_000 && len(entries) > 0
	})
	// An acknowledged change follows the usage in the archive.
	c.publishCorrection()

	c.emptyDisks(c.schedulers...)
	c.startNodes(c.schedulers...)
	var recovered map[string]usageEntry
	c.waitUntil("the schedulers have recovered", func() bool {
		_, recovered = c.getUsage("all")
		return len(recovered) > 0
	})
	for name, entry := range former {
		require.GreaterOrEqual(t, recovered[name].UptimeSeconds, entry.UptimeSeconds, name)
		require.GreaterOrEqual(t, recovered[name].StoredByteHours, entry.StoredByteHours, name)
	}
}
