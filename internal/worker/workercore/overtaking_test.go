package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestShortTransfersLeaveHalfOfTheBudgetToAnOlderDownload(t *testing.T) {
	const longCycles = 20
	for name, testCase := range map[string]struct {
		longReason                      pb.Reason
		longObjectSize, shortObjectSize int64
	}{
		"brief copies before a correction": {reasonChange, 0, 0},
		"brief copies before a part":       {reasonChange, 1 << 39, 0},
		"parts before a correction":        {reasonChange, 0, 1 << 39},
		"brief copies before a last copy":  {pb.Reason_REASON_LAST_COPY, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := startIdleWorker(t)
			cycleBudget, start := int64(h.getCycleBudget()), h.now
			long := newOrder(1, longCycles*cycleBudget, testCase.longReason)
			long.ObjectSize = testCase.longObjectSize
			h.assignOrder(1, long)
			// Three short transfers are always queued.
			version := uint64(2)
			for ; h.completedAt[1] == 0; version++ {
				require.Less(t, h.now-start, 3*longCycles*h.settings.Cycle, "the long download has not ended")
				short := newOrder(version, cycleBudget*4/5, reasonChange)
				short.ObjectSize = testCase.shortObjectSize
				h.assignOrder(version, short)
				waitStart := h.now
				h.advanceUntil(func() bool { return version < 4 || h.completedAt[version-2] != 0 })
				assert.Less(t, h.now-waitStart, time.Duration(4.5*float64(h.settings.Cycle)), "short transfer %d", version-2)
			}
			assert.Greater(t, version, uint64(longCycles), "short transfers keep the other half")
		})
	}
}

func TestDistantDownloadLeavesHalfOfTheBudgetToShortTransfers(t *testing.T) {
	const cycleCount = 200
	h := startIdleWorker(t)
	cycleBudget, cycle := int64(h.getCycleBudget()), h.settings.Cycle
	h.responseDelays = map[uint64]time.Duration{1: 3 * cycle}
	long := newOrder(1, cycleCount*cycleBudget/2, reasonChange)
	long.Chunk.Url = "https://distant.example/long"
	h.assignOrder(1, long)
	// Three short transfers are always queued.
	version, end := uint64(2), h.now+cycleCount*cycle
	for ; h.now < end; version++ {
		h.assignOrder(version, newOrder(version, cycleBudget/4, reasonChange))
		h.advanceUntil(func() bool { return version < 4 || h.completedAt[version-2] != 0 })
	}
	require.Zero(t, h.completedAt[1])
	assert.Greater(t, float64(version)/4/cycleCount, 0.35, "the short transfers' share of the budget")
	assert.Greater(t, h.files[1].length, cycleCount*cycleBudget/16)
}
