package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberThatFindsNoArchivePreventsNoRecovery(t *testing.T) {
	for index, mistaken := range testNames {
		t.Run(mistaken, func(t *testing.T) {
			runArchivedCluster(t, func(c *archivedCluster, _, _, _ string) {
				c.updateArchive(func() { c.seal.HeadID = "head" })
				c.changeMembers(func(config *Config) {
					if config.Name == mistaken {
						config.ReadSeal = func(context.Context) (*Seal, error) { return nil, nil }
					}
				})
				late := testNames[(index+1)%memberCount]
				c.stop(late)
				c.wipeDisk(late)
				c.restartEmpty(mistaken, testNames[(index+2)%memberCount])
				c.runFor(4 * settleTime)
				require.Contains(c.t, c.processes[mistaken].DescribeProblem(), "the same --archive")
				c.start(late)
				c.requireRecovery(1, "first")
			})
		})
	}
}
