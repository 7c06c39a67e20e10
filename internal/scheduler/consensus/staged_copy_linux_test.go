package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryFounderLoadsTheFirstCheckpointFromItsOwnDisk(t *testing.T) {
	runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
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
