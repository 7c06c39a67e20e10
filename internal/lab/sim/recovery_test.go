package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

func TestRecoveryOnFullDisksListsEveryCopyAndDropsNoneForOneRetention(t *testing.T) {
	for name, source := range map[string]recoverySource{"archive": recoveryFromArchive, "newest disk": recoveryFromNewestDisk} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, `
duration: 60s
workers: [{count: 8, capacity: 9kB, download_budget: 5kB/s}]
datasets: [{name: history, chunks: 20, chunk_size: 1kB}]
queries: {rate: 10/s}
corrections: {rate: 1/s}
`, Options{})
			require.NoError(t, c.runFor(20*time.Second))
			require.NoError(t, c.runUntil(func() bool { return len(c.getState().Reservations().ListDecisions()) > 0 }))
			c.requestRecovery(source)
			require.NoError(t, c.runUntil(func() bool { return c.getState().IsRestoring() }))
			dropCount, downloadCount, startedAt := c.countOperations(placement.OpDrop), c.countOperations(placement.OpAssign), c.now
			require.NoError(t, c.runUntil(func() bool { return !c.getState().IsRestoring() }))
			assert.Less(t, c.now-startedAt, 3*c.settings.SilenceTimeout())
			assert.Zero(t, *downloadCount)
			for version := range c.getState().Versions() {
				if version.Phase() == catalog.Visible {
					assert.GreaterOrEqual(t, version.CountEligible(placement.Listed), 3, "version %d", version.ID())
				}
			}
			require.NoError(t, c.runFor(retention-time.Second))
			assert.Zero(t, *dropCount)
			require.NoError(t, c.finish())
		})
	}
}
