package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fathom-archive/chunksched/internal/lab/testenv"
)

// A reboot discards the mark, which b376605 never wrote.
func TestRollingRestartWithoutMarksLosesNoCommit(t *testing.T) {
	testenv.ExpectFailure(t, "the disks count as incomplete")
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.startAllWithMarks()
		for _, name := range testNames {
			c.reboot(name)
			c.start(name)
			time.Sleep(settleTime)
		}
		assert.False(t, c.waitForLeader(testNames...).MayHaveLostCommits(), "the disks count as incomplete")
	})
}
