package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fathom-archive/chunksched/internal/scheduler/catalog"
)

// TestRandomClustersFromCommandVersion4 raises the version amid the faults of each odd seed, and never in an even one.
func TestRandomClustersFromCommandVersion4(t *testing.T) {
	runSeeds(t, max(*seedCount/4, 1), func(seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 0))
		c, err := newRandomCluster(drawScenario(random, seed, false))
		if err != nil {
			return err
		}
		commonVersion := uint32(catalog.BaseCommandVersion)
		c.options.GetCommonCommandVersion = func() uint32 { return commonVersion }
		if err := c.start(); err != nil {
			return err
		}
		if version := c.checker.newestState.CommandVersion(); version != commonVersion {
			return fmt.Errorf("the cluster starts at command version %d, expected %d", version, commonVersion)
		}
		scheduleOperatorActions(c, random)
		if seed%2 == 1 {
			c.runAfter(time.Duration(random.Int64N(int64(c.scenario.Duration/2))), func() { commonVersion = catalog.MaxCommandVersion })
		}
		if err := c.finish(); err != nil {
			return err
		}
		if version := c.checker.newestState.CommandVersion(); version != commonVersion {
			return fmt.Errorf("the cluster ends at command version %d, expected %d", version, commonVersion)
		}
		return nil
	})
}
