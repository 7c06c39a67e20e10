package workercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/fathom-archive/chunksched/proto/chunksched/v1"
)

func TestOnlyAMuchSmallerBuildRunsBesideALargeOne(t *testing.T) {
	h := startHolder(t, 1<<40)
	h.verifyTime = 100 * time.Second
	start := h.now
	for index, size := range []int64{4e9, 2e9, 4e6} {
		order := newOrder(uint64(index+2), size, reasonChange)
		order.Chunk.Patch = &pb.Patch{BaseSha256: []string{formatHash(1)}, Size: 100}
		h.assignOrder(uint64(index+2), order)
	}
	h.advanceTime(3 * h.verifyTime)
	firstEnd := start + h.roundTrip + h.verifyTime
	assert.Equal(t, map[uint64]time.Duration{2: firstEnd, 3: firstEnd + h.verifyTime, 4: firstEnd}, h.completedAt)
	assert.EqualValues(t, 2e9/100, h.report.BuildRate, "only the build that ran alone is measured")
}
