package e2e

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRestoreOfTwoChunkSizesTakesStepsIfTheGapsHoldTooFewCopies(t *testing.T) {
	w := newWorkspace(t)
	// All keys have six digits. The first chunk has 1.75 times the size of the others.
	bounds := []int{100_000, 135_000, 155_000, 175_000, 195_000, 215_000}
	// Both generations need 30 copies, and each of 14 workers has room for two in 95% of its capacity.
	capacity := len(buildRows(bounds[1], bounds[2], 0)) * 304 / 100
	w.startDev("--workers", "14", "--gateways", "1", "--set", shortRetention, "--capacity", strconv.Itoa(capacity)+"B")
	w.runCommand("dataset create events --replicas 3")
	putRevision := func(revision int) {
		for index := range len(bounds) - 1 {
			w.writeFile("rows.jsonl", buildRows(bounds[index], bounds[index+1], revision))
			w.runCommand("chunk put events rows.jsonl --range %d:%d --force --no-patch --wait", bounds[index], bounds[index+1])
		}
	}
	putRevision(0)
	w.runCommand("backup cluster.backup")
	putRevision(1)
	assert.Equal(t, len(bounds)-1, strings.Count(w.runCommand("restore cluster.backup --wait=false"), " of events"))
}
