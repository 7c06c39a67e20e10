package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommonCommandVersionRisesWithTheLastUpgrade(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		requireVersion := func(expected uint32) {
			for name, process := range c.processes {
				require.Equal(t, expected, process.GetCommonCommandVersion(), name)
			}
		}
		c.startAll()
		c.configure = func(config *Config) { config.CommandVersion = 1 }
		for _, name := range testNames {
			c.stop(name)
			requireVersion(0)
			c.start(name)
			c.waitUntilReady(testNames...)
		}
		requireVersion(1)
		c.stop(testNames[0])
		c.waitForLeader(testNames...)
		requireVersion(1)
	})
}
