package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/base/ctxtime"
)

func TestEveryFounderLoadsTheFirstCheckpointFromItsOwnDisk(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
		c.changeMembers(func(config *Config) {
			config.Recover = func(ctx context.Context, recovery *Recovery) error {
				historyID, err := recovery.StageHistory(c.getEpoch()+1, testCheckpoint{"first"})
				// The copies overlap the write of the seal, which a store does not complete at once.
				ctxtime.Sleep(ctx, 50*time.Millisecond)
				c.updateArchive(func() { c.seal = &Seal{HistoryID: historyID, FounderIDs: recovery.FounderIDs} })
				return err
			}
		})
		c.restartEmpty(testNames...)
		for c.getEpoch() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(settleTime)
		for _, from := range testNames {
			for _, to := range testNames {
				c.network.cutLink(from, to)
			}
		}
		c.runFor(settleTime)
		for name, process := range c.processes {
			require.Equal(c.t, sealPosition, process.store.getLastPosition(), name)
		}
		c.network.healAll()
		c.requireRecovery(1, "first")
	})
}

// If the sender restarted one disk check after the other two, they would have no first checkpoint, and recover again.
func TestStagedCopyThatArrivesDuringADiskCheckCausesNoSecondRecovery(t *testing.T) {
	const replayDuration = 4 * settleTime
	runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
		c.changeMembers(func(config *Config) {
			config.CheckDisk = func(ctx context.Context, recovery *Recovery) error {
				if recovery.IsFounder {
					ctxtime.Sleep(ctx, replayDuration)
				}
				return nil
			}
			config.Recover = func(ctx context.Context, recovery *Recovery) error {
				if c.getEpoch() > 0 {
					return c.recoverFromArchive(ctx, recovery)
				}
				ctxtime.Sleep(ctx, replayDuration)
				const historyID = "epoch-1-slow"
				err := recovery.node.store.stageHistory(historyID, testCheckpoint{"first"})
				c.updateArchive(func() { c.seal = &Seal{HistoryID: historyID, FounderIDs: recovery.FounderIDs} })
				// Both peers read the seal before the copy arrives.
				ctxtime.Sleep(ctx, 2*minElectionTimeout)
				recovery.startStagedCopies(historyID)
				return err
			}
		})
		c.restartMachines(testNames...)
		c.runFor(4 * replayDuration)
		c.requireRecovery(1, "first")
	})
}
