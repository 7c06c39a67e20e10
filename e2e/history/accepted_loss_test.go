//go:build linux

package history

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/protocol/generation"
)

// This file checks the procedures with which an operator accepts a loss. The history then continues from the saved
// one, so the checker reports any loss of what was saved, and any trace of what followed it.

// savedCluster is a cluster without pending changes. Its backup is in cluster.backup.
type savedCluster struct {
	history      history
	revokedNames []string
	snapshot     uint64
	// archive is a directory.
	archive string
}

func (c *cluster) cloneHistory(source *history) (clone history) {
	encoded, err := json.Marshal(source)
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(encoded, &clone))
	return clone
}

func (c *cluster) saveCluster() savedCluster {
	c.requireCommand("backup cluster.backup --force")
	saved := savedCluster{archive: c.copyArchive(), revokedNames: slices.Clone(c.revokedNames)}
	saved.snapshot, saved.history = c.readSnapshot(), c.cloneHistory(&c.history)
	return saved
}

func (c *cluster) readSnapshot() uint64 {
	return c.waitForStatus("a snapshot exists", func(status clusterStatus) bool { return status.Snapshot > 0 }).Snapshot
}

// continueFromSaved runs acceptLoss, and checks that nothing of the lost history passes for a part of the new one.
func (c *cluster) continueFromSaved(random *rand.Rand, saved savedCluster, acceptLoss func()) {
	lostSnapshot, lost, start := c.readSnapshot(), c.cloneHistory(&c.history), c.getTime()
	lostCursor := c.followToHead(c.newStreamFollower(0)).cursor
	acceptLoss()
	// The lost history has committed until acceptLoss stopped it, but in no later generation.
	c.waitForStatus("the numbers exceed the lost ones", func(status clusterStatus) bool {
		return generation.GetGeneration(status.Snapshot) > generation.GetGeneration(lostSnapshot)
	})
	c.waitForSchedulers()
	c.waitForGateways()
	c.waitUntilIdle()

	refusal := c.runCommand("chunk delete events --range %s --based-on %d", slotRange{0, 1}.formatKeys(), lostSnapshot)
	assert.Equal(c.t, exitConflict, refusal.ExitStatus, "a base of the lost history: %s", refusal.Stderr)
	for _, gateway := range c.gateways {
		r := read{Slots: slotRange{0, 1}}
		c.readEvents(&r, gateway, fmt.Sprint("&min_snapshot=", lostSnapshot))
		assert.Equal(c.t, "snapshot_expired", r.Failure, "a min_snapshot of the lost history")
		c.sendQuery(&r, gateway, fmt.Sprintf("/v1/datasets/events/rows?follow=true&cursor=%s&min_snapshot=%d", lostCursor, lostSnapshot))
		assert.Equal(c.t, "history_expired", r.Failure, "a cursor of the lost history")
	}

	// The jobs stay, because their IDs name the publishers.
	c.history, c.revokedNames = c.cloneHistory(&saved.history), slices.Clone(saved.revokedNames)
	c.history.Jobs = lost.Jobs
	c.history.Faults = slices.Concat(lost.Faults, []fault{{interval{start, c.getTime()}, "accepted-loss", roleScheduler}})
	c.waitForGateways()
	c.recordWorkload(random, c.publishCorrection)
	for _, report := range lost.FinalChanges {
		hasSameID := func(other changeReport) bool { return other.ID == report.ID }
		assert.Equal(c.t, slices.ContainsFunc(saved.history.FinalChanges, hasSameID), slices.ContainsFunc(c.history.FinalChanges, hasSameID), "whether %+v exists", report)
	}
}

// checkFills fills two empty clusters from one backup.
func checkFills(c *cluster, random *rand.Rand) {
	c.recordWorkload(random, c.publishCorrection)
	saved := c.saveCluster()
	c.recordWorkload(random, c.publishCorrection)
	for range 2 {
		c.continueFromSaved(random, saved, func() {
			c.restartWithArchive(c.t.TempDir())
			c.waitUntilStatusContains("restore a backup")
			assert.NotZero(c.t, c.runCommand("backup cluster.backup").ExitStatus, "the empty cluster has replaced the backup")
			c.requireCommand("restore cluster.backup")
		})
	}
}

// checkAcceptedRollbacks rolls the archive back beside running nodes, and then with all nodes but one that returns late.
func checkAcceptedRollbacks(c *cluster, random *rand.Rand) {
	acceptRollback := func() {
		c.waitUntilStatusContains(rollbackRefusal)
		c.requireCommand("recover")
	}
	c.recordWorkload(random, c.publishCorrection)
	saved := c.saveCluster()
	c.recordWorkload(random, c.publishCorrection)
	c.continueFromSaved(random, saved, func() {
		c.restartWithArchive(saved.archive)
		acceptRollback()
	})

	witness, others := c.workers[0], slices.Concat(c.workers[1:], c.gateways)
	c.recordFault("disks-saved", roleScheduler, func() {
		c.saveDisks(others...)
		c.waitUntilReady(others...)
		c.waitForGateways()
		c.waitUntilIdle()
	})
	saved = c.saveCluster()
	c.recordWorkload(random, c.publishCorrection)
	c.continueFromSaved(random, saved, func() {
		c.killNodes(witness)
		c.rollBackDisks(others...)
		c.restartWithArchive(saved.archive)
		c.startNodes(others...)
		// No running node knows of the rollback.
		c.waitUntilReady(c.gateways...)
		c.startNodes(witness)
		acceptRollback()
	})
}
