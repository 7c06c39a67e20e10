package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
	"github.com/fathom-archive/chunksched/internal/scheduler/placement"
)

// startRestoreOfDroppedChunks restores a backup of which many chunks have been corrected and dropped.
func startRestoreOfDroppedChunks(t *testing.T, capacity string) *testCluster {
	c := startTestCluster(t, `
duration: 60s
workers: [{count: 8, capacity: `+capacity+`, download_budget: 5kB/s}]
datasets: [{name: history, chunks: 20, chunk_size: 1kB}]
queries: {rate: 10/s}
corrections: {rate: 1/s}
`, Options{})
	backup := c.takeBackup()
	require.NoError(t, c.runFor(time.Minute))
	require.NoError(t, c.runUntil(func() bool {
		return c.getState().PendingChangeCount() == 0 && c.getState().Totals().UsedBytes == 60_000
	}))
	c.restoreBackup(backup)
	require.NoError(t, c.runUntil(func() bool { return c.getState().IsRestoring() }))
	return c
}

// finishRestore returns the fewest replicas of a chunk in the first published snapshot.
func (c *testCluster) finishRestore(t *testing.T) (minReplicaCount int) {
	deadline := c.now + 10*time.Minute
	require.NoError(t, c.runUntil(func() bool { return !c.getState().IsRestoring() || c.now > deadline }))
	require.False(t, c.getState().IsRestoring())
	minReplicaCount = len(c.workers)
	for chunk := range c.checker.newest.Versions() {
		minReplicaCount = min(minReplicaCount, len(chunk.Replicas))
	}
	return minReplicaCount
}

func TestRestorePublishesOnlyPlacedChunks(t *testing.T) {
	c := startRestoreOfDroppedChunks(t, "30kB")
	assert.Equal(t, 3, c.finishRestore(t))
	require.NoError(t, c.finish())
}

func TestRestoreOnFullDisksWaitsForWorkers(t *testing.T) {
	c := startRestoreOfDroppedChunks(t, "9kB")
	require.NoError(t, c.runFor(5*time.Minute))
	require.True(t, c.getState().IsRestoring())
	c.addSpareWorkers()
	assert.GreaterOrEqual(t, c.finishRestore(t), 3)
	require.NoError(t, c.finish())
}

func TestRestoreOnFullDisksPublishesEveryFloor(t *testing.T) {
	c := startRestoreOfDroppedChunks(t, "9kB")
	c.updateSettings(map[string]string{"pause_deletions": "false"})
	assert.Equal(t, 3, c.finishRestore(t), "a restored chunk is below its floor")
	require.NoError(t, c.finish())
}

func TestRestoreAtThreeQuartersFillKeepsEveryChunkReadable(t *testing.T) {
	c := startRestoreOfDroppedChunks(t, "10kB")
	dropCount := c.countOperations(placement.OpDrop)
	served := c.checker.retained[slices.IndexFunc(c.checker.retained, func(known *publication) bool { return known.isRestoring })-1].snapshot
	require.NoError(t, c.runFor(5*time.Minute))
	require.True(t, c.getState().IsRestoring())
	require.Zero(t, *dropCount, "deletions are paused")

	c.updateSettings(map[string]string{"pause_deletions": "false"})
	assert.Equal(t, 3, c.finishRestore(t))
	for version := range c.getState().Versions() {
		if version.Phase == catalog.Visible {
			assert.Equal(t, 3, version.CountOperators(func(replica *placement.Replica) bool { return replica.State == placement.Listed }))
		}
	}
	reclaimedCount := *dropCount
	require.NoError(t, c.runFor(retention-time.Second))
	assert.Equal(t, reclaimedCount, *dropCount, "the retention of the other copies starts at the end of the restore")
	for chunk := range served.Versions() {
		hasCopy := func(id uint32) bool { return c.checker.workersByID[id].disk.files[chunk.Version].isIntact() }
		assert.True(t, slices.ContainsFunc(chunk.Replicas, hasCopy), "no listed worker has version %d", chunk.Version)
	}
	require.NoError(t, c.finish())
}

func TestRestoreOnFullDisksDropsNothingForOneRetention(t *testing.T) {
	c := startRestoreOfDroppedChunks(t, "9kB")
	dropCount := c.countOperations(placement.OpDrop)
	c.updateSettings(map[string]string{"pause_deletions": "false", "max_query_duration": "5m"})
	require.NoError(t, c.runFor(graceWindow+5*time.Minute-time.Second))
	assert.Zero(t, *dropCount)
	assert.Equal(t, 3, c.finishRestore(t))
}
