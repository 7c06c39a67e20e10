package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fathom-archive/chunksched/internal/scheduler/schedulercore"
	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

// TestRandomClustersWithAHead adds a writer with reorganizations, and a compactor.
func TestRandomClustersWithAHead(t *testing.T) {
	var compactionCount, supersededCount atomic.Int64
	count := max(*seedCount/4, 1)
	runSeeds(t, count, func(seed uint64) error {
		random := rand.New(rand.NewPCG(seed, 0))
		text, maxMessageDelay := drawScenario(random, seed, false)
		head := fmt.Sprintf("  - {name: head, chunks: %d, chunk_size: %dB, chunk_size_sigma: 0.5, replicas: %d, append_rate: %d/s, "+
			"writer: {depth: %d, reorganization_rate: %g/s, compacted_size: %dB}}\n",
			random.IntN(2), meanChunkSize/5, drawBetween(random, 1, 3), drawItem(random, 1, 3, 10),
			drawItem(random, 1, 3, 8), drawItem(random, 0, 0.5, 2), drawItem(random, 1, 2)*meanChunkSize)
		c, err := newRandomCluster(strings.Replace(text, "queries:", head+"queries:", 1), maxMessageDelay)
		if err != nil {
			return err
		}
		c.commitChecks = append(c.commitChecks, func(commit *schedulercore.Commit) error {
			for _, change := range commit.Changes {
				switch status := change.ToProto(); {
				case status.GetRowsUnchanged() && status.GetState() == pb.ChangeState_CHANGE_STATE_VISIBLE:
					compactionCount.Add(1)
				case status.GetWriter() != "" && status.GetState() == pb.ChangeState_CHANGE_STATE_CANCELLED:
					supersededCount.Add(1)
				}
			}
			return nil
		})
		if err := c.start(); err != nil {
			return err
		}
		scheduleOperatorActions(c, random)
		return c.finish()
	})
	if count >= 20 {
		require.Greater(t, compactionCount.Load(), int64(count))
		require.Greater(t, supersededCount.Load(), int64(count))
	}
}
