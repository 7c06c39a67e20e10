package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// TestRandomClustersWithEqualContents adds many changes with equal bytes. Convergence includes the end of all moves.
func TestRandomClustersWithEqualContents(t *testing.T) {
	const changeCount = 20
	runSeeds(t, max(*seedCount/8, 1), func(seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 0))
		c, err := newRandomCluster(drawScenario(random, seed, false))
		if err != nil {
			return err
		}
		c.edits.contentCount = drawBetween[int64](random, 1, editedKeyCount)
		if err := c.start(); err != nil {
			return err
		}
		scheduleOperatorActions(c, random)
		for range changeCount {
			c.runAfter(drawBetween(random, time.Second, c.scenario.Duration), func() {
				if !c.getState().Dataset(editedDataset).IsZero() {
					c.propose(c.edits.drawSubmission(random, c.getState()))
				}
			})
		}
		return c.finish()
	})
}
